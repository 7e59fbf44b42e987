apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: tso # It is part of every address, and so of every certificate.
resources: [store.yaml, server.yaml]
images:
  - {name: tso, newName: registry.example.com/tso, newTag: v0.3.0}
