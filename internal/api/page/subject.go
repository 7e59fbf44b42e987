package page

import (
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/report"
)

// subject is the tenant, group or server that the page has been opened on. The zero subject is the whole cluster.
type subject struct {
	Subject report.Subject
	report.Detail
	Title   string // Empty for the whole cluster, and if the subject was not found.
	Problem string // Why the subject was not found.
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
func open(source Source, r report.Status, query url.Values) subject {
	asked, problem := parseSubject(query)
	about := r
	if !asked.HasGroups() {
		about = source.Outline(report.Focus{Tenant: asked.Tenant, Group: asked.Group})
	} else if asked.Server != "" {
		about = source.Summary(asked.Server)
	}
	detail, err := about.Detail(asked)
	if err != nil {
		return subject{Detail: report.Detail{Failovers: r.Failovers}, Problem: strings.ToUpper(err.Error()[:1]) + err.Error()[1:] + "."}
	}
	s := subject{Subject: asked, Detail: detail, Problem: problem}
	switch {
	case asked.Tenant != 0:
		s.Title = fmt.Sprint("Tenant ", asked.Tenant)
	case asked.Group != 0:
		s.Title = fmt.Sprint("Group ", asked.Group)
	case asked.Server != "":
		s.Title = "Server " + string(asked.Server)
	}
	return s
}
