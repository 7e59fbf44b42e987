package leaders

import (
	"testing"

	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// The story of seed 40472078862862. A member has applied an entry of a second store, whose term has the same number as the real one's.
// So the leader counts it as holding another entry in that place, and would repeat one append for ever. Here the leader's word is changed instead.
func TestMemberWhoseLastAppliedEntryIsNotTheLeadersJoinsAgain(t *testing.T) {
	s := scene.NewScenario(t)
	follower := s.Follower()
	heal := s.Disturb([]*sim.Machine{s.Leader()}, []*sim.Machine{follower}, sim.Noise{Only: func(m *msg.Message) bool {
		if m != nil && m.Raft != nil && m.Raft.Subject == follower.Member().Catalog().Applied && s.Leader().Member().Catalog().Applied == m.Raft.Subject {
			m.Raft.Subject.Term--
		}
		return false
	}})
	s.Until("the member has left Raft", func() bool { return follower.Member().Ready() != nil })
	heal()
	s.Until("it has joined again", func() bool { return follower.Member().Ready() == nil })
	s.Served()
}
