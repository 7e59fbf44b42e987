package sim

import (
	"testing"

	"github.com/ledgerline/tso/internal/core/msg"
)

// The story of seed 40472078862862. A member has applied an entry of a second store, whose term has the same number as the real one's.
// So the leader counts it as holding another entry in that place, and would repeat one append for ever. Here the leader's word is changed instead.
func TestMemberWhoseLastAppliedEntryIsNotTheLeadersJoinsAgain(t *testing.T) {
	s := newScenario(t)
	follower := s.follower()
	heal := s.Disturb([]*Machine{s.Leader()}, []*Machine{follower}, Noise{Only: func(m *msg.Message) bool {
		if m != nil && m.Raft != nil && m.Raft.Subject == follower.member().Catalog().Applied && s.Leader().member().Catalog().Applied == m.Raft.Subject {
			m.Raft.Subject.Term--
		}
		return false
	}})
	s.until("the member has left Raft", func() bool { return follower.member().Ready() != nil })
	heal()
	s.until("it has joined again", func() bool { return follower.member().Ready() == nil })
	s.served()
}
