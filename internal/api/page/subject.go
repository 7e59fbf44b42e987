package page

import (
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/net/convert"
)

// subject is the tenant, group or server that the page has been opened on. The zero subject is the whole cluster.
type subject struct {
	Subject report.Subject
	report.Detail
	Title   string // Empty for the whole cluster, and if the subject was not found.
	Problem string // Why the subject was not found.

	Facts []fact
	Chips chips
}

// fact is one labelled figure.
type fact struct{ Label, Value string }

// chips is a list of links to tenants or to groups.
type chips struct {
	Title, Noun string
	IDs         excerpt[uint64]
	Command     string // Lists them all.
}

// parseSubject reads ?tenant=, ?group= or ?server=, or else what was typed into the page: "42", "group 7", "g7" or an address.
func parseSubject(query url.Values) (s report.Subject, problem string) {
	typed := strings.TrimSpace(query.Get("find"))
	for _, noun := range []string{"tenant", "group", "server"} {
		if value := query.Get(noun); value != "" {
			typed = noun + " " + value
		}
	}
	if typed == "" || strings.Contains(typed, ":") {
		return report.Subject{Server: ids.Address(typed[strings.LastIndex(typed, " ")+1:])}, ""
	}
	digits := strings.TrimLeft(strings.ToLower(typed), "abcdefghijklmnopqrstuvwxyz ")
	noun := strings.TrimSpace(strings.TrimSuffix(strings.ToLower(typed), digits))
	id, err := strconv.ParseUint(digits, 10, 64)
	switch {
	case err == nil && id != 0 && strings.HasPrefix("tenant", noun):
		return report.Subject{Tenant: ids.TenantID(id)}, ""
	case err == nil && id != 0 && strings.HasPrefix("group", noun):
		return report.Subject{Group: ids.GroupID(id)}, ""
	}
	return s, "Type a tenant's ID, as in `42`, a group's, as in `g7`, or a server's address."
}

// open finds the subject that a query names. If there is no such subject, the page shows the whole cluster.
func open(r report.Status, query url.Values) subject {
	asked, problem := parseSubject(query)
	detail, err := r.Detail(asked)
	if err != nil {
		return subject{Problem: strings.ToUpper(err.Error()[:1]) + err.Error()[1:] + "."}
	}
	s := subject{Subject: asked, Detail: detail, Problem: problem}
	if g := detail.Group; g != nil {
		s.Title = fmt.Sprint("Group ", g.ID)
		s.Chips = chips{fmt.Sprint("Tenants of group ", g.ID), "tenant", first(convert.IDs[uint64](g.Tenants), report.MaxLines), fmt.Sprint("tso tenant list --group ", g.ID)}
	}
	if asked.Tenant != 0 {
		s.Title = fmt.Sprint("Tenant ", asked.Tenant)
	}
	if asked.Server != "" {
		led := report.List(detail.Leads, func(g report.Group) uint64 { return uint64(g.ID) })
		slices.Sort(led)
		s.Title, s.Chips = "Server "+string(asked.Server), chips{"Groups that it leads", "group", first(led, report.MaxLines), "tso group list --server " + string(asked.Server)}
	}
	return s
}

// facts returns the figures that head the subject's page.
func (s subject) facts(a report.Activity) (facts []fact) {
	u := a.Own(s.Subject)
	if u == nil {
		facts = []fact{{"requests a second", "…"}}
	} else {
		facts = []fact{{"requests a second", compact(u.Rate)}, {"longest wait", milliseconds(u.LongestWaitMS)}, {"refused", compact(u.Refused)}}
	}
	switch g, server := s.Detail.Group, s.Detail.Server; {
	case server != nil:
		facts = append(facts, fact{"lease", report.Brief(server.LeaseMS)}, fact{"zone", zoneName(server.Zone)}, fact{"version", server.Build.Name})
	case s.Subject.Tenant != 0 && u != nil:
		facts = slices.Insert(facts, 1, fact{"timestamps a second", compact(u.Values)})
	case s.Subject.Group != 0:
		facts = append(facts, fact{"ceiling", g.Headroom()}, fact{"epoch", fmt.Sprint(g.Epoch)})
	}
	if g := s.Detail.Group; g != nil && g.Pinned {
		facts = append(facts, fact{"group", "pinned"})
	}
	return facts
}

// role says what a server is to the subject: "found" if it is the subject or its primary, "standby", or nothing.
func (s subject) role(server ids.Address) string {
	switch g := s.Detail.Group; {
	case server == s.Subject.Server || g != nil && server == g.Primary:
		return "found"
	case g != nil && slices.Contains(g.Members, server):
		return "standby"
	}
	return ""
}

// EventsLink returns the address of the subject's events of one kind or, if kind is empty, of all kinds.
func (s subject) EventsLink(kind string) string {
	return "?" + url.Values{"find": {s.Title}, "events": {kind}}.Encode() + "#events"
}
