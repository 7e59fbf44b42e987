#!/bin/sh
# Prints the Secrets that the pods mount: the store's certificates, the servers', and the revoked ones.
# It makes in ./certs the certificates that are missing. With "renew" it replaces them all, and the old keys
# go on working until they expire or are revoked. A plain apply would copy each Secret into an annotation, which is
# too small for 200 servers.
#
#	[NAMESPACE=tso] [MEMBERS=6] deploy/kubernetes/secret.sh [SERVERS] [renew] | kubectl apply --server-side -f -
#
# It certifies at least as many servers as kustomization.yaml has, and as it did before, since a pod without a key cannot start.
set -eu
servers=$(sed -n 's/.*name: tso-server, count: \([0-9]*\).*/\1/p' "$(dirname "$0")/kustomization.yaml")
: "${servers:?kustomization.yaml has no count for tso-server}"
namespace=${NAMESPACE:-tso}
while [ -e "certs/server-tso-server-$servers.tso-server.$namespace.svc-7101/tls.crt" ]; do
	servers=$((servers + 1))
done
renew=''
for word; do
	case $word in
	renew) renew=renew ;;
	'' | *[!0-9]*) echo "secret.sh: \"$word\" is neither a number of servers nor \"renew\"" >&2 && exit 2 ;;
	*) [ "$word" -le "$servers" ] || servers=$word ;;
	esac
done
limit=1048576 # What Kubernetes allows the files of one Secret.

certify() { # A flag of tso cert, a role, a number of pods, and their port. It sets files to a list of KEY=PATH.
	missing='' files=''
	for pod in $(seq -f "tso-$2-%g" 0 $(($3 - 1))); do
		host=$pod.tso-$2.$namespace.svc
		dir=certs/$2-$host-$4
		if [ "$renew" = renew ] || [ ! -e "$dir/tls.crt" ]; then
			missing="$missing $host:$4"
		fi
		files="${files:-ca.crt=$dir/ca.crt} $pod.crt=$dir/tls.crt $pod.key=$dir/tls.key"
	done
	[ -z "$missing" ] || tso cert --dir certs "$1" "$missing" >/dev/null
}

secret() { # A name, a list of KEY=PATH, and what to do if they are too large.
	bytes=$(for file in $2; do cat "${file#*=}"; done | wc -c)
	if [ "$bytes" -gt $limit ]; then
		echo "secret.sh: $1 would hold $bytes bytes, and Kubernetes allows $limit; $3" >&2
		exit 1
	fi
	printf -- '---\napiVersion: v1\nkind: Secret\nmetadata: {name: %s, namespace: "%s"}\ndata:\n' "$1" "$namespace"
	for file in $2; do
		printf '  %s: "%s"\n' "${file%%=*}" "$(base64 <"${file#*=}" | tr -d '\n')"
	done
}

certify --members store "${MEMBERS:-6}" 7001
revoked=$(secret tso-revoked "revoked.crt=$dir/revoked.crt" "remove the expired certificates from $dir/revoked.crt")
members=$(secret tso-store-tls "$files" "remove the old authorities from ca.crt")
certify --servers server "$servers" 7101
servers=$(secret tso-server-tls "$files" "run fewer servers, and take the others' directories out of certs")
printf '%s\n' "$revoked" "$members" "$servers" # All or nothing.
