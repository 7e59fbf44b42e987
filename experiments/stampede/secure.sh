#!/bin/bash
# usage: unshare -n secure.sh TSO STAMPEDE PROTOCOL server|store SERVERS CLIENTS [STAMPEDE'S FLAGS]
#
# A crowd with one address and one certificate starts at once under TLS. The cluster has MEMBERS (4) members and CORES (4)
# cores. The crowd has eight more, and is GENERATORS (8) processes, because one may not be able to open enough files.
# FLAGS go to every member and server.
set -e
tso=$1 stampede=$2 protocol=$3 target=$4 count=$5 clients=$6 cpu=${FIRST_CPU:-0}
store=$(seq -s, -f 127.0.0.1:%g 7001 $((7000 + ${MEMBERS:-4}))) server=$(seq -s, -f 127.0.0.1:%g 7101 $((7100 + count)))
cores=$cpu-$((cpu + ${CORES:-4} - 1)) generators=${GENERATORS:-8}
dir=$(mktemp -d)
trap 'kill -9 $(jobs -p) 2>/dev/null; wait 2>/dev/null; rm -r "$dir"' EXIT
ip link set lo up
cd "$dir"
"$tso" cert --members "$store" --servers "$server" --operator alice --client fleet &>/dev/null

for member in ${store//,/ }; do
	taskset -c "$cores" "$tso" store --listen "$member" --peers "$store" --data "$member" --tls certs/store-*"${member#*:}" $FLAGS 2>"$member.log" &
done
for address in ${server//,/ }; do
	taskset -c "$cores" "$tso" serve --listen "$address" --store "$store" --tls certs/server-*"${address#*:}" $FLAGS 2>"$address.log" &
done
cluster=$(jobs -p)
for address in ${server//,/ }; do
	until curl -sf "$address/readyz" >/dev/null; do sleep 0.1; done
done
"$tso" init --store "$store" --tls certs/operator-alice --groups 100 --tenants 1000 >/dev/null
sleep 1

for i in $(seq "$generators"); do
	GOMAXPROCS=$((16 / generators)) taskset -c $((cpu + 4))-$((cpu + 11)) "$stampede" -tls certs/client-fleet -protocol "$protocol" -to "${!target}" \
		-clients $((clients / generators)) "${@:7}" >"$i.crowd" &
	crowd+=" $!"
done
wait $crowd
echo "${*:3}: $(awk '{rate += $2; broken += $6; unserved += $8; if ($10 > last) last = $10}
	END {print "served/s", rate, "broken", broken, "unserved", unserved, "last-served-ms", last}' ./*.crowd)" \
	"connection-warnings $(cat ./*.log | grep -c 'too many connections')" \
	"memory-warnings $(cat ./*.log | grep -c 'too much memory') lapses $(cat ./*.log | grep -c 'lease ran out')" \
	"largest-MiB $(for pid in $cluster; do awk '/VmHWM/ {print int($2 / 1024)}' "/proc/$pid/status"; done | sort -n | tail -1)"
