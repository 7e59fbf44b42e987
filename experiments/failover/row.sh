#!/bin/sh
# Measures one kind of failover, and prints its figures on one line.
#
#   experiments/failover/row.sh ./tso kill 100000 --lease 3s
#
# It also gives the parts of the wait, from the logs: medians, in ms.
tso=$1 fault=$2 rate=$3
shift 3
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
printf '%s %s/s %s: ' "$fault" "$rate" "$*"
timeout -k 2 "${LIMIT:-150}" "$tso" bench --members 6 --servers 20 --server-procs 1 --victim-primaries 120 --clients 2000 \
	--warmup 1s --duration 2s --fault-for 1s --trials 10 --data "$dir/data" --fault "$fault" --rate "$rate" "$@" \
	>"$dir/figures" 2>"$dir/progress" || tail -n 14 "$dir/progress" | tr -s ' ' | cut -c 1-110
awk '/longest_wait|median_trial|wait_p999|late_tenant|needless|unanswered|violations|messages_per|store_cpu|calls_checked/ { printf "%s=%g ", $1, $2 }' "$dir/figures"
{
	sed -n 's/.* at \([0-9:.]*\);.*/\1 strike/p' "$dir/progress"
	sed -nE 's/.*T([0-9:.]+).*msg="(failover )?(begins|done|became).*/\1 \3/p' "$dir"/data/*.log
} | sort | awk '
	{ split($1, t, ":"); ms = ((t[1] * 60 + t[2]) * 60 + t[3]) * 1000 }
	$2 == "strike" { struck = ms; n++ }
	ms - struck > 1000 { next } # The cluster is repaired or shut down by then.
	$2 == "begins" { began = ms; part["until_dismissing", n] = ms - struck }
	$2 == "done" { done = ms; part["until_dismissed", n] = ms - began }
	$2 == "became" && n && ms - done < 100 { part["until_last_successor_knows", n] = ms - done }
	END { for (key in part) { split(key, k, SUBSEP); printf "%s %.0f\n", k[1], part[key] } }' |
	sort -k1,1 -k2n | awk '{ all[$1, ++n[$1]] = $2 } END { for (name in n) printf "%s=%s ", name, all[name, int((n[name] + 1) / 2)] }'
echo
