{{- if .Values.zones.askNodes }}
{{- $namespace := include "tso.namespace" . -}}
# With this account, a pod asks for its node's zone.
apiVersion: v1
kind: ServiceAccount
metadata: {name: tso, namespace: {{ quote $namespace }}}
automountServiceAccountToken: false
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: tso-node-zone.{{ $namespace }}}
rules:
  - {apiGroups: [""], resources: [nodes], verbs: [get]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: tso-node-zone.{{ $namespace }}}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: tso-node-zone.{{ $namespace }}}
subjects:
  - {kind: ServiceAccount, name: tso, namespace: {{ quote $namespace }}}
{{- end }}
