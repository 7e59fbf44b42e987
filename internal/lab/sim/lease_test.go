package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
)

const adaptive = 0

func leaseOf(m *Machine) time.Duration { return m.process.(*timestampServer).Lease() }

func (s scenario) untilLeasesAreShortest() {
	s.t.Helper()
	s.until("every lease is as short as it gets", func() bool {
		return len(where(s.Servers, func(m *Machine) bool { return leaseOf(m) != lease.Min })) == 0
	})
	s.Run(lease.GrantLength(lease.AdaptiveCap)) // The longer grants run out.
}

// askOften has every client ask for a tenant each millisecond, and returns the longest wait.
func (s scenario) askOften(tenant ids.TenantID, d time.Duration) time.Duration {
	calls := len(s.judge.calls)
	for range d / ms {
		each(s.Clients, func(m *Machine) { m.Call(tenant, 1, recoveryLimit) })
		s.Run(ms)
	}
	return history.LongestWaits(s.judge.calls[calls:]).Longest().Wait()
}

func TestDeadServerCostsItsTenantsLittleMoreThanTheShortestLease(t *testing.T) {
	for name, fail := range map[string]func(s scenario, m *Machine){
		"killed":  func(_ scenario, m *Machine) { m.Kill() },
		"paused":  func(_ scenario, m *Machine) { m.Pause() },
		"cut off": func(s scenario, m *Machine) { s.Cut([]*Machine{m}, s.Others(m)) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, withLease(adaptive))
			s.Run(5 * time.Second)
			fail(s, s.Primary(2))
			longest := s.askOften(2, time.Second)
			s.expect(longest > 0 && longest < 50*ms, "a caller waited %v", longest)
		})
	}
}

func TestClientThatLastHeardOfALongLeaseDoesNotWaitForOne(t *testing.T) {
	t.Parallel()
	size := Size{Servers: 4, Groups: 3, Tenants: 6, Clients: 1}
	s := scenario{NewWorld(Setup{Size: size, Seed: *scenarioSeed, Members: 3, Zones: 3, Lease: adaptive, Latency: ms / 4, Sync: ms}), t}
	s.Form()
	s.served()
	s.Run(5 * time.Second)
	dead := s.Primary(2)
	dead.Kill()
	s.failOver(2, dead)
	s.get(s.Clients[0], 1)
	longest := s.askOften(2, 100*ms)
	s.expect(longest < 30*ms, "a caller waited %v", longest)
}

// A busy client reads some replies late, and could take that for congestion, under which it asks standbys only slowly.
func TestDeadServerCostsLittleThoughItsClientsStutter(t *testing.T) {
	s := newScenario(t, withLease(adaptive))
	s.untilLeasesAreShortest()
	for range 3 {
		s.askOften(2, 50*ms)
		each(s.Clients, func(m *Machine) { m.Call(2, 1, recoveryLimit) })
		each(s.Clients, (*Machine).Pause)
		s.Run(12 * ms)
		each(s.Clients, (*Machine).Resume)
	}
	s.Primary(2).Kill()
	longest := s.askOften(2, time.Second)
	s.expect(longest < 60*ms, "a caller waited %v", longest)
}

func TestServerThatWasPausedOnceCostsLittleWhenItFailsAgain(t *testing.T) {
	s := newScenario(t, withLease(adaptive))
	s.untilLeasesAreShortest()
	victim := s.Primary(2)
	for range 2 {
		victim.Pause()
		longest := s.askOften(2, time.Second)
		s.expect(longest < 50*ms, "a caller waited %v", longest)
		victim.Resume()
		s.Run(2 * time.Second)
		s.do(handover(s.group(2).ID, victim))
		s.Run(500 * ms)
	}
}

func TestServerThatKeepsStallingLosesItsGroupsOnceAtMost(t *testing.T) {
	s := newScenario(t, withLease(adaptive))
	s.untilLeasesAreShortest()
	stalling := s.Primary(2)
	stall := func() {
		stalling.Pause()
		s.Run(120 * ms)
		stalling.Resume()
		s.Run(3 * time.Second)
	}
	stall()
	incarnation := s.Catalog().Servers[stalling.Address].Incarnation
	for range 10 {
		stall()
	}
	s.expect(s.Catalog().Servers[stalling.Address].Incarnation == incarnation, "it was revoked again")
	s.Run(10 * time.Second)
	s.untilLeasesAreShortest()
}

func TestLeasesStretchWhenTheStoreTurnsSlow(t *testing.T) {
	s := newScenario(t, withLease(adaptive))
	s.untilLeasesAreShortest()
	changed := s.Catalog().Changed
	s.Disturb(s.Members, s.Servers, Noise{Late: 1, Delay: 80 * ms})
	s.Run(time.Second)
	s.expect(s.Catalog().Changed == changed, "a server was revoked")
	s.undisturbed(5*time.Second, 150*ms)
}

// A machine that runs everything, or a hypervisor's host, can stop all processes at once.
func TestStallOfEveryMachineCostsNoServerItsGroups(t *testing.T) {
	s := newScenario(t, withLease(adaptive))
	s.untilLeasesAreShortest()
	// One server has a long lease, and so seems steady to the members even after the stall.
	steady := s.Servers[0]
	heal := s.Disturb(s.Members, []*Machine{steady}, Noise{Stall: true})
	s.Run(55 * ms)
	heal()
	s.Run(time.Second)
	changed := s.Catalog().Changed
	each(s.machines, (*Machine).Pause)
	s.Run(60 * ms)
	each(s.Members, (*Machine).Resume)
	s.Run(5 * ms)
	each(s.machines, (*Machine).Resume)
	s.Run(time.Second)
	s.expect(s.Catalog().Changed == changed, "a server was revoked")
}

func TestServerThatNeverHearsOfItsShorterLeaseIsWaitedOutInFull(t *testing.T) {
	s := newOrderScenario(t, withLease(adaptive))
	old, shrank := s.Primary(1), false
	s.expect(leaseOf(old) == lease.AdaptiveCap, "the lease has shrunk already")
	s.Disturb([]*Machine{old}, s.Members, Noise{Only: func(m *msg.Message) bool {
		shrank = shrank || m != nil && m.Renew != nil && m.Renew.Length == lease.Min
		return false
	}})
	s.Disturb(s.Members, []*Machine{old}, Noise{Loss: 1, Only: func(*msg.Message) bool { return shrank }})
	s.until("it asks for a short lease", func() bool { return shrank })
	s.Run(ms)
	side := []*Machine{old, s.Clients[0]}
	heal := s.Cut(side, s.Others(side...))
	s.askOften(1, 500*ms)
	heal()
	s.served()
}

func TestBriefFreezeUnderAShortLeaseFoolsNoClientThatAnchoredUnderALongOne(t *testing.T) {
	s := newOrderScenario(t, withLease(adaptive))
	old := s.Primary(1)
	s.expect(leaseOf(old) == lease.AdaptiveCap, "the lease has shrunk already")
	s.untilLeasesAreShortest()
	side := []*Machine{old, s.Clients[0]}
	heal := s.Cut(side, s.Others(side...))
	old.Freeze()
	s.askOften(1, lease.Tolerance(lease.AdaptiveCap)-2*ms)
	old.Resume()
	s.failOver(1, old)
	s.Run(2 * ms)
	s.Clients[1].Kill() // A new client goes straight to the successor.
	s.Clients[1].Start()
	s.askOften(1, 500*ms)
	heal()
	s.served()
}
