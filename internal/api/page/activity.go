package page

import (
	"fmt"
	"slices"

	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
)

const (
	maxBusiest = 7
	// The page shows maxEvents events, or maxEventsOfKind once one kind has been chosen.
	maxEvents       = 10
	maxEventsOfKind = 100
)

// ranking is a table of the busiest tenants, groups or servers.
type ranking struct {
	Noun string
	Rows []ranked
}

type ranked struct {
	report.Usage
	Name string
	Bar  int // The rate, as a percentage of the first row's.
}

// rankings returns a table for each kind of part that the subject has.
func rankings(of report.Subject, top report.Top) []ranking {
	top = top.First(maxBusiest)
	rank := func(noun string, list []report.Usage, name func(report.Usage) any) ranking {
		r := ranking{Noun: noun}
		for _, u := range list {
			r.Rows = append(r.Rows, ranked{u, fmt.Sprint(name(u)), int(100 * u.Rate / max(list[0].Rate, 1))})
		}
		return r
	}
	all := []ranking{
		rank("tenant", top.Tenants, func(u report.Usage) any { return u.Tenant }),
		rank("group", top.Groups, func(u report.Usage) any { return u.Group }),
		rank("server", top.Servers, func(u report.Usage) any { return u.Server }),
	}
	switch {
	case of.Tenant != 0:
		return nil
	case of.Group != 0:
		return all[:1]
	case of.Server != "":
		return all[:2]
	}
	return all
}

// history is the list of events, and the tabs that choose a kind.
type history struct {
	Tabs []tab
	Runs []run
	Rest int
}

type tab struct {
	Name, Link string
	Count      int
	Chosen     bool
}

// run is an event, together with the number of like events before it. One round of the balancer makes dozens, which
// would otherwise hide the failover that caused them.
type run struct {
	report.Event
	More int
	Link string // To the tab of the event's kind.
}

func newHistory(s subject, events []report.Event, kind string) history {
	link := func(kind string) string {
		query := s.query()
		if kind != "" {
			query.Set("events", kind)
		}
		return "?" + query.Encode() + "#events"
	}
	if !slices.Contains(catalog.EventKinds[:], kind) {
		kind = ""
	}
	h, counts := history{Tabs: []tab{{"all", link(""), len(events), kind == ""}}}, map[string]int{}
	for _, e := range events {
		counts[e.Kind]++
		switch like := h.runOf(e); {
		case kind != "" && e.Kind != kind:
		case kind == "" && h.Rest == 0 && like != nil:
			like.More++
		case len(h.Runs) < maxEvents || kind != "" && len(h.Runs) < maxEventsOfKind:
			h.Runs = append(h.Runs, run{Event: e, Link: link(e.Kind)})
		default:
			h.Rest++
		}
	}
	for _, name := range catalog.EventKinds {
		if counts[name] > 0 || name == kind {
			h.Tabs = append(h.Tabs, tab{name, link(name), counts[name], name == kind})
		}
	}
	return h
}

// runOf returns the run that an earlier event may be counted in, or nil. No run reaches across a command or a failover.
func (h history) runOf(e report.Event) *run {
	for i, r := range slices.Backward(h.Runs) {
		if r.Kind == "command" || r.Kind == "failover" {
			break
		}
		if r.Kind == e.Kind && r.By == e.By {
			return &h.Runs[i]
		}
	}
	return nil
}
