package sim

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/core/catalog"
)

// expectNoLagFor demands timestamps near real time, and calls step before each.
func (s scenario) expectNoLagFor(span time.Duration, step func()) {
	for end := s.now + span; s.now < end; s.Run(10 * ms) {
		step()
		began := s.now
		lag := began - s.get(s.Clients[0], 2).Time().Sub(origin)
		s.expect(lag < time.Second, "a timestamp is %v behind real time", lag)
	}
}

// By its own clock alone, the slow member would send heartbeats so seldom that the others dropped its Raft messages and
// lost their leader. It still grants leases. Every wall clock is right, and every disk is quick.
func TestTimestampsStayNearRealTimeThoughAMemberIsDeadAndAnothersClockCrawls(t *testing.T) {
	s := newScenario(t)
	s.Run(2 * maxLead)
	followers := s.followers()
	followers[0].Kill()
	followers[1].changeClock(0.02, 0)
	s.expectNoLagFor(30*time.Second, func() {})
}

// The new leader needs the slow member's vote, which it gives only once it has given up the old leader.
func TestTimestampsStayNearRealTimeThoughTheLeaderDiesAndAnothersClockCrawls(t *testing.T) {
	s := newScenario(t)
	s.Run(2 * maxLead)
	s.followers()[0].changeClock(0.001, 0)
	s.Leader().Kill()
	s.expectNoLagFor(30*time.Second, func() {})
}

// The slow member votes for no shorter log, so only it can be elected.
func TestTimestampsStayNearRealTimeThoughADeadLeadersLastEntryReachedOnlyAClockThatCrawls(t *testing.T) {
	s := newScenario(t)
	s.Run(2 * maxLead)
	leader, followers := s.Leader(), s.followers()
	followers[0].changeClock(0.001, 0)
	s.Disturb([]*Machine{leader}, followers[1:], Noise{Loss: 1, Only: raftMessages(pb.MsgApp)})
	s.begin(catalog.Operation{Kind: catalog.Pause})
	s.Run(30 * ms)
	leader.Kill()
	s.expectNoLagFor(15*time.Second, func() {})
}

func TestTimestampsStayNearRealTimeThoughAMemberIsDeadAndTheLeadersClockCrawls(t *testing.T) {
	s := newScenario(t)
	s.Run(2 * maxLead)
	s.followers()[0].Kill()
	s.Leader().changeClock(0.001, 0)
	s.expectNoLagFor(30*time.Second, func() {})
}

// At their usual pace, the others' heartbeats would all be stale by the racing member's clock.
func TestTimestampsStayNearRealTimeThoughAMemberIsDeadAndAnothersClockRaces(t *testing.T) {
	s := newScenario(t)
	s.Run(2 * maxLead)
	followers := s.followers()
	followers[0].Kill()
	followers[1].changeClock(1000, 0)
	s.expectNoLagFor(30*time.Second, func() {})
}

// The leader extrapolates the dead member's last reading by its own slow clock, and so has two votes for its own time.
func TestTimestampsStayNearRealTimeThoughAMemberDiesUnderASlowLeader(t *testing.T) {
	for _, members := range []int{4, 5} {
		t.Run(fmt.Sprint(members, " members"), func(t *testing.T) {
			s := newScenario(t, withMembers(members))
			s.Run(2 * maxLead)
			leader, dead, began := s.Leader(), s.followers()[0], s.now
			leader.changeClock(0.15, 0)
			loseTime := func() { leader.SetWall((began - s.now) * 85 / 100) }
			s.expectNoLagFor(500*ms, loseTime)
			dead.Kill()
			s.expectNoLagFor(15*time.Second, loseTime)
		})
	}
}

// A path that is slow to every member explains no lead, and values that took one would keep it once the path is quick.
func TestRacingMemberOfThreeSetsNoTimestampAheadThoughASlowPathRecovers(t *testing.T) {
	s := newScenario(t, withMembers(3), withLease(3*time.Second))
	s.Run(2 * maxLead)
	racing := s.followers()[0]
	racing.SetWall(time.Hour)
	racing.changeClock(40, 0)
	for i := range 100 {
		s.HealNetwork()
		s.Disturb(s.Servers, s.Members, Noise{Lag: time.Duration(1-i%2) * 1200 * ms})
		for end := s.now + time.Duration(3-i%2*2)*time.Second; s.now < end; s.Run(s.about(30 * ms)) {
			lead := s.get(s.Clients[0], 2).Time().Sub(origin) - s.now
			s.expect(lead < time.Second, "a timestamp is %v ahead of real time", lead)
		}
	}
}
