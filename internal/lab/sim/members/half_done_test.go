package members

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// The replacement has added its newcomer, and waits for the dead member to save that. To remove the dead one lets it go on.
func TestHalfDoneReplacementVacatesNoSeatOnceAnotherRemovalHasMadeTheStoreEven(t *testing.T) {
	s := scene.NewScenario(t)
	followers, newcomer := s.Followers(), s.NewMember()
	healthy, dead := followers[0], followers[1]
	dead.Retire()
	s.Expect(!s.Try(10*time.Second, removeFor(healthy, newcomer)) && len(s.Members) == 5, "the store has %v", s.Members)
	remove := scene.RemoveMember(dead)
	remove.Members = []ids.Address{dead.Address}
	s.Perform(remove)
	s.Run(10 * time.Second)
	s.Expect(len(s.Members) == 4, "the store has shrunk to %v", s.Members)
	s.Expect(!s.Try(10*time.Second, removeFor(healthy, newcomer)) && len(s.Members) == 4, "its repeat has left %v", s.Members)
}
