package stats

import (
	"cmp"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
)

// Trace is a subject, and the moves that have taken it from group to group if it is a tenant.
type Trace struct {
	report.Subject
	moves []*catalog.Event // Oldest first.
}

// TraceOf finds a subject's moves among the catalog's events. It misses a merge, whose event names no tenant.
func TraceOf(of report.Subject, events []*catalog.Event) Trace {
	t := Trace{Subject: of}
	for _, e := range events {
		if e.Kind == catalog.MoveEvent && len(e.Groups) == 2 && slices.Contains(e.Tenants, of.Tenant) {
			t.moves = append(t.moves, e)
		}
	}
	return t
}

// wasIn reports whether the subject was in one of some groups, at some time from one moment to another.
func (t Trace) wasIn(groups []ids.GroupID, from, until stamp.Timestamp) bool {
	var arrived stamp.Timestamp
	for _, move := range t.moves {
		if from <= move.Time && until >= arrived && slices.Contains(groups, move.Groups[0]) {
			return true
		}
		arrived = move.Time
	}
	return until >= arrived && slices.Contains(groups, t.Group)
}

// Events describes those of the catalog's events that concern a subject, newest first. It changes the list.
func Events(events []*catalog.Event, of Trace) []report.Event {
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

func concerns(e *catalog.Event, s Trace) bool {
	switch {
	case s.Tenant != 0 && len(e.Tenants) > 0:
		return slices.Contains(e.Tenants, s.Tenant)
	case s.Tenant != 0 || s.Group != 0:
		return s.wasIn(e.Groups, e.Time, e.Time)
	}
	return s.Server == "" || slices.Contains(e.Servers, s.Server)
}
