package report

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/ledgerline/tso/internal/base/ids"
)

// Subject is one tenant, one group or one server. The zero Subject is the whole cluster.
type Subject struct {
	Tenant ids.TenantID `json:"tenant,omitempty"`
	Group  ids.GroupID  `json:"group,omitempty"`
	Server ids.Address  `json:"server"`
}

// ParseSubject reads the name of a "tenant", a "group" or a "server".
func ParseSubject(noun, word string) (Subject, error) {
	if noun == "server" {
		return Subject{Server: ids.Address(cmp.Or(word, `""`))}, nil // The empty subject would be the whole cluster.
	}
	id, err := ids.Parse(noun, word)
	if noun == "group" {
		return Subject{Group: ids.GroupID(id)}, err
	}
	return Subject{Tenant: ids.TenantID(id)}, err
}

// Itself returns the subject with only the field that identifies it, which stays the same when a tenant or a group moves.
func (s Subject) Itself() Subject {
	switch {
	case s.Tenant != 0:
		return Subject{Tenant: s.Tenant}
	case s.Group != 0:
		return Subject{Group: s.Group}
	}
	return s
}

// HasGroups reports whether the subject is a server or the cluster.
func (s Subject) HasGroups() bool { return s.Tenant == 0 && s.Group == 0 }

// Activity is what a subject has been doing, and what has been done to it.
type Activity struct {
	Top
	Events []Event `json:"events"` // Newest first.
	// Slowdowns are the spells in which tenants were held up, newest first. They have an Until, and no Number.
	Slowdowns []Event  `json:"slowdowns,omitempty"`
	Samples   []Sample `json:"samples"` // Of the last few minutes, oldest first.
	// Idle is the usage of a tenant that Top lacks, if its primary's reports show that it has had no requests.
	Idle *Usage `json:"idle,omitempty"`

	// Unconfirmed is set by the operator's client if no leader answered. The member that did may have an empty disk.
	Unconfirmed bool `json:"-"`
}

// Own returns the usage of the subject itself, or nil if it is not known.
func (a Activity) Own(of Subject) *Usage { return cmp.Or(a.Top.Own(of), a.Idle) }

// Caveat is what a reader of an Unconfirmed activity must be told.
func (Activity) Caveat() string {
	return "The store's leader did not answer, so this is only what one member last knew. The others may know more."
}

// Top is the load of a subject and of its parts over the last five seconds, busiest first. Of the tenants, only each
// server's busiest and those that an operator has asked about are known.
type Top struct {
	Tenants []Usage `json:"tenants"`
	Groups  []Usage `json:"groups"`
	Servers []Usage `json:"servers"`
}

// Usage is the load of one tenant, group or server. A tenant's Subject also names its group and its primary, and a
// group's names its primary.
type Usage struct {
	Subject
	Load
}

// Sample is a subject's load over about one second.
type Sample struct {
	Time time.Time `json:"time"`
	Load
}

// Load is the work that servers did for a subject.
type Load struct {
	Rate          float64 `json:"rate"`             // Requests served a second.
	Values        float64 `json:"values,omitempty"` // Timestamps a second. Known only for a tenant.
	LongestWaitMS float64 `json:"longest_wait_ms"`  // The longest that a request was parked in a server.
	Refused       uint64  `json:"refused"`          // Requests that were throttled, or parked and in the end refused.
}

// Add counts another load in.
func (l *Load) Add(other Load) {
	*l = Load{l.Rate + other.Rate, l.Values + other.Values, max(l.LongestWaitMS, other.LongestWaitMS), l.Refused + other.Refused}
}

// Event is one entry of the cluster's history. catalog.Event explains the fields.
type Event struct {
	Number  uint64         `json:"number,omitempty"`
	Time    time.Time      `json:"time"`
	Until   time.Time      `json:"until,omitzero"`
	Kind    string         `json:"kind"`
	What    string         `json:"what"`
	Result  string         `json:"result,omitempty"`
	Reason  string         `json:"reason,omitempty"`
	By      string         `json:"by,omitempty"`
	From    string         `json:"from,omitempty"`
	Key     string         `json:"key,omitempty"`
	Tenants []ids.TenantID `json:"tenants"`
	Groups  []ids.GroupID  `json:"groups"`
	Servers []ids.Address  `json:"servers"`
	// Incomplete says that a slowdown concerned more tenants or servers than it lists.
	Incomplete bool `json:"incomplete,omitempty"`
}

// Lasted is how long a slowdown went on, or came and went. It is empty for any other event.
func (e Event) Lasted() string {
	if e.Until.IsZero() {
		return ""
	}
	return Brief(max(e.Until.Sub(e.Time).Milliseconds(), 1))
}

// Timeline returns the events with the slowdowns among them, newest first. Events keep their order, whatever the clocks did.
func (a Activity) Timeline() []Event {
	all, slowdowns := make([]Event, 0, len(a.Events)+len(a.Slowdowns)), a.Slowdowns
	for _, e := range a.Events {
		for len(slowdowns) > 0 && slowdowns[0].Time.After(e.Time) {
			all, slowdowns = append(all, slowdowns[0]), slowdowns[1:]
		}
		all = append(all, e)
	}
	return append(all, slowdowns...)
}

// Rank sorts the usage of tenants, groups and servers into a Top.
func Rank(all []Usage) Top {
	slices.SortFunc(all, func(a, b Usage) int {
		return cmp.Or(cmp.Compare(b.Rate, a.Rate), cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Group, b.Group), cmp.Compare(a.Server, b.Server))
	})
	return Top{
		Tenants: where(all, func(u Usage) bool { return u.Tenant != 0 }),
		Groups:  where(all, func(u Usage) bool { return u.Tenant == 0 && u.Group != 0 }),
		Servers: where(all, func(u Usage) bool { return u.Tenant == 0 && u.Group == 0 }),
	}
}

// Own returns the usage of the subject that t describes, or nil if there are no recent figures for the subject.
func (t Top) Own(of Subject) *Usage {
	list := t.Servers
	if of.Tenant != 0 {
		list = t.Tenants
	} else if of.Group != 0 {
		list = t.Groups
	}
	for _, u := range list {
		if u.Itself() == of {
			return &u
		}
	}
	return nil
}

// WithGroups adds the first rows of a subject's groups, from the usage of all groups, busiest first.
func (t Top) WithGroups(all []Usage, of Subject, rows int) Top {
	for i := 0; i < len(all) && len(t.Groups) < rows; i++ {
		if of.Server == "" || all[i].Server == of.Server {
			t.Groups = append(t.Groups, all[i])
		}
	}
	return t
}

// First returns the first rows of each list.
func (t Top) First(rows int) Top {
	return Top{head(t.Tenants, rows), head(t.Groups, rows), head(t.Servers, rows)}
}

// Text formats the lists for a person.
func (t Top) Text() string {
	if len(t.Tenants)+len(t.Groups)+len(t.Servers) == 0 {
		return "No server has reported any such load in the last 5 s."
	}
	return aligned(func(w io.Writer) {
		fmt.Fprintln(w, "Over the last 5 s. Waits are those inside a server.")
		table(w, t.Tenants, true)
		table(w, t.Groups, true)
		table(w, t.Servers, true)
	})
}

func (u Usage) row() (header, cells string) {
	header, cells = "REQUESTS/S\tLONGEST WAIT\tREFUSED", fmt.Sprintf("%.1f\t%gms\t%d", u.Rate, u.LongestWaitMS, u.Refused)
	switch {
	case u.Tenant != 0:
		return "TENANT\tGROUP\tPRIMARY\tTIMESTAMPS/S\t" + header, fmt.Sprintf("%d\t%d\t%s\t%.1f\t%s", u.Tenant, u.Group, u.Server, u.Values, cells)
	case u.Group != 0:
		return "GROUP\tPRIMARY\t" + header, fmt.Sprintf("%d\t%s\t%s", u.Group, u.Server, cells)
	}
	return "SERVER\t" + header, fmt.Sprintf("%s\t%s", u.Server, cells)
}

// Run is an event, together with the number of like events before it.
type Run struct {
	Event
	More int
}

// Runs returns a Run for each event of a list that is newest first. With fold set, events of one kind and one author share
// a run, unless a command or a failover lies between them. One round of the balancer makes dozens of events, which would
// otherwise hide the failover that caused them.
func Runs(events []Event, fold bool) (runs []Run) {
	open := map[[2]string]int{} // By kind and author, the place of the run that an earlier event may join.
	for _, e := range events {
		like := [2]string{e.Kind, e.By}
		if !e.Until.IsZero() {
			like[1] = e.What // A kind of slowdown has several causes.
		}
		if at, found := open[like]; found {
			runs[at].More++
			continue
		}
		open[like], runs = len(runs), append(runs, Run{Event: e})
		if !fold || e.Kind == "command" || e.Kind == "failover" {
			clear(open)
		}
	}
	return runs
}

// OfKinds returns the events of some kinds or, if no kind is given, all events.
func OfKinds(events []Event, kinds ...string) []Event {
	return where(events, func(e Event) bool { return len(kinds) == 0 || slices.Contains(kinds, e.Kind) })
}

func (e Run) row() (header, cells string) {
	what := e.What
	if lasted := e.Lasted(); lasted != "" {
		what = "for " + lasted + ": " + what
	}
	if e.Result != "" {
		what += ": " + e.Result
	}
	if e.Reason != "" {
		what += " (" + e.Reason + ")"
	}
	if e.More > 0 {
		what += fmt.Sprintf(", and %d more like it", e.More)
	}
	return "WHEN (UTC)\tKIND\tBY\tWHAT", fmt.Sprintf("%s\t%s\t%s\t%s", e.Time.Format(time.DateTime), e.Kind, printable(cmp.Or(e.By, "-")), printable(what))
}

// printable keeps a command's arguments from forging a line of the history, or from controlling the terminal.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return '?'
	}, text)
}
