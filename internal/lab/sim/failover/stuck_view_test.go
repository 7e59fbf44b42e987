package failover

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// In each of these scenarios, an earlier build kept a tenant waiting for over 10 s although it was owed service.

// The store's connections to a server fail, so its view is stuck, and a tenant is then moved into one of its groups.
// A busy server in trouble is normally left to the balancer, but a handover needs the very view that is stuck.
func TestBusiestPrimaryWhoseViewIsStuckIsReplacedThoughAnotherServerIsStuckToo(t *testing.T) {
	for name, c := range map[string]struct{ other, otherBusy bool }{
		"it alone is stuck":               {false, false},
		"a quiet server is stuck too":     {true, false},
		"the second busiest is stuck too": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithLease(scene.Adaptive), func(setup *sim.Setup) { setup.Servers, setup.Groups, setup.Tenants = 9, 9, 18 })
			s.Perform(catalog.Operation{Kind: catalog.Resume})
			scene.Each(s.Clients, (*sim.Machine).Kill) // Their large calls would soon use up the stuck server's values, and so its load.
			client := s.NewClient()
			keepBusy := func(tenant ids.TenantID) { // 170 requests a second, which is too little for the balancer to split.
				var ask func()
				ask = func() {
					client.Call(tenant, 1, sim.RecoveryLimit)
					s.After(s.About(6*sim.Milli), ask)
				}
				ask()
			}
			const hot = ids.TenantID(2)
			var others []ids.TenantID // Tenants whose primaries are outside the hot tenant's group.
			for tenant := ids.TenantID(3); tenant <= 9; tenant++ {
				if !slices.Contains(s.Group(hot).Members, s.Primary(tenant).Address) {
					others = append(others, tenant)
				}
			}
			second, moved := others[0], others[1]
			keepBusy(hot)
			if c.otherBusy {
				keepBusy(second)
			}
			s.Run(30 * time.Second)

			old := s.Primary(hot)
			stuck := []*sim.Machine{old}
			if c.other {
				stuck = append(stuck, s.Primary(second))
			}
			s.Expect(!slices.Contains(stuck, s.Primary(moved)) && !slices.Contains(stuck, s.Standby(hot)), "the scenario has missed its point")
			s.Disturb(s.Members, stuck, sim.Noise{Loss: 1, Only: sim.Connections})
			s.Perform(scene.Move(s.Group(hot).ID, moved))

			s.Get(s.NewClient(), moved)
		})
	}
}

// The calls of an outage are all served when it ends. The tenant has never asked for over half of its limit.
func TestBacklogOfAnOutageIsNoDebtAgainstATenantsLimit(t *testing.T) {
	for name, outage := range map[string]func(s scene.Scenario) (heal func()){
		"the store is cut off":     func(s scene.Scenario) func() { return s.Cut(s.Members, s.Servers) },
		"some clients are cut off": func(s scene.Scenario) func() { return s.Cut(s.Clients[4:], s.Others(s.Clients[4:]...)) },
		"every server is started anew": func(s scene.Scenario) func() {
			scene.Each(s.Servers, (*sim.Machine).PowerOff)
			return func() { scene.Each(s.Servers, (*sim.Machine).Start) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
			scene.Each(s.Clients, (*sim.Machine).Kill)
			s.Perform(catalog.Operation{Kind: catalog.Limit, Tenants: []ids.TenantID{2}, Rates: view.Rates{Values: 100}})
			for range 5 {
				client := s.NewClient()
				var ask func()
				ask = func() {
					client.Call(2, 1, sim.NoTimeout)
					s.After(100*sim.Milli, ask)
				}
				ask()
			}
			s.Run(5 * time.Second)
			heal := outage(s)
			s.Run(time.Minute)
			heal()
			began := s.Now()
			s.Run(3 * time.Second)
			for _, client := range s.Clients[3:] {
				s.Get(client, 2)
			}
			s.Expect(s.Now()-began <= sim.RecoveryLimit, "service took %v", s.Now()-began)
		})
	}
}

// Members tell a silent server their addresses only once a second.
func TestServerThatKnowsOnlyFormerMembersIsFound(t *testing.T) {
	for _, blocked := range []bool{false, true} {
		t.Run(fmt.Sprint("UDP is blocked: ", blocked), func(t *testing.T) {
			s := scene.NewScenario(t, func(setup *sim.Setup) { setup.Fallback, setup.Latency = true, sim.Milli/10 })
			server := s.Servers[0]
			scene.Each(s.Members, s.Replace)
			server.Kill()
			s.Run(2 * time.Second)
			if blocked {
				s.AddNoise(server, sim.Noise{Loss: 1, Only: sim.Datagrams})
			}
			server.Start()
			s.Until("the server has registered", func() bool { return s.Catalog().Servers[server.Address].State == view.Live })
		})
	}
}

func TestLateCopiesOfDatagramsDoNotKeepProcessesFromFallingBackOnTCP(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive), func(setup *sim.Setup) { setup.Fallback = true })
	heal := s.Disturb(s.Machines, s.Machines, sim.Noise{Repeat: 1, Delay: time.Minute, Only: sim.Datagrams})
	s.Run(20 * time.Second)
	heal()
	s.Disturb(s.Machines, s.Machines, sim.Noise{Loss: 1, Only: sim.Datagrams})
	s.Run(time.Second) // Every lease has run out.
	s.Served()
}

// The primary fails slowly, and dies just before it would have given its lease back. Its successor dies as it takes over.
func TestTwoPrimariesThatDieInTurnDoNotEachCostALongLease(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(lease.Max))
	first, client := s.Primary(2), s.NewClient()
	s.Cut([]*sim.Machine{first}, slices.Concat(s.Clients, s.Servers))
	s.Disturb(s.Members, []*sim.Machine{first}, sim.Noise{Loss: 1, Only: func(m *msg.Message) bool { return !m.AboutLease() || m.Grant.Dismissing }})
	scene.Each(s.Members, func(m *sim.Machine) { m.SlowDisk(250 * sim.Milli) })
	call := client.Call(2, 1, sim.RecoveryLimit)
	s.Until("the dismissal begins", func() bool { return s.Catalog().Servers[first.Address].State == view.Dismissing })
	first.Kill()
	s.FailOver(2, first)
	s.Primary(2).Kill()
	s.Until("the call ends", func() bool { return call.Ended })
	s.Expect(call.Outcome == history.Issued, "not served: %v", call.Call)
}

// Only the latest log may win a restart, and the leader's own entry, which opens the era, makes its log the latest.
func TestRestartEndsThoughItsLeaderCannotGetItsLastEntryAcross(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(lease.Max))
	scene.Each(s.Members, (*sim.Machine).Kill)
	scene.Each(s.Members, (*sim.Machine).Start)
	s.Until("a leader is elected", func() bool { return s.Leader() != nil })
	s.Run(time.Second)
	leader := s.Leader()
	elected := leader.Drive.Last
	s.Disturb([]*sim.Machine{leader}, s.Members, sim.Noise{Loss: 1, Only: func(m *msg.Message) bool { // As a very lossy link would, for seconds.
		const heartbeatBytes = 64
		return m.JoinReply != nil || m.Raft != nil && (len(m.Raft.Data) > heartbeatBytes || leader.Drive.Last != elected)
	}})
	s.Until("the era has opened", func() bool { return s.Catalog().Era == ids.EraOf(elected.Term) })
	s.Served()
}

// A server that registers takes back its vacant groups, and this one returns sooner than they would be adopted.
func TestServerThatKeepsFailingDoesNotKeepAGroupWhoseStandbysAreDead(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
	flapper := s.Primary(2)
	for _, standby := range s.Group(2).Members[1:] {
		s.At[standby].Kill()
	}
	s.OnMoment = func(m sim.Moment, subject *sim.Machine) {
		if m == sim.Promoted && subject == flapper {
			s.After(0, func() { flapper.Kill(); flapper.Start() })
		}
	}
	flapper.Kill()
	flapper.Start()
	s.Get(s.NewClient(), 2)
}

// The store cannot tell which servers a client reaches, so it may drop the only one from the group.
func TestFormerStandbyTakesAGroupFromServersThatOnlyTheStoreReaches(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
	former, client := s.Standby(2), s.NewClient()
	s.Get(client, 2)
	hidden := sim.Where(s.Servers, func(m *sim.Machine) bool { return m != former && m != s.Primary(2) })
	hidden = slices.Insert(hidden, 0, s.Primary(2))
	s.Perform(catalog.Operation{Kind: catalog.Assign, Groups: []ids.GroupID{s.Group(2).ID}, Members: sim.AddressesOf(hidden)})
	scene.Each(s.Clients[:3], (*sim.Machine).Kill)
	s.Get(client, 2)
	s.Cut(hidden, []*sim.Machine{former, client})
	s.Get(client, 2)
}

// Seed 222247 at d90de2f: commands came faster than slow disks could save them, so each waited longer than the last.
func TestCommandIsDoneThoughOthersComeFasterThanTheStoreCanSaveThem(t *testing.T) {
	s := scene.NewScenario(t)
	scene.Each(s.Members, func(m *sim.Machine) { m.SlowDisk(100 * sim.Milli) })
	for i := range 5000 {
		s.After(time.Duration(i)*5*sim.Milli, func() { s.Begin(catalog.Operation{Kind: catalog.Pause}) })
	}
	s.Run(15 * time.Second)
	s.Perform(catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{100}})
}

// A server that has not registered renews often, so a few lost grants make it unready for a moment.
func TestOnlyServerIsServingAgainSoonAfterItRestartsOnALossyLink(t *testing.T) {
	for seed := range uint64(8) { // Under half of all seeds, the losses fall where they do no harm.
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithLease(lease.Max), func(setup *sim.Setup) { setup.Servers, setup.Seed = 1, setup.Seed+seed })
			s.Disturb(s.Members, s.Servers, sim.Noise{Loss: 1, Only: func(m *msg.Message) bool { return m.Grant != nil && s.Now()%(2*time.Second) < 150*sim.Milli }})
			s.Servers[0].Kill()
			s.Servers[0].Start()
			s.Served()
		})
	}
}

// After a silence, a copy leaves only when the client has a token, so most replies come after their call's deadline.
func TestCallerWithShortDeadlinesIsServedThroughAStandbyThatAnswersJustTooLate(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := scene.NewScenario(t, func(setup *sim.Setup) { setup.Seed += seed })
			scene.Each(s.Clients, (*sim.Machine).Kill)
			client, standby := s.NewClient(), s.Standby(2)
			s.Get(client, 2)
			s.Disturb(s.Machines, s.Machines, sim.Noise{Lag: 20 * sim.Milli})
			s.Cut(sim.Where(s.Servers, func(m *sim.Machine) bool { return m != standby }), s.Clients)
			s.After(3*time.Second, s.Cut([]*sim.Machine{standby}, s.Clients))
			for end, call := s.Now()+3*time.Second+sim.RecoveryLimit, new(sim.Call); !call.Ended || call.Outcome != history.Issued; {
				s.Expect(s.Now() < end, "not served")
				call = client.Call(2, 1, 130*sim.Milli)
				s.Until("the call ends", func() bool { return call.Ended })
			}
		})
	}
}

// The client has never heard of a server outside the route, so the store must name one.
func TestNewClientThatReachesNoServerOfItsRouteIsServedByAnother(t *testing.T) {
	s := scene.NewScenario(t)
	client := s.NewClient()
	s.Cut([]*sim.Machine{client}, sim.Where(s.Servers, func(m *sim.Machine) bool { return slices.Contains(s.Group(2).Members, m.Address) }))
	s.Get(client, 2)
}
