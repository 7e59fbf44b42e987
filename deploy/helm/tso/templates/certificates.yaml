{{- if .Values.certManager.enabled }}
{{- $namespace := include "tso.namespace" . }}
apiVersion: v1
kind: ConfigMap
metadata: {name: tso-own-key, namespace: {{ quote $namespace }}}
data:
  own-key.sh: |
    {{- .Files.Get "files/own-key.sh" | trim | nindent 4 }}
{{- range $set := list (dict "role" "store" "pods" .Values.store.members "port" 7001) (dict "role" "server" "pods" (include "tso.servers" .) "port" 7101) }}
{{- range until (int $set.pods) }}
{{- $pod := printf "tso-%s-%d" $set.role . }}
{{- $host := printf "%s.tso-%s.%s.svc" $pod $set.role $namespace }}
---
apiVersion: cert-manager.io/v1
kind: Certificate
metadata: {name: {{ $pod }}, namespace: {{ quote $namespace }}}
spec:
  secretName: {{ $pod }}-tls
  issuerRef: {{ toJson $.Values.certManager.issuer }}
  commonName: {{ $pod }}
  dnsNames: [{{ $host }}]
  uris: ["tso://{{ $set.role }}/{{ $host }}:{{ $set.port }}"]
  usages: [digital signature, server auth, client auth]
  privateKey: {algorithm: ECDSA, rotationPolicy: Always}
{{- end }}
{{- end }}
{{- end }}
