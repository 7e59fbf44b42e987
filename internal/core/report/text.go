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

	memberHeader   = "STORE MEMBER\tSTATE"
	serverHeader   = "SERVER\tZONE\tSTATE\tLAST RENEWAL\tPRIMARIES\tREQUESTS/S"
	groupHeader    = "GROUP\tSTATE\tPRIMARY\tSTANDBYS\tCEILING\tREQUESTS/S\tTENANTS"
	transferHeader = "TRANSFER\tSTATE\tFOR"
	failoverHeader = "FAILOVER OF\tWHEN (UTC)\tGROUPS\tTOOK"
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
		tenants, rate := r.Totals()
		fmt.Fprintf(w, "\n%s in %s on %s, %d requests/s.\nCluster %s, revision %d, lease %s.\n",
			Count(tenants, "tenant"), Count(len(r.Groups), "group"), Count(len(r.Servers), "server"), rate,
			r.Store.Cluster, r.Store.Revision, Brief(r.Store.LeaseMS))
		if r.BalancerPaused {
			fmt.Fprintln(w, "The balancer is paused; `tso balancer resume` starts it again.")
		}
		for _, sentence := range r.throttlingNotes() {
			fmt.Fprintln(w, sentence)
		}
		// Servers that need attention come first, so that a truncated table still shows them.
		servers := slices.SortedStableFunc(slices.Values(r.Servers), func(a, b Server) int {
			return slices.Index(ServerStates, a.State()) - slices.Index(ServerStates, b.State())
		})
		table(w, failoverHeader, r.Failovers, limit(all, MaxRows), Failover.row)
		table(w, transferHeader, r.Transfers, limit(all, MaxRows), Transfer.row)
		table(w, memberHeader, r.Store.Members, limit(all, MaxRows), Member.row)
		table(w, serverHeader, servers, limit(all, MaxRows), Server.row)
		table(w, groupHeader, WorstFirst(r.Groups), limit(all, MaxRows), Group.row)
	})
}

func aligned(write func(io.Writer)) string {
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 3, ' ', 0)
	write(w)
	w.Flush()
	return strings.TrimSuffix(text.String(), "\n")
}

// limit returns the most rows that a table may have. Zero means no limit.
func limit(all bool, rows int) int {
	if all {
		return 0
	}
	return rows
}

func table[T any](w io.Writer, header string, items []T, limit int, row func(T) string) {
	if len(items) > 0 {
		fmt.Fprintf(w, "\n%s\n", header)
	}
	for i, item := range items {
		if i == limit && limit > 0 {
			fmt.Fprintf(w, "and %d more; --all lists them\n", len(items)-i)
			return
		}
		fmt.Fprintln(w, row(item))
	}
}

func (m Member) row() string { return string(m.Address) + "\t" + m.State }

func (s Server) row() string {
	return fmt.Sprintf("%s\t%s\t%s\t%s ago\t%d\t%d", s.Address, cmp.Or(s.Zone, "-"), s.State(), Brief(s.SilenceMS), s.Primaries, s.Rate)
}

func (g Group) row() string {
	id := fmt.Sprint(g.ID)
	if g.Pinned {
		id += " (pinned)"
	}
	return strings.Join([]string{
		id, g.State(), string(cmp.Or(g.Primary, "-")), cmp.Or(strings.Trim(fmt.Sprint(g.Standbys()), "[]"), "-"),
		g.Headroom(), fmt.Sprint(g.Rate), fmt.Sprint(len(g.Tenants)),
	}, "\t")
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

func (t Transfer) row() string { return fmt.Sprintf("%v\t%s\t%s", t, t.State, Brief(t.AgeMS)) }

func (f Failover) row() string {
	return fmt.Sprintf("%s\t%s\t%s\t%s", f.Server, f.Began.Format(time.DateTime), f.Reach(), Brief(f.TookMS))
}

// Reach formats the number of groups that a failover affected.
func (f Failover) Reach() string {
	if f.Vacant > 0 {
		return fmt.Sprintf("%d (%d had no standby)", f.Groups, f.Vacant)
	}
	return fmt.Sprint(f.Groups)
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
	return plural(noun, len(things)) + " " + abridge(things)
}

func plural(noun string, n int) string {
	if n == 1 {
		return noun
	}
	return noun + "s"
}

func abridge[T any](things []T) string {
	named := things[:min(len(things), maxNamed)]
	text := strings.Join(List(named, func(thing T) string { return fmt.Sprint(thing) }), ", ")
	if rest := len(things) - len(named); rest > 0 {
		text += fmt.Sprintf(" and %d more", rest)
	}
	return text
}
