package catalog

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
)

// afterChanges returns a membership whose changes were made in term 1 up to some number, and in term 2 after it.
func afterChanges(changes, inFirstTerm int, settled bool) *Membership {
	m := &Membership{Changes: uint64(changes)}
	for n := 1; n <= changes; n++ {
		if n > 1 {
			m.Earlier = append(m.Earlier[max(len(m.Earlier)+1-maxEarlier, 0):], m.Since)
		}
		m.Since = ids.Position{Term: 1, Revision: ids.Revision(n)}
		if n > inFirstTerm {
			m.Since.Term = 2
		}
	}
	if !settled {
		m.Unsaved = []ids.Address{"a"}
	}
	return m
}

func TestOnlyAHistoryWithASettledChangeHasPassedItsMilestone(t *testing.T) {
	for _, c := range []struct {
		name         string
		known, asked *Membership
		want         bool
	}{
		{"no change", afterChanges(0, 0, true), afterChanges(0, 0, true), true},
		{"the same change", afterChanges(3, 3, true), afterChanges(3, 3, false), true},
		{"later changes", afterChanges(3, 3, true), afterChanges(9, 3, true), true},
		{"too many later changes to list", afterChanges(3, 3, true), afterChanges(16, 3, true), true},
		{"a wrap of the tag", afterChanges(255, 255, true), afterChanges(256, 255, true), true},
		{"an unsettled change is lost", afterChanges(3, 3, false), afterChanges(2, 2, true), true},
		{"an unsettled change is replaced", afterChanges(3, 3, false), afterChanges(3, 2, true), true},
		{"fewer changes", afterChanges(3, 3, true), afterChanges(2, 2, true), false},
		{"fewer changes and the same tag", afterChanges(256, 256, true), afterChanges(1, 1, true), false},
		{"as many other changes", afterChanges(3, 3, true), afterChanges(3, 2, true), false},
		{"more other changes", afterChanges(3, 3, true), afterChanges(14, 2, true), false},
	} {
		if got := c.asked.Passed(c.known.Milestone()); got != c.want || c.asked.Includes(c.known) != c.want {
			t.Errorf("%s: Passed is %v and Includes is %v; want %v", c.name, got, c.asked.Includes(c.known), c.want)
		}
	}
}
