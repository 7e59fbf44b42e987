package page

import (
	"slices"

	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
)

// ranking is a table of the busiest tenants, groups or servers.
type ranking struct {
	Noun string
	Rows []report.Usage
}

// Bar returns a row's rate, as a percentage of the first row's.
func (r ranking) Bar(row report.Usage) int { return int(100 * row.Rate / max(r.Rows[0].Rate, 1)) }

// rankings returns a table for each kind of part that the subject has.
func rankings(of report.Subject, top report.Top) []ranking {
	top = top.First(report.MaxRows)
	all := []ranking{{"tenant", top.Tenants}, {"group", top.Groups}, {"server", top.Servers}}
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
	Runs excerpt[report.Run]
}

type tab struct {
	Kind   string // Empty for all kinds.
	Count  int
	Chosen bool
}

func newHistory(events []report.Event, chosen string) history {
	if !slices.Contains(catalog.EventKinds[:], chosen) {
		chosen = ""
	}
	h := history{[]tab{{"", len(events), chosen == ""}}, first(report.Runs(events, true), report.MaxRows)}
	for _, kind := range catalog.EventKinds {
		ofKind := slices.DeleteFunc(slices.Clone(events), func(e report.Event) bool { return e.Kind != kind })
		if kind == chosen {
			h.Runs = first(report.Runs(ofKind, false), report.MaxLines)
		}
		if len(ofKind) > 0 || kind == chosen {
			h.Tabs = append(h.Tabs, tab{kind, len(ofKind), kind == chosen})
		}
	}
	return h
}
