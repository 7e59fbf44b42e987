package clocks

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// expectNoLagFor demands timestamps near real time, and calls step before each.
func expectNoLagFor(s scene.Scenario, span time.Duration, step func()) {
	for end := s.Now() + span; s.Now() < end; s.Run(10 * sim.Milli) {
		step()
		began := s.Now()
		lag := began - s.Get(s.Clients[0], 2).Time().Sub(sim.Origin)
		s.Expect(lag < time.Second, "a timestamp is %v behind real time", lag)
	}
}

// By its own clock alone, the slow member would send heartbeats so seldom that the others dropped its Raft messages and
// lost their leader. It still grants leases. Every wall clock is right, and every disk is quick.
func TestTimestampsStayNearRealTimeThoughAMemberIsDeadAndAnothersClockCrawls(t *testing.T) {
	s := scene.NewScenario(t)
	s.Run(2 * sim.MaxLead)
	followers := s.Followers()
	followers[0].Kill()
	changeClock(followers[1], 0.02, 0)
	expectNoLagFor(s, 30*time.Second, func() {})
}

// The new leader needs the slow member's vote, which it gives only once it has given up the old leader.
func TestTimestampsStayNearRealTimeThoughTheLeaderDiesAndAnothersClockCrawls(t *testing.T) {
	s := scene.NewScenario(t)
	s.Run(2 * sim.MaxLead)
	changeClock(s.Followers()[0], 0.001, 0)
	s.Leader().Kill()
	expectNoLagFor(s, 30*time.Second, func() {})
}

// The slow member votes for no shorter log, so only it can be elected.
func TestTimestampsStayNearRealTimeThoughADeadLeadersLastEntryReachedOnlyAClockThatCrawls(t *testing.T) {
	s := scene.NewScenario(t)
	s.Run(2 * sim.MaxLead)
	leader, followers := s.Leader(), s.Followers()
	changeClock(followers[0], 0.001, 0)
	s.Disturb([]*sim.Machine{leader}, followers[1:], sim.Noise{Loss: 1, Only: scene.RaftMessages(pb.MsgApp)})
	s.Begin(catalog.Operation{Kind: catalog.Pause})
	s.Run(30 * sim.Milli)
	leader.Kill()
	expectNoLagFor(s, 15*time.Second, func() {})
}

func TestTimestampsStayNearRealTimeThoughAMemberIsDeadAndTheLeadersClockCrawls(t *testing.T) {
	s := scene.NewScenario(t)
	s.Run(2 * sim.MaxLead)
	s.Followers()[0].Kill()
	changeClock(s.Leader(), 0.001, 0)
	expectNoLagFor(s, 30*time.Second, func() {})
}

// At their usual pace, the others' heartbeats would all be stale by the racing member's clock.
func TestTimestampsStayNearRealTimeThoughAMemberIsDeadAndAnothersClockRaces(t *testing.T) {
	s := scene.NewScenario(t)
	s.Run(2 * sim.MaxLead)
	followers := s.Followers()
	followers[0].Kill()
	changeClock(followers[1], 1000, 0)
	expectNoLagFor(s, 30*time.Second, func() {})
}

// The leader extrapolates the dead member's last reading by its own slow clock, and so has two votes for its own time.
func TestTimestampsStayNearRealTimeThoughAMemberDiesUnderASlowLeader(t *testing.T) {
	for _, members := range []int{4, 5} {
		t.Run(fmt.Sprint(members, " members"), func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithMembers(members))
			s.Run(2 * sim.MaxLead)
			leader, dead, began := s.Leader(), s.Followers()[0], s.Now()
			changeClock(leader, 0.15, 0)
			loseTime := func() { leader.SetWall((began - s.Now()) * 85 / 100) }
			expectNoLagFor(s, 500*sim.Milli, loseTime)
			dead.Kill()
			expectNoLagFor(s, 15*time.Second, loseTime)
		})
	}
}

// A path that is slow to every member explains no lead, and values that took one would keep it once the path is quick.
func TestRacingMemberOfThreeSetsNoTimestampAheadThoughASlowPathRecovers(t *testing.T) {
	s := scene.NewScenario(t, scene.WithMembers(3), scene.WithLease(3*time.Second))
	s.Run(2 * sim.MaxLead)
	racing := s.Followers()[0]
	racing.SetWall(time.Hour)
	changeClock(racing, 40, 0)
	for i := range 100 {
		s.HealNetwork()
		s.Disturb(s.Servers, s.Members, sim.Noise{Lag: time.Duration(1-i%2) * 1200 * sim.Milli})
		for end := s.Now() + time.Duration(3-i%2*2)*time.Second; s.Now() < end; s.Run(s.About(30 * sim.Milli)) {
			lead := s.Get(s.Clients[0], 2).Time().Sub(sim.Origin) - s.Now()
			s.Expect(lead < time.Second, "a timestamp is %v ahead of real time", lead)
		}
	}
}
