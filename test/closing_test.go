package test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

// allowedShift is how far ahead of real time a planned change may put a group. A lead is measured once its timestamp has
// arrived, so a slow machine can only shorten it.
const allowedShift = 50 * time.Millisecond

// furthestLead returns how far ahead of real time any of some tenants is.
func (r *rig) furthestLead(tenants ...uint64) time.Duration {
	furthest := -time.Hour
	for _, tenant := range tenants {
		ctx, cancel := context.WithTimeout(context.Background(), promise)
		timestamp, err := r.library.Next(ctx, tso.TenantID(tenant))
		cancel()
		if err != nil {
			r.t.Errorf("tenant %d: %v", tenant, err)
		}
		furthest = max(furthest, time.Until(stamp.Timestamp(timestamp).Time()))
	}
	return furthest
}

// expectNoShift makes a change once some tenants follow the clock, and fails if that puts one of them ahead. Under load each
// of them asks without a pause, and so gets its new issuer's first values. Otherwise they ask only afterwards.
func (r *rig) expectNoShift(name string, tenants []uint64, change func()) {
	r.t.Helper()
	eventually(r.t, "the clock has caught up", func() bool { return r.furthestLead(tenants...) <= 0 })
	changing, done := context.WithCancel(context.Background())
	leads := make(chan time.Duration, len(tenants))
	var asking sync.WaitGroup
	defer asking.Wait()
	defer done()
	for _, tenant := range tenants {
		asking.Go(func() {
			var lead time.Duration
			for r.load != nil && changing.Err() == nil {
				lead = max(lead, r.furthestLead(tenant))
			}
			<-changing.Done()
			leads <- max(lead, r.furthestLead(tenant))
		})
	}
	change()
	done()
	var furthest time.Duration
	for range tenants {
		furthest = max(furthest, <-leads)
	}
	r.t.Logf("%s: %d ms ahead", name, furthest.Round(time.Millisecond).Milliseconds())
	if furthest > allowedShift {
		r.t.Errorf("%s put a tenant over %v ahead", name, allowedShift)
	}
}

// createServed creates a tenant, and returns once its primary has heard of it, and so of any new floor.
func (r *rig) createServed(tenant, group uint64) {
	r.t.Helper()
	r.run("tenant create %d --group %d", tenant, group)
	r.serves(tenant)
}

func TestPlannedChangesUnderLoadShiftNoTenantsTime(t *testing.T) {
	start(t, shape{Config: cluster.Config{Servers: 4, Lease: longLease}}).makePlannedChanges()
}

func TestPlannedChangesShiftNoIdleTenantsTime(t *testing.T) {
	longTest(t)
	start(t, shape{Config: cluster.Config{Servers: 4, Lease: longLease}, idle: true}).makePlannedChanges()
}

func (r *rig) makePlannedChanges() {
	watched := upTo(4) // Tenant 1 moves about, and each group keeps one of the others.
	command := func(name, format string, args ...any) {
		r.expectNoShift(name, watched, func() { r.run(format, args...) })
	}
	command("a move", "tenant move 1 --to %d", groupB)
	var child uint64
	r.expectNoShift("a split", watched, func() { child = r.split(groupB, 1) })
	command("a merge", "group merge %d --into %d", child, groupA)
	command("a handover", "group handover %d --to %s", groupA, without(r.Servers(), r.primary(groupA))[0].Address)
	r.expectNoShift("a creation", watched, func() { r.createServed(1000, groupC) })
	r.expectNoShift("a creation after a deletion", watched, func() {
		r.run("tenant delete 1000")
		r.createServed(1001, groupB)
	})
	command("a drain", "server drain %s", r.primary(groupB).Address)
	stopped := r.primary(groupC)
	r.expectNoShift("SIGTERM", watched, func() {
		_, err := stopped.Terminate(deadline(r.t, patience))
		r.must(err)
	})
}

func TestCreationSpreadsNoLeadFromAGroupThatFailedOver(t *testing.T) {
	longTest(t)
	r := start(t, shape{Config: cluster.Config{Servers: 4, Lease: longLease}})
	doomed, spared := r.Servers()[0], r.Servers()[1]
	r.run("group handover %d --to %s", groupC, doomed.Address)
	r.run("group handover %d %d --to %s", groupA, groupB, spared.Address)
	r.run("tenant create 1000 --group %d", groupC)
	r.expectNoShift("a creation after a failover", upTo(2), func() {
		doomed.Kill()
		r.serves(1000)
		// The long lease has outlasted most of the lead, so this puts the group where a quick failover would.
		ceiling, err := r.CeilingOf(deadline(t, patience), 1000)
		r.must(err)
		r.run("tenant advance 1000 --to %d", ceiling)
		r.run("tenant delete 1000")
		r.createServed(1001, groupA)
	})
}

func TestBalancerShiftsNoTenantsTime(t *testing.T) {
	longTest(t)
	const groups = 8
	r := start(t, shape{Config: cluster.Config{Lease: longLease}, groups: groups, balanced: true})
	r.expectNoShift("the balancer", upTo(groups), func() {
		added, err := r.AddServer(deadline(t, patience))
		r.must(err)
		r.await("the new server leads a group", func(s cluster.Status) bool { return s.Server(added.Address).Primaries > 0 })
	})
}

// The server is told to stop while its lease lasts. With a good key it would leave, and report what it has taken.
func TestServerWhoseKeyIsRevokedClosesNoCeiling(t *testing.T) {
	longTest(t)
	r := start(t, shape{Config: cluster.Config{Servers: 4, Lease: longLease, Secure: true}, idle: true, ahead: true})
	server := r.primary(groupA)
	ceiling, err := r.CeilingOf(deadline(t, patience), 1)
	r.must(err)
	r.run("cert revoke %s", certificateIn(certificatesOf(server)))
	eventually(t, "the server has been refused", func() bool { return strings.Contains(server.Log(), "revoked") })
	server.Terminate(deadline(t, patience)) // It exits with an error, since it can hand nothing over.
	if next, err := r.library.Next(deadline(t, promise), 1); err != nil || uint64(next) <= ceiling {
		t.Errorf("the tenant got %d, %v; want a value above the ceiling, %d", next, err, ceiling)
	}
}
