# Turns a StatefulSet of ../kubernetes to cert-manager's Secrets. render.sh adds the volume that holds those.
- op: replace
  path: /spec/template/spec/volumes/0
  value: {name: tls, emptyDir: {medium: Memory}}
- op: replace
  path: /spec/template/spec/volumes/1
  value: {name: script, configMap: {name: tso-own-key}}
- op: replace
  path: /spec/template/spec/containers/0/volumeMounts
  value:
    - {name: tls, mountPath: /etc/tso, readOnly: true}
    - {name: data, mountPath: /var/lib/tso}
    - {name: zone, mountPath: /run/tso, readOnly: true}
- op: add
  path: /spec/template/spec/containers/0/args/-
  value: --tls=/etc/tso/current
- op: add
  path: /spec/template/spec/initContainers/-
  value:
    # It has no port, and is the only container that sees other pods' keys. This restartPolicy needs Kubernetes 1.29.
    name: own-key
    restartPolicy: Always
    image: busybox:1.36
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
      allowPrivilegeEscalation: false
      readOnlyRootFilesystem: true
      capabilities: {drop: [ALL]}
    volumeMounts:
      - {name: secrets, mountPath: /secrets, readOnly: true}
      - {name: script, mountPath: /script, readOnly: true}
      - {name: tls, mountPath: /own}
