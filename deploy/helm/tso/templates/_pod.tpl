{{- /*
What servers and members share. Each template takes the root, and the set's role ("server" or "store"), the other set's role,
and the set's port, values, cores and number of pods.
*/}}

{{- define "tso.metadata" -}}
metadata:
  name: tso-{{ .role }}
  namespace: {{ include "tso.namespace" .root | quote }}
{{- end }}

{{- define "tso.service" -}}
apiVersion: v1
kind: Service
{{ include "tso.metadata" . }}
spec:
  # Clients and peers go straight to a pod, by the name that it advertises. They must find it before it is ready.
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: tso-{{ .role }}}
  ports:
    - {name: tcp, port: {{ .port }}, protocol: TCP}
    - {name: udp, port: {{ .port }}, protocol: UDP}
{{- end }}

{{- define "tso.image" }}{{ printf "%s:%v" .Values.image.repository (.Values.image.tag | default .Chart.AppVersion) | quote }}{{ end }}

{{- define "tso.confined" -}}
allowPrivilegeEscalation: false
readOnlyRootFilesystem: true
capabilities: {drop: [ALL]}
{{- end }}

{{- define "tso.placement" -}}
{{- with .root.Values.priorityClassName -}}
priorityClassName: {{ quote . }}
{{ end }}
{{- with .values.nodeSelector -}}
nodeSelector: {{ toJson . }}
{{ end }}
{{- with .values.tolerations -}}
tolerations: {{ toJson . }}
{{ end -}}
affinity:
  {{- with .root.Values.zones.names }}
  nodeAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      nodeSelectorTerms:
        - matchExpressions: [{key: topology.kubernetes.io/zone, operator: In, values: {{ toJson . }}}]
  {{- end }}
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          matchLabels: {app: tso-{{ .role }}}
    # A failover is slower if the node that dies holds a member too, and a busy server would take the member's CPU.
    preferredDuringSchedulingIgnoredDuringExecution:
      - weight: 100
        podAffinityTerm:
          topologyKey: kubernetes.io/hostname
          labelSelector:
            matchLabels: {app: tso-{{ .other }}}
{{- end }}

{{- define "tso.pod" -}}
{{- $all := .root.Values }}
{{- $isServer := eq .role "server" }}
{{- with $all.image.pullSecrets -}}
imagePullSecrets: [{{ range . }}{name: {{ quote . }}}, {{ end }}]
{{ end }}
{{- if $all.zones.askNodes -}}
serviceAccountName: tso
{{ end -}}
automountServiceAccountToken: false
# A Service named tso-store would otherwise set variables that look like ours.
enableServiceLinks: false
terminationGracePeriodSeconds: 15
securityContext:
  runAsNonRoot: true
  fsGroup: 65532
  seccompProfile: {type: RuntimeDefault}
{{ include "tso.placement" . }}
{{- if or $all.zones.askNodes $all.certManager.enabled }}
initContainers:
{{- end }}
  {{- if $all.zones.askNodes }}
  # It is the only container that sees the account's token.
  - name: node-zone
    image: {{ include "tso.image" .root }}
    args: [node-zone, $(NODE), /run/tso/zone, --account=/run/account]
    env:
      - name: NODE
        valueFrom:
          fieldRef: {fieldPath: spec.nodeName}
    resources:
      requests: {cpu: 10m, memory: 32Mi}
    securityContext:
      {{- include "tso.confined" . | nindent 6 }}
    volumeMounts:
      - {name: zone, mountPath: /run/tso}
      - {name: account, mountPath: /run/account, readOnly: true}
  {{- end }}
  {{- if $all.certManager.enabled }}
  {{- include "tso.ownKeyContainer" . | nindent 2 }}
  {{- end }}
containers:
  - name: tso
    image: {{ include "tso.image" .root }}
    args: [{{ ternary "serve" "store" $isServer }}{{ if $all.certManager.enabled }}, --tls=/etc/tso/current{{ end }}]
    env:
      - name: POD
        valueFrom:
          fieldRef: {fieldPath: metadata.name}
      - {name: TSO_LISTEN, value: "0.0.0.0:{{ .port }}"}
      - {name: TSO_ADVERTISE, value: "$(POD).tso-{{ .role }}.{{ include "tso.namespace" .root }}.svc:{{ .port }}"}
      - name: {{ ternary "TSO_STORE" "TSO_PEERS" $isServer }}
        value: {{ include "tso.memberAddresses" .root }}
      - name: TSO_ZONE # Kubernetes copies this label from nodes to pods from 1.35 on. Before that it is empty.
        valueFrom:
          fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
      {{- if $all.zones.askNodes }}
      - {name: TSO_ZONE_FILE, value: /run/tso/zone}
      {{- end }}
      - {name: TSO_DATA, value: /var/lib/tso}
      - {name: TSO_TLS, value: /etc/tso}
      - {name: TSO_LOG_FORMAT, value: json}
    ports:
      - {name: tcp, containerPort: {{ .port }}, protocol: TCP}
      - {name: udp, containerPort: {{ .port }}, protocol: UDP}
    # The probes use no TLS, because a crowd of clients can hold up a handshake.
    readinessProbe:
      httpGet: {path: /readyz, port: tcp}
      # A replaced pod has a new IP, which clients learn from DNS, whose answers are cached for 30 s.
      # minReadySeconds would not do: a disruption budget does not heed it.
      initialDelaySeconds: 35
      periodSeconds: 2
    livenessProbe:
      httpGet: {path: /healthz, port: tcp}
      timeoutSeconds: 5
      failureThreshold: 6
    resources:
      # No limit on CPU: a throttled process misses its renewals. docs/operations.md#sizing explains the requests.
      requests: {cpu: {{ quote .cores }}, memory: {{ .values.memory }}}
    securityContext:
      {{- include "tso.confined" . | nindent 6 }}
    volumeMounts:
      {{- if $all.certManager.enabled }}
      - {name: tls, mountPath: /etc/tso, readOnly: true}
      {{- else }}
      # Each pod sees only its own key.
      - {name: tls, mountPath: /etc/tso/ca.crt, subPath: ca.crt}
      - {name: revoked, mountPath: /etc/tso/revoked.crt, subPath: revoked.crt}
      - {name: tls, mountPath: /etc/tso/tls.crt, subPathExpr: $(POD).crt}
      - {name: tls, mountPath: /etc/tso/tls.key, subPathExpr: $(POD).key}
      {{- end }}
      - {name: data, mountPath: /var/lib/tso}
      {{- if $all.zones.askNodes }}
      - {name: zone, mountPath: /run/tso, readOnly: true}
      {{- end }}
volumes:
  {{- if $all.certManager.enabled }}
  {{- include "tso.ownKeyVolumes" . | nindent 2 }}
  {{- else }}
  - name: tls
    secret: {secretName: tso-{{ .role }}-tls, defaultMode: 0440}
  - name: revoked
    secret: {secretName: tso-revoked, defaultMode: 0440}
  {{- end }}
  {{- if $all.zones.askNodes }}
  - name: zone
    emptyDir: {}
  - name: account
    projected:
      sources:
        - serviceAccountToken: {path: token, expirationSeconds: 600}
        - configMap: {name: kube-root-ca.crt}
  {{- end }}
{{- end }}

{{- define "tso.claims" -}}
volumeClaimTemplates:
  - metadata:
      name: data
    spec:
      accessModes: [ReadWriteOnce]
      {{- with .values.storage.className }}
      storageClassName: {{ quote . }}
      {{- end }}
      resources:
        requests: {storage: {{ .values.storage.size }}}
{{- end }}
