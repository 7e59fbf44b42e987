package failover

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestMemberThatCannotReachItsLeaderDoesNotSwallowAClaim(t *testing.T) {
	s := scene.NewScenario(t, func(s *sim.Setup) { s.Servers, s.Groups = 2, 1 })
	primary, standby, mute := s.Primary(1), s.Standby(1), s.Follower()
	heal := s.Cut([]*sim.Machine{standby}, sim.Where(s.Members, func(m *sim.Machine) bool { return m != mute }))
	s.Run(200 * sim.Milli) // The standby now takes its deltas from the one member, and sends it its proposals.
	heal()
	s.Run(time.Second)
	s.Disturb([]*sim.Machine{mute}, s.Members, sim.Noise{Loss: 1, Only: sim.Connections})
	s.Cut([]*sim.Machine{primary}, slices.Concat(s.Clients, s.Servers))
	s.Served()
}

func TestPrimaryStuckAtItsCeilingIsReplacedInTimeUnderALongLease(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(3*time.Second))
	primary := s.Primary(1)
	s.AddNoise(primary, sim.Noise{Loss: 1, Only: sim.Connections})
	s.FailOver(1, primary)
	s.Served()
}

func TestSuccessorThatCannotGetALeaseIsNotWaitedOut(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(3*time.Second), func(s *sim.Setup) { s.Servers = 2 })
	successor := s.Standby(1)
	// Enough grants reach the successor to keep it asking for more, but never two for one round.
	for i, m := range s.Members {
		s.Disturb([]*sim.Machine{m}, []*sim.Machine{successor}, sim.Noise{Loss: 1, Only: func(m *msg.Message) bool {
			return m.Grant != nil && m.Grant.Round != 0 && int(m.Grant.Round)%len(s.Members) != i
		}})
	}
	successor.Terminate()
	s.Until("it has gone", func() bool { return !successor.Running() })
	successor.Start()
	s.Until("it has registered", func() bool { return s.Catalog().Servers[successor.Address].State == view.Live })
	s.Perform(scene.Handover(1, successor))
	began := s.Now()
	s.Get(s.Clients[0], 1)
	s.Expect(s.Now()-began < s.Setup.Lease, "the group waited out a lease that nobody held")
}

func TestBalancerDoesNotHandAGroupBackToAServerThatClientsCannotReach(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(3*time.Second), func(s *sim.Setup) { s.Groups, s.Tenants = 12, 12 })
	s.Perform(catalog.Operation{Kind: catalog.Resume})
	s.Run(30 * time.Second)
	hidden := s.Primary(1)
	s.Cut([]*sim.Machine{hidden}, slices.Concat(s.Clients, s.Servers))
	s.Served()
	leads := func() bool { return s.Catalog().Leads(hidden.Address) > 0 }
	s.Expect(!s.Await(8*time.Second, leads), "it leads groups again")
}

// A deaf server goes on renewing. If members went on granting until it was found out,
// each of these failovers would take two leases.
func TestPrimaryAndThenItsSuccessorGoDeaf(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(3*time.Second))
	began := s.Now()
	for range 2 {
		primary := s.Primary(1)
		s.Disturb(s.Others(primary), []*sim.Machine{primary}, sim.Noise{Loss: 1})
		s.FailOver(1, primary)
	}
	s.Get(s.Clients[0], 1)
	s.Expect(s.Now()-began <= sim.RecoveryLimit, "service took %v", s.Now()-began)
}

func TestServerThatStaysBehindIsSuspectedAsSoonAsItsTimeIsUp(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(3*time.Second))
	primary := s.Primary(1)
	s.AddNoise(primary, sim.Noise{Loss: 1, Only: scene.Deltas})
	s.Begin(scene.Move(2, 1))
	s.Run(2500 * sim.Milli)
	s.Expect(s.Primary(4) != primary, "it still holds up the move")
	s.Served()
}

func TestServerIsNotBlamedForTheTimeBeforeItRegistered(t *testing.T) {
	s := scene.NewScenario(t)
	late := s.Primary(1)
	late.Kill()
	s.FailOver(1, late)
	heal := s.AddNoise(late, sim.Noise{Stall: true, Only: scene.Deltas})
	late.Start()
	s.Run(3 * time.Second)
	s.Disturb([]*sim.Machine{late}, s.Members, sim.Noise{Loss: 1, Only: func(m *msg.Message) bool {
		return m.Renew != nil && m.Renew.Round == 1 // It would have said that it has caught up.
	}})
	heal()
	s.Until("it has registered", func() bool { return s.Catalog().Servers[late.Address].State == view.Live })
	s.Undisturbed(time.Second, 100*sim.Milli)
}

func TestServerThatLearnsOfItsDismissalDoesNotMakeItsSuccessorWaitOutItsLease(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(3*time.Second))
	primary := s.Primary(1)
	s.AddNoise(primary, sim.Noise{Loss: 1, Only: sim.Connections})
	s.Until("it is suspected", func() bool { return s.Catalog().Servers[primary.Address].State == view.Dismissing })
	s.Run(time.Second)
	s.Expect(s.Primary(1) != primary, "its successor is still waiting")
	s.Served()
}

func TestGroupDoesNotPassBetweenTwoCrashingServersWhileAThirdHasRecovered(t *testing.T) {
	s := scene.NewScenario(t, func(s *sim.Setup) { s.Servers = 3 })
	members := s.Group(1).Members
	first, second, healthy := s.At[members[0]], s.At[members[1]], s.At[members[2]]
	for _, m := range []*sim.Machine{healthy, second} {
		m.Kill()
		m.Start()
		s.Run(2 * time.Second)
	}
	s.Perform(scene.Handover(3, healthy)) // So that it is not chosen for having fewer groups.
	first.Kill()
	s.FailOver(1, first)
	s.Expect(s.Primary(1) == healthy, "the group went to the server that failed last")
}

// A lease of 3 s should let a primary stall for 2 s. In the control the last failure is long past.
func TestLongLeaseOutlastsAStallSoonAfterAFailover(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, fault bool) {
		if fault && knownbug.Expect(t, `was replaced after a stall`) {
			return
		}
		s := scene.NewScenario(t, scene.WithLease(3*time.Second))
		dead := s.Primary(2)
		dead.Kill()
		s.FailOver(2, dead)
		s.Run(map[bool]time.Duration{true: 4 * time.Second, false: 20 * time.Second}[fault])
		successor := s.Primary(2)
		successor.Pause()
		s.Run(1800 * sim.Milli)
		successor.Resume()
		s.Expect(s.Primary(2) == successor, "%v was replaced after a stall of 1.8 s", successor)
	})
}

// This is why no lease can ride out every stall that is shorter than itself. The primary wakes only for long enough to renew.
func TestPrimaryThatKeepsStallingWithinItsLongLeaseIsReplacedInTime(t *testing.T) {
	keepStalling(t, false)
}

// Each time that it wakes, it then finds the grants of its last round, as if it had just heard from the store.
func TestPrimaryThatKeepsStallingInTheMiddleOfARoundIsReplacedInTime(t *testing.T) {
	keepStalling(t, true)
}

func keepStalling(t *testing.T, midRound bool) {
	s := scene.NewScenario(t, scene.WithLease(3*time.Second))
	s.Run(2 * sim.RecoveryLimit)
	primary := s.Primary(2)
	if midRound {
		release := s.Disturb(s.Members, []*sim.Machine{primary}, sim.Noise{Stall: true})
		s.Run(lease.Interval(3 * time.Second))
		s.After(time.Second, release)
	}
	var stall func()
	stall = func() {
		primary.Pause()
		s.After(2400*sim.Milli, func() {
			primary.Resume()
			s.After(s.Setup.Latency/2, stall)
		})
	}
	stall()
	s.Get(s.NewClient(), 2)
	s.Expect(s.Primary(2) != primary, "the primary has served, so the scenario has missed its point")
}

// Seed 9417008512. Whenever the good server lost two renewals in a row, the deaf one became the best, and its 2 s began again.
func TestDeafPrimaryIsReplacedThoughTheOnlyOtherServerLosesRenewals(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(lease.Min), func(s *sim.Setup) { s.Servers = 2 })
	deaf, good := s.Primary(1), s.Standby(1)
	heal := s.Disturb(s.Members, s.Servers, sim.Noise{Loss: 1})
	s.Run(200 * sim.Milli) // After trouble that all have shared, none is replaced quickly.
	s.Disturb(s.Members, []*sim.Machine{deaf}, sim.Noise{Loss: 1})
	heal()
	for range 20 {
		s.After(18*sim.Milli, s.Disturb([]*sim.Machine{good}, s.Members, sim.Noise{Loss: 1}))
		s.Run(400 * sim.Milli)
	}
	s.Expect(s.Primary(1) == good, "the group is still on the server that has no lease")
}

// Seed 9414014973. The store drew among all the incarnations that it remembered, and named no server if it drew a dead one.
func TestStoreNamesALiveServerThoughManyHaveJustDied(t *testing.T) {
	s := scene.NewScenario(t)
	asker := s.NewClient()
	route := sim.Where(s.Servers, func(m *sim.Machine) bool { return slices.Contains(s.Group(2).Members, m.Address) })
	for range 60 {
		m := s.AddMachine(string(rune('A'+len(s.Machines))), sim.StartServer)
		m.Start()
		s.Run(sim.Milli / 2)
		m.Kill()
	}
	s.Run(time.Second)
	s.Cut([]*sim.Machine{asker}, route)
	call := asker.Call(2, 1, 4*time.Second)
	s.Until("the call ends", func() bool { return call.Ended })
	s.Expect(call.Outcome == history.Issued, "not served: %v", call.Call)
}

func TestLongLeaseOutlastsAStallSoonAfterAnotherPrimarys(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(3*time.Second))
	s.Run(20 * time.Second)
	before := s.Catalog().History.Failovers
	for _, server := range []*sim.Machine{s.Primary(1), s.Primary(2), s.Primary(3)} {
		server.Pause()
		s.Run(2 * time.Second)
		server.Resume()
		s.Run(4 * time.Second)
		s.Expect(s.Catalog().History.Failovers == before, "%v was replaced after a stall of 2 s", server)
	}
}
