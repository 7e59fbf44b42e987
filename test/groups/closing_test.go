package groups

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// allowedShift is how far ahead of real time a planned change may put a group. A lead is measured once its timestamp has
// arrived, so a slow machine can only shorten it.
const allowedShift = 50 * time.Millisecond

// furthestLead returns how far ahead of real time any of some tenants is.
func furthestLead(r *rig.Rig, tenants ...uint64) time.Duration {
	furthest := -time.Hour
	for _, tenant := range tenants {
		ctx, cancel := context.WithTimeout(context.Background(), rig.Promise)
		timestamp, err := r.Library.Next(ctx, tso.TenantID(tenant))
		cancel()
		if err != nil {
			r.T.Errorf("tenant %d: %v", tenant, err)
		}
		furthest = max(furthest, time.Until(stamp.Timestamp(timestamp).Time()))
	}
	return furthest
}

// expectNoShift makes a change once some tenants follow the clock, and fails if that puts one of them ahead. Under load each
// of them asks without a pause, and so gets its new issuer's first values. Otherwise they ask only afterwards.
func expectNoShift(r *rig.Rig, name string, tenants []uint64, change func()) {
	r.T.Helper()
	rig.Eventually(r.T, "the clock has caught up", func() bool { return furthestLead(r, tenants...) <= 0 })
	changing, done := context.WithCancel(context.Background())
	leads := make(chan time.Duration, len(tenants))
	var asking sync.WaitGroup
	defer asking.Wait()
	defer done()
	for _, tenant := range tenants {
		asking.Go(func() {
			var lead time.Duration
			for r.Load != nil && changing.Err() == nil {
				lead = max(lead, furthestLead(r, tenant))
			}
			<-changing.Done()
			leads <- max(lead, furthestLead(r, tenant))
		})
	}
	change()
	done()
	var furthest time.Duration
	for range tenants {
		furthest = max(furthest, <-leads)
	}
	r.T.Logf("%s: %d ms ahead", name, furthest.Round(time.Millisecond).Milliseconds())
	if furthest > allowedShift {
		r.T.Errorf("%s put a tenant over %v ahead", name, allowedShift)
	}
}

// createServed creates a tenant, and returns once its primary has heard of it, and so of any new floor.
func createServed(r *rig.Rig, tenant, group uint64) {
	r.T.Helper()
	r.Operate("tenant create %d --group %d", tenant, group)
	r.Serves(tenant)
}

func TestPlannedChangesUnderLoadShiftNoTenantsTime(t *testing.T) {
	makePlannedChanges(rig.Start(t, rig.Shape{Config: cluster.Config{Servers: 4, Lease: rig.LongLease}}))
}

func TestPlannedChangesShiftNoIdleTenantsTime(t *testing.T) {
	rig.LongTest(t)
	makePlannedChanges(rig.Start(t, rig.Shape{Config: cluster.Config{Servers: 4, Lease: rig.LongLease}, Idle: true}))
}

func makePlannedChanges(r *rig.Rig) {
	watched := rig.UpTo(4) // Tenant 1 moves about, and each group keeps one of the others.
	command := func(name, format string, args ...any) {
		expectNoShift(r, name, watched, func() { r.Operate(format, args...) })
	}
	command("a move", "tenant move 1 --to %d", rig.GroupB)
	var child uint64
	expectNoShift(r, "a split", watched, func() { child = r.Split(rig.GroupB, 1) })
	command("a merge", "group merge %d --into %d", child, rig.GroupA)
	command("a handover", "group handover %d --to %s", rig.GroupA, rig.Without(r.Servers(), r.Primary(rig.GroupA))[0].Address)
	expectNoShift(r, "a creation", watched, func() { createServed(r, 1000, rig.GroupC) })
	expectNoShift(r, "a creation after a deletion", watched, func() {
		r.Operate("tenant delete 1000")
		createServed(r, 1001, rig.GroupB)
	})
	command("a drain", "server drain %s", r.Primary(rig.GroupB).Address)
	stopped := r.Primary(rig.GroupC)
	expectNoShift(r, "SIGTERM", watched, func() {
		_, err := stopped.Terminate(rig.Deadline(r.T, rig.Patience))
		r.Must(err)
	})
}

func TestCreationSpreadsNoLeadFromAGroupThatFailedOver(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Servers: 4, Lease: rig.LongLease}})
	doomed, spared := r.Servers()[0], r.Servers()[1]
	r.Operate("group handover %d --to %s", rig.GroupC, doomed.Address)
	r.Operate("group handover %d %d --to %s", rig.GroupA, rig.GroupB, spared.Address)
	r.Operate("tenant create 1000 --group %d", rig.GroupC)
	expectNoShift(r, "a creation after a failover", rig.UpTo(2), func() {
		doomed.Kill()
		r.Serves(1000)
		// The long lease has outlasted most of the lead, so this puts the group where a quick failover would.
		ceiling, err := r.CeilingOf(rig.Deadline(t, rig.Patience), 1000)
		r.Must(err)
		r.Operate("tenant advance 1000 --to %d", ceiling)
		r.Operate("tenant delete 1000")
		createServed(r, 1001, rig.GroupA)
	})
}

func TestFailoversShiftNoTenantsTime(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Servers: 4, Secure: true}})
	for name, harm := range map[string]func(*cluster.Process){"a kill": (*cluster.Process).Kill, "a pause": (*cluster.Process).Pause} {
		expectNoShift(r, name, rig.UpTo(3), func() {
			old := r.Primary(rig.GroupA)
			harm(old)
			r.Await("the group has a successor", func(s cluster.Status) bool { return s.Group(rig.GroupA).Primary != old.Address })
		})
	}
}

func TestBalancerShiftsNoTenantsTime(t *testing.T) {
	rig.LongTest(t)
	const groups = 8
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: rig.LongLease}, Groups: groups, Balanced: true})
	expectNoShift(r, "the balancer", rig.UpTo(groups), func() {
		added, err := r.AddServer(rig.Deadline(t, rig.Patience))
		r.Must(err)
		r.Await("the new server leads a group", func(s cluster.Status) bool { return s.Server(added.Address).Primaries > 0 })
	})
}

// The server is told to stop while its lease lasts. With a good key it would leave, and report what it has taken.
func TestServerWhoseKeyIsRevokedClosesNoCeiling(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Servers: 4, Lease: rig.LongLease, Secure: true}, Idle: true, Ahead: true})
	server := r.Primary(rig.GroupA)
	ceiling, err := r.CeilingOf(rig.Deadline(t, rig.Patience), 1)
	r.Must(err)
	r.Operate("cert revoke %s", rig.CertificateIn(rig.CertificatesOf(server)))
	rig.Eventually(t, "the server has been refused", func() bool { return strings.Contains(server.Log(), "revoked") })
	server.Terminate(rig.Deadline(t, rig.Patience)) // It exits with an error, since it can hand nothing over.
	if next, err := r.Library.Next(rig.Deadline(t, rig.Promise), 1); err != nil || uint64(next) <= ceiling {
		t.Errorf("the tenant got %d, %v; want a value above the ceiling, %d", next, err, ceiling)
	}
}
