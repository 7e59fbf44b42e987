#!/usr/bin/env bash
# Measures what looking at a large cluster costs, under TLS and load: each command's time and peak memory, and the
# tenants' waits without any command ("quiet") and with 200 readers and 200 waiting commands ("busy").
#
#   experiments/readers/run.sh TSO [FLAGS]      the flags go to `tso-lab bench readers`, whose help explains the figures
#   experiments/readers/run.sh ./tso
#   experiments/readers/run.sh ./tso-0.1.0 --tenants 400000 --readers 64    that build's commands each hold every tenant
#
# It prints a row for each figure, with a column for each run. It makes up to RUNS (3) runs, as many as fit in LIMIT (290)
# seconds. It wants a quiet Linux machine with 32 cores and 20 GiB. The commands get half of the CPUs that it may use.
set -euo pipefail
here=$(dirname "$(realpath "$0")") tso=$(realpath -e "${1:?name the tso to measure}") work=$(mktemp -d) limit=${LIMIT:-290}
shift
trap 'rm -rf "$work"' EXIT
go build -C "$here/../.." -o "$work/tso-lab" ./cmd/tso-lab

mapfile -t cpus < <(taskset -cp $$ | sed 's/.*: //' | tr , '\n' | while IFS=- read -r from to; do seq "$from" "${to:-$from}"; done)
((${#cpus[@]} > 1)) || { echo "this needs two CPUs or more" >&2 && exit 1; }
half=$(((${#cpus[@]} + 1) / 2))
cluster_cpus=$(IFS=, && echo "${cpus[*]:0:half}") command_cpus=$(IFS=, && echo "${cpus[*]:half}")

took=0 failed=0
touch "$work/figures"
for ((run = 1; run <= ${RUNS:-3} && SECONDS + took < limit; run++)); do
	began=$SECONDS
	timeout --foreground $((limit - SECONDS)) taskset -c "$cluster_cpus" "$work/tso-lab" bench readers --binary "$tso" --secure \
		--groups 20000 --tenants 3999000 --duration 10s --command-cpus "$command_cpus" "$@" >"$work/run" &&
		cat "$work/run" >>"$work/figures" || { echo "run $run failed, or ran out of time" >&2 && failed=1; }
	took=$((SECONDS - began))
done
awk '!($1 in values) { order[++n] = $1 } { values[$1] = values[$1] sprintf(" %10s", $2) }
	END { for (i = 1; i <= n; i++) printf "%-32s%s\n", order[i], values[order[i]] }' "$work/figures"
exit $failed
