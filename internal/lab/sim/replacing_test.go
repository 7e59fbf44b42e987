package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

func TestMemberThatCannotReachItsLeaderDoesNotSwallowAClaim(t *testing.T) {
	s := newScenario(t, func(s *Setup) { s.Servers, s.Groups = 2, 1 })
	primary, standby, mute := s.Primary(1), s.standby(1), s.follower()
	heal := s.Cut([]*Machine{standby}, where(s.Members, func(m *Machine) bool { return m != mute }))
	s.Run(200 * ms) // The standby now takes its deltas from the one member, and sends it its proposals.
	heal()
	s.Run(time.Second)
	s.Disturb([]*Machine{mute}, s.Members, Noise{Loss: 1, Only: connections})
	s.Cut([]*Machine{primary}, slices.Concat(s.Clients, s.Servers))
	s.served()
}

func TestPrimaryStuckAtItsCeilingIsReplacedInTimeUnderALongLease(t *testing.T) {
	s := newScenario(t, withLease(3*time.Second))
	primary := s.Primary(1)
	s.disturb(primary, Noise{Loss: 1, Only: connections})
	s.failOver(1, primary)
	s.served()
}

func TestSuccessorThatCannotGetALeaseIsNotWaitedOut(t *testing.T) {
	s := newScenario(t, withLease(3*time.Second), func(s *Setup) { s.Servers = 2 })
	successor := s.standby(1)
	// Enough grants reach the successor to keep it asking for more, but never two for one round.
	for i, m := range s.Members {
		s.Disturb([]*Machine{m}, []*Machine{successor}, Noise{Loss: 1, Only: func(m *msg.Message) bool {
			return m.Grant != nil && m.Grant.Round != 0 && int(m.Grant.Round)%len(s.Members) != i
		}})
	}
	successor.Terminate()
	s.until("it has gone", func() bool { return !successor.running() })
	successor.Start()
	s.until("it has registered", func() bool { return s.Catalog().Servers[successor.Address].State == catalog.Live })
	s.do(handover(1, successor))
	began := s.now
	s.get(s.Clients[0], 1)
	s.expect(s.now-began < s.setup.Lease, "the group waited out a lease that nobody held")
}

func TestBalancerDoesNotHandAGroupBackToAServerThatClientsCannotReach(t *testing.T) {
	s := newScenario(t, withLease(3*time.Second), func(s *Setup) { s.Groups, s.Tenants = 12, 12 })
	s.do(catalog.Operation{Kind: catalog.Resume})
	s.Run(30 * time.Second)
	hidden := s.Primary(1)
	s.Cut([]*Machine{hidden}, slices.Concat(s.Clients, s.Servers))
	s.served()
	leads := func() bool { return s.Catalog().Leads(hidden.Address) > 0 }
	s.expect(!s.Await(8*time.Second, leads), "it leads groups again")
}

// A deaf server goes on renewing. If members went on granting until it was found out,
// each of these failovers would take two leases.
func TestPrimaryAndThenItsSuccessorGoDeaf(t *testing.T) {
	s := newScenario(t, withLease(3*time.Second))
	began := s.now
	for range 2 {
		primary := s.Primary(1)
		s.Disturb(s.Others(primary), []*Machine{primary}, Noise{Loss: 1})
		s.failOver(1, primary)
	}
	s.get(s.Clients[0], 1)
	s.expect(s.now-began <= recoveryLimit, "service took %v", s.now-began)
}

func TestServerThatStaysBehindIsSuspectedAsSoonAsItsTimeIsUp(t *testing.T) {
	s := newScenario(t, withLease(3*time.Second))
	primary := s.Primary(1)
	s.disturb(primary, Noise{Loss: 1, Only: deltas})
	s.begin(move(2, 1))
	s.Run(2500 * ms)
	s.expect(s.Primary(4) != primary, "it still holds up the move")
	s.served()
}

func TestServerIsNotBlamedForTheTimeBeforeItRegistered(t *testing.T) {
	s := newScenario(t)
	late := s.Primary(1)
	late.Kill()
	s.failOver(1, late)
	heal := s.disturb(late, Noise{Stall: true, Only: deltas})
	late.Start()
	s.Run(3 * time.Second)
	s.Disturb([]*Machine{late}, s.Members, Noise{Loss: 1, Only: func(m *msg.Message) bool {
		return m.Renew != nil && m.Renew.Round == 1 // It would have said that it has caught up.
	}})
	heal()
	s.until("it has registered", func() bool { return s.Catalog().Servers[late.Address].State == catalog.Live })
	s.undisturbed(time.Second, 100*ms)
}

func TestServerThatLearnsOfItsDismissalDoesNotMakeItsSuccessorWaitOutItsLease(t *testing.T) {
	s := newScenario(t, withLease(3*time.Second))
	primary := s.Primary(1)
	s.disturb(primary, Noise{Loss: 1, Only: connections})
	s.until("it is suspected", func() bool { return s.Catalog().Servers[primary.Address].State == catalog.Dismissing })
	s.Run(time.Second)
	s.expect(s.Primary(1) != primary, "its successor is still waiting")
	s.served()
}

func TestGroupDoesNotPassBetweenTwoCrashingServersWhileAThirdHasRecovered(t *testing.T) {
	s := newScenario(t, func(s *Setup) { s.Servers = 3 })
	members := s.group(1).Members
	first, second, healthy := s.at[members[0]], s.at[members[1]], s.at[members[2]]
	for _, m := range []*Machine{healthy, second} {
		m.Kill()
		m.Start()
		s.Run(2 * time.Second)
	}
	s.do(handover(3, healthy)) // So that it is not chosen for having fewer groups.
	first.Kill()
	s.failOver(1, first)
	s.expect(s.Primary(1) == healthy, "the group went to the server that failed last")
}

// A lease of 3 s should let a primary stall for 2 s. In the control the last failure is long past.
func TestLongLeaseOutlastsAStallSoonAfterAFailover(t *testing.T) {
	withAndWithout(t, func(t *testing.T, fault bool) {
		if fault && knownbug.Expect(t, `was replaced after a stall`) {
			return
		}
		s := newScenario(t, withLease(3*time.Second))
		dead := s.Primary(2)
		dead.Kill()
		s.failOver(2, dead)
		s.Run(map[bool]time.Duration{true: 4 * time.Second, false: 20 * time.Second}[fault])
		successor := s.Primary(2)
		successor.Pause()
		s.Run(1800 * ms)
		successor.Resume()
		s.expect(s.Primary(2) == successor, "%v was replaced after a stall of 1.8 s", successor)
	})
}

// This is why no lease can ride out every stall that is shorter than itself. The primary wakes only for long enough to renew.
func TestPrimaryThatKeepsStallingWithinItsLongLeaseIsReplacedInTime(t *testing.T) {
	s := newScenario(t, withLease(3*time.Second))
	s.Run(2 * recoveryLimit)
	primary := s.Primary(2)
	var stall func()
	stall = func() {
		primary.Pause()
		s.After(2400*ms, func() {
			primary.Resume()
			s.After(s.setup.Latency/2, stall)
		})
	}
	stall()
	s.get(s.NewClient(), 2)
	s.expect(s.Primary(2) != primary, "the primary has served, so the scenario has missed its point")
}

// loseAnAddition commits an addition, and restarts the store from two disks that lack it.
func (s scenario) loseAnAddition() {
	newcomer := s.halfAdd()
	leader, forgetful, absent := s.Leader(), together{s.followers()[0], s.followers()[2]}, s.followers()[1]
	backup, era := forgetful.Backup(), s.Catalog().Era
	absent.PowerOff() // So the addition never settles.
	s.begin(addMember(newcomer))
	s.until("the addition is committed", func() bool { return s.Catalog().Membership.Has(newcomer.Address) })
	s.Run(time.Second)
	each(s.Others(s.Clients...), (*Machine).PowerOff)
	forgetful.SwapDisk(backup)
	s.Run(100 * ms) // No heartbeat is still on its way to tell of the addition.

	each(forgetful.and(absent), (*Machine).Start)
	s.until("a restart has lost the addition", func() bool { return s.Catalog().Era > era })
	each(forgetful.and(absent), (*Machine).PowerOff) // No disk knows yet that the era has opened.
	each(append(forgetful.and(leader), s.Servers...), (*Machine).Start)
}

// Seed 9417008512. Whenever the good server lost two renewals in a row, the deaf one became the best, and its 2 s began again.
func TestDeafPrimaryIsReplacedThoughTheOnlyOtherServerLosesRenewals(t *testing.T) {
	s := newScenario(t, withLease(lease.Min), func(s *Setup) { s.Servers = 2 })
	deaf, good := s.Primary(1), s.standby(1)
	heal := s.Disturb(s.Members, s.Servers, Noise{Loss: 1})
	s.Run(200 * ms) // After trouble that all have shared, none is replaced quickly.
	s.Disturb(s.Members, []*Machine{deaf}, Noise{Loss: 1})
	heal()
	for range 20 {
		s.After(18*ms, s.Disturb([]*Machine{good}, s.Members, Noise{Loss: 1}))
		s.Run(400 * ms)
	}
	s.expect(s.Primary(1) == good, "the group is still on the server that has no lease")
}

// Seed 9414014973. The store drew among all the incarnations that it remembered, and named no server if it drew a dead one.
func TestStoreNamesALiveServerThoughManyHaveJustDied(t *testing.T) {
	s := newScenario(t)
	asker := s.NewClient()
	route := where(s.Servers, func(m *Machine) bool { return slices.Contains(s.group(2).Members, m.Address) })
	for range 60 {
		m := s.addMachine(string(rune('A'+len(s.machines))), startServer)
		m.Start()
		s.Run(ms / 2)
		m.Kill()
	}
	s.Run(time.Second)
	s.Cut([]*Machine{asker}, route)
	call := asker.Call(2, 1, 4*time.Second)
	s.until("the call ends", func() bool { return call.Ended })
	s.expect(call.Outcome == history.Issued, "not served: %v", call.Call)
}
