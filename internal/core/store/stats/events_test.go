package stats

import (
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
)

func TestATenantThatHasMovedHasTheFailoversOfTheGroupThatItWasIn(t *testing.T) {
	events := []*catalog.Event{
		{Number: 1, Time: 10, Kind: catalog.FailoverEvent, Groups: []ids.GroupID{1}},
		{Number: 2, Time: 20, Kind: catalog.FailoverEvent, Groups: []ids.GroupID{2}},
		{Number: 3, Time: 30, Kind: catalog.MoveEvent, Groups: []ids.GroupID{1, 2}, Tenants: []ids.TenantID{42}},
		{Number: 4, Time: 40, Kind: catalog.FailoverEvent, Groups: []ids.GroupID{1}},
		{Number: 5, Time: 50, Kind: catalog.FailoverEvent, Groups: []ids.GroupID{2}},
	}
	found := Events(events, TraceOf(report.Subject{Tenant: 42, Group: 2}, events))
	if got := report.List(found, func(e report.Event) uint64 { return e.Number }); !slices.Equal(got, []uint64{5, 3, 1}) {
		t.Errorf("the tenant has the events %v", got)
	}
}
