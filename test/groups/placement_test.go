package groups

import (
	"testing"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

func TestInitSpreadsGroupsEvenlyAndAcrossZones(t *testing.T) {
	status := rig.Start(t, rig.Shape{Config: cluster.Config{Servers: 6, Zones: 3, Lease: rig.LongLease}, Groups: 12}).StatusNow() // No stall causes a failover.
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
	r := rig.StartTransfers(t, rig.Shape{Groups: 12})
	drained := r.Primary(rig.GroupA)
	r.Operate("server drain %s", drained.Address)
	if left := r.StatusNow().Server(drained.Address).Primaries; left != 0 {
		t.Errorf("%v still has %d primaries", drained, left)
	}
}

func TestRollingRestartNeedsNoFailover(t *testing.T) {
	r := rig.StartTransfers(t, rig.Shape{Groups: 6})
	for _, p := range r.Servers() {
		r.Terminate(p)
		if left := r.StatusNow().Server(p.Address).Primaries; left != 0 {
			t.Errorf("%v exited with %d primaries", p, left)
		}
		r.ServesAll()
		r.Restart(p)
	}
}

func TestStoreMembersRestartOneByOne(t *testing.T) {
	r := rig.StartTransfers(t, rig.Shape{})
	for _, p := range r.Members() {
		r.Terminate(p)
		r.ServesAll()
		r.Restart(p)
	}
}
