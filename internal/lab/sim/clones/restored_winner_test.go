package clones

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// The original wins a restart's election, and the store works on under it. The copy is from just before the votes came, and
// gets them too. So it wins that term again, with a log that has long been passed.
func TestCandidateRestoredIntoItsVoteUndoesNothingOfItsOwnTerm(t *testing.T) {
	s := scene.NewScenario(t)
	candidate, voters := s.Members[0], s.Members[1:3]
	s.Run(100 * sim.Milli)
	scene.Each(s.Members, (*sim.Machine).Kill)
	s.Disturb(voters, s.Members, sim.Noise{Loss: 1, Only: scene.RaftMessages(pb.MsgPreVote)})
	scene.Each(s.Members[:3], (*sim.Machine).Start)
	votes := keepVotes(s, voters, candidate)
	s.Until("the member campaigns", func() bool { return candidate.Memory.Candidacy.Term != 0 })
	s.Expect(!candidate.Member().Leading(), "the candidate has won already")
	snapshot := candidate.Snapshot()
	s.Until("the original leads", candidate.Member().Leading)
	s.Members[3].Start()
	s.Perform(scene.Creation(100))
	s.Run(3 * time.Second)

	s.Disturb(s.Members, s.Members[:1], sim.Noise{Loss: 1})
	snapshot.Restore(true)
	votes.repeat()
	s.Until("the copy leads", candidate.Member().Leading)
	s.HealNetwork()
	s.Recovers(100)
}

// keptVotes can be delivered to their candidate again.
type keptVotes []func()

func keepVotes(s scene.Scenario, voters []*sim.Machine, candidate *sim.Machine) *keptVotes {
	votes := new(keptVotes)
	for _, m := range voters {
		s.Disturb([]*sim.Machine{m}, []*sim.Machine{candidate}, sim.Noise{Only: func(message *msg.Message) bool {
			if scene.RaftMessages(pb.MsgVoteResp)(message) {
				*votes = append(*votes, func() {
					candidate.Perform(func(now clock.Instant) { candidate.Member().Step(now, m.Address, message) })
				})
			}
			return false
		}})
	}
	return votes
}

func (v *keptVotes) repeat() {
	for _, deliver := range *v {
		deliver()
	}
}
