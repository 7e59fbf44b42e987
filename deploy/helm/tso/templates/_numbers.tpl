{{- define "tso.namespace" }}{{ .Values.namespace | default .Release.Namespace }}{{ end }}

{{- /*
The number of pods of a set. It takes the root, the set's name, and the number in the values or "". The set has an annotation with
the number that was last applied. While the values still say that, the set keeps the size to which it has been scaled.
*/}}
{{- define "tso.replicas" }}
{{- $live := lookup "apps/v1" "StatefulSet" (include "tso.namespace" .root) .name }}
{{- if and $live (has (toString .given) (list "" (dig "metadata" "annotations" "tso/replicas" "" $live))) }}
{{- $live.spec.replicas | int }}
{{- else }}
{{- .given | default 3 | int }}
{{- end }}
{{- end }}

{{- define "tso.servers" }}
{{- include "tso.replicas" (dict "root" . "name" "tso-server" "given" (.Values.servers.count | default "")) }}
{{- end }}

{{- define "tso.memberCores" }}
{{- $servers := include "tso.servers" . | int }}
{{- if .Values.store.cpu }}{{ .Values.store.cpu }}{{ else if lt $servers 16 }}1{{ else if lt $servers 200 }}3{{ else }}5{{ end }}
{{- end }}

{{- define "tso.memberAddresses" }}
{{- range $i := until (int .Values.store.members) }}{{ if $i }},{{ end }}tso-store-{{ $i }}.tso-store.{{ include "tso.namespace" $ }}.svc:7001{{ end }}
{{- end }}
