#!/bin/sh
# Makes the plain manifests from the Helm chart, in this directory or in the one that is given. It needs helm.
# kustomization.yaml has their namespace, their image and the number of servers.
set -eu
here=$(dirname "$0")
for file in server.yaml service-account.yaml store.yaml; do
	[ $file = server.yaml ] && count='/^  replicas:/d' || count=''
	made=$(helm template tso "$here/../helm/tso" --namespace tso --show-only templates/$file)
	{
		echo "# generate.sh makes this file from deploy/helm/tso."
		echo "$made" | sed -e 1d -e '/^$/d; /^# Source:/d; /^  namespace:/d; /tso\/replicas/d; s/image: ".*"/image: tso/' -e "$count"
	} >"${1:-$here}/$file"
done
