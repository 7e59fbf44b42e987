#!/bin/sh
# Makes certificates in ./certs for the store and a number of servers, and prints the Secret that the pods mount.
#
#	deploy/kubernetes/secret.sh 3 | kubectl apply -f -
set -eu
servers=${1:?how many servers?}

certify() { # A flag of tso cert, a StatefulSet, its size, and its port.
	for pod in $(seq -f "$2-%g" 0 $(($3 - 1))); do
		dir=$(tso cert "$1" "$pod.$2.tso.svc:$4")
		files="${files:---from-file=$dir/ca.crt} --from-file=$pod.crt=$dir/tls.crt --from-file=$pod.key=$dir/tls.key"
	done
}
files=
certify --members tso-store 3 7001
certify --servers tso-server "$servers" 7101
# shellcheck disable=SC2086 # The list is meant to be split.
kubectl create secret generic tso-tls --namespace tso $files --dry-run=client --output yaml
