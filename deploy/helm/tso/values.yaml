# deploy/README.md has the steps, and docs/operations.md#sizing the reasons for the sizes.

# One cluster to a namespace, which is part of every address and certificate. Empty is that of `helm --namespace`.
namespace: ""

image:
  repository: registry.example.com/tso # Build it with deploy/Dockerfile.
  tag: "" # Empty is the chart's appVersion.
  pullSecrets: [] # The names of Secrets.

# A class above the databases', so that these pods are scheduled first and evicted last. The class must exist.
priorityClassName: ""

servers:
  # Null keeps the number that the cluster has, and begins with 3. A number is applied when it changes, so the next
  # upgrade does not undo a `kubectl scale`.
  count: null
  cpu: 4 # One such server for each 50,000 requests a second.
  memory: 2Gi # For 8,000 HTTP or gRPC connections. With only Go clients and agents, 512Mi will do.
  storage: {size: 1Gi, className: ""} # Kubernetes cannot change these later. An empty class is the default one.
  nodeSelector: {}
  tolerations: []

store:
  members: 6 # Or 4. To change it later, see deploy/README.md.
  cpu: null # Null is 1 core, 3 from 16 servers on, and 5 from 200.
  memory: 2Gi
  storage: {size: 1Gi, className: ""}
  nodeSelector: {}
  tolerations: []

zones:
  # No zone gets more members than the store can lose, so six members need three zones. Turn it off in a single zone.
  spread: true
  names: [] # The zones that pods may run in. Empty is all.
  # Each pod asks Kubernetes for its node's zone, which takes a ClusterRole that may get nodes. From Kubernetes 1.35 on,
  # pods have their zone as a label, and you can turn it off.
  askNodes: true

# With cert-manager, each pod takes renewed certificates with no restart. It is off because it needs cert-manager and an
# Issuer; secret.sh makes the certificates instead. Turn it on if you have both. See journal/decisions/helm-chart.md.
certManager:
  enabled: false
  issuer: {name: tso, kind: Issuer} # It must fill in ca.crt, and its authority must serve only this cluster.
  shellImage: busybox:1.36
