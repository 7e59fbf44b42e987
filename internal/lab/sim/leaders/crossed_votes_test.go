package leaders

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// A bare majority elects nobody in a term with two candidates, and here each such term costs a second.
func TestFarMembersWithSlowDisksSplitNoVoteAfterAFailedElection(t *testing.T) {
	s := scene.NewScenario(t, func(s *sim.Setup) { s.Members, s.Clients = 6, 1 })
	isVote := func(m *msg.Message) bool { return sim.RaftOf(m).GetType() == pb.MsgVoteResp }
	running := s.Members[1:5]
	s.Disturb(s.Members, s.Members, sim.Noise{Lag: sim.TolerableDelay})
	scene.Each(running, func(m *sim.Machine) { m.SlowDisk(sim.TolerableSync) })
	for range 40 {
		scene.Each(s.Members, (*sim.Machine).PowerOff)
		scene.Each(running, (*sim.Machine).Start)
		candidates := map[uint64]*sim.Machine{}
		s.After(6*time.Second, s.Disturb(running, running, sim.Noise{Loss: 1, Only: isVote})) // Every election fails meanwhile.
		s.Until("the store has restarted", func() bool {
			for _, m := range running {
				term := m.Memory.Candidacy.Term
				if rival := candidates[term]; term != 0 && candidates[term-1] != nil && rival != nil && rival != m {
					t.Fatalf("at %v: %v and %v stand in one term", s.Now(), rival, m)
				}
				candidates[term] = m
			}
			return running[0].Member().Serving()
		})
		s.Run(time.Second)
	}
}
