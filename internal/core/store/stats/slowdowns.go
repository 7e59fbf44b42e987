package stats

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/slowdown"
)

// Slowdowns describes the records that concern a subject, or may, newest first. Tenants are those of a subject that is a
// tenant or a group, in order.
func Slowdowns(log slowdown.Log, of Trace, tenants []ids.TenantID) []report.Event {
	events := []report.Event{}
	for _, r := range log.All() {
		named, incomplete := names(r, of, tenants)
		if !named && !incomplete {
			continue
		}
		e := describeSlowdown(r, of.Tenant)
		if !named {
			e.Reason += "; too many to list, so it may not concern the one that you asked about"
		}
		events = append(events, e)
	}
	slices.SortStableFunc(events, func(a, b report.Event) int { return b.Time.Compare(a.Time) })
	return events
}

// names reports whether a record names a subject, and whether the list that would name it was too short.
func names(r *slowdown.Record, of Trace, tenants []ids.TenantID) (named, incomplete bool) {
	if of.HasGroups() {
		return of.Server == "" || slices.Contains(r.Servers, of.Server), r.MoreServers
	}
	return of.wasIn(r.Groups, r.From, r.Until) || slices.ContainsFunc(r.Tenants, func(id ids.TenantID) bool {
		_, found := slices.BinarySearch(tenants, id)
		return found
	}), r.MoreTenants
}

// describeSlowdown words a record. The tenant that the reader has asked about comes first.
func describeSlowdown(r *slowdown.Record, asked ids.TenantID) report.Event {
	tenants := r.Tenants
	if at := slices.Index(tenants, asked); at > 0 {
		tenants = slices.Concat(tenants[at:at+1], tenants[:at], tenants[at+1:])
	}
	var facts []string
	if len(tenants) > 0 {
		facts = append(facts, some("tenant", tenants, r.MoreTenants))
	}
	if len(r.Groups) > 0 {
		facts = append(facts, some("group", r.Groups, r.MoreTenants))
	}
	facts = append(facts, some("server", r.Servers, r.MoreServers))
	if r.Longest > 0 {
		facts = append(facts, fmt.Sprint("a wait of ", r.Longest.Round(time.Millisecond), " in a server"))
	}
	if r.Evidence != "" {
		facts = append(facts, r.Evidence)
	}
	cause := slowdown.Causes[r.Cause]
	return report.Event{
		Time: r.From.Time().UTC(), Until: r.Until.Time().UTC(), Kind: cause.Kind, What: cause.Words, Reason: strings.Join(facts, "; "),
		Tenants: report.OrEmpty(r.Tenants), Groups: report.OrEmpty(r.Groups), Servers: report.OrEmpty(r.Servers), Incomplete: r.MoreTenants || r.MoreServers,
	}
}

func some[T any](noun string, things []T, more bool) string {
	if more {
		return report.Some(noun, things) + ", among others"
	}
	return report.Some(noun, things)
}
