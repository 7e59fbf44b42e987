package rig

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

// StartBare returns a cluster with nine tenants, which no rig judges, because the test takes its majority away.
func StartBare(t *testing.T, config cluster.Config) *Rig {
	t.Parallel()
	r := &Rig{Cluster: StartCluster(t, config), T: t}
	r.Operate("init --groups 3 --tenants 9")
	return r
}

// RestartWithout starts every process but some, and demands that a tenant is served in time. It returns the timestamp.
func (r *Rig) RestartWithout(away []*cluster.Process, tenant uint64) uint64 {
	r.T.Helper()
	for _, p := range r.Processes() {
		if !slices.Contains(away, p) {
			r.Must(p.Start())
		}
	}
	var ts uint64
	_, err := fmt.Sscan(r.Operate("get %d --timeout %v", tenant, Promise), &ts)
	r.Must(err)
	return ts
}

// StatusSays waits until `tso status` answers, and mentions something.
func (r *Rig) StatusSays(mention string) {
	r.T.Helper()
	Eventually(r.T, "the status says "+mention, func() bool {
		said, _ := r.Run(Deadline(r.T, Patience), "status")
		return strings.Contains(said, mention)
	})
}
