{{- $values := .Values.servers }}
{{- $set := dict "root" . "role" "server" "other" "store" "port" 7101 "values" $values "cores" $values.cpu "pods" (include "tso.servers" .) -}}
{{ include "tso.service" $set }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
{{ include "tso.metadata" $set }}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow # Servers that are down must not hold up the drain of their nodes.
  selector:
    matchLabels: {app: tso-server}
---
# Servers are a StatefulSet for the names, which their certificates hold, and for a volume each.
apiVersion: apps/v1
kind: StatefulSet
{{ include "tso.metadata" $set }}
  annotations: {tso/replicas: "{{ $values.count | default "" }}"}
spec:
  serviceName: tso-server
  replicas: {{ $set.pods }}
  podManagementPolicy: Parallel
  # A rolling update would stop the last ready server, since it heeds no disruption budget. restart.sh replaces pods instead.
  updateStrategy: {type: OnDelete, rollingUpdate: null}
  selector:
    matchLabels: {app: tso-server}
  template:
    metadata:
      labels: {app: tso-server}
    spec:
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: tso-server}
      {{- include "tso.pod" $set | nindent 6 }}
  # The server remembers its cluster here. That must outlive the pod, to stop a store that starts from old disks.
  {{- include "tso.claims" $set | nindent 2 }}
