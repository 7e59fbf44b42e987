# generate.sh makes this file from deploy/helm/tso.
# With this account, a pod asks for its node's zone.
apiVersion: v1
kind: ServiceAccount
metadata: {name: tso, namespace: "tso"}
automountServiceAccountToken: false
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: tso-node-zone.tso}
rules:
  - {apiGroups: [""], resources: [nodes], verbs: [get]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: tso-node-zone.tso}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: tso-node-zone.tso}
subjects:
  - {kind: ServiceAccount, name: tso, namespace: "tso"}
