#!/usr/bin/env bash
# Measures a build on one machine, and prints the figures as the rows of a table. docs/performance.md has results.
#
#   experiments/figures.sh               every row, three times: about 40 minutes
#   experiments/figures.sh killed cpu    only these; the names are those of the functions below
#   TSO=../older/tso RUNS=1 experiments/figures.sh steady crash
#
# It wants a quiet Linux machine with 16 cores or more. The rows "blocked" and "recovery" also need root, ip, nft and jq.
# Every build since 75a00e0 can run "steady" and "crash", the oldest with MEMBERS=5.
# experiments/agent/run.sh prints the table of other languages.
set -euo pipefail
here=$(dirname "$(realpath "$0")") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
tso=$(realpath "${TSO:-$work/tso}")
[[ -n ${TSO:-} ]] || go build -C "$here/.." -o "$tso" ./cmd/tso

# bench runs tso bench, and keeps its figures for `figure`. A wrong answer or an unanswered call ends the script.
bench() {
	"${within[@]}" "$tso" bench "$@" >"$work/figures" 2>"$work/log" && [[ $(figure unanswered) == 0 ]] && return
	tail "$work/log" "$work/figures" >&2
	exit 1
}
within=()

# figure NAME [FORMAT] prints one figure of the last bench.
figure() { awk -v name="$1" -v format="${2:-%.0f}" '$1 == name { printf format, $2 }' "$work/figures"; }

# row LABEL VALUE adds this run's value to a row.
row() { printf '%s\t%s\n' "$1" "$2" | tee -a "$work/rows" >&2; }

fleet=(--members "${MEMBERS:-6}" --servers 20 --server-procs 1)

failover() {
	bench "${fleet[@]}" --clients 2000 --victim-primaries 120 --warmup 1s --duration 2s --fault-for 1s --trials 10 --fault "$2" --rate "$3"
	row "$1: longest wait in the median; the worst of 10 trials, ms" "$(figure victim_median_trial_ms); $(figure victim_longest_wait_ms)"
}
killed() { failover "a primary of 120 groups is killed, at 100,000 requests/s" kill 100000; }
paused() { failover "it is paused" pause 100000; }
hidden() { failover "it is hidden from its clients, at 30,000/s" cut-clients 30000; }

# beside_echo LABEL FLAGS... measures a load under TLS, and then the same load on echoes.
beside_echo() {
	bench --members 6 --server-procs 1 --secure --raw --echo --warmup 8s --duration 6s "${@:2}"
	row "$1: median; p99, ms" "$(figure wait_p50_ms %.2f); $(figure wait_p99_ms %.2f)"
	row "$1: the echo's" "$(figure floor_wait_p50_ms %.2f); $(figure floor_wait_p99_ms %.2f)"
	row "$1: CPU a request in servers; store; echoes, µs" \
		"$(figure server_cpu_us_per_request); $(figure store_cpu_us_per_request); $(figure floor_server_cpu_us_per_request)"
}
few() { beside_echo "3 servers" --servers 3 --clients 2000 --rate 100000; }
many() { beside_echo "60 servers" --servers 60 --clients 8000 --rate 100000; }

# These two rows compare builds. 75a00e0 needs a file for each client and server, and fills 20 cores at 100,000/s, so
# they have only 500 clients and half that rate.
steady() {
	bench "${fleet[@]}" --rate 50000
	row "no fault, 50,000/s: median; p99, ms" "$(figure wait_p50_ms %.2f); $(figure wait_p99_ms %.2f)"
	row "the same: CPU a request in servers; store; clients, µs" \
		"$(figure server_cpu_us_per_request %.1f); $(figure store_cpu_us_per_request %.1f); $(figure client_cpu_us_per_request %.1f)"
}

crash() {
	bench "${fleet[@]}" --rate 50000 --victim-primaries 120 --fault kill
	row "one kill at 50,000/s: longest wait of its tenants; of others, ms" "$(figure victim_longest_wait_ms); $(figure others_longest_wait_ms)"
}

lossy() {
	bench --rate 20000 --loss 0.15
	row "15% of clients' packets are lost, at 20,000/s: p99; longest, ms" "$(figure wait_p99_ms); $(figure wait_max_ms)"
}

blocked() {
	local drop='add table inet t; add chain inet t c { type filter hook input priority 0; }; add rule inet t c meta l4proto udp drop'
	local within=(unshare --net sh -c 'ip link set lo up && nft "$0" && exec "$@"' "$drop")
	bench --rate 500 --clients 50 --warmup 6s
	row "all UDP is dropped, at 500/s: p99, ms" "$(figure wait_p99_ms %.2f)"
}

cpu() {
	bench --secure --echo --clients 8000 --rate 50000 --servers 1 --server-cpus 0,1 --server-procs 2
	row "a server's CPU a request under TLS at 50,000/s, over the echo's" "$(figure server_cpu_times_floor %.2f)"
	bench --secure --echo --clients 8000 --rate 50000 --servers 6 --server-procs 2
	row "the same, when six servers share that load" "$(figure server_cpu_times_floor %.2f)"
}

# nanoseconds PARENT prints how long the children of a process have run.
nanoseconds() { for pid in $(pgrep -P "$1"); do cat /proc/"$pid"/task/*/schedstat; done | awk '{ sum += $1 } END { printf "%.0f", sum }'; }

idle() {
	"$tso" dev --store-port 0 --server-port 0 >/dev/null 2>&1 &
	local dev=$! before
	sleep 15 # A server is idle 10 s after its last request.
	before=$(nanoseconds $dev)
	sleep 5
	row "an idle \`tso dev\`, cores" "$(awk -v used=$(($(nanoseconds $dev) - before)) 'BEGIN { printf "%.2f", used / 5e9 }')"
	kill $dev && wait $dev
}

recovery() {
	for fault in zone store minority; do
		END=45 taskset -c 0-7 "$here/strain/run.sh" "$tso" $fault | tail -n 1 | tee "$work/figures" >&2
		grep -q ' 0 unanswered, 0 violations' "$work/figures"
		row "a busy fleet after the fault \`$fault\`: seconds until normal; CPU in use before" \
			"$(sed -E 's/.* ([0-9]+%) busy: normal ([0-9.]+) s.*/\2; \1/' "$work/figures")"
	done
}

(($#)) || set -- few many killed paused hidden steady crash lossy blocked cpu idle recovery
for _ in $(seq "${RUNS:-3}"); do
	for name; do
		$name
	done
done
awk -F '\t' '!($1 in values) { order[++n] = $1 } { values[$1] = values[$1] " " $2 " |" }
	END { for (i = 1; i <= n; i++) print "| " order[i] " |" values[order[i]] }' "$work/rows"
