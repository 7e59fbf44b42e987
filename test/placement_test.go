package test

import (
	"testing"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

func TestInitSpreadsGroupsEvenlyAndAcrossZones(t *testing.T) {
	status := start(t, shape{Config: cluster.Config{Servers: 6, Zones: 3, Lease: longLease}, groups: 12}).status() // No stall causes a failover.
	for _, server := range status.Servers {
		if server.Primaries != 2 {
			t.Errorf("%s has %d of 12 primaries; an even share is 2", server.Address, server.Primaries)
		}
	}
	for _, g := range status.Groups {
		zones := map[string]bool{}
		for _, member := range g.Members {
			zones[status.Server(member).Zone] = true
		}
		if len(zones) != 3 {
			t.Errorf("group %d has members in %v; want all three zones", g.ID, zones)
		}
	}
}

func TestDrainedServerHasNoPrimaries(t *testing.T) {
	r := startTransfers(t, shape{groups: 12})
	drained := r.primary(groupA)
	r.run("server drain %s", drained.Address)
	if left := r.status().Server(drained.Address).Primaries; left != 0 {
		t.Errorf("%v still has %d primaries", drained, left)
	}
}

func TestRollingRestartNeedsNoFailover(t *testing.T) {
	r := startTransfers(t, shape{groups: 6})
	for _, p := range r.Servers() {
		r.terminate(p)
		if left := r.status().Server(p.Address).Primaries; left != 0 {
			t.Errorf("%v exited with %d primaries", p, left)
		}
		r.servesAll()
		r.restart(p)
	}
}

func TestStoreMembersRestartOneByOne(t *testing.T) {
	r := startTransfers(t, shape{})
	for _, p := range r.Members() {
		r.terminate(p)
		r.servesAll()
		r.restart(p)
	}
}

func (r *rig) terminate(p *cluster.Process) {
	r.t.Helper()
	if status, err := p.Terminate(deadline(r.t, patience)); status != 0 || err != nil {
		r.t.Fatalf("on SIGTERM, %v exited with %d, %v; want 0", p, status, err)
	}
}
