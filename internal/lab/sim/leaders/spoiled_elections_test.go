package leaders

import (
	"fmt"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// The candidate's term deposes the old leader, so the store has none unless the others vote.
func TestLeaderThatWakesBetweenThePreVoteAndTheVoteSpoilsNoElection(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
	s.UntilLeasesAreShortest()
	old, asked := s.Leader(), false
	s.Disturb(s.Members, s.Members, sim.Noise{Lag: 10 * sim.Milli, Only: func(m *msg.Message) bool {
		isVote := sim.RaftOf(m).GetType() == pb.MsgVote
		asked = asked || isVote
		return isVote
	}})
	s.Primary(2).PowerOff() // So the others give the leader up sooner than they would call it unhealthy.
	old.Pause()
	s.Await(sim.RecoveryLimit, func() bool { return asked })
	s.Expect(asked, "nobody has campaigned")
	heal := s.Disturb(s.Others(old), []*sim.Machine{old}, sim.Noise{Stall: true}) // It has yet to hear of the new term.
	old.Resume()
	s.Run(10 * sim.Milli)
	heal()
	s.Run(50 * sim.Milli)
	s.Expect(s.Leader() != nil && s.Leader() != old, "the leader is %v, and was %v", s.Leader(), old)
	s.Served()
}

// The four that are left must all vote for one, and their stalls upset their turns. A split vote would cost 200 ms.
func TestBareMajorityThatKeepsStallingReplacesAKilledLeaderQuickly(t *testing.T) {
	const runs = 24 // The turns overlap in about one of eight.
	for run := range uint64(runs) {
		t.Run(fmt.Sprint(run), func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithLease(scene.Adaptive), func(s *sim.Setup) {
				s.Seed, s.Members, s.Clients, s.HangUps = s.Seed*runs+run, 6, 1, true
			})
			s.UntilLeasesAreShortest()
			scene.Each([]*sim.Machine{s.Follower(), s.Leader(), s.Primary(2)}, (*sim.Machine).Kill)
			for _, m := range sim.Where(s.Members, (*sim.Machine).Running) {
				stallHalfTheTime(s, m)
			}
			elected := s.Await(200*sim.Milli, func() bool { return s.Leader() != nil })
			s.Expect(elected, "there is no leader")
			s.Served()
		})
	}
}

func stallHalfTheTime(s scene.Scenario, m *sim.Machine) {
	m.Pause()
	length := s.Between(sim.Milli, 15*sim.Milli)
	s.After(length, m.Resume)
	s.After(length+s.Between(sim.Milli, 15*sim.Milli), func() { stallHalfTheTime(s, m) })
}
