{{- /* How a pod gets its own files, and no other pod's key, from cert-manager's Secrets. See files/own-key.sh. */}}

{{- define "tso.ownKeyContainer" -}}
# It has no port, and is the only container that sees other pods' keys. This restartPolicy needs Kubernetes 1.29.
- name: own-key
  restartPolicy: Always
  image: {{ quote .root.Values.certManager.shellImage }}
  command: [sh, /script/own-key.sh]
  env:
    - name: POD
      valueFrom:
        fieldRef: {fieldPath: metadata.name}
    - {name: SECRETS, value: /secrets}
    - {name: OWN, value: /own}
  startupProbe:
    exec: {command: [test, -e, /own/current/tls.key]}
    periodSeconds: 1
    failureThreshold: 300
  resources:
    requests: {cpu: 10m, memory: 8Mi}
  securityContext:
    runAsUser: 65532
    {{- include "tso.confined" . | nindent 4 }}
  volumeMounts:
    - {name: secrets, mountPath: /secrets, readOnly: true}
    - {name: script, mountPath: /script, readOnly: true}
    - {name: tls, mountPath: /own}
{{- end }}

{{- define "tso.ownKeyVolumes" -}}
- {name: tls, emptyDir: {medium: Memory}}
- {name: script, configMap: {name: tso-own-key}}
- name: secrets
  projected:
    defaultMode: 0440
    sources:
      - secret: {name: tso-revoked, optional: true}
      {{- range until (int .pods) }}
      {{- $pod := printf "tso-%s-%d" $.role . }}
      - secret:
          name: {{ $pod }}-tls
          optional: true
          items: [{key: ca.crt, path: {{ $pod }}/ca.crt}, {key: tls.crt, path: {{ $pod }}/tls.crt}, {key: tls.key, path: {{ $pod }}/tls.key}]
      {{- end }}
{{- end }}
