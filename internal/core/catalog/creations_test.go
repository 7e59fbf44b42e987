package catalog

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
)

const distantTarget = dawn + 1000*hour

// abandonCreate submits a create of tenant 99 in group 2, which nobody repeats.
func (s *fixture) abandonCreate() {
	s.ask(Operation{Kind: Create, Tenants: []ids.TenantID{99}, Target: 2, To: distantTarget, ID: 1})
}

// Promise 6: "An interrupted command finishes or is undone." carried_test.go has the tests of later versions.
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
			s := smallAt(t, version.CarriedCommands-1)
			s.abandonCreate()
			c.meanwhile(s)
			s.allSave()
			if offset, _ := s.OffsetOf(99); s.Owners.Of(99) == 0 {
				t.Fatalf("tenant 99 does not exist, and has an offset of %d hours for good", offset/hour)
			}
			if s.least(99) < distantTarget || (s.Owners.Of(99) == 2) != c.inTarget {
				t.Errorf("tenant 99 starts at %d, in group %d", s.least(99), s.Owners.Of(99))
			}
		})
	}
}

func TestInterruptedCreateAboveUndoesNoLaterDelete(t *testing.T) {
	s := smallAt(t, version.CarriedCommands-1)
	s.abandonCreate()
	s.succeeded(s.ask(remove(99)))
	s.settle()
	if s.Owners.Of(99) != 0 {
		t.Error("tenant 99 was deleted, and exists")
	}
}

// Tenant 1 exists, in a group that gets none of the new ones.
func TestCreateAboveThatWouldChangeTooManyGroupsChangesNothing(t *testing.T) {
	for fresh, refused := range map[int]bool{MaxCommandGroups - 1: false, MaxCommandGroups: true} {
		s := formedWhen(t, dawn, version.Newest, "", "", "", "")
		s.do(Operation{Kind: Init, Initial: Initial{Groups: MaxCommandGroups + 1, Tenants: 1}})
		create := Operation{Kind: Create, To: dawn + hour, ID: 1}
		for tenant := range ids.TenantID(fresh + 1) {
			create.Tenants = append(create.Tenants, tenant+1)
		}
		s.ask(create)
		s.allSave()
		_, err := s.Plan(create, "")
		if changed := len(s.Offsets) > 0 || s.Owners.Len() > 1; (err != nil) != refused || changed == refused {
			t.Errorf("with %d new tenants, a retry gets %v, and %d tenants have been advanced", fresh, err, len(s.Offsets))
		}
	}
}
