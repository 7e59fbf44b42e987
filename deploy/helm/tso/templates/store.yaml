{{- $values := .Values.store }}
{{- $members := int $values.members }}
{{- $set := dict "root" . "role" "store" "other" "server" "port" 7001 "values" $values "cores" (include "tso.memberCores" .) "pods" $members }}
{{- $zones := len .Values.zones.names | default 3 }}
{{- $spare := sub (div $members 2) 1 }}
{{- if and .Values.zones.spread (lt (mul $zones $spare) $members) }}
{{- fail (printf "a store of %d members would stop with one of %d zones: use six members in three zones, name more in zones.names, or set zones.spread=false" $members $zones) }}
{{- end -}}
{{ include "tso.service" $set }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
{{ include "tso.metadata" $set }}
spec:
  # No unhealthyPodEvictionPolicy: members that cannot save are unready, and every tenant may still depend on their grants.
  maxUnavailable: 1
  selector:
    matchLabels: {app: tso-store}
---
apiVersion: apps/v1
kind: StatefulSet
{{ include "tso.metadata" $set }}
  annotations: {tso/replicas: "{{ $members }}"}
spec:
  serviceName: tso-store
  replicas: {{ include "tso.replicas" (dict "root" . "name" "tso-store" "given" $members) }} # Keep the number even: see deploy/README.md.
  podManagementPolicy: Parallel # A new store forms only once all its members are up.
  # A rolling update would stop a member while another is down, since it heeds no disruption budget. restart.sh replaces pods instead.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: tso-store}
  template:
    metadata:
      labels: {app: tso-store}
    spec:
      {{- if .Values.zones.spread }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          # With fewer zones than minDomains, the skew counts from zero. So no zone gets more members than the store can lose,
          # and a pod can still return to its own zone while another is down.
          maxSkew: {{ $spare }}
          minDomains: 7
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: tso-store}
      {{- end }}
      {{- include "tso.pod" $set | nindent 6 }}
  {{- include "tso.claims" $set | nindent 2 }}
