#!/bin/sh
# Prints the Secret that the pods mount: certificates for the store and a number of servers, and the revoked ones.
# It makes in ./certs the certificates that are missing. With "renew" it replaces them all, and the old keys
# go on working until they expire or are revoked.
#
#	deploy/kubernetes/secret.sh 3 [renew] | kubectl apply -f -
set -eu
servers=${1:?how many servers?}
renew=${2:-}

certify() { # A flag of tso cert, a role, a number of pods, and their port.
	for pod in $(seq -f "tso-$2-%g" 0 $(($3 - 1))); do
		host=$pod.tso-$2.tso.svc
		dir=certs/$2-$host-$4
		if [ "$renew" = renew ] || [ ! -e "$dir/tls.crt" ]; then
			tso cert --dir certs "$1" "$host:$4" >/dev/null
		fi
		files="${files:---from-file=$dir/ca.crt --from-file=$dir/revoked.crt} --from-file=$pod.crt=$dir/tls.crt --from-file=$pod.key=$dir/tls.key"
	done
}
files=
certify --members store 6 7001
certify --servers server "$servers" 7101
# shellcheck disable=SC2086 # The list is meant to be split.
kubectl create secret generic tso-tls --namespace tso $files --dry-run=client --output yaml
