package failover

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/test/rig"
)

// Under the default lease a stall of the machine may cause a failover of its own, but some server still has 120.
func TestServerWith120PrimariesDies(t *testing.T) {
	const primaries = 120
	r := rig.Start(t, rig.Shape{Ahead: true, Config: cluster.Config{Servers: 4}, Groups: 4 * primaries, Tenants: 4 * primaries})
	ofBusyServer := func(s cluster.Status) int {
		return slices.IndexFunc(s.Groups, func(g cluster.Group) bool { return s.Server(g.Primary).Primaries >= primaries })
	}
	status := r.Await("a server has its share", func(s cluster.Status) bool { return ofBusyServer(s) >= 0 })
	group := status.Groups[ofBusyServer(status)]
	r.PushGroupAhead(group.ID)
	before := r.StatusNow()

	r.Process(group.Primary).Kill()
	r.ServesAll()
	if entries := r.StatusNow().Store.Revision - before.Store.Revision; entries >= primaries {
		t.Errorf("the death cost %d log entries; it must not cost one a group", entries)
	}
}

// The lease is long because the test counts each server's primaries, which any other failover would change.
func TestDeadServers120PrimariesAreSpreadOverTheSurvivors(t *testing.T) {
	const primaries = 120
	r := rig.Start(t, rig.Shape{Ahead: true, Config: cluster.Config{Servers: 4, Lease: rig.LongLease}, Groups: 4 * primaries, Tenants: 4 * primaries})
	victim := r.Primary(1)
	r.PushGroupAhead(1)
	before := r.StatusNow()
	if got := before.Server(victim.Address).Primaries; got != primaries {
		t.Fatalf("init gave %v %d primaries; an even share is %d", victim, got, primaries)
	}

	victim.Kill()
	r.ServesAll()

	after := r.StatusNow()
	if entries := after.Store.Revision - before.Store.Revision; entries >= primaries {
		t.Errorf("the death cost %d log entries; it must not cost one a group", entries)
	}
	for _, successor := range rig.Without(r.Servers(), victim) {
		if after.Server(successor.Address).Primaries <= primaries {
			t.Errorf("%v inherited no group; they should be spread over all survivors", successor)
		}
	}
}

// The primary wakes with an unused window, an hour behind its successor, and
// with requests in its sockets that were sent after the successor had answered.
func TestStalledPrimaryNeverAnswersFromItsOldWindow(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: rig.LongLease}})
	old := r.Primary(1)
	tenants := r.StatusNow().Group(1).Tenants
	stream, forwarding := r.OpenStream(old), r.OpenStream(old)

	old.Pause()
	stalled := time.After(rig.Stall)
	r.ServesAll()
	r.PushGroupAhead(1)
	queued := r.QueueAt(old, tenants)
	sent := bench.Now()
	for _, tenant := range tenants { // These reach the primary before it can hear from the store.
		r.Must(stream.Send(&tsov1.ReserveStreamRequest{Id: tenant, Tenant: tenant, Count: 1, Mode: tsov1.Mode_MODE_DIRECT}))
		r.Must(forwarding.Send(&tsov1.ReserveStreamRequest{Id: tenant, Tenant: tenant, Count: 1}))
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
		r.Must(err)
		if reply.Verdict == tsov1.Verdict_VERDICT_ISSUED {
			r.Record(history.Call{Client: rig.RawClient, Tenant: reply.Id, Sent: sent, First: reply.First, Count: 1})
		}
	}
	for range tenants {
		if reply, err := stream.Recv(); err != nil || reply.Verdict == tsov1.Verdict_VERDICT_ISSUED {
			t.Errorf("the deposed primary answered {%v}, %v; want a redirect or a refusal", reply, err)
		}
	}
	r.Await("the woken server has registered anew", func(s cluster.Status) bool { return s.Server(old.Address).Alive })
}

func TestLastOfAGroupsThreeMembersServes(t *testing.T) {
	r := rig.Start(t, rig.Shape{Ahead: true})
	r.PushGroupAhead(1)
	primary := r.Primary(1)
	standbys := rig.Without(r.Servers(), primary)

	primary.Kill()
	standbys[0].Kill()
	r.ServesAll()

	if got := r.Primary(1); got != standbys[1] {
		t.Errorf("the primary is %v; want the survivor, %v", got, standbys[1])
	}
}

func TestServerRestartedAtOnceContinuesAboveItsPast(t *testing.T) {
	r := rig.Start(t, rig.Shape{Ahead: true})
	r.PushGroupAhead(1)
	primary := r.Primary(1)

	primary.Kill()
	r.Must(primary.Start())
	r.ServesAll()
}

// Killing a server afterwards shows that the new leader does a leader's work.
func TestStoreLeaderDiesAndThenAServer(t *testing.T) {
	r := rig.Start(t, rig.Shape{Ahead: true})
	r.PushGroupAhead(1)
	leader := r.Leader()

	leader.Kill()
	r.ServesAll()
	r.Await("another member leads", func(s cluster.Status) bool {
		return s.Store.Leader != "" && s.Store.Leader != leader.Address
	})
	primary := r.Primary(1)
	primary.Kill()
	r.ServesAll()

	r.Restart(leader, primary)
}

func TestStoreLeaderAndAServerDieTogether(t *testing.T) {
	r := rig.Start(t, rig.Shape{Ahead: true})
	r.PushGroupAhead(1)
	leader, primary := r.Leader(), r.Primary(1)

	leader.Kill()
	primary.Kill()
	r.ServesAll()
}

func TestEveryProcessIsKilledAndRestarted(t *testing.T) {
	r := rig.Start(t, rig.Shape{Ahead: true})
	r.PushGroupAhead(1)

	r.Outage(func() {
		for _, p := range r.Processes() {
			p.Kill()
		}
		for _, p := range r.Processes() {
			r.Must(p.Start())
		}
	})
	r.ServesAll()
}

func TestWithoutAStoreMajorityThereAreOnlyRefusals(t *testing.T) {
	rig.WithStores(t, loseTheMajority, "four", "six")
}

// loseTheMajority leaves the store one member short of a majority.
func loseTheMajority(t *testing.T, config cluster.Config) {
	config.Lease = rig.LongLease
	r := rig.Start(t, rig.Shape{Ahead: true, Config: config})
	r.PushGroupAhead(1)
	survivor := r.Leader() // It has the most reason to think that it can go on.
	dead := rig.Without(r.Members(), survivor)[rig.MajorityOf(r.Members())-2:]

	r.Outage(func() {
		for _, p := range dead {
			p.Kill()
		}
		time.Sleep(rig.LongLease) // Leases that were already granted are still good.
		r.ExpectSilence(func() {
			queued := map[*cluster.Process]func() []int{} // All at once, since a server keeps each request for over a lease.
			for _, p := range append(r.Servers(), survivor) {
				queued[p] = r.QueueAt(p, r.Tenants)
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
		r.Must(dead[0].Start()) // A bare majority must do.
	})
	r.ServesAll()
}
