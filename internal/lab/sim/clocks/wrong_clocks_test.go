package clocks

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/quorum"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// No server's time is biased for tenant 2: a successor starts above the saved ceiling, so all that the old primary issues
// afterwards goes back.

func setClockRate(m *sim.Machine, rate float64) {
	m.Base, m.Since, m.Rate = m.Clock(), m.World.Now(), rate
}

// A primary stalls for 4 s, and wakes after a successor has started. The stall is a hypervisor's,
// of a host that also runs a database node. The only fault is that pause, in which the host receives nothing.
func TestPausedHostOfAClientAndItsPrimarySendsNothingBack(t *testing.T) {
	for name, length := range map[string]time.Duration{"adaptive lease": scene.Adaptive, "lease of 3 s": lease.Max} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithLease(length))
			s.Run(5 * time.Second)
			old, neighbour := s.Primary(2), s.NewClient()
			s.Get(neighbour, 2)
			host, began := []*sim.Machine{old, neighbour}, s.Now()

			scene.Each(host, (*sim.Machine).Freeze)
			reconnect := s.CutOff(host...)
			s.Get(s.Clients[0], 2)
			s.Run(began + 4*time.Second - s.Now())
			reconnect()
			scene.Each(host, (*sim.Machine).Resume)
			s.Get(neighbour, 2)
		})
	}
}

// Two machines are migrated 3 s apart, and each loses 200 ms.
func TestEqualFreezesAtDifferentTimesSendNothingBack(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
	s.UntilLeasesAreShortest()
	old, client := s.Primary(2), s.NewClient()
	s.Get(client, 2)
	client.Freeze()
	s.Run(200 * sim.Milli)
	client.Resume()
	s.Run(3 * time.Second)

	began, reconnect := s.Now(), s.CutOff(old)
	old.Freeze()
	s.Get(s.Clients[0], 2)
	s.Run(began + 200*sim.Milli - s.Now())
	reconnect()
	old.Resume()
	s.Get(client, 2)
}

// No clock stops. Most members' clocks run fast, so they release a primary that is cut off before its lease has ended.
func TestFastClocksOfMembersSendNothingBack(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(lease.Max))
	scene.Each(s.Members[:quorum.Of(len(s.Members)).Size()], func(m *sim.Machine) { setClockRate(m, 1.2) })
	s.Run(5 * time.Second)
	old, client := s.Primary(2), s.NewClient()
	s.Get(client, 2)

	s.After(4*time.Second, s.CutOff(old, client))
	s.FailOver(2, old)
	s.Get(s.NewClient(), 2)
	s.Get(client, 2)
}

// No clock stops. The host of a primary and a client keeps bad time.
func TestSlowClockOfAHostSendsNothingBack(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(lease.Max))
	old, neighbour := s.Primary(2), s.NewClient()
	scene.Each([]*sim.Machine{old, neighbour}, func(m *sim.Machine) { setClockRate(m, 0.85) })
	s.Run(5 * time.Second)
	s.Get(neighbour, 2)

	s.After(5*time.Second, s.CutOff(old, neighbour))
	s.FailOver(2, old)
	s.Get(s.NewClient(), 2)
	s.Get(neighbour, 2)
}

// The primary's clock is 2% fast. In 10 s it gains on an idle client what it then loses in a freeze.
func TestFreezeOfAClockThatRunsFastSendsNothingBack(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
	old, idle := s.Primary(2), s.NewClient()
	setClockRate(old, 1.02)
	s.UntilLeasesAreShortest()
	s.Get(idle, 2)
	s.Run(10 * time.Second)

	began, reconnect := s.Now(), s.CutOff(old)
	old.Freeze()
	s.Get(s.Clients[0], 2)
	s.Run(began + 200*sim.Milli - s.Now())
	reconnect()
	old.Resume()
	s.Get(idle, 2)
}
