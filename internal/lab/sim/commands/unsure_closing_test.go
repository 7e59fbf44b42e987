package commands

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestFalseReportSendsNoBusyGroupThatIsAheadBack(t *testing.T) {
	reportFalsely(newPunctualScenario(t), 2500*sim.Milli, stamp.MaxCount)
}

// The woken member grants renewals that have waited for it, and must still know what was taken.
func TestFailoverMovesNoTimeThoughAMemberHasJustStalled(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, stalls bool) {
		s := newPunctualScenario(t)
		primary, followers := s.Primary(1), s.Followers()
		s.Get(s.Clients[0], 1)
		if stalls {
			followers[0].Pause()
			s.After(300*sim.Milli, followers[0].Resume)
		}
		s.Run(299 * sim.Milli)
		primary.PowerOff()
		followers[1].PowerOff()
		s.FailOver(1, primary)
		(&shiftWatch{Scenario: s, tenants: []ids.TenantID{1}}).expectNoShift()
	})
}

// restartOutOfReach leaves a member that does not know what a server took.
func restartOutOfReach(s scene.Scenario, member, server *sim.Machine) {
	s.Cut([]*sim.Machine{server}, []*sim.Machine{member})
	member.Kill()
	member.Start()
	s.Until("the member has joined", member.Member().Serving)
	s.Run(500 * sim.Milli)
}

// Three members know what the server took. The fourth has restarted, and releases the server before the slowest of them.
func TestFailoverMovesNoTimeThoughAMemberThatKnowsHasASlowDisk(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, slow bool) {
		s := newPunctualScenario(t)
		primary, followers := s.Primary(1), s.Followers()
		s.Get(s.Clients[0], 1)
		restartOutOfReach(s, followers[0], primary)
		if slow {
			followers[1].SlowDisk(sim.TolerableSync)
		}
		primary.PowerOff()
		s.FailOver(1, primary)
		(&shiftWatch{Scenario: s, tenants: []ids.TenantID{1}}).expectNoShift()
	})
}

// The restored member sees the server register, as if for the first time, though the server has known a later start of it.
func TestFailoverMovesNoTimeLongAfterAMemberWasRestoredToAnEarlierStart(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, restored bool) {
		s := newPunctualScenario(t)
		member := s.Followers()[0]
		snapshot := member.Snapshot()
		for _, m := range append(slices.Clone(s.Servers), member) {
			m.Kill()
			m.Start()
			s.Run(2 * time.Second)
		}
		if restored {
			s.After(2*time.Second, s.Cut([]*sim.Machine{s.Leader()}, []*sim.Machine{member})) // The leader would expose it at once.
			snapshot.Restore(true)
		}
		s.Run(10 * time.Second)
		primary := s.Primary(1)
		s.Get(s.Clients[0], 1)
		sim.Where(s.Followers(), func(m *sim.Machine) bool { return m != member })[0].PowerOff()
		primary.PowerOff()
		s.FailOver(1, primary)
		(&shiftWatch{Scenario: s, tenants: []ids.TenantID{1}}).expectNoShift()
	})
}

// learnOfServersLate has every server register anew while one member lags. That member then catches up, by entries or by a snapshot,
// and another dies. The first has run since before the servers registered, so it has forgotten nothing of them.
func learnOfServersLate(t *testing.T, bySnapshot bool) scene.Scenario {
	s := newPunctualScenario(t, func(s *sim.Setup) { s.CompactBytes = 1 })
	member, dying := s.Followers()[0], s.Followers()[1]
	heal := s.Disturb(s.Members, []*sim.Machine{member}, sim.Noise{Loss: 1, Only: scene.RaftMessages(pb.MsgApp, pb.MsgSnap)})
	reconnect := s.Cut([]*sim.Machine{member}, s.Servers)
	for _, m := range s.Servers {
		m.Kill()
		m.Start()
		s.Run(time.Second)
	}
	if bySnapshot {
		for tenant := range ids.TenantID(400) { // More entries than the leader keeps behind its snapshot.
			s.Perform(scene.Creation(300 + tenant))
		}
	}
	heal()
	s.Until("the member has caught up", func() bool { return member.Member().Catalog().Changed == s.Catalog().Changed })
	reconnect()
	dying.PowerOff()
	s.Run(500 * sim.Milli)
	return s
}

func TestFailoverMovesNoTimeThoughAMemberLearnedOfTheServerFromASnapshot(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, bySnapshot bool) {
		s := learnOfServersLate(t, bySnapshot)
		primary := s.Primary(1)
		primary.PowerOff()
		s.FailOver(1, primary)
		(&shiftWatch{Scenario: s, tenants: []ids.TenantID{1}}).expectNoShift()
	})
}

func TestServersKeepTheirGroupsThoughAMemberLearnedOfThemFromASnapshot(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, bySnapshot bool) {
		learnOfServersLate(t, bySnapshot).Undisturbed(2*time.Second, 100*sim.Milli)
	})
}

// Three members know what the server took, and one of them is unheard until its heartbeats have moved to TCP.
func TestFailoverMovesNoTimeThoughUDPIsBlockedJustThenAtAMemberThatKnows(t *testing.T) {
	s := newPunctualScenario(t)
	s.Setup.Fallback = true
	primary, followers := s.Primary(1), s.Followers()
	s.Get(s.Clients[0], 1)
	restartOutOfReach(s, followers[0], primary)
	primary.PowerOff()
	s.Run(100 * sim.Milli)
	s.DisturbBoth(followers[1:2], s.Members, sim.Noise{Loss: 1, Only: sim.Datagrams})
	s.FailOver(1, primary)
	(&shiftWatch{Scenario: s, tenants: []ids.TenantID{1}}).expectNoShift()
}

// The servers vote on which member's clock is right, and their answers take a while.
func TestHandoverMovesNoTimeThoughServersMustOutvoteAFastClock(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, fast bool) {
		s := newPunctualScenario(t)
		s.LeaveBareMajority()
		s.Disturb(s.Members, s.Servers, sim.Noise{Lag: 150 * sim.Milli, Only: func(m *msg.Message) bool { return m != nil && m.ClockQuery != nil }})
		if fast {
			s.Follower().SetWall(sim.Day)
		}
		s.Run(2 * time.Second)
		s.Perform(scene.Handover(s.Group(1).ID, s.Standby(1)))
		(&shiftWatch{Scenario: s, tenants: []ids.TenantID{1, 2}}).expectNoShift()
	})
}

// Three members know what the server took, but the leader cannot hear one of them.
func TestFailoverMovesNoTimeThoughAMemberThatKnowsIsCutOff(t *testing.T) {
	if knownbug.Expect(t, `a timestamp was .* from real time`) {
		return
	}
	s := newPunctualScenario(t)
	primary, followers := s.Primary(1), s.Followers()
	s.Get(s.Clients[0], 1)
	restartOutOfReach(s, followers[0], primary)
	s.Cut(followers[1:2], s.Others(followers[1]))
	primary.PowerOff()
	s.FailOver(1, primary)
	(&shiftWatch{Scenario: s, tenants: []ids.TenantID{1}}).expectNoShift()
}

// The restarted member grants many renewals. But the server hears none of those grants, and so never vouches for it.
func TestFailoverMovesNoTimeThoughTheServerHasNotHeardARestartedMember(t *testing.T) {
	if knownbug.Expect(t, `a timestamp was .* from real time`) {
		return
	}
	s := newPunctualScenario(t)
	primary, followers := s.Primary(1), s.Followers()
	s.Get(s.Clients[0], 1)
	s.Disturb(followers[:1], []*sim.Machine{primary}, sim.Noise{Loss: 1})
	followers[0].Kill()
	followers[0].Start()
	s.Until("the member has joined", followers[0].Member().Serving)
	s.Run(2 * time.Second)
	followers[1].PowerOff()
	primary.PowerOff()
	s.FailOver(1, primary)
	(&shiftWatch{Scenario: s, tenants: []ids.TenantID{1}}).expectNoShift()
}
