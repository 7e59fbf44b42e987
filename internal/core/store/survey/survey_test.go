package survey

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/view"
)

func fullSized() *catalog.Catalog {
	c := catalog.New()
	apply(c, catalog.Command{Restart: &catalog.Restart{Cluster: 1, Peers: []ids.Address{"a:1", "b:1", "c:1", "d:1"}}})
	register := &catalog.Register{Lease: time.Second, Seen: c.Changed}
	apply(c, catalog.Command{Proposal: &catalog.Proposal{Server: "s:0", Incarnation: 1, Register: register}})
	submit(c, catalog.Operation{Kind: catalog.Init, Initial: catalog.Initial{Groups: 2000, Tenants: 40_000}})
	return c
}

func apply(c *catalog.Catalog, command catalog.Command) *view.Delta {
	command.Time = stamp.Second
	return c.Apply(ids.Position{Term: 1, Revision: c.Applied.Revision + 1}, &command).Delta
}

func submit(c *catalog.Catalog, op catalog.Operation) *view.Delta {
	return apply(c, catalog.Command{Submit: &catalog.Submit{Operations: []catalog.Operation{op}}})
}

func TestNoEventOfASurveyReadsManyGroups(t *testing.T) {
	c, read := fullSized(), 0
	s := New(c, func(ids.GroupID) uint64 { read++; return 0 })
	s.CopyTables(func(event func(clock.Instant)) {
		before := read
		event(1)
		if read-before > RowsPerEvent {
			t.Errorf("one event read %d groups", read-before)
		}
	})
	if read != 2000 {
		t.Errorf("%d groups were read, of %d", read, len(c.Groups))
	}
}

func TestSurveyHasAChangeThatItWasToldOfAndFailsForAnyOther(t *testing.T) {
	for _, told := range []bool{true, false} {
		c := fullSized()
		s := New(c, func(ids.GroupID) uint64 { return 0 })
		s.CopyTables(func(event func(clock.Instant)) { event(1) })
		d := submit(c, catalog.Operation{Kind: catalog.Limit, Tenants: []ids.TenantID{7}, Rates: view.Rates{Requests: 5}})
		if told {
			Surveys{s}.Note(d)
		}
		whole := s.CatchUp(c)
		if _, _, limits := s.Finish(); whole != told || told && len(limits) != 1 {
			t.Errorf("a survey that was told (%t) is whole: %t, with the limits %v", told, whole, limits)
		}
	}
}
