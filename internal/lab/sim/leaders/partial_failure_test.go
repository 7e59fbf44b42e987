package leaders

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// These scenarios are of machines that are only half broken; see journal/decisions/half-broken.md.
// Under a 3 s lease the 10 s must hold a restart and a failover, so neither may dawdle.

func reboot(m *sim.Machine) {
	m.Kill()
	m.Start()
}

func TestLossyLeaderMakesWayDuringARestart(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(3*time.Second))
	scene.Each(s.Members, reboot)
	s.Until("one is elected", func() bool { return s.Leader() != nil })
	leader := s.Leader()
	s.AddNoise(leader, sim.Noise{Loss: 0.5})
	s.Run(2 * time.Second)
	s.Expect(!leader.Member().Leading(), "it still leads")
	s.Served()
}

// The leader's link passes half of its small messages, and no large ones. So it keeps its majority, and commits nothing.
func TestLossyLeaderMakesWayThoughEveryDiskIsSlow(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithLease(3*time.Second), func(setup *sim.Setup) { setup.Seed += seed })
			began, primary := s.Now(), s.Primary(2)
			scene.Each(s.Members, func(m *sim.Machine) { m.SlowDisk(200 * sim.Milli); reboot(m) })
			s.Until("one is elected", func() bool { return s.Leader() != nil })
			s.Run(time.Second)
			const heartbeatBytes = 64
			large := func(m *msg.Message) bool { return m.Raft != nil && len(m.Raft.Data) > heartbeatBytes }
			s.AddNoise(s.Leader(), sim.Noise{Loss: 0.5})
			s.Disturb([]*sim.Machine{s.Leader()}, s.Members, sim.Noise{Loss: 1, Only: large})
			primary.Kill()
			s.Run(3 * time.Second) // Every earlier lease runs out.
			s.Served()
			s.Expect(s.Now()-began <= sim.RecoveryLimit, "the whole recovery took %v", s.Now()-began)
		})
	}
}

func TestLeaderWithASlowDiskDoesNotPutOffARestart(t *testing.T) {
	for name, rebooted := range map[string]int{"it is elected first": 1, "it must hand its log over": 2} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithLease(3*time.Second), scene.WithMembers(6))
			leader, followers := s.Leader(), s.Followers()
			s.DisturbBoth([]*sim.Machine{leader}, followers[1:], sim.Noise{Loss: 1, Only: scene.AllButReservations})
			s.Begin(scene.Move(2, 1))
			s.Run(10 * sim.Milli)
			s.ExpectMoveOnlyOn(leader, followers[0]) // So only that follower can be elected without a restart.
			leader.PowerOff()
			followers[0].SlowDisk(2 * time.Second)
			scene.Each(followers[1:1+rebooted], reboot)
			s.Run(4500 * sim.Milli)
			s.Expect(followers[1].Member().Ready() == nil, "it is still waiting")
			s.Served()
		})
	}
}

func TestLeaderWhoseFollowersHaveAllStartedAnewDoesNotPutOffARestart(t *testing.T) {
	s := scene.NewScenario(t)
	era := s.Catalog().Era
	scene.Each(s.Followers(), reboot)
	s.Run(1500 * sim.Milli)
	s.Expect(s.Catalog().Era != era, "the store is still waiting")
	s.Served()
}

func TestMemberWhoseDiskWasOnceSlowStandsAtOnce(t *testing.T) {
	s := scene.NewScenario(t)
	leader, followers := s.Leader(), s.Followers()
	scene.Each(followers, (*sim.Machine).HangDisk)
	s.Begin(scene.Move(2, 1))
	s.Run(10 * sim.Milli)
	leader.Pause()
	s.Run(time.Second)
	scene.Each(followers, (*sim.Machine).RepairDisk)
	s.Run(time.Second)
	s.Expect(s.Leader() != nil, "nobody has stood")
	s.Served()
}

func TestStragglerDoesNotBringItsEraToAStoreThatHasRestarted(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(3*time.Second))
	straggler, era := s.Members[0], s.Catalog().Era
	scene.Each(s.Members, reboot)
	heal := s.AddNoise(straggler, sim.Noise{Loss: 1, Only: sim.Connections})
	s.Run(450 * sim.Milli)
	straggler.Pause() // So it goes in last, with the latest era.
	s.After(200*sim.Milli, straggler.Resume)
	s.Run(2 * time.Second)
	s.Disturb(s.Members, []*sim.Machine{straggler}, sim.Noise{Loss: 1, Only: func(m *msg.Message) bool {
		return m.Detour != nil || m.Heartbeat != nil && m.Heartbeat.Proven && m.Heartbeat.CanCommit // It never learns that it is not needed.
	}})
	s.Until("the others have restarted", func() bool { return s.Catalog().Era != era })
	era = s.Catalog().Era
	heal()
	s.Run(5 * time.Second)
	s.Expect(s.Catalog().Era == era, "the store has restarted a second time")
	s.Served()
}

func TestGroupGoesToADrainedMemberRatherThanBackToOneThatKeepsCrashing(t *testing.T) {
	s := scene.NewScenario(t, func(s *sim.Setup) { s.Servers = 3 })
	members := s.Group(1).Members
	first, second, drained := s.At[members[0]], s.At[members[1]], s.At[members[2]]
	s.Perform(catalog.Operation{Kind: catalog.Drain, Server: drained.Address})
	reboot(first)
	s.FailOver(1, first)
	s.Run(time.Second)
	reboot(second)
	s.FailOver(1, second)
	s.Expect(s.Primary(1) == drained, "the group went back to the server that had just crashed")
	s.Served()
}

func TestGroupGoesToTheMemberThatFailedLongestAgo(t *testing.T) {
	s := scene.NewScenario(t, func(s *sim.Setup) { s.Servers = 3 })
	members := s.Group(1).Members
	first, second, recovered := s.At[members[0]], s.At[members[1]], s.At[members[2]]
	for _, m := range []*sim.Machine{recovered, recovered, recovered, second} {
		reboot(m)
		s.Run(1500 * sim.Milli)
	}
	first.Kill()
	s.FailOver(1, first)
	s.Expect(s.Primary(1) == recovered, "the group went to the server that failed last")
}

func TestGroupDoesNotGoToAStandbyThatHasFallenSilentToo(t *testing.T) {
	for _, standby := range []int{1, 2} {
		t.Run(fmt.Sprint("standby ", standby), func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithLease(3*time.Second))
			primary, silent := s.Primary(1), s.At[s.Group(1).Members[standby]]
			primary.PowerOff()
			s.Run(2500 * sim.Milli)
			silent.PowerOff()
			s.FailOver(1, primary)
			s.Expect(s.Primary(1) != silent, "the group must wait out a second lease")
			s.Served()
		})
	}
}

func TestPrimaryThatGetsALeaseOnlyNowAndThenIsReplaced(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(500*sim.Milli))
	primary := s.Primary(1)
	for i, m := range s.Members { // The server hears every member, and is never unready for a whole second.
		s.Disturb([]*sim.Machine{m}, []*sim.Machine{primary}, sim.Noise{Loss: 1, Only: func(m *msg.Message) bool {
			return m.Grant != nil && int(m.Grant.Round)%len(s.Members) != i && s.Now()%(1300*sim.Milli) > 90*sim.Milli
		}})
	}
	s.FailOver(1, primary)
	s.Served()
}

func TestMemberThatHasNeverHeardAPrimaryDoesNotHoldBackAClaim(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(3*time.Second), func(s *sim.Setup) { s.Servers, s.Groups = 2, 1 })
	primary, standby, deaf := s.Primary(1), s.Standby(1), s.Follower()
	s.Cut([]*sim.Machine{primary}, []*sim.Machine{deaf})
	reboot(deaf)
	s.Until("it has rejoined", func() bool { return deaf.Member().Ready() == nil })
	s.Run(200 * sim.Milli)
	heal := s.Cut([]*sim.Machine{standby}, sim.Where(s.Members, func(m *sim.Machine) bool { return m != deaf }))
	s.Run(500 * sim.Milli) // The standby now sends its proposals to that member.
	heal()
	s.Cut([]*sim.Machine{primary}, slices.Concat(s.Clients, s.Servers))
	s.Run(1800 * sim.Milli)
	s.Expect(s.Primary(1) == standby, "nobody has claimed its group")
	s.Served()
}

func TestOnlyAPrimaryThatLosesMoreRenewalsThanTheRestMakesWay(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(3*time.Second))
	before := s.Catalog().Changed
	heal := s.Disturb(s.Servers, s.Members, sim.Noise{Loss: 0.25, Only: func(m *msg.Message) bool { return m.Renew != nil }})
	s.Run(20 * time.Second)
	s.Expect(s.Catalog().Changed == before, "a server was deposed for a loss that all shared")
	heal()
	s.Run(5 * time.Second)
	primary := s.Primary(1)
	s.AddNoise(primary, sim.Noise{Loss: 0.35})
	s.FailOver(1, primary)
}

func TestLateCopiesOfRaisesDoNotKeepAPrimaryThatCannotSave(t *testing.T) {
	s := scene.NewScenario(t)
	primary := s.Primary(1)
	raised := func(m *msg.Message) bool { return m != nil && m.Raised != nil }
	for range 200 {
		s.Disturb(s.Members, []*sim.Machine{primary}, sim.Noise{Repeat: 1, Delay: 10 * time.Minute, Only: raised})
	}
	s.Run(20 * time.Second)
	s.HealNetwork()
	s.AddNoise(primary, sim.Noise{Loss: 1, Only: scene.Proposals})
	s.FailOver(1, primary)
	s.Served()
}

// Such loss deposes a server needlessly in about one run in thirty. That may cost time, but not the promise.
func TestEveryoneIsServedWhileAllRenewalsAndGrantsAreLossy(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(3*time.Second))
	s.DisturbBoth(s.Servers, s.Members, sim.Noise{Loss: 0.15})
	s.Run(20 * time.Second)
	s.Served()
}
