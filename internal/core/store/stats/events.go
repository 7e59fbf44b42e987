package stats

import (
	"cmp"
	"slices"

	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
)

// Events describes those of the catalog's events that concern a subject, newest first. It changes the list.
func Events(events []*catalog.Event, of report.Subject) []report.Event {
	events = slices.DeleteFunc(events, func(e *catalog.Event) bool { return !concerns(e, of) })
	slices.SortFunc(events, func(a, b *catalog.Event) int { return cmp.Compare(b.Number, a.Number) })
	return report.List(events, describeEvent)
}

func describeEvent(e *catalog.Event) report.Event {
	described := report.Event{
		Number: e.Number, Time: e.Time.Time().UTC(), Kind: catalog.EventKinds[e.Kind], What: e.What, Result: e.Result, Reason: e.Reason, By: e.By, From: e.From,
		Tenants: report.OrEmpty(e.Tenants), Groups: report.OrEmpty(e.Groups), Servers: report.OrEmpty(e.Servers),
	}
	if e.Key != 0 {
		described.Key = e.Key.String()
	}
	return described
}

func concerns(e *catalog.Event, s report.Subject) bool {
	switch {
	case s.Tenant != 0 && len(e.Tenants) > 0:
		return slices.Contains(e.Tenants, s.Tenant)
	case s.Tenant != 0 || s.Group != 0:
		return slices.Contains(e.Groups, s.Group)
	}
	return s.Server == "" || slices.Contains(e.Servers, s.Server)
}
