package admin

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/ledgerline/tso/internal/stamp"
)

const (
	maxNamed = 5  // Things in one phrase.
	maxRows  = 12 // Rows in one table, unless all are asked for.
)

// WriteText prints the report for a person, what is wrong first. Unless all is
// set, it fits on a screen or two however large the cluster is.
func (r Report) WriteText(out io.Writer, all bool) error {
	w := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
	if len(r.Problems) == 0 {
		fmt.Fprintln(w, "All is well.")
	}
	for _, problem := range r.Problems {
		fmt.Fprintln(w, "!", problem)
	}
	tenants := 0
	for _, g := range r.Groups {
		tenants += len(g.Tenants)
	}
	fmt.Fprintf(w, "\n%s in %s on %s. Cluster %s, revision %d, lease %v.\n",
		Count(tenants, "tenant"), Count(len(r.Groups), "group"), Count(len(r.Servers), "server"),
		r.Store.Cluster, r.Store.Revision, time.Duration(r.Store.LeaseMS)*time.Millisecond)
	if r.BalancerPaused {
		fmt.Fprintln(w, "The balancer is paused; `tso balancer resume` starts it again.")
	}

	// Servers that need attention come first, so that a short table shows them.
	usual := func(s Server) bool { return s.Alive && !s.Draining }
	servers := slices.Concat(
		slices.DeleteFunc(slices.Clone(r.Servers), usual),
		slices.DeleteFunc(slices.Clone(r.Servers), func(s Server) bool { return !usual(s) }))

	table(w, "STORE MEMBER\tSTATE", r.Store.Members, all, func(m Member) string { return m.row(r.Store.Leader) })
	table(w, "SERVER\tZONE\tSTATE\tPRIMARIES\tREQUESTS/S", servers, all, Server.row)
	table(w, "GROUP\tPRIMARY\tSTANDBYS\tCEILING (UTC)\tREQUESTS/S\tTENANTS", r.Groups, all, Group.row)
	table(w, "TRANSFER\tSTATE", r.Transfers, all, func(t Transfer) string { return t.String() + "\t" + t.State })
	return w.Flush()
}

func table[T any](w io.Writer, header string, items []T, all bool, row func(T) string) {
	if len(items) > 0 {
		fmt.Fprintf(w, "\n%s\n", header)
	}
	for i, item := range items {
		if i == maxRows && !all {
			fmt.Fprintf(w, "and %d more; --all lists them\n", len(items)-i)
			return
		}
		fmt.Fprintln(w, row(item))
	}
}

func (m Member) row(leader string) string {
	switch {
	case !m.Reachable:
		return m.Address + "\tunreachable"
	case !m.Voter:
		return m.Address + "\tunproven"
	case m.Address == leader:
		return m.Address + "\tleader"
	}
	return m.Address + "\tvoter"
}

func (s Server) row() string {
	state := "alive"
	if !s.Alive {
		state = "down"
	} else if s.Draining {
		state = "drained"
	}
	return fmt.Sprintf("%s\t%s\t%s\t%d\t%d", s.Address, cmp.Or(s.Zone, "-"), state, s.Primaries, s.Rate)
}

func (g Group) row() string {
	id := fmt.Sprint(g.ID)
	if g.Pinned {
		id += " (pinned)"
	}
	standbys := slices.DeleteFunc(slices.Clone(g.Members), func(m string) bool { return m == g.Primary })
	return strings.Join([]string{
		id, cmp.Or(g.Primary, "-"), cmp.Or(strings.Join(standbys, " "), "-"),
		stamp.Timestamp(g.Ceiling).Time().UTC().Format(time.DateTime), fmt.Sprint(g.Rate), cmp.Or(abridge(g.Tenants), "-"),
	}, "\t")
}

// Count says how many there are of something: "1 group", "3 groups".
func Count(n int, noun string) string { return fmt.Sprint(n, " ", plural(noun, n)) }

// Some names things, however many: "group 7", "groups 1, 2, 3, 4, 5 and 95 more".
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
	text := strings.Join(list(named, func(thing T) string { return fmt.Sprint(thing) }), ", ")
	if rest := len(things) - len(named); rest > 0 {
		text += fmt.Sprintf(" and %d more", rest)
	}
	return text
}
