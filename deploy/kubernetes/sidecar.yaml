# A database's pod with `tso agent` beside it. This is a pattern to copy, and kustomization.yaml leaves it out. First:
#
#   tso cert --client database && kubectl create secret generic tso-client --from-file=certs/client-database
apiVersion: v1
kind: Pod
metadata:
  name: database
spec:
  enableServiceLinks: false # A Service named tso-store would otherwise set variables that look like ours.
  securityContext:
    fsGroup: 65532 # Lets the agent read its key, and the database use the socket.
    seccompProfile: {type: RuntimeDefault}
  initContainers:
    # With this restartPolicy the agent starts before the database, and stops after it (Kubernetes 1.29 and later).
    # It has no readiness probe: trouble with the oracle should not take every database out of its Service at once.
    - name: tso-agent
      restartPolicy: Always
      image: tso
      args: [agent]
      env:
        # Keep the socket if you can. TiKV's client cannot use one, and needs a loopback port. Any container of this pod can
        # take that while the agent is down, and pose as it. With hostNetwork anything on the node can, so never use both.
        # Anyone can write to an emptyDir, so the agent makes a directory of its own in it.
        - {name: TSO_LISTEN, value: "unix:/run/tso/agent/agent.sock"}
        - name: TSO_STORE
          value: tso-store-0.tso-store.tso.svc:7001,tso-store-1.tso-store.tso.svc:7001,tso-store-2.tso-store.tso.svc:7001,tso-store-3.tso-store.tso.svc:7001,tso-store-4.tso-store.tso.svc:7001,tso-store-5.tso-store.tso.svc:7001
        - {name: TSO_TLS, value: /etc/tso}
        - {name: TSO_LOG_FORMAT, value: json}
        - {name: TSO_METRICS, value: ":7090"} # The waits of callers, for Prometheus. It has no TLS, and gives no timestamps.
      ports:
        - {name: tso-metrics, containerPort: 7090}
      resources:
        # No limit on CPU: every transaction would wait while the agent is throttled.
        requests: {cpu: 100m, memory: 64Mi}
      securityContext:
        runAsNonRoot: true
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: {drop: [ALL]}
      volumeMounts:
        - {name: tso-socket, mountPath: /run/tso}
        - {name: tso-tls, mountPath: /etc/tso, readOnly: true} # Only the agent sees the key, and it reads a renewed one by itself.
  containers:
    - name: database
      image: your-database
      securityContext: # As the Pod Security Standard "restricted" asks.
        runAsNonRoot: true
        allowPrivilegeEscalation: false
        capabilities: {drop: [ALL]}
      volumeMounts:
        # Read-only in every container but the agent's, or it could replace the agent's directory. A socket still works.
        - {name: tso-socket, mountPath: /run/tso, readOnly: true}
  volumes:
    - name: tso-socket
      emptyDir: {}
    - name: tso-tls
      secret: {secretName: tso-client, defaultMode: 0440} # It may be one that cert-manager renews: see deploy/README.md.
