// Package kubernetes applies the Helm chart and the plain manifests to a real API server, scheduler and controller manager.
// Nodes are only records, so no container runs. Package pods tests what the processes do once they run.
package kubernetes
