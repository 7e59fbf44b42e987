package clones

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// The original wins a restart's election, and the store works on under it. The copy has had the same votes, and lacks only its
// own, which it is saving. So it wins that term again, with a log that has long been passed.
func TestCandidateRestoredIntoItsVoteUndoesNothingOfItsOwnTerm(t *testing.T) {
	s := scene.NewScenario(t)
	candidate, voters := s.Members[0], s.Members[1:3]
	s.Run(100 * sim.Milli)
	scene.Each(s.Members, (*sim.Machine).Kill)
	s.Disturb(voters, s.Members, sim.Noise{Loss: 1, Only: scene.RaftMessages(pb.MsgPreVote)})
	scene.Each(s.Members[:3], (*sim.Machine).Start)
	candidate.SlowDisk(10 * sim.Milli)
	s.Until("the member campaigns", func() bool { return candidate.Memory.Candidacy.Term != 0 })
	s.Run(3 * sim.Milli)
	s.Expect(!candidate.Member().Leading(), "the candidate has won before its own vote was saved")
	snapshot := candidate.Snapshot()
	s.Until("the original leads", candidate.Member().Leading)
	s.Members[3].Start()
	s.Perform(scene.Creation(100))
	s.Run(3 * time.Second)

	s.Disturb(s.Members, s.Members[:1], sim.Noise{Loss: 1})
	snapshot.Restore(true)
	s.Until("the copy leads", candidate.Member().Leading)
	s.HealNetwork()
	s.Recovers(100)
}
