package report

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

const (
	maxNamed = 5  // The most items that one phrase names.
	MaxRows  = 10 // The most rows in a table, unless --all is given.
	MaxLines = 50 // The most events, tenants or groups in a list that is meant to be long.

	columnGap = 3
)

// Text formats the report for a person, with the problems first. Unless all is set, the text fits on a screen or two
// however large the cluster is.
func (r Status) Text(all bool) string {
	return aligned(func(w io.Writer) {
		if len(r.Problems) == 0 {
			fmt.Fprintln(w, "All is well.")
		}
		for _, problem := range r.Problems {
			fmt.Fprintln(w, "!", problem)
		}
		totals := r.Totals()
		fmt.Fprintf(w, "\n%s in %s on %s, %d requests/s.\nCluster %s, revision %d, lease %s.\n",
			Count(totals.Tenants, "tenant"), Count(totals.Groups, "group"), Count(len(r.Servers), "server"), totals.Rate,
			r.Store.Cluster, r.Store.Revision, Brief(r.Store.LeaseMS))
		if known := r.SameZoneRate + r.CrossZoneRate; known > 0 {
			fmt.Fprintf(w, "Of %d requests/s from known zones, %.0f%% cross to another zone.\n", known, 100*float64(r.CrossZoneRate)/float64(known))
		}
		if r.BalancerPaused {
			fmt.Fprintln(w, "The balancer is paused; `tso balancer resume` starts it again.")
		}
		for _, sentence := range slices.Concat(r.zonelessNotes(), r.leadNotes(), r.throttlingNotes()) {
			fmt.Fprintln(w, sentence)
		}
		// Servers that need attention come first, so that a truncated table still shows them.
		servers := slices.SortedStableFunc(slices.Values(r.Servers), func(a, b Server) int {
			return slices.Index(conditions, a.Condition()) - slices.Index(conditions, b.Condition())
		})
		table(w, r.Failovers, all)
		excerpt(w, r.Transfers, totals.Transfers, all)
		table(w, r.Cells, all)
		table(w, r.Store.Members, all)
		table(w, servers, all)
		excerpt(w, WorstFirst(r.Groups), totals.Groups, all)
	})
}

func aligned(write func(io.Writer)) string {
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, columnGap, ' ', 0)
	write(w)
	w.Flush()
	return strings.TrimSuffix(text.String(), "\n")
}

// Row is a value that can be a row of a table. Tabs separate the columns of its header and of its cells.
type Row interface{ row() (header, cells string) }

// Table formats a whole list for a person.
func Table[R Row](plural string, rows []R) string {
	return cmp.Or(strings.TrimPrefix(aligned(func(w io.Writer) { table(w, rows, true) }), "\n"), NoRows(plural))
}

// NoRows is what stands for an empty table.
func NoRows(plural string) string { return "There are no " + plural + " to list." }

// table writes all rows or, unless all is set, at most MaxRows.
func table[R Row](w io.Writer, rows []R, all bool) { excerpt(w, rows, len(rows), all) }

// excerpt is table, for the first rows of a list that has so many in total.
func excerpt[R Row](w io.Writer, rows []R, total int, all bool) {
	if !all {
		rows = head(rows, MaxRows)
	}
	for i, r := range rows {
		header, cells := r.row()
		if i == 0 {
			fmt.Fprintf(w, "\n%s\n", header)
		}
		fmt.Fprintln(w, cells)
	}
	if total > len(rows) {
		fmt.Fprintf(w, "and %d more; --all lists them\n", total-len(rows))
	}
}

func (m Member) row() (header, cells string) {
	return "STORE MEMBER\tSTATE\tZONE", string(m.Address) + "\t" + m.State + "\t" + cmp.Or(m.Zone, "-")
}

func (s Server) row() (header, cells string) {
	return "SERVER\tZONE\tSTATE\tLAST RENEWAL\tPRIMARIES\tREQUESTS/S",
		fmt.Sprintf("%s\t%s\t%s\t%s ago\t%d\t%d", s.Address, cmp.Or(s.Zone, "-"), s.Condition(), Brief(s.SilenceMS), s.Primaries, s.Rate)
}

func (g Group) row() (header, cells string) {
	list := fmt.Sprint(g.Standbys())
	id, standbys := fmt.Sprint(g.ID), cmp.Or(list[1:len(list)-1], "-") // Without the list's own brackets.
	if g.Pinned {
		id += " (pinned)"
	}
	return "GROUP\tSTATE\tPRIMARY\tSTANDBYS\tCEILING\tREQUESTS/S\tTENANTS",
		fmt.Sprintf("%s\t%s\t%s\t%s\t%s\t%d\t%d", id, g.State(), cmp.Or(g.Primary, "-"), standbys, g.Headroom(), g.Rate, g.Size())
}

// State is the group's worst risk, or "ok".
func (g Group) State() string {
	if len(g.Risks) == 0 {
		return "ok"
	}
	return string(g.Risks[0])
}

// Headroom formats the ceiling's distance from real time: "2.6s ahead".
func (g Group) Headroom() string {
	if g.LeadMS < 0 {
		return Brief(-g.LeadMS) + " behind"
	}
	return Brief(g.Lead().Milliseconds()) + " ahead"
}

func (t Transfer) row() (header, cells string) {
	return "TRANSFER\tSTATE\tFOR", fmt.Sprintf("%v\t%s\t%s", t, t.State, Brief(t.AgeMS))
}

func (f Failover) row() (header, cells string) {
	return "FAILOVER OF\tWHEN (UTC)\tGROUPS\tWITH NO STANDBY\tTOOK",
		fmt.Sprintf("%s\t%s\t%d\t%d\t%s", f.Server, f.Began.Format(time.DateTime), f.Groups, f.Vacant, Brief(f.TookMS))
}

// Brief formats milliseconds as a rounded duration: "312ms", "2.6s", "4m10s".
func Brief(ms int64) string {
	switch d := time.Duration(ms) * time.Millisecond; {
	case d < time.Second:
		return fmt.Sprint(ms, "ms")
	case d < time.Minute:
		return d.Round(100 * time.Millisecond).String()
	default:
		return d.Round(time.Second).String()
	}
}

// Count formats a number with its noun: "1 group", "3 groups".
func Count(n int, noun string) string { return fmt.Sprint(n, " ", plural(noun, n)) }

// Some lists things after their noun, and truncates a long list: "group 7", "groups 1, 2, 3, 4, 5 and 95 more".
func Some[T any](noun string, things []T) string {
	return plural(noun, len(things)) + " " + Abridge(things)
}

func plural(noun string, n int) string {
	if n == 1 {
		return noun
	}
	return noun + "s"
}

// Abridge lists things, and truncates a long list: "1, 2, 3, 4, 5 and 95 more".
func Abridge[T any](things []T) string { return abridgeOf(things, len(things)) }

// abridgeOf is Abridge, for the first things of so many in total.
func abridgeOf[T any](things []T, total int) string {
	named := head(things, maxNamed)
	text := strings.Join(List(named, func(thing T) string { return fmt.Sprint(thing) }), ", ")
	if rest := total - len(named); rest > 0 {
		text += fmt.Sprintf(" and %d more", rest)
	}
	return text
}
