package catalog

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
)

const distantTarget = dawn + 1000*hour

// abandonCreate submits a create of tenant 99 in group 2, which nobody repeats.
func (s *fixture) abandonCreate() {
	s.ask(Operation{Kind: Create, Tenants: []ids.TenantID{99}, Target: 2, To: distantTarget, ID: 1})
}

// Promise 6: "An interrupted command finishes or is undone."
func TestInterruptedCreateAboveFinishesOrIsUndone(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(*fixture)
		inTarget  bool
	}{
		"nothing else happens":      {func(*fixture) {}, true},
		"the store restarts":        {(*fixture).newEra, true},
		"a snapshot is loaded":      {func(s *fixture) { s.Catalog = assert.Must(Load(s.Snapshot())) }, true},
		"its group is being merged": {func(s *fixture) { s.ask(merge(3, 2)) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := small(t)
			s.abandonCreate()
			c.meanwhile(s)
			s.allSave()
			if offset, _ := s.OffsetOf(99); s.Owners[99] == 0 {
				t.Fatalf("tenant 99 does not exist, and has an offset of %d hours for good", offset/hour)
			}
			if s.least(99) < distantTarget || (s.Owners[99] == 2) != c.inTarget {
				t.Errorf("tenant 99 starts at %d, in group %d", s.least(99), s.Owners[99])
			}
		})
	}
}

func TestInterruptedCreateAboveUndoesNoLaterDelete(t *testing.T) {
	s := small(t)
	s.abandonCreate()
	s.succeeded(s.ask(remove(99)))
	s.settle()
	if s.Owners[99] != 0 {
		t.Error("tenant 99 was deleted, and exists")
	}
}
