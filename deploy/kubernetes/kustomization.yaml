apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: tso # It is part of every address, and so of every certificate.
resources: [service-account.yaml, store.yaml, server.yaml]
replicas: # Scale here. The next `kubectl apply` would undo a `kubectl scale`, and the scripts read this number.
  - {name: tso-server, count: 3}
images:
  - {name: tso, newName: registry.example.com/tso, newTag: v0.4.0}
