#!/bin/sh
# Kills every member of the store for 3 s under load, and prints how long after their return the longest wait ended.
#
#   experiments/failover/restart.sh ./tso SERVERS GROUPS TENANTS CLIENTS RATE
#
# Unlike `tso bench --fault kill-store`, it spreads the clients over eight generators. Every waiting call is a goroutine,
# and one process that holds them all is slower to work them off than the cluster is. The figure is each generator's
# longest wait less the outage, so it is too low by up to a lease. Each generator checks only its own calls.
tso=$1 servers=$2 groups=$3 tenants=$4 clients=$5 rate=$6
dir=$(mktemp -d) members= others= generators=
trap 'kill -9 $members $others 2>/dev/null; wait; rm -rf "$dir"' EXIT
export TSO_STORE=$(seq -s, -f 127.0.0.1:%g 7601 7606)

start_members() {
	members=
	for port in $(seq 7601 7606); do
		"$tso" store --listen 127.0.0.1:$port --peers "$TSO_STORE" --data "$dir/$port" 2>>"$dir/member.log" &
		members="$members $!"
	done
}
now_ms() { date +%s%3N; }

start_members
for i in $(seq "$servers"); do
	GOMAXPROCS=1 "$tso" serve --listen 127.0.0.1:$((7700 + i)) --store "$TSO_STORE" --zone z$((i % 3)) 2>>"$dir/server.log" &
	others="$others $!"
done
timeout 20 sh -c "until [ \$(grep -c msg=registered $dir/server.log) -ge $servers ]; do sleep 0.2; done"
"$tso" init --groups "$groups" --tenants "$tenants" >/dev/null
sleep $((servers / 100 + 1))
for i in $(seq 8); do
	GOMAXPROCS=4 "$tso" bench --store "$TSO_STORE" --tenants "$tenants" --clients $((clients / 8)) --rate $((rate / 8)) \
		--seed "$i" --warmup 1s --duration 10s >"$dir/figures.$i" 2>"$dir/progress.$i" &
	generators="$generators $!"
done
for i in $(seq 8); do timeout 20 sh -c "until grep -qs answered $dir/progress.$i; do sleep 0.1; done"; done
sleep 2
before=$(grep -c 'failover done' "$dir/member.log")
kill -9 $members
killed=$(now_ms)
sleep 3
outage=$(($(now_ms) - killed))
start_members
wait $generators
printf '%s servers, %s/s: failovers_before=%s failovers_since=%s ' "$servers" "$rate" "$before" $(($(grep -c 'failover done' "$dir/member.log") - before))
cat "$dir"/figures.* | awk -v outage=$outage '
	$1 == "wait_max_ms" { n++; if ($2 > longest) longest = $2 }
	$1 == "unanswered" || $1 == "violations" { sum[$1] += $2 }
	$1 == "messages_per_request" { messages += $2 }
	END { printf "generators=%d after_return_ms=%d messages_per_request=%.2f unanswered=%d violations=%d\n",
		n, longest - outage, messages / n, sum["unanswered"], sum["violations"] }'
