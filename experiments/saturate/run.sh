#!/usr/bin/env bash
# What does an answer cost a saturated server, beside an echo, on one core and on four?
#
#   experiments/saturate/run.sh TSO [OTHER_TSO...]
#   CORES=1 TURNS=5 experiments/saturate/run.sh ./tso
#
# The builds take turns under a store of the first, which must be the oldest. It wants root, for its sockets'
# buffers, and a quiet Linux machine with 16 cores. It fails if an answer is wrong or a request is lost.
# WINDOW is the number of requests in flight for each core.
set -euo pipefail
[[ $# -gt 0 ]] || { echo "usage: $0 TSO [OTHER_TSO...]" >&2; exit 2; }
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
go build -C "$(dirname "$0")" -o "$work/saturate" .
variants=()
for tso; do variants+=("$((${#variants[@]} + 1)):$(basename "$tso")=$(realpath "$tso")"); done
store=$(realpath "$1")

for cores in ${CORES:-1 4}; do
	"$work/saturate" -store "$store" -server-cpus "$(seq -s, 0 $((cores - 1)))" -member-cpus 4,5,6,7,8,9,10,11 \
		-load-cpus "$(seq -s, 12 $((11 + cores)))" -window $((${WINDOW:-700} * cores)) -turns "${TURNS:-5}" \
		"${variants[@]}" echo="$store" | sed "s/^/$cores /"
done | tee "$work/runs"

# median CORES NAME COLUMN
median() { awk -v c="$1" -v n="$2" -v f="$3" '$1 == c && $2 == n { print $f }' "$work/runs" | sort -n | awk '{ v[NR] = $1 } END { print v[int((NR + 1) / 2)] }'; }
echo
for name in "${variants[@]%%=*}" echo; do
	for cores in ${CORES:-1 4}; do
		awk -v name="$name" -v cores="$cores" -v rate="$(median "$cores" "$name" 4)" -v one="$(median 1 "$name" 4)" \
			-v us="$(median "$cores" "$name" 6)" -v echo="$(median "$cores" echo 6)" 'BEGIN {
			printf "%-12s %d cores: %d a second, %.2f µs each, %.2f times the echo", name, cores, rate, us, us / echo
			if (one && cores > 1) printf ", %.2f times one core", rate / one
			print ""
		}'
	done
done
! grep -Eq '(wrong|lost) [1-9]' "$work/runs"
