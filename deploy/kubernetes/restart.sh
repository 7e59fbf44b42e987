#!/bin/sh
# Replaces pods, so that they take a new image, setting or key, and stops none that tenants need. It takes the names of pods or of
# their sets. With none, it replaces every member and then every server.
#
#	[NAMESPACE=tso] deploy/kubernetes/restart.sh [tso-store | tso-server | POD]...
#
# A ready pod is evicted, so its disruption budget holds. An unready one goes first, since it may be what breaks the budget. But it
# may still be needed: a member that cannot save grants leases, and a new process serves before its first probe.
# The script gives up once it could do nothing for PATIENCE seconds, and names the pods that are left.
set -eu
patience=${PATIENCE:-120} namespace=${NAMESPACE:-tso}
unprobed=40 # The readiness probe's initialDelaySeconds, and two of its periods.
columns='A:.metadata.name,B:.metadata.uid,C:.metadata.deletionTimestamp,D:.status.conditions[?(@.type=="Ready")].status'
columns=$columns',E:.status.phase,F:.status.containerStatuses[0].state.waiting.reason,G:.status.containerStatuses[0].state.running.startedAt'

look() { # Sets pods to lines of NAME UID STATE.
	since=$(date -u -d "$unprobed seconds ago" +%FT%TZ 2>/dev/null || date -u -v "-${unprobed}S" +%FT%TZ)
	pods=$(kubectl get pods -n "$namespace" -l 'app in (tso-store,tso-server)' --no-headers -o "custom-columns=$columns")
	pods=$(echo "$pods" | awk -v since="$since" -v none='<none>' 'NF {
		if ($3 != none) state = "leaving"
		else if ($4 == "True") state = "ready"
		else if ($5 != "Running" || $6 != none) state = "stopped"
		else if ($7 != none && $7 > since) state = "unprobed"
		else state = "unready"
		print $1, $2, state
	}')
}
count() { echo "$pods" | grep -cE "^$1-[0-9]+ .* ($2)\$" || true; } # A set, and some states.
size() { kubectl get statefulset -n "$namespace" "$1" -o 'jsonpath={.spec.replicas}'; }
left() { echo "$pods" | grep -F "$old" | grep -v ' leaving$' || true; }
names() { cut -d' ' -f1 | xargs; }

evict() {
	answer=$(echo '{"apiVersion":"policy/v1","kind":"Eviction","metadata":{"name":"'"$1"'"}}' |
		kubectl create --raw "/api/v1/namespaces/$namespace/pods/$1/eviction" -f - 2>&1) && return
	refusal="$1: $answer"
	return 1
}
delete() { kubectl delete pod -n "$namespace" "$1" --wait=false >/dev/null; }
nothing_serves() { [ "$(count tso-server 'ready|unprobed')" = 0 ]; }

replace() { # A pod and its state. It fails if the pod must stay for now.
	case $1:$2 in
	*:stopped) delete "$1" ;;
	tso-store-*:ready) evict "$1" ;;
	tso-store-*) { [ "$(count tso-store ready)" -gt $((members / 2)) ] || nothing_serves; } && delete "$1" ;;
	tso-server-*:ready) ! left | grep -q ^tso-store && [ "$(count tso-server ready)" -gt 1 ] && evict "$1" ;;
	tso-server-*) { [ "$(count tso-server ready)" -gt 0 ] || nothing_serves; } && delete "$1" ;;
	esac
}
replace_one() { # Unready pods come first, and members before servers.
	for pod in $(left | awk '{ print ($3 == "ready") ":" $1 ":" $3 }' | sort -t: -k1,1 -k2,2r | cut -d: -f2-); do
		replace "${pod%:*}" "${pod#*:}" && echo "replacing ${pod%:*}, which was ${pod#*:}" && return
	done
	return 1
}

members=$(size tso-store)
servers=$(size tso-server)
look
[ $# -gt 0 ] || set -- tso-store tso-server
old=$(for name; do
	echo "$pods" | grep -E "^$name(-[0-9]+)? " || { echo "restart.sh: there is no $name in the namespace $namespace" >&2 && exit 2; }
done)
old=$(echo "$old" | cut -d' ' -f2)

waited=0 refusal=''
until [ -z "$(left)" ] && [ "$(count 'tso-[a-z]+' ready)" -ge $((members + servers)) ]; do
	if replace_one; then
		waited=0 refusal=''
	elif [ $waited -lt "$patience" ]; then
		sleep 2
		waited=$((waited + 2))
	else
		echo "restart.sh: stopped after $waited s with no progress. Not ready: $(echo "$pods" | grep -v ' ready$' | names)" >&2
		[ -z "$refusal" ] || echo "$refusal" >&2
		[ "$servers" -gt 1 ] || echo "A lone server cannot be replaced while it serves. Add another." >&2
		[ -z "$(left)" ] || echo "Once that is mended, run: ${NAMESPACE:+NAMESPACE=$NAMESPACE }$0 $(left | names)" >&2
		exit 1
	fi
	look
done
echo "every pod is ready"
