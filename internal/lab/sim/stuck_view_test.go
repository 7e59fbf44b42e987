package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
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
			s := newScenario(t, withLease(adaptive), func(setup *Setup) { setup.Servers, setup.Groups, setup.Tenants = 9, 9, 18 })
			s.do(catalog.Operation{Kind: catalog.Resume})
			each(s.Clients, (*Machine).Kill) // Their large calls would soon use up the stuck server's values, and so its load.
			client := s.NewClient()
			keepBusy := func(tenant ids.TenantID) { // 170 requests a second, which is too little for the balancer to split.
				var ask func()
				ask = func() {
					client.Call(tenant, 1, recoveryLimit)
					s.After(s.about(6*ms), ask)
				}
				ask()
			}
			const hot = ids.TenantID(2)
			var others []ids.TenantID // Tenants whose primaries are outside the hot tenant's group.
			for tenant := ids.TenantID(3); tenant <= 9; tenant++ {
				if !slices.Contains(s.group(hot).Members, s.Primary(tenant).Address) {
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
			stuck := []*Machine{old}
			if c.other {
				stuck = append(stuck, s.Primary(second))
			}
			s.expect(!slices.Contains(stuck, s.Primary(moved)) && !slices.Contains(stuck, s.standby(hot)), "the scenario has missed its point")
			s.Disturb(s.Members, stuck, Noise{Loss: 1, Only: connections})
			s.do(move(s.group(hot).ID, moved))

			s.get(s.NewClient(), moved)
		})
	}
}

// The calls of an outage are all served when it ends. The tenant has never asked for over half of its limit.
func TestBacklogOfAnOutageIsNoDebtAgainstATenantsLimit(t *testing.T) {
	for name, outage := range map[string]func(s scenario) (heal func()){
		"the store is cut off":     func(s scenario) func() { return s.Cut(s.Members, s.Servers) },
		"some clients are cut off": func(s scenario) func() { return s.Cut(s.Clients[4:], s.Others(s.Clients[4:]...)) },
		"every server is started anew": func(s scenario) func() {
			each(s.Servers, (*Machine).PowerOff)
			return func() { each(s.Servers, (*Machine).Start) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, withLease(adaptive))
			each(s.Clients, (*Machine).Kill)
			s.do(catalog.Operation{Kind: catalog.Limit, Tenants: []ids.TenantID{2}, Rates: catalog.Rates{Values: 100}})
			for range 5 {
				client := s.NewClient()
				var ask func()
				ask = func() {
					client.Call(2, 1, noTimeout)
					s.After(100*ms, ask)
				}
				ask()
			}
			s.Run(5 * time.Second)
			heal := outage(s)
			s.Run(time.Minute)
			heal()
			began := s.now
			s.Run(3 * time.Second)
			for _, client := range s.Clients[3:] {
				s.get(client, 2)
			}
			s.expect(s.now-began <= recoveryLimit, "service took %v", s.now-began)
		})
	}
}

// Members tell a silent server their addresses only once a second.
func TestServerThatKnowsOnlyFormerMembersIsFound(t *testing.T) {
	for _, blocked := range []bool{false, true} {
		t.Run(fmt.Sprint("UDP is blocked: ", blocked), func(t *testing.T) {
			s := newScenario(t, func(setup *Setup) { setup.Fallback, setup.Latency = true, ms/10 })
			server := s.Servers[0]
			each(s.Members, s.replace)
			server.Kill()
			s.Run(2 * time.Second)
			if blocked {
				s.disturb(server, Noise{Loss: 1, Only: datagrams})
			}
			server.Start()
			s.until("the server has registered", func() bool { return s.Catalog().Servers[server.Address].State == catalog.Live })
		})
	}
}

func TestLateCopiesOfDatagramsDoNotKeepProcessesFromFallingBackOnTCP(t *testing.T) {
	s := newScenario(t, withLease(adaptive), func(setup *Setup) { setup.Fallback = true })
	heal := s.Disturb(s.machines, s.machines, Noise{Repeat: 1, Delay: time.Minute, Only: datagrams})
	s.Run(20 * time.Second)
	heal()
	s.Disturb(s.machines, s.machines, Noise{Loss: 1, Only: datagrams})
	s.Run(time.Second) // Every lease has run out.
	s.served()
}

// The primary fails slowly, and dies just before it would have given its lease back. Its successor dies as it takes over.
func TestTwoPrimariesThatDieInTurnDoNotEachCostALongLease(t *testing.T) {
	s := newScenario(t, withLease(lease.Max))
	first, client := s.Primary(2), s.NewClient()
	s.Cut([]*Machine{first}, slices.Concat(s.Clients, s.Servers))
	s.Disturb(s.Members, []*Machine{first}, Noise{Loss: 1, Only: func(m *msg.Message) bool { return !m.AboutLease() || m.Grant.Dismissing }})
	each(s.Members, func(m *Machine) { m.SlowDisk(250 * ms) })
	call := client.Call(2, 1, recoveryLimit)
	s.until("the dismissal begins", func() bool { return s.Catalog().Servers[first.Address].State == catalog.Dismissing })
	first.Kill()
	s.failOver(2, first)
	s.Primary(2).Kill()
	s.until("the call ends", func() bool { return call.Ended })
	s.expect(call.Outcome == history.Issued, "not served: %v", call.Call)
}

// Only the latest log may win a restart, and the leader's own entry, which opens the era, makes its log the latest.
func TestRestartEndsThoughItsLeaderCannotGetItsLastEntryAcross(t *testing.T) {
	s := newScenario(t, withLease(lease.Max))
	each(s.Members, (*Machine).Kill)
	each(s.Members, (*Machine).Start)
	s.until("a leader is elected", func() bool { return s.Leader() != nil })
	s.Run(time.Second)
	leader := s.Leader()
	elected := leader.drive.last
	s.Disturb([]*Machine{leader}, s.Members, Noise{Loss: 1, Only: func(m *msg.Message) bool { // As a very lossy link would, for seconds.
		const heartbeatBytes = 64
		return m.JoinReply != nil || m.Raft != nil && (len(m.Raft.Data) > heartbeatBytes || leader.drive.last != elected)
	}})
	s.until("the era has opened", func() bool { return s.Catalog().Era == ids.EraOf(elected.Term) })
	s.served()
}

// A server that registers takes back its vacant groups, and this one returns sooner than they would be adopted.
func TestServerThatKeepsFailingDoesNotKeepAGroupWhoseStandbysAreDead(t *testing.T) {
	s := newScenario(t, withLease(adaptive))
	flapper := s.Primary(2)
	for _, standby := range s.group(2).Members[1:] {
		s.at[standby].Kill()
	}
	s.onMoment = func(m moment, subject *Machine) {
		if m == promoted && subject == flapper {
			s.After(0, func() { flapper.Kill(); flapper.Start() })
		}
	}
	flapper.Kill()
	flapper.Start()
	s.get(s.NewClient(), 2)
}

// The store cannot tell which servers a client reaches, so it may drop the only one from the group.
func TestFormerStandbyTakesAGroupFromServersThatOnlyTheStoreReaches(t *testing.T) {
	s := newScenario(t, withLease(adaptive))
	former, client := s.standby(2), s.NewClient()
	s.get(client, 2)
	hidden := where(s.Servers, func(m *Machine) bool { return m != former && m != s.Primary(2) })
	hidden = slices.Insert(hidden, 0, s.Primary(2))
	s.do(catalog.Operation{Kind: catalog.Assign, Groups: []ids.GroupID{s.group(2).ID}, Members: addressesOf(hidden)})
	each(s.Clients[:3], (*Machine).Kill)
	s.get(client, 2)
	s.Cut(hidden, []*Machine{former, client})
	s.get(client, 2)
}

// Seed 222247 at d90de2f: commands came faster than slow disks could save them, so each waited longer than the last.
func TestCommandIsDoneThoughOthersComeFasterThanTheStoreCanSaveThem(t *testing.T) {
	s := newScenario(t)
	each(s.Members, func(m *Machine) { m.SlowDisk(100 * ms) })
	for i := range 5000 {
		s.After(time.Duration(i)*5*ms, func() { s.begin(catalog.Operation{Kind: catalog.Pause}) })
	}
	s.Run(15 * time.Second)
	s.do(catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{100}})
}

// A server that has not registered renews often, so a few lost grants make it unready for a moment.
func TestOnlyServerIsServingAgainSoonAfterItRestartsOnALossyLink(t *testing.T) {
	for seed := range uint64(8) { // Under half of all seeds, the losses fall where they do no harm.
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newScenario(t, withLease(lease.Max), func(setup *Setup) { setup.Servers, setup.Seed = 1, setup.Seed+seed })
			s.Disturb(s.Members, s.Servers, Noise{Loss: 1, Only: func(m *msg.Message) bool { return m.Grant != nil && s.now%(2*time.Second) < 150*ms }})
			s.Servers[0].Kill()
			s.Servers[0].Start()
			s.served()
		})
	}
}

// After a silence, a copy leaves only when the client has a token, so most replies come after their call's deadline.
func TestCallerWithShortDeadlinesIsServedThroughAStandbyThatAnswersJustTooLate(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newScenario(t, func(setup *Setup) { setup.Seed += seed })
			each(s.Clients, (*Machine).Kill)
			client, standby := s.NewClient(), s.standby(2)
			s.get(client, 2)
			s.Disturb(s.machines, s.machines, Noise{Lag: 20 * ms})
			s.Cut(where(s.Servers, func(m *Machine) bool { return m != standby }), s.Clients)
			s.After(3*time.Second, s.Cut([]*Machine{standby}, s.Clients))
			for end, call := s.now+3*time.Second+recoveryLimit, new(Call); !call.Ended || call.Outcome != history.Issued; {
				s.expect(s.now < end, "not served")
				call = client.Call(2, 1, 130*ms)
				s.until("the call ends", func() bool { return call.Ended })
			}
		})
	}
}

// The client has never heard of a server outside the route, so the store must name one.
func TestNewClientThatReachesNoServerOfItsRouteIsServedByAnother(t *testing.T) {
	s := newScenario(t)
	client := s.NewClient()
	s.Cut([]*Machine{client}, where(s.Servers, func(m *Machine) bool { return slices.Contains(s.group(2).Members, m.Address) }))
	s.get(client, 2)
}
