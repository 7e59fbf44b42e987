#!/bin/sh
# Prints the manifests of ../kubernetes with certificates that cert-manager issues and renews.
# The namespace needs an Issuer that fills in ca.crt, as one of the kind CA or Vault does. Its name is tso, unless it is given.
#
#	deploy/cert-manager/render.sh [SERVERS] [ISSUER] | kubectl apply --server-side -f -
set -eu
here=$(dirname "$0")
case ${1:-} in
'' | *[!0-9]*) servers=$(sed -n 's/.*name: tso-server, count: \([0-9]*\).*/\1/p' "$here/../kubernetes/kustomization.yaml") ;;
*) servers=$1 && shift ;;
esac
: "${servers:?kustomization.yaml has no count for tso-server}"
issuer=${1:-tso}
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cp -R "$here/../kubernetes" "$here/../helm/tso/files/own-key.sh" "$work"

certify() { # A role, a number of pods, and their port.
	cat "$here/own-key.yaml" - >"$work/$1.yaml" <<-END
		- {op: replace, path: /spec/replicas, value: $2}
		- op: add
		  path: /spec/template/spec/volumes/2
		  value:
		    name: secrets
		    projected:
		      defaultMode: 0440
		      sources:
		        - secret: {name: tso-revoked, optional: true}
	END
	for pod in $(seq -f "tso-$1-%g" 0 $(($2 - 1))); do
		host=$pod.tso-$1.tso.svc
		items="{key: ca.crt, path: $pod/ca.crt}, {key: tls.crt, path: $pod/tls.crt}, {key: tls.key, path: $pod/tls.key}"
		echo "        - secret: {name: $pod-tls, optional: true, items: [$items]}" >>"$work/$1.yaml"
		cat >>"$work/certificates.yaml" <<-END
			---
			apiVersion: cert-manager.io/v1
			kind: Certificate
			metadata: {name: $pod}
			spec:
			  secretName: $pod-tls
			  issuerRef: {name: $issuer}
			  commonName: $pod
			  dnsNames: [$host]
			  uris: ["tso://$1/$host:$3"]
			  usages: [digital signature, server auth, client auth]
			  privateKey: {algorithm: ECDSA, rotationPolicy: Always}
		END
	done
}
certify store "$(sed -n 's/^  replicas: \([0-9]*\).*/\1/p' "$work/kubernetes/store.yaml")" 7001
certify server "$servers" 7101

cat >"$work/kustomization.yaml" <<-END
	namespace: tso
	resources: [kubernetes, certificates.yaml]
	configMapGenerator:
	  - {name: tso-own-key, files: [own-key.sh]}
	patches:
	  - {path: store.yaml, target: {kind: StatefulSet, name: tso-store}}
	  - {path: server.yaml, target: {kind: StatefulSet, name: tso-server}}
END
kubectl kustomize "$work"
