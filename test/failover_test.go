package test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// Under the default lease a stall of the machine may cause a failover of its own, but some server still has 120.
func TestServerWith120PrimariesDies(t *testing.T) {
	const primaries = 120
	r := start(t, shape{ahead: true, Config: cluster.Config{Servers: 4}, groups: 4 * primaries, tenants: 4 * primaries})
	ofBusyServer := func(s cluster.Status) int {
		return slices.IndexFunc(s.Groups, func(g cluster.Group) bool { return s.Server(g.Primary).Primaries >= primaries })
	}
	status := r.await("a server has its share", func(s cluster.Status) bool { return ofBusyServer(s) >= 0 })
	group := status.Groups[ofBusyServer(status)]
	r.pushAhead(group.ID)
	before := r.status()

	r.Process(group.Primary).Kill()
	r.servesAll()
	if entries := r.status().Store.Revision - before.Store.Revision; entries >= primaries {
		t.Errorf("the death cost %d log entries; it must not cost one a group", entries)
	}
}

// The lease is long because the test counts each server's primaries, which any other failover would change.
func TestDeadServers120PrimariesAreSpreadOverTheSurvivors(t *testing.T) {
	const primaries = 120
	r := start(t, shape{ahead: true, Config: cluster.Config{Servers: 4, Lease: longLease}, groups: 4 * primaries, tenants: 4 * primaries})
	victim := r.primary(1)
	r.pushAhead(1)
	before := r.status()
	if got := before.Server(victim.Address).Primaries; got != primaries {
		t.Fatalf("init gave %v %d primaries; an even share is %d", victim, got, primaries)
	}

	victim.Kill()
	r.servesAll()

	after := r.status()
	if entries := after.Store.Revision - before.Store.Revision; entries >= primaries {
		t.Errorf("the death cost %d log entries; it must not cost one a group", entries)
	}
	for _, successor := range without(r.Servers(), victim) {
		if after.Server(successor.Address).Primaries <= primaries {
			t.Errorf("%v inherited no group; they should be spread over all survivors", successor)
		}
	}
}

// The primary wakes with an unused window, an hour behind its successor, and
// with requests in its sockets that were sent after the successor had answered.
func TestStalledPrimaryNeverAnswersFromItsOldWindow(t *testing.T) {
	r := start(t, shape{Config: cluster.Config{Lease: longLease}})
	old := r.primary(1)
	tenants := r.status().Group(1).Tenants
	stream, forwarding := r.openStream(old), r.openStream(old)

	old.Pause()
	stalled := time.After(stall)
	r.servesAll()
	r.pushAhead(1)
	queued := r.queueAt(old, tenants)
	sent := bench.Now()
	for _, tenant := range tenants { // These reach the primary before it can hear from the store.
		r.must(stream.Send(&tsov1.ReserveStreamRequest{Id: tenant, Tenant: tenant, Count: 1, Mode: tsov1.Mode_MODE_DIRECT}))
		r.must(forwarding.Send(&tsov1.ReserveStreamRequest{Id: tenant, Tenant: tenant, Count: 1}))
	}
	<-stalled
	old.Resume()

	// The deposed primary may forward these to its successor. The history shows where a timestamp came from, because
	// the successor has already answered for every tenant, from above the old window.
	for _, status := range queued() {
		if status != http.StatusOK && status != http.StatusServiceUnavailable {
			t.Errorf("the deposed primary answered %d; want its successor's timestamp, or a refusal", status)
		}
	}
	for range tenants {
		reply, err := forwarding.Recv()
		r.must(err)
		if reply.Verdict == tsov1.Verdict_VERDICT_ISSUED {
			r.record(history.Call{Client: rawClient, Tenant: reply.Id, Sent: sent, First: reply.First, Count: 1})
		}
	}
	for range tenants {
		if reply, err := stream.Recv(); err != nil || reply.Verdict == tsov1.Verdict_VERDICT_ISSUED {
			t.Errorf("the deposed primary answered {%v}, %v; want a redirect or a refusal", reply, err)
		}
	}
	r.await("the woken server has registered anew", func(s cluster.Status) bool { return s.Server(old.Address).Alive })
}

func TestLastOfAGroupsThreeMembersServes(t *testing.T) {
	r := start(t, shape{ahead: true})
	r.pushAhead(1)
	primary := r.primary(1)
	standbys := without(r.Servers(), primary)

	primary.Kill()
	standbys[0].Kill()
	r.servesAll()

	if got := r.primary(1); got != standbys[1] {
		t.Errorf("the primary is %v; want the survivor, %v", got, standbys[1])
	}
}

func TestServerRestartedAtOnceContinuesAboveItsPast(t *testing.T) {
	r := start(t, shape{ahead: true})
	r.pushAhead(1)
	primary := r.primary(1)

	primary.Kill()
	r.must(primary.Start())
	r.servesAll()
}

// Killing a server afterwards shows that the new leader does a leader's work.
func TestStoreLeaderDiesAndThenAServer(t *testing.T) {
	r := start(t, shape{ahead: true})
	r.pushAhead(1)
	leader := r.leader()

	leader.Kill()
	r.servesAll()
	r.await("another member leads", func(s cluster.Status) bool {
		return s.Store.Leader != "" && s.Store.Leader != leader.Address
	})
	primary := r.primary(1)
	primary.Kill()
	r.servesAll()

	r.restart(leader, primary)
}

func TestStoreLeaderAndAServerDieTogether(t *testing.T) {
	r := start(t, shape{ahead: true})
	r.pushAhead(1)
	leader, primary := r.leader(), r.primary(1)

	leader.Kill()
	primary.Kill()
	r.servesAll()
}

func TestEveryProcessIsKilledAndRestarted(t *testing.T) {
	r := start(t, shape{ahead: true})
	r.pushAhead(1)

	r.outage(func() {
		for _, p := range r.Processes() {
			p.Kill()
		}
		for _, p := range r.Processes() {
			r.must(p.Start())
		}
	})
	r.servesAll()
}

func TestWithoutAStoreMajorityThereAreOnlyRefusals(t *testing.T) {
	withStores(t, loseTheMajority, "four", "six")
}

// loseTheMajority leaves the store one member short of a majority.
func loseTheMajority(t *testing.T, config cluster.Config) {
	config.Lease = longLease
	r := start(t, shape{ahead: true, Config: config})
	r.pushAhead(1)
	survivor := r.leader() // It has the most reason to think that it can go on.
	dead := without(r.Members(), survivor)[majorityOf(r.Members())-2:]

	r.outage(func() {
		for _, p := range dead {
			p.Kill()
		}
		time.Sleep(longLease) // Leases that were already granted are still good.
		r.expectSilence(func() {
			queued := map[*cluster.Process]func() []int{} // All at once, since a server keeps each request for over a lease.
			for _, p := range append(r.Servers(), survivor) {
				queued[p] = r.queueAt(p, r.tenants)
			}
			for p, statuses := range queued {
				for _, status := range statuses() {
					if status != http.StatusTemporaryRedirect && status != http.StatusServiceUnavailable {
						t.Fatalf("%v answered %d with no majority; want a redirect or a refusal", p, status)
					}
				}
			}
			time.Sleep(time.Second)
		})
		r.must(dead[0].Start()) // A bare majority must do.
	})
	r.servesAll()
}
