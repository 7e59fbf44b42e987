#!/bin/bash
# usage: unshare -n run.sh TSO STAMPEDE PROTOCOL server|store CLIENTS [STAMPEDE'S FLAGS]
#
# Four members share one core, and one server has another. The crowd gets four more. Beside it, a few
# ordinary clients ask by datagram. It prints what each got, and for how long the server had no lease.
set -e
tso=$1 stampede=$2 protocol=$3 target=$4 clients=$5 cpu=${FIRST_CPU:-0}
store=127.0.0.1:7001,127.0.0.1:7002,127.0.0.1:7003,127.0.0.1:7004 server=127.0.0.1:7101
dir=$(mktemp -d)
trap 'kill -9 $(jobs -p) 2>/dev/null; wait 2>/dev/null; rm -r "$dir"' EXIT
ip link set lo up

for member in ${store//,/ }; do
	taskset -c "$cpu" "$tso" store --listen "$member" --peers $store --data "$dir/$member" 2>"$dir/$member.log" &
done
taskset -c $((cpu + 1)) "$tso" serve --listen $server --store $store 2>"$dir/server.log" &
served=$!
until curl -sf $server/readyz >/dev/null; do sleep 0.1; done
"$tso" init --store $store --groups 10 --tenants 1000 >/dev/null

crowd=$((cpu + 2))-$((cpu + 5))
"$tso" bench --store $store --clients 10 --rate 200 --warmup 1s --duration 11s >"$dir/bystanders" 2>/dev/null &
bystanders=$!
sleep 1.5
got=$(taskset -c $crowd "$stampede" -protocol "$protocol" -to "${!target}" -clients "$clients" "${@:6}")
wait $bystanders || true
echo "${*:3}: $got  lapses $(grep -c 'lease ran out' "$dir/server.log")" \
	"[$(grep -o 'after=.*' "$dir/server.log" | sed -E 's/after=//; s/\.[0-9]*ms/ms/; s/(\.[0-9])[0-9]*s/\1s/' | xargs)]" \
	"bystanders: $(grep -E 'wait_max' "$dir/bystanders" | xargs)  server $(grep VmHWM /proc/$served/status | xargs)"
