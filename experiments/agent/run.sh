#!/bin/bash
# Compares the Go library with HTTP, gRPC and TiKV's client, each with and without agents. It prints one table, last.
#
# Every database node has an agent of its own, as in a deployment, or else one of the six servers.
# The steady runs go one at a time. The runs with a fault go up to four at once, at a lower rate, to keep the whole
# under two minutes. They need about eight free cores.
#
# With BIN set, the two programs are kept in that folder, and built only if they are missing.
set -eu
cd "$(dirname "$0")/../.."
rate=${RATE:-2500} fault_rate=${FAULT_RATE:-1000} nodes=${NODES:-6} trials=${TRIALS:-3}
out=$(mktemp -d)
trap 'rm -rf "$out"' EXIT
bin=$(realpath "${BIN:-$out}")
[ -e "$bin/tso" ] || go build -o "$bin/tso" ./cmd/tso
[ -e "$bin/pdclient" ] || go test -C test/pdclient -tags figures -c -o "$bin/pdclient"
export GOMAXPROCS=${GOMAXPROCS:-2} # Dozens of processes share the machine, and idle threads of each would spin on every core.
export PREBUILT_TSO=$bin/tso GOLANG_PROTOBUF_REGISTRATION_CONFLICT=ignore

rows="go http http+agent grpc grpc+agent pd pd+agent"

# run ROW NAME FLAGS... saves a run's figures as ROW.NAME.
run() {
	row=$1 file=$out/$1.$2
	shift 2
	set -- "$@" --clients "$nodes" --tenants 600 --groups 60 --working-set 20 --warmup 1s
	[[ $row != *+agent ]] || set -- "$@" --agents "$nodes"
	case $row in
	go) timeout 60 "$bin/tso" bench "$@" ;;
	pd*) timeout 60 "$bin/pdclient" -test.run TestFigures "$@" ;;
	*) timeout 60 "$bin/tso" bench --via "${row%+agent}" "$@" ;;
	esac >"$file" 2>"$file.log" || { echo "$row failed:" && tail "$file" "$file.log" && touch "$out/failed"; } >&2
}

for row in $rows; do
	run "$row" steady --rate "$rate" --duration 3s
done
for fault in pause kill; do
	for row in go http+agent grpc+agent pd+agent; do
		run "$row" $fault --rate "$fault_rate" --duration 1s --fault $fault --fault-for 2s --trials "$trials" &
	done
	wait
done
# Without an agent, a timeout or the pause itself decides the wait, so one trial is enough.
for fault in pause kill; do
	for row in http grpc pd; do
		run "$row" $fault --rate "$fault_rate" --duration 1s --fault $fault --fault-for 2s &
	done
	wait
done

# largest FILE PATTERN and sum FILE PATTERN combine the figures whose names match.
largest() { awk "/^($2) / && \$2 > n { n = \$2 } END { print n + 0 }" "$out/$1"; }
sum() { awk "/^($2) / { n += \$2 } END { print n + 0 }" "$out/$1"; }

echo "$nodes nodes, $rate calls a second. Under a fault, $fault_rate, and the longest wait of any call, in the median and the worst of $trials trials;"
echo "one trial without an agent. CPU is in microseconds a call, and includes what an idle cluster uses."
printf '%-11s %7s %7s %11s %9s %15s %15s\n' "" p50_ms p99_ms cluster_us agent_us pause_2s_ms kill_ms
for row in $rows; do
	printf '%-11s %7.2f %7.2f %11.0f %9.0f' "$row" "$(sum "$row.steady" wait_p50_ms)" "$(sum "$row.steady" wait_p99_ms)" \
		"$(sum "$row.steady" '(server|store)_cpu_us_per_request')" "$(sum "$row.steady" agent_cpu_us_per_request)"
	for fault in pause kill; do
		median=$(largest "$row.$fault" '(victim|others|own_server)_median_trial_ms')
		worst=$(largest "$row.$fault" '(victim|others|own_server)_longest_wait_ms')
		[ "$median" != 0 ] || median=$worst
		printf ' %7.0f /%6.0f' "$median" "$worst"
	done
	echo
done
[ ! -e "$out/failed" ]
