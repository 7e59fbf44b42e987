package groups

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

func TestGoneServerIsReplacedInEveryGroup(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Servers: 4}, Groups: 8, Balanced: true})
	gone := r.Primary(1)
	gone.Kill()
	r.Await("every group has three members without "+gone.Name, func(s cluster.Status) bool {
		return !slices.ContainsFunc(s.Groups, func(g cluster.Group) bool {
			return len(g.Members) != 3 || slices.Contains(g.Members, gone.Address)
		})
	})
}

func TestNewServerGetsItsShare(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Groups: 24, Idle: true, Balanced: true})
	added, err := r.AddServer(rig.Deadline(t, rig.Patience))
	r.Must(err)
	r.Await("the new server leads a quarter of the groups", func(s cluster.Status) bool { return s.Server(added.Address).Primaries == 6 })
}

// The lease is long because the test counts primaries, which a failover would move.
func TestRebalanceWorksWhileTheBalancerIsPaused(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: rig.LongLease}, Groups: 12, Idle: true, Balanced: true})
	r.Operate("balancer pause")
	crowded := r.Primary(1).Address
	r.Operate("group handover %s --to %s", rig.Join(rig.UpTo(12), " "), crowded)
	if plan := r.Operate("rebalance --dry-run"); !strings.Contains(plan, "handover of group") || r.StatusNow().Server(crowded).Primaries != 12 {
		t.Fatalf("want a plan of handovers, and no change; got\n%s\n%+v", plan, r.StatusNow().Servers)
	}
	// A server that is late with its renewals just as the command arrives must still get its share.
	late := rig.Without(r.Servers(), r.Process(crowded))[0]
	late.Pause()
	time.Sleep(lease.Overdue(rig.LongLease))
	time.AfterFunc(lease.Overdue(rig.LongLease), late.Resume)
	r.Operate("rebalance")
	for _, s := range r.StatusNow().Servers {
		if s.Primaries != 4 {
			t.Errorf("%s has %d of 12 primaries; an even share is 4", s.Address, s.Primaries)
		}
	}
}
