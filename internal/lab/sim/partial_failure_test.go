package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
)

// These scenarios are of machines that are only half broken; see journal/decisions/half-broken.md.
// Under a 3 s lease the 10 s must hold a restart and a failover, so neither may dawdle.

func reboot(m *Machine) {
	m.Kill()
	m.Start()
}

func TestLossyLeaderMakesWayDuringARestart(t *testing.T) {
	s := newScenario(t, withLease(3*time.Second))
	each(s.Members, reboot)
	s.until("one is elected", func() bool { return s.Leader() != nil })
	leader := s.Leader()
	s.disturb(leader, Noise{Loss: 0.5})
	s.Run(2 * time.Second)
	s.expect(!leader.member().Leading(), "it still leads")
	s.served()
}

// The leader's link passes half of its small messages, and no large ones. So it keeps its majority, and commits nothing.
func TestLossyLeaderMakesWayThoughEveryDiskIsSlow(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newScenario(t, withLease(3*time.Second), func(setup *Setup) { setup.Seed += seed })
			began := s.now
			each(s.Members, func(m *Machine) { m.SlowDisk(200 * ms); reboot(m) })
			s.until("one is elected", func() bool { return s.Leader() != nil })
			s.Run(time.Second)
			const heartbeatBytes = 64
			large := func(m *msg.Message) bool { return m.Raft != nil && len(m.Raft.Data) > heartbeatBytes }
			s.disturb(s.Leader(), Noise{Loss: 0.5})
			s.Disturb([]*Machine{s.Leader()}, s.Members, Noise{Loss: 1, Only: large})
			s.Primary(2).Kill()
			s.Run(3 * time.Second) // Every earlier lease runs out.
			s.served()
			s.expect(s.now-began <= recoveryLimit, "service took %v", s.now-began)
		})
	}
}

func TestLeaderWithASlowDiskDoesNotPutOffARestart(t *testing.T) {
	for name, rebooted := range map[string]int{"it is elected first": 1, "it must hand its log over": 2} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, withLease(3*time.Second), withMembers(6))
			leader, followers := s.Leader(), s.followers()
			s.disturbBoth([]*Machine{leader}, followers[1:], Noise{Loss: 1, Only: allButReservations})
			s.begin(move(2, 1))
			s.Run(10 * ms)
			s.expectMoveOnlyOn(leader, followers[0]) // So only that follower can be elected without a restart.
			leader.PowerOff()
			followers[0].SlowDisk(2 * time.Second)
			each(followers[1:1+rebooted], reboot)
			s.Run(4500 * ms)
			s.expect(followers[1].member().Ready() == nil, "it is still waiting")
			s.served()
		})
	}
}

func TestLeaderWhoseFollowersHaveAllStartedAnewDoesNotPutOffARestart(t *testing.T) {
	s := newScenario(t)
	era := s.Catalog().Era
	each(s.followers(), reboot)
	s.Run(1500 * ms)
	s.expect(s.Catalog().Era != era, "the store is still waiting")
	s.served()
}

func TestMemberWhoseDiskWasOnceSlowStandsAtOnce(t *testing.T) {
	s := newScenario(t)
	leader, followers := s.Leader(), s.followers()
	each(followers, (*Machine).HangDisk)
	s.begin(move(2, 1))
	s.Run(10 * ms)
	leader.Pause()
	s.Run(time.Second)
	each(followers, (*Machine).RepairDisk)
	s.Run(time.Second)
	s.expect(s.Leader() != nil, "nobody has stood")
	s.served()
}

func TestStragglerDoesNotBringItsEraToAStoreThatHasRestarted(t *testing.T) {
	s := newScenario(t, withLease(3*time.Second))
	straggler, era := s.Members[0], s.Catalog().Era
	each(s.Members, reboot)
	heal := s.disturb(straggler, Noise{Loss: 1, Only: connections})
	s.Run(450 * ms)
	straggler.Pause() // So it goes in last, with the latest era.
	s.After(200*ms, straggler.Resume)
	s.Run(2 * time.Second)
	s.Disturb(s.Members, []*Machine{straggler}, Noise{Loss: 1, Only: func(m *msg.Message) bool {
		return m.Detour != nil || m.Heartbeat != nil && m.Heartbeat.Proven && m.Heartbeat.CanCommit // It never learns that it is not needed.
	}})
	s.until("the others have restarted", func() bool { return s.Catalog().Era != era })
	era = s.Catalog().Era
	heal()
	s.Run(5 * time.Second)
	s.expect(s.Catalog().Era == era, "the store has restarted a second time")
	s.served()
}

func TestGroupGoesToADrainedMemberRatherThanBackToOneThatKeepsCrashing(t *testing.T) {
	s := newScenario(t, func(s *Setup) { s.Servers = 3 })
	members := s.group(1).Members
	first, second, drained := s.at[members[0]], s.at[members[1]], s.at[members[2]]
	s.do(catalog.Operation{Kind: catalog.Drain, Server: drained.Address})
	reboot(first)
	s.failOver(1, first)
	s.Run(time.Second)
	reboot(second)
	s.failOver(1, second)
	s.expect(s.Primary(1) == drained, "the group went back to the server that had just crashed")
	s.served()
}

func TestGroupGoesToTheMemberThatFailedLongestAgo(t *testing.T) {
	s := newScenario(t, func(s *Setup) { s.Servers = 3 })
	members := s.group(1).Members
	first, second, recovered := s.at[members[0]], s.at[members[1]], s.at[members[2]]
	for _, m := range []*Machine{recovered, recovered, recovered, second} {
		reboot(m)
		s.Run(1500 * ms)
	}
	first.Kill()
	s.failOver(1, first)
	s.expect(s.Primary(1) == recovered, "the group went to the server that failed last")
}

func TestGroupDoesNotGoToAStandbyThatHasFallenSilentToo(t *testing.T) {
	for _, standby := range []int{1, 2} {
		t.Run(fmt.Sprint("standby ", standby), func(t *testing.T) {
			s := newScenario(t, withLease(3*time.Second))
			primary, silent := s.Primary(1), s.at[s.group(1).Members[standby]]
			primary.PowerOff()
			s.Run(2500 * ms)
			silent.PowerOff()
			s.failOver(1, primary)
			s.expect(s.Primary(1) != silent, "the group must wait out a second lease")
			s.served()
		})
	}
}

func TestPrimaryThatGetsALeaseOnlyNowAndThenIsReplaced(t *testing.T) {
	s := newScenario(t, withLease(500*ms))
	primary := s.Primary(1)
	for i, m := range s.Members { // The server hears every member, and is never unready for a whole second.
		s.Disturb([]*Machine{m}, []*Machine{primary}, Noise{Loss: 1, Only: func(m *msg.Message) bool {
			return m.Grant != nil && int(m.Grant.Round)%len(s.Members) != i && s.now%(1300*ms) > 90*ms
		}})
	}
	s.failOver(1, primary)
	s.served()
}

func TestMemberThatHasNeverHeardAPrimaryDoesNotHoldBackAClaim(t *testing.T) {
	s := newScenario(t, withLease(3*time.Second), func(s *Setup) { s.Servers, s.Groups = 2, 1 })
	primary, standby, deaf := s.Primary(1), s.standby(1), s.follower()
	s.Cut([]*Machine{primary}, []*Machine{deaf})
	reboot(deaf)
	s.until("it has rejoined", func() bool { return deaf.member().Ready() == nil })
	s.Run(200 * ms)
	heal := s.Cut([]*Machine{standby}, where(s.Members, func(m *Machine) bool { return m != deaf }))
	s.Run(500 * ms) // The standby now sends its proposals to that member.
	heal()
	s.Cut([]*Machine{primary}, slices.Concat(s.Clients, s.Servers))
	s.Run(1800 * ms)
	s.expect(s.Primary(1) == standby, "nobody has claimed its group")
	s.served()
}

func TestOnlyAPrimaryThatLosesMoreRenewalsThanTheRestMakesWay(t *testing.T) {
	s := newScenario(t, withLease(3*time.Second))
	before := s.Catalog().Changed
	heal := s.Disturb(s.Servers, s.Members, Noise{Loss: 0.25, Only: func(m *msg.Message) bool { return m.Renew != nil }})
	s.Run(20 * time.Second)
	s.expect(s.Catalog().Changed == before, "a server was deposed for a loss that all shared")
	heal()
	s.Run(5 * time.Second)
	primary := s.Primary(1)
	s.disturb(primary, Noise{Loss: 0.35})
	s.failOver(1, primary)
}

func TestLateCopiesOfRaisesDoNotKeepAPrimaryThatCannotSave(t *testing.T) {
	s := newScenario(t)
	primary := s.Primary(1)
	raised := func(m *msg.Message) bool { return m != nil && m.Raised != nil }
	for range 200 {
		s.Disturb(s.Members, []*Machine{primary}, Noise{Repeat: 1, Delay: 10 * time.Minute, Only: raised})
	}
	s.Run(20 * time.Second)
	s.HealNetwork()
	s.disturb(primary, Noise{Loss: 1, Only: proposals})
	s.failOver(1, primary)
	s.served()
}

// Such loss deposes a server needlessly in about one run in thirty. That may cost time, but not the promise.
func TestEveryoneIsServedWhileAllRenewalsAndGrantsAreLossy(t *testing.T) {
	s := newScenario(t, withLease(3*time.Second))
	s.disturbBoth(s.Servers, s.Members, Noise{Loss: 0.15})
	s.Run(20 * time.Second)
	s.served()
}
