package report

import (
	"fmt"
	"slices"
)

// HeldUpByDisks reports whether a majority of the members is in reach, but too few of them can save for any entry to be committed.
func (s Store) HeldUpByDisks() bool {
	reachable, saving := s.countSaving()
	return reachable >= s.Enough && saving < s.Enough
}

func (s Store) countSaving() (reachable, saving int) {
	inReach := where(s.Members, func(m Member) bool { return m.Reachable && slices.Contains(MemberStates, m.State) })
	return len(inReach), len(where(inReach, func(m Member) bool { return !m.CannotSave || m.FromMemory }))
}

func (s Store) savingProblem() string {
	_, saving := s.countSaving()
	return fmt.Sprintf("The store can save nothing: it needs %d members with working disks, and has %d. No server can fail over, "+
		"no command can end, and timestamps fall behind real time. Mend a disk that is named below, or start a member that is down. "+
		"Do not restart a server meanwhile.", s.Enough, saving)
}
