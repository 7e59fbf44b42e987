package failover

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// idle lets nobody ask until the servers hold long leases, which shrink as soon as the clients' next requests arrive.
func idle(s scene.Scenario) {
	scene.Each(s.Clients, (*sim.Machine).Pause)
	s.Run(11 * time.Second)
	scene.Each(s.Clients, (*sim.Machine).Resume)
}

// askOften has every client ask for a tenant each millisecond, and returns the longest wait.
func askOften(s scene.Scenario, tenant ids.TenantID, d time.Duration) time.Duration {
	calls := len(s.Judge.Calls)
	for range d / sim.Milli {
		scene.Each(s.Clients, func(m *sim.Machine) { m.Call(tenant, 1, sim.RecoveryLimit) })
		s.Run(sim.Milli)
	}
	return history.LongestWaits(s.Judge.Calls[calls:]).Longest().Wait()
}

func TestDeadServerCostsItsTenantsLittleMoreThanTheShortestLease(t *testing.T) {
	for name, fail := range map[string]func(s scene.Scenario, m *sim.Machine){
		"killed":  func(_ scene.Scenario, m *sim.Machine) { m.Kill() },
		"paused":  func(_ scene.Scenario, m *sim.Machine) { m.Pause() },
		"cut off": func(s scene.Scenario, m *sim.Machine) { s.Cut([]*sim.Machine{m}, s.Others(m)) },
	} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
			s.Run(5 * time.Second)
			fail(s, s.Primary(2))
			longest := askOften(s, 2, time.Second)
			s.Expect(longest > 0 && longest < 50*sim.Milli, "a caller waited %v", longest)
		})
	}
}

func TestIdleServerKeepsALongLeaseAndAnswersAtOnceAndThenKeepsAShortOne(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
	scene.Each(s.Clients, (*sim.Machine).Kill) // So that no call spans the idle time.
	s.Run(11 * time.Second)
	scene.Each(s.Clients, (*sim.Machine).Start)
	s.Expect(!slices.ContainsFunc(s.Servers, func(m *sim.Machine) bool { return scene.LeaseOf(m) != lease.AdaptiveCap }), "an idle server has a short lease")
	longest := askOften(s, 2, lease.GrantLength(lease.AdaptiveCap)+lease.Interval(lease.AdaptiveCap))
	s.Expect(longest < 5*sim.Milli, "a first caller waited %v", longest)
	s.Primary(2).Kill()
	longest = askOften(s, 2, time.Second)
	s.Expect(longest < 50*sim.Milli, "a caller waited %v", longest)
}

func TestClientThatLastHeardOfALongLeaseDoesNotWaitForOne(t *testing.T) {
	t.Parallel()
	size := sim.Size{Servers: 4, Groups: 3, Tenants: 6, Clients: 1}
	s := scene.Scenario{World: sim.NewWorld(sim.Setup{Size: size, Seed: *scene.ScenarioSeed, Members: 4, Zones: 3, Lease: scene.Adaptive, Latency: sim.Milli / 4, Sync: sim.Milli}), T: t}
	s.Form()
	s.Served()
	s.Run(5 * time.Second)
	dead := s.Primary(2)
	dead.Kill()
	s.FailOver(2, dead)
	s.Get(s.Clients[0], 1)
	longest := askOften(s, 2, 100*sim.Milli)
	s.Expect(longest < 30*sim.Milli, "a caller waited %v", longest)
}

// A busy client reads some replies late, and could take that for congestion, under which it asks standbys only slowly.
func TestDeadServerCostsLittleThoughItsClientsStutter(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
	s.UntilLeasesAreShortest()
	for range 3 {
		askOften(s, 2, 50*sim.Milli)
		scene.Each(s.Clients, func(m *sim.Machine) { m.Call(2, 1, sim.RecoveryLimit) })
		scene.Each(s.Clients, (*sim.Machine).Pause)
		s.Run(12 * sim.Milli)
		scene.Each(s.Clients, (*sim.Machine).Resume)
	}
	s.Primary(2).Kill()
	longest := askOften(s, 2, time.Second)
	s.Expect(longest < 60*sim.Milli, "a caller waited %v", longest)
}

func TestServerThatWasPausedOnceCostsLittleWhenItFailsAgain(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
	s.UntilLeasesAreShortest()
	victim := s.Primary(2)
	for range 2 {
		victim.Pause()
		longest := askOften(s, 2, time.Second)
		s.Expect(longest < 50*sim.Milli, "a caller waited %v", longest)
		victim.Resume()
		s.Run(2 * time.Second)
		s.Perform(scene.Handover(s.Group(2).ID, victim))
		s.Run(500 * sim.Milli)
	}
}

func TestServerThatKeepsStallingLosesItsGroupsOnceAtMost(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
	s.UntilLeasesAreShortest()
	stalling := s.Primary(2)
	stall := func() {
		stalling.Pause()
		s.Run(120 * sim.Milli)
		stalling.Resume()
		s.Run(3 * time.Second)
	}
	stall()
	incarnation := s.Catalog().Servers[stalling.Address].Incarnation
	for range 10 {
		stall()
	}
	s.Expect(s.Catalog().Servers[stalling.Address].Incarnation == incarnation, "it was dismissed again")
	s.Run(10 * time.Second)
	s.UntilLeasesAreShortest()
}

func TestLeasesStretchWhenTheStoreTurnsSlow(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
	s.UntilLeasesAreShortest()
	changed := s.Catalog().Changed
	s.Disturb(s.Members, s.Servers, sim.Noise{Late: 1, Delay: 80 * sim.Milli})
	s.Run(time.Second)
	s.Expect(s.Catalog().Changed == changed, "a server was dismissed")
	s.Undisturbed(5*time.Second, 150*sim.Milli)
}

// A machine that runs everything, or a hypervisor's host, can stop all processes at once.
func TestStallOfEveryMachineCostsNoServerItsGroups(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
	s.UntilLeasesAreShortest()
	// One server has a long lease, and so seems steady to the members even after the stall.
	steady := s.Servers[0]
	heal := s.Disturb(s.Members, []*sim.Machine{steady}, sim.Noise{Stall: true})
	s.Run(55 * sim.Milli)
	heal()
	s.Run(time.Second)
	changed := s.Catalog().Changed
	scene.Each(s.Machines, (*sim.Machine).Pause)
	s.Run(60 * sim.Milli)
	scene.Each(s.Members, (*sim.Machine).Resume)
	s.Run(5 * sim.Milli)
	scene.Each(s.Machines, (*sim.Machine).Resume)
	s.Run(time.Second)
	s.Expect(s.Catalog().Changed == changed, "a server was dismissed")
}

func TestServerThatNeverHearsOfItsShorterLeaseServesNothingBesideItsSuccessor(t *testing.T) {
	s := scene.NewOrderScenario(t, scene.WithLease(scene.Adaptive))
	idle(s)
	old, shrank := s.Primary(1), false
	s.Expect(scene.LeaseOf(old) == lease.AdaptiveCap, "the lease has shrunk already")
	s.Disturb([]*sim.Machine{old}, s.Members, sim.Noise{Loss: 1, Only: func(m *msg.Message) bool {
		shrank = shrank || m != nil && m.Renew != nil && m.Renew.Length == lease.Min
		return m != nil && m.Renew != nil && m.Renew.Isolated // It asks for no grant, and could overtake the one that does.
	}})
	s.Disturb(s.Members, []*sim.Machine{old}, sim.Noise{Loss: 1, Only: func(*msg.Message) bool { return shrank }})
	s.Until("it asks for a short lease", func() bool { return shrank })
	s.Run(sim.Milli)
	side := []*sim.Machine{old, s.Clients[0]}
	heal := s.Cut(side, s.Others(side...))
	for range 500 {
		askOften(s, 1, sim.Milli)
		askCutOffPrimary(s, old)
	}
	s.Expect(s.Primary(1) != old, "it has no successor, so nothing was tested")
	s.Run(100 * sim.Milli) // The last of those calls end.
	heal()
	s.Served()
}

func TestBriefFreezeUnderALeaseThatHasJustShrunkFoolsNoClient(t *testing.T) {
	s := scene.NewOrderScenario(t, scene.WithLease(scene.Adaptive))
	old := s.Primary(1)
	s.Clients[0].Kill()
	for range 2 { // A store that is slow again makes the lease long.
		scene.Each(s.Members, (*sim.Machine).Pause)
		s.Run(100 * sim.Milli)
		scene.Each(s.Members, (*sim.Machine).Resume)
		s.Run(100 * sim.Milli)
	}
	s.Clients[0].Start()
	s.Get(s.Clients[0], 1)
	s.Expect(scene.LeaseOf(old) == lease.AdaptiveCap, "the lease has shrunk already")
	s.Run(8 * time.Second)
	s.UntilLeasesAreShortest()
	side := []*sim.Machine{old, s.Clients[0]}
	heal := s.Cut(side, s.Others(side...))
	old.Freeze()
	askOften(s, 1, lease.Margin(lease.AdaptiveCap)/2-2*sim.Milli)
	old.Resume()
	s.FailOver(1, old)
	s.Run(2 * sim.Milli)
	s.Clients[1].Kill() // A new client goes straight to the successor.
	s.Clients[1].Start()
	askOften(s, 1, 500*sim.Milli)
	heal()
	s.Served()
}

// Seed 500079867 at f8d728e: after a restart of the store, each successor that failed cost another 3 s.
func TestSuccessorsThatFailInTurnDoNotEachCostALongLease(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(lease.Max), func(setup *sim.Setup) { setup.Servers = 3 })
	s.Expect(scene.LeaseOf(s.Primary(2)) == lease.Max, "a first incarnation has a lease of %v", scene.LeaseOf(s.Primary(2)))
	scene.Each(s.Members, (*sim.Machine).Kill)
	s.Run(lease.Max)
	began, era := s.Now(), s.Catalog().Era
	scene.Each(s.Members[:s.Majority()], (*sim.Machine).Start)
	for range len(s.Servers) - 1 {
		s.Until("the group has a primary with a lease", func() bool {
			primary := s.Primary(2)
			return s.Catalog().Era != era && primary != nil && primary.Running() && primary.Process.(*sim.TimestampServer).Ready(primary.Clock()) == nil
		})
		s.Primary(2).Kill()
	}
	s.Get(s.NewClient(), 2)
	s.Expect(s.Now()-began <= sim.RecoveryLimit, "service took %v", s.Now()-began)
	healthy := s.Primary(2)
	s.Run(lease.TroublePeriod)
	s.Expect(scene.LeaseOf(healthy) == lease.Max, "a server that has returned keeps a lease of %v", scene.LeaseOf(healthy))
}

// The standby may be the next to fail, and every long grant that it takes meanwhile must then be waited out.
func TestStandbyShortensItsLeaseThoughOnlyOneRequestFindsThePrimarySilent(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(lease.Max))
	scene.Each(s.Clients, (*sim.Machine).PowerOff)
	s.Run(lease.TroublePeriod)
	primary := s.Primary(2)
	standby := s.At[s.Catalog().GroupOf(2).Members[1]]
	primary.PowerOff()
	standby.Perform(func(now clock.Instant) {
		request := wire.Request{ID: 1, Cluster: s.Catalog().Cluster, Tenant: 2, Count: 1, Mode: wire.Forward, Acknowledge: true}
		standby.Process.(*sim.TimestampServer).Ask(now, request, &sim.Sender{Machine: s.Clients[0]})
	})
	s.Run(lease.Max / 2)
	s.Expect(scene.LeaseOf(standby) == lease.TroubleCap, "the standby keeps a lease of %v", scene.LeaseOf(standby))
}

// On a busy machine most servers have had some delay within the lease's cap, which is eight times the shortest lease.
func TestServerThatWasDelayedTwoLeasesAgoInheritsItsShareOfADeadServersGroups(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive), scene.WithGroups(48), func(s *sim.Setup) { s.Servers, s.Zones = 4, 4 })
	s.UntilLeasesAreShortest()
	dead, delayed := s.Servers[0], s.Servers[1]
	led := s.Catalog().Leads(delayed.Address)
	delayed.Pause()
	s.Run(lease.Min * 3 / 5)
	delayed.Resume()
	s.Run(lease.Min)
	s.Run(scene.LeaseOf(delayed))
	dead.Kill()
	s.Until("the dead server's groups have failed over", func() bool { return s.Catalog().Leads(dead.Address) == 0 })
	s.Expect(s.Catalog().Leads(delayed.Address) > led, "%v inherited no group", delayed)
}
