package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/history"
)

// In these scenarios tenant 1 is greedy, and shares the only group with tenant 2.
const greedy, neighbour = 1, 2

// newGreedScenario is a world whose servers all know the time, and in which nobody asks until the test does.
func newGreedScenario(t *testing.T, tenants int) scenario {
	t.Parallel()
	s := scenario{NewWorld(Setup{
		Size: Size{Servers: 4, Groups: 1, Tenants: tenants, Clients: 3}, Seed: *scenarioSeed, Members: 4, Lease: 250 * ms, Latency: ms / 4, Sync: ms,
	}), t}
	t.Cleanup(func() {
		if err := s.Verdict(); err != nil {
			t.Error(err)
		}
	})
	s.Form()
	s.Run(maxLead) // A new cluster starts ahead of real time.
	s.do(catalog.Operation{Kind: catalog.Pause})
	s.get(s.Clients[1], neighbour)
	return s
}

// watchNeighbour asks for the neighbour for a time. It returns the longest wait, and the furthest distance from real time.
func (s scenario) watchNeighbour(d time.Duration) (wait, distance time.Duration) {
	s.t.Helper()
	for end := s.now + d; s.now < end; s.Run(5 * ms) {
		began := s.now
		timestamp := s.get(s.Clients[1], neighbour)
		wait, distance = max(wait, s.now-began), max(distance, (timestamp.Time().Sub(origin)-s.now).Abs())
	}
	s.t.Logf("at %v: the neighbour waited up to %v, and was up to %v from real time", s.now, wait, distance)
	return wait, distance
}

func (s scenario) greedyPrimary() *Machine { return s.Primary(greedy) }

func TestGreedyTenantsLeaveTheirNeighbourNearRealTime(t *testing.T) {
	for name, flood := range map[string]func(s scenario){
		"directly": func(s scenario) { s.Clients[0].Flood(greedy, 4*time.Second, s.greedyPrimary) },
		"through a forwarder": func(s scenario) {
			s.Clients[0].Flood(greedy, 4*time.Second, func() *Machine { return s.standby(greedy) })
		},
		"nineteen of them": func(s scenario) {
			for tenant := ids.TenantID(3); tenant <= 21; tenant++ {
				s.Clients[0].Flood(tenant, 4*time.Second, s.greedyPrimary)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newGreedScenario(t, 21)
			flood(s)
			wait, distance := s.watchNeighbour(4 * time.Second)
			s.expect(wait < 100*ms && distance < nearRealTime, "the neighbour was harmed")
		})
	}
}

func TestGroupThatIsAheadServesTheNeighbourAndReturnsToRealTimeDespiteGreed(t *testing.T) {
	for name, putAhead := range map[string]func(s scenario){
		"a failover": func(s scenario) {
			primary := s.greedyPrimary()
			primary.Kill()
			s.failOver(greedy, primary)
		},
		"handovers up to the horizon": func(s scenario) {
			for range 20 {
				s.do(catalog.Operation{Kind: catalog.Advance, Tenants: []ids.TenantID{greedy}, To: s.group(greedy).Ceiling})
				s.do(handover(1, s.standby(greedy)))
				s.Run(50 * ms)
			}
		},
		"a restart of the store": func(s scenario) {
			each(s.Members, (*Machine).Kill)
			s.Run(time.Second)
			each(s.Members, (*Machine).Start)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newGreedScenario(t, 2)
			s.Clients[0].Flood(greedy, time.Minute, s.greedyPrimary)
			s.Run(2 * time.Second)
			putAhead(s)
			s.get(s.Clients[1], neighbour)
			wait, distance := s.watchNeighbour(13 * time.Second)
			s.expect(distance > time.Second, "the group was never ahead, so this test proves nothing")
			s.expect(wait < 100*ms, "the neighbour waited")
			_, distance = s.watchNeighbour(time.Second)
			s.expect(distance < nearRealTime, "the group is still ahead")
		})
	}
}

func TestLimitedTenantGetsItsRateAndItsClientsAskNobodyElse(t *testing.T) {
	const perSecond, seconds = 1000, 10
	s := newGreedScenario(t, 2)
	s.do(catalog.Operation{Kind: catalog.Limit, Tenants: []ids.TenantID{greedy}, Rates: catalog.Rates{Values: perSecond}})
	changed, served := s.Catalog().Changed, 0
	var callAgain func(m *Machine)
	callAgain = func(m *Machine) {
		m.Call(greedy, 10, noTimeout).then = func(call *Call) {
			if call.Outcome == history.Issued {
				served += int(call.Count)
			}
			s.After(0, func() { callAgain(m) })
		}
	}
	each(s.Clients, callAgain)
	wait, _ := s.watchNeighbour(seconds * time.Second)
	s.expect(served >= perSecond*seconds && served <= perSecond*(seconds+1)+100, "the tenant got %d values", served)
	s.expect(wait < 100*ms && s.Catalog().Changed == changed, "the neighbour waited, or the group changed hands")

	s.do(catalog.Operation{Kind: catalog.Limit, Tenants: []ids.TenantID{greedy}})
	call := s.Clients[0].Call(greedy, stamp.MaxCount, time.Second)
	s.until("the call ends", func() bool { return call.Ended })
	s.expect(call.Outcome == history.Issued, "the limit outlasted its removal")
}
