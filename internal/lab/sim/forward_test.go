package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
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
	s.get(loyal, 1) // A forwarder that kept anchors would have one now.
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
