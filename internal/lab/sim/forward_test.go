package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/server"
	"github.com/ledgerline/tso/internal/lab/history"
)

// Each of these scenarios needs a coincidence that the seeds seldom draw. Each catches a bug in package planted.

// clientBehind returns a new client that knows some tenants' routes, and from then on can reach only one server.
func (s scenario) clientBehind(server *Machine, tenants ...ids.TenantID) *Machine {
	client := s.NewClient()
	for _, tenant := range tenants {
		s.get(client, tenant)
	}
	s.Cut([]*Machine{client}, s.Others(client, server))
	return client
}

func TestRequestThatReachesAForwarderLateGetsNoValueIssuedBeforeIt(t *testing.T) {
	s := newOrderScenario(t, func(s *Setup) { s.Servers = 2 })
	primary, forwarder := s.Primary(1), s.standby(1)
	early, late := s.clientBehind(forwarder, 1), s.clientBehind(forwarder, 1)
	for range 10 {
		heal := s.Disturb([]*Machine{primary}, []*Machine{forwarder}, Noise{Stall: true})
		first := early.Call(1, 1, recoveryLimit)
		s.Run(70 * ms) // The primary has issued, and its reply is on the way.
		s.get(s.Clients[0], 1)
		s.Run(1)
		second := late.Call(1, 1, recoveryLimit)
		s.Run(70 * ms)
		heal()
		s.until("both calls end", func() bool { return first.Ended && second.Ended })
		s.expect(first.Outcome == history.Issued && second.Outcome == history.Issued, "not served: %v, %v", first.Call, second.Call)
		s.Run(time.Second)
	}
}

func TestForwarderAndPrimaryThatFrozeTogetherAnswerNothing(t *testing.T) {
	s := newOrderScenario(t, withLease(3*time.Second))
	frozen := []*Machine{s.Primary(1), s.standby(1)}
	loyal := s.clientBehind(s.standby(1), 1)
	s.get(loyal, 1)
	each(frozen, (*Machine).Freeze)
	s.Cut(frozen, s.Others(frozen[0], frozen[1], loyal))
	s.Run(4 * time.Second)
	s.get(s.Clients[0], 1)
	each(frozen, (*Machine).Resume)
	s.Run(1)
	call := loyal.Call(1, 1, 5*time.Second)
	s.Run(6 * time.Second)
	s.expect(call.Outcome == history.GaveUp, "the old primary answered: %v", call.Call)
}

func TestPrimaryThatFrozeDoesNotWinTrustByForwarding(t *testing.T) {
	s := newOrderScenario(t, withLease(3*time.Second), func(s *Setup) { s.Servers = 3 })
	old := s.Primary(1) // It is a standby of tenant 2.
	s.expect(s.Primary(2) != old, "one server leads both tenants, so the scenario has missed its point")
	loyal := s.clientBehind(old, 1, 2)
	old.Freeze()
	s.Cut([]*Machine{old}, s.Others(old, loyal, s.Primary(2)))
	s.Run(4 * time.Second)
	s.get(s.Clients[0], 1)
	old.Resume()
	s.get(loyal, 2)
	call := loyal.Call(1, 1, time.Second)
	s.Run(2 * time.Second)
	s.expect(call.Outcome == history.GaveUp, "the old primary answered: %v", call.Call)
}

// newBusyScenario has three servers, which call every tenant very busy.
func newBusyScenario(t *testing.T, changes ...func(*Setup)) scenario {
	busy := func(s *Setup) { s.Servers, s.Busy = 3, server.Busy{Rate: 1, Clients: 1} }
	return newOrderScenario(t, append(changes, busy)...)
}

// clientThrough returns a new client that asks for tenant 1 through a forwarder.
func (s scenario) clientThrough(forwarder *Machine) *Machine {
	for {
		client, asked := s.NewClient(), false
		s.get(client, 1)
		s.get(client, 1)
		stopWatching := s.Disturb([]*Machine{client}, []*Machine{forwarder}, Noise{Only: func(*msg.Message) bool {
			asked = true
			return false
		}})
		s.get(client, 1)
		stopWatching()
		if asked {
			return client
		}
	}
}

// replaceFrozen freezes some servers until tenant 1 has been served by a successor. From then on they, the forwarder
// and the loyal clients reach only each other.
func (s scenario) replaceFrozen(frozen []*Machine, forwarder *Machine, loyal ...*Machine) {
	side := slices.Concat(frozen, loyal, []*Machine{forwarder})
	each(frozen, (*Machine).Freeze)
	s.Cut(side, s.Others(side...))
	s.get(s.Clients[0], 1)
	each(frozen, (*Machine).Resume)
	s.Run(1)
}

func (s scenario) expectUnserved(clients ...*Machine) {
	var calls []*Call
	for range 3 {
		each(clients, func(m *Machine) { calls = append(calls, m.Call(1, 1, time.Second)) })
	}
	s.Run(2 * time.Second)
	for _, call := range calls {
		s.expect(call.Outcome == history.GaveUp, "the old primary answered: %v", call.Call)
	}
}

// A call waits for the round that is on its way, if there is one, and then for its own.
func TestVeryBusyTenantWaitsOnlyForItsPrimarysRounds(t *testing.T) {
	s := newBusyScenario(t)
	each(s.Clients, (*Machine).Kill) // Their large calls would use up the tenant's share of values.
	client := s.clientThrough(s.standby(1))
	expectWaitsUnder := func(limit time.Duration) {
		for range 20 {
			began := s.now
			s.get(client, 1)
			s.expect(s.now-began < limit, "the call took %v; want under %v", s.now-began, limit)
		}
	}
	s.disturbBoth(where(s.Servers, func(m *Machine) bool { return m != s.Primary(1) }), s.Members, Noise{Lag: 20 * ms})
	expectWaitsUnder(20 * ms)
	s.disturbBoth([]*Machine{s.Primary(1)}, s.Members, Noise{Lag: 20 * ms})
	expectWaitsUnder(2*40*ms + 20*ms)
}

func TestFrozenPrimaryFoolsNoClientThroughAForwarder(t *testing.T) {
	for name, frozen := range map[string]int{"alone": 1, "with the forwarder": 2} {
		t.Run(name, func(t *testing.T) {
			s := newBusyScenario(t)
			servers := []*Machine{s.Primary(1), s.standby(1)}
			loyal := s.clientThrough(servers[1])
			s.Cut([]*Machine{loyal}, servers[:1])
			s.replaceFrozen(servers[:frozen], servers[1], loyal)
			s.expectUnserved(loyal)
		})
	}
}

// The client's clock stops too, so no check of clocks could save it.
func TestClientThatFrozeWithItsForwarderAndPrimaryIsNotFooled(t *testing.T) {
	s := newBusyScenario(t)
	primary, forwarder := s.Primary(1), s.standby(1)
	awake, frozen := s.clientThrough(forwarder), s.clientThrough(forwarder)
	s.replaceFrozen([]*Machine{primary, forwarder, frozen}, forwarder, awake)
	s.expectUnserved(awake, frozen)
}

func TestStandbyThatFrozeWithItsPrimaryForwardsNothingFromIt(t *testing.T) {
	s := newOrderScenario(t, func(s *Setup) { s.Servers = 3 })
	primary, standby := s.Primary(1), s.standby(1)
	loyal := s.clientBehind(standby, 1, 2, 3)
	s.replaceFrozen([]*Machine{primary, standby}, standby, loyal)
	s.expectUnserved(loyal)
}

// As in freeze_test.go, the request is sent early in the primary's freeze, which lasts longer than the client's did.
func TestFreezeOfAClientHidesNoLongerFreezeOfThePrimaryBehindAForwarder(t *testing.T) {
	const lost = 500 * ms
	s := newBusyScenario(t, withLease(adaptive))
	s.untilLeasesAreShortest()
	old, forwarder := s.Primary(1), s.standby(1)
	fooled := s.clientThrough(forwarder)
	fooled.Freeze()
	s.Run(lost)
	fooled.Resume()

	side, began := []*Machine{old, forwarder, fooled}, s.now
	each(side[:2], (*Machine).Freeze)
	s.Cut(side, s.Others(side...))
	s.Cut(side[2:], side[:1])
	s.get(s.Clients[0], 1)
	s.expect(s.now-began < lost, "the failover took %v, so the scenario has missed its point", s.now-began)
	s.Run(1)
	fooled.Call(1, 1, time.Second)
	s.Run(began + lost + lease.Min + ms - s.now)
	each(side[:2], (*Machine).Resume)
	s.Run(2 * time.Second)
}

// The client believes no route from a forwarder that no route has named, so it goes on expecting the old primary.
func TestClientOfAForwarderOutsideItsRoutesIsServedAtOnceByANewPrimary(t *testing.T) {
	s := newOrderScenario(t, func(s *Setup) { s.Busy = server.Busy{Rate: 1, Clients: 1} })
	outside := where(s.Servers, func(m *Machine) bool { return !slices.Contains(s.group(1).Members, m.Address) })
	client := s.clientThrough(outside[0])
	s.do(handover(s.group(1).ID, s.standby(1)))
	s.Run(100 * ms)
	began := s.now
	s.get(client, 1)
	s.expect(s.now-began < 10*ms, "the call took %v", s.now-began)
}

// Seeded runs are too short and too quiet for this. A tenant that always has calls waiting changes server in the midst of
// them, and the later calls that are served must not hide one that was lost.
func TestEveryCallOfATenantThatAlwaysHasSomeWaitingIsServedUnderLoss(t *testing.T) {
	s := newScenario(t, func(s *Setup) { s.Busy, s.Latency = server.Busy{Rate: 4, Clients: 1}, 4*ms })
	each(s.Clients, (*Machine).Kill)
	client := s.NewClient()
	s.disturb(client, Noise{Loss: tolerableLoss})
	var calls []*Call
	for round := range 12 {
		for end := s.now + 10*time.Second; s.now < end; s.Run(s.about(2 * ms)) {
			calls = append(calls, client.Call(2, 1, time.Second))
		}
		s.begin(handover(s.group(2).ID, s.Servers[round%len(s.Servers)]))
	}
	s.Run(time.Second)
	for _, call := range calls {
		s.expect(call.Outcome == history.Issued, "not served: %v", call.Call)
	}
}
