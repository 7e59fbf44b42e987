package test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

func TestGoneServerIsReplacedInEveryGroup(t *testing.T) {
	longTest(t)
	r := start(t, shape{Config: cluster.Config{Servers: 4}, groups: 8, balanced: true})
	gone := r.primary(1)
	gone.Kill()
	r.await("every group has three members without "+gone.Name, func(s cluster.Status) bool {
		return !slices.ContainsFunc(s.Groups, func(g cluster.Group) bool {
			return len(g.Members) != 3 || slices.Contains(g.Members, gone.Address)
		})
	})
}

func TestNewServerGetsItsShare(t *testing.T) {
	longTest(t)
	r := start(t, shape{groups: 24, idle: true, balanced: true})
	added, err := r.AddServer(deadline(t, patience))
	r.must(err)
	r.await("the new server leads a quarter of the groups", func(s cluster.Status) bool { return s.Server(added.Address).Primaries == 6 })
}

// The lease is long because the test counts primaries, which a failover would move.
func TestRebalanceWorksWhileTheBalancerIsPaused(t *testing.T) {
	r := start(t, shape{Config: cluster.Config{Lease: longLease}, groups: 12, idle: true, balanced: true})
	r.run("balancer pause")
	crowded := r.primary(1).Address
	r.run("group handover %s --to %s", join(upTo(12), " "), crowded)
	if plan := r.run("rebalance --dry-run"); !strings.Contains(plan, "handover of group") || r.status().Server(crowded).Primaries != 12 {
		t.Fatalf("want a plan of handovers, and no change; got\n%s\n%+v", plan, r.status().Servers)
	}
	// A server that is late with its renewals just as the command arrives must still get its share.
	late := without(r.Servers(), r.Process(crowded))[0]
	late.Pause()
	time.Sleep(lease.Overdue(longLease))
	time.AfterFunc(lease.Overdue(longLease), late.Resume)
	r.run("rebalance")
	for _, s := range r.status().Servers {
		if s.Primaries != 4 {
			t.Errorf("%s has %d of 12 primaries; an even share is 4", s.Address, s.Primaries)
		}
	}
}
