package page

import (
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
	Tabs   map[string]int // How many events there are of each kind. The empty kind stands for all.
	Chosen string
	Runs   excerpt[report.Run]
}

func newHistory(events []report.Event, chosen string) history {
	tabs := map[string]int{"": len(events)}
	for _, e := range events {
		tabs[e.Kind]++
	}
	if chosen == "" || tabs[chosen] == 0 {
		return history{tabs, "", first(report.Runs(events, true), report.MaxRows)}
	}
	return history{tabs, chosen, first(report.Runs(report.OfKinds(events, chosen), false), report.MaxLines)}
}
