package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/quorum"
	"github.com/ledgerline/tso/internal/core/lease"
)

// No server's time is biased for tenant 2: a successor starts above the saved ceiling, so all that the old primary issues
// afterwards goes back.

func (m *Machine) setClockRate(rate float64) { m.base, m.since, m.rate = m.clock(), m.world.now, rate }

// A primary stalls for 4 s, and wakes after a successor has started. The stall is a hypervisor's,
// of a host that also runs a database node. The only fault is that pause, in which the host receives nothing.
func TestPausedHostOfAClientAndItsPrimarySendsNothingBack(t *testing.T) {
	for name, length := range map[string]time.Duration{"adaptive lease": adaptive, "lease of 3 s": lease.Max} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, withLease(length))
			s.Run(5 * time.Second)
			old, neighbour := s.Primary(2), s.NewClient()
			s.get(neighbour, 2)
			host, began := []*Machine{old, neighbour}, s.now

			each(host, (*Machine).Freeze)
			reconnect := s.cutOff(host...)
			s.get(s.Clients[0], 2)
			s.Run(began + 4*time.Second - s.now)
			reconnect()
			each(host, (*Machine).Resume)
			s.get(neighbour, 2)
		})
	}
}

// Two machines are migrated 3 s apart, and each loses 200 ms.
func TestEqualFreezesAtDifferentTimesSendNothingBack(t *testing.T) {
	s := newScenario(t, withLease(adaptive))
	s.untilLeasesAreShortest()
	old, client := s.Primary(2), s.NewClient()
	s.get(client, 2)
	client.Freeze()
	s.Run(200 * ms)
	client.Resume()
	s.Run(3 * time.Second)

	began, reconnect := s.now, s.cutOff(old)
	old.Freeze()
	s.get(s.Clients[0], 2)
	s.Run(began + 200*ms - s.now)
	reconnect()
	old.Resume()
	s.get(client, 2)
}

// No clock stops. Most members' clocks run fast, so they release a primary that is cut off before its lease has ended.
func TestFastClocksOfMembersSendNothingBack(t *testing.T) {
	s := newScenario(t, withLease(lease.Max))
	each(s.Members[:quorum.Of(len(s.Members)).Size()], func(m *Machine) { m.setClockRate(1.2) })
	s.Run(5 * time.Second)
	old, client := s.Primary(2), s.NewClient()
	s.get(client, 2)

	s.After(4*time.Second, s.cutOff(old, client))
	s.failOver(2, old)
	s.get(s.NewClient(), 2)
	s.get(client, 2)
}

// No clock stops. The host of a primary and a client keeps bad time.
func TestSlowClockOfAHostSendsNothingBack(t *testing.T) {
	s := newScenario(t, withLease(lease.Max))
	old, neighbour := s.Primary(2), s.NewClient()
	each([]*Machine{old, neighbour}, func(m *Machine) { m.setClockRate(0.85) })
	s.Run(5 * time.Second)
	s.get(neighbour, 2)

	s.After(5*time.Second, s.cutOff(old, neighbour))
	s.failOver(2, old)
	s.get(s.NewClient(), 2)
	s.get(neighbour, 2)
}

// The primary's clock is 2% fast. In 10 s it gains on an idle client what it then loses in a freeze.
func TestFreezeOfAClockThatRunsFastSendsNothingBack(t *testing.T) {
	s := newScenario(t, withLease(adaptive))
	old, idle := s.Primary(2), s.NewClient()
	old.setClockRate(1.02)
	s.untilLeasesAreShortest()
	s.get(idle, 2)
	s.Run(10 * time.Second)

	began, reconnect := s.now, s.cutOff(old)
	old.Freeze()
	s.get(s.Clients[0], 2)
	s.Run(began + 200*ms - s.now)
	reconnect()
	old.Resume()
	s.get(idle, 2)
}
