package routing

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/server"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestRequestThatReachesAForwarderLateGetsNoValueIssuedBeforeIt(t *testing.T) {
	s := scene.NewOrderScenario(t, func(s *sim.Setup) { s.Servers = 2 })
	primary, forwarder := s.Primary(1), s.Standby(1)
	early, late := s.ClientBehind(forwarder, 1), s.ClientBehind(forwarder, 1)
	for range 10 {
		heal := s.Disturb([]*sim.Machine{primary}, []*sim.Machine{forwarder}, sim.Noise{Stall: true})
		first := early.Call(1, 1, sim.RecoveryLimit)
		s.Run(70 * sim.Milli) // The primary has issued, and its reply is on the way.
		s.Get(s.Clients[0], 1)
		s.Run(1)
		second := late.Call(1, 1, sim.RecoveryLimit)
		s.Run(70 * sim.Milli)
		heal()
		s.Until("both calls end", func() bool { return first.Ended && second.Ended })
		s.Expect(first.Outcome == history.Issued && second.Outcome == history.Issued, "not served: %v, %v", first.Call, second.Call)
		s.Run(time.Second)
	}
}

func TestForwarderAndPrimaryThatFrozeTogetherAnswerNothing(t *testing.T) {
	s := scene.NewOrderScenario(t, scene.WithLease(3*time.Second))
	frozen := []*sim.Machine{s.Primary(1), s.Standby(1)}
	loyal := s.ClientBehind(s.Standby(1), 1)
	s.Get(loyal, 1)
	scene.Each(frozen, (*sim.Machine).Freeze)
	s.Cut(frozen, s.Others(frozen[0], frozen[1], loyal))
	s.Run(4 * time.Second)
	s.Get(s.Clients[0], 1)
	scene.Each(frozen, (*sim.Machine).Resume)
	s.Run(1)
	call := loyal.Call(1, 1, 5*time.Second)
	s.Run(6 * time.Second)
	s.Expect(call.Outcome == history.GaveUp, "the old primary answered: %v", call.Call)
}

func TestPrimaryThatFrozeDoesNotWinTrustByForwarding(t *testing.T) {
	s := scene.NewOrderScenario(t, scene.WithLease(3*time.Second), func(s *sim.Setup) { s.Servers = 3 })
	old := s.Primary(1) // It is a standby of tenant 2.
	s.Expect(s.Primary(2) != old, "one server leads both tenants, so the scenario has missed its point")
	loyal := s.ClientBehind(old, 1, 2)
	old.Freeze()
	s.Cut([]*sim.Machine{old}, s.Others(old, loyal, s.Primary(2)))
	s.Run(4 * time.Second)
	s.Get(s.Clients[0], 1)
	old.Resume()
	s.Get(loyal, 2)
	call := loyal.Call(1, 1, time.Second)
	s.Run(2 * time.Second)
	s.Expect(call.Outcome == history.GaveUp, "the old primary answered: %v", call.Call)
}

// newBusyScenario has three servers, which call every tenant very busy.
func newBusyScenario(t *testing.T, changes ...func(*sim.Setup)) scene.Scenario {
	busy := func(s *sim.Setup) { s.Servers, s.Busy = 3, server.Busy{Rate: 1, Clients: 1} }
	return scene.NewOrderScenario(t, append(changes, busy)...)
}

// clientThrough returns a new client that asks for tenant 1 through a forwarder.
func clientThrough(s scene.Scenario, forwarder *sim.Machine) *sim.Machine {
	for {
		client, asked := s.NewClient(), false
		s.Get(client, 1)
		s.Get(client, 1)
		stopWatching := s.Disturb([]*sim.Machine{client}, []*sim.Machine{forwarder}, sim.Noise{Only: func(*msg.Message) bool {
			asked = true
			return false
		}})
		s.Get(client, 1)
		stopWatching()
		if asked {
			return client
		}
	}
}

// replaceFrozen freezes some servers until tenant 1 has been served by a successor. From then on they, the forwarder
// and the loyal clients reach only each other.
func replaceFrozen(s scene.Scenario, frozen []*sim.Machine, forwarder *sim.Machine, loyal ...*sim.Machine) {
	side := slices.Concat(frozen, loyal, []*sim.Machine{forwarder})
	scene.Each(frozen, (*sim.Machine).Freeze)
	s.Cut(side, s.Others(side...))
	s.Get(s.Clients[0], 1)
	scene.Each(frozen, (*sim.Machine).Resume)
	s.Run(1)
}

func expectUnserved(s scene.Scenario, clients ...*sim.Machine) {
	var calls []*sim.Call
	for range 3 {
		scene.Each(clients, func(m *sim.Machine) { calls = append(calls, m.Call(1, 1, time.Second)) })
	}
	s.Run(2 * time.Second)
	for _, call := range calls {
		s.Expect(call.Outcome == history.GaveUp, "the old primary answered: %v", call.Call)
	}
}

// A call waits for the round that is on its way, if there is one, and then for its own.
func TestVeryBusyTenantWaitsOnlyForItsPrimarysRounds(t *testing.T) {
	s := newBusyScenario(t)
	scene.Each(s.Clients, (*sim.Machine).Kill) // Their large calls would use up the tenant's share of values.
	client := clientThrough(s, s.Standby(1))
	expectWaitsUnder := func(limit time.Duration) {
		for range 20 {
			began := s.Now()
			s.Get(client, 1)
			s.Expect(s.Now()-began < limit, "the call took %v; want under %v", s.Now()-began, limit)
		}
	}
	s.DisturbBoth(sim.Where(s.Servers, func(m *sim.Machine) bool { return m != s.Primary(1) }), s.Members, sim.Noise{Lag: 20 * sim.Milli})
	expectWaitsUnder(20 * sim.Milli)
	s.DisturbBoth([]*sim.Machine{s.Primary(1)}, s.Members, sim.Noise{Lag: 20 * sim.Milli})
	expectWaitsUnder(2*40*sim.Milli + 20*sim.Milli)
}

func TestFrozenPrimaryFoolsNoClientThroughAForwarder(t *testing.T) {
	for name, frozen := range map[string]int{"alone": 1, "with the forwarder": 2} {
		t.Run(name, func(t *testing.T) {
			s := newBusyScenario(t)
			servers := []*sim.Machine{s.Primary(1), s.Standby(1)}
			loyal := clientThrough(s, servers[1])
			s.Cut([]*sim.Machine{loyal}, servers[:1])
			replaceFrozen(s, servers[:frozen], servers[1], loyal)
			expectUnserved(s, loyal)
		})
	}
}

// The client's clock stops too, so no check of clocks could save it.
func TestClientThatFrozeWithItsForwarderAndPrimaryIsNotFooled(t *testing.T) {
	s := newBusyScenario(t)
	primary, forwarder := s.Primary(1), s.Standby(1)
	awake, frozen := clientThrough(s, forwarder), clientThrough(s, forwarder)
	replaceFrozen(s, []*sim.Machine{primary, forwarder, frozen}, forwarder, awake)
	expectUnserved(s, awake, frozen)
}

func TestStandbyThatFrozeWithItsPrimaryForwardsNothingFromIt(t *testing.T) {
	s := scene.NewOrderScenario(t, func(s *sim.Setup) { s.Servers = 3 })
	primary, standby := s.Primary(1), s.Standby(1)
	loyal := s.ClientBehind(standby, 1, 2, 3)
	replaceFrozen(s, []*sim.Machine{primary, standby}, standby, loyal)
	expectUnserved(s, loyal)
}

// As in freeze_test.go, the request is sent early in the primary's freeze, which lasts longer than the client's did.
func TestFreezeOfAClientHidesNoLongerFreezeOfThePrimaryBehindAForwarder(t *testing.T) {
	const lost = 500 * sim.Milli
	s := newBusyScenario(t, scene.WithLease(scene.Adaptive))
	s.UntilLeasesAreShortest()
	old, forwarder := s.Primary(1), s.Standby(1)
	fooled := clientThrough(s, forwarder)
	fooled.Freeze()
	s.Run(lost)
	fooled.Resume()

	side, began := []*sim.Machine{old, forwarder, fooled}, s.Now()
	scene.Each(side[:2], (*sim.Machine).Freeze)
	s.Cut(side, s.Others(side...))
	s.Cut(side[2:], side[:1])
	s.Get(s.Clients[0], 1)
	s.Expect(s.Now()-began < lost, "the failover took %v, so the scenario has missed its point", s.Now()-began)
	s.Run(1)
	fooled.Call(1, 1, time.Second)
	s.Run(began + lost + lease.Min + sim.Milli - s.Now())
	scene.Each(side[:2], (*sim.Machine).Resume)
	s.Run(2 * time.Second)
}

// The client believes no route from a forwarder that no route has named, so it goes on expecting the old primary.
func TestClientOfAForwarderOutsideItsRoutesIsServedAtOnceByANewPrimary(t *testing.T) {
	s := scene.NewOrderScenario(t, func(s *sim.Setup) { s.Busy = server.Busy{Rate: 1, Clients: 1} })
	outside := sim.Where(s.Servers, func(m *sim.Machine) bool { return !slices.Contains(s.Group(1).Members, m.Address) })
	client := clientThrough(s, outside[0])
	s.Perform(scene.Handover(s.Group(1).ID, s.Standby(1)))
	s.Run(100 * sim.Milli)
	began := s.Now()
	s.Get(client, 1)
	s.Expect(s.Now()-began < 10*sim.Milli, "the call took %v", s.Now()-began)
}

// Seeded runs are too short and too quiet for this. A tenant that always has calls waiting changes server in the midst of
// them, and the later calls that are served must not hide one that was lost.
func TestEveryCallOfATenantThatAlwaysHasSomeWaitingIsServedUnderLoss(t *testing.T) {
	s := scene.NewScenario(t, func(s *sim.Setup) { s.Busy, s.Latency = server.Busy{Rate: 4, Clients: 1}, 4*sim.Milli })
	scene.Each(s.Clients, (*sim.Machine).Kill)
	client := s.NewClient()
	s.AddNoise(client, sim.Noise{Loss: sim.TolerableLoss})
	var calls []*sim.Call
	for round := range 12 {
		for end := s.Now() + 10*time.Second; s.Now() < end; s.Run(s.About(2 * sim.Milli)) {
			calls = append(calls, client.Call(2, 1, time.Second))
		}
		s.Begin(scene.Handover(s.Group(2).ID, s.Servers[round%len(s.Servers)]))
	}
	s.Run(time.Second)
	for _, call := range calls {
		s.Expect(call.Outcome == history.Issued, "not served: %v", call.Call)
	}
}
