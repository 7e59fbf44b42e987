package restore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/net/convert"
)

// recollected returns the evidence in the files of the new cluster's servers. Every cluster that they remember counts, since a
// backup cannot name those that were restored from it.
func (a *attempt) recollected(store report.Store) []evidence {
	if a.Drill {
		return nil
	}
	return report.List(store.Recollections, func(r report.Recollection) evidence {
		span := func(ms uint64) stamp.Timestamp { return stamp.Timestamp(ms) * stamp.Millisecond }
		leads := catalog.Leads{Least: span(r.LeastOffsetMS), Tenants: map[ids.TenantID]stamp.Timestamp{}}
		leads.Groups = span(r.GroupsLeadMS).Past(catalog.RestoreSlack) // Every restore allows for that much.
		for tenant, ms := range r.OffsetsMS {
			leads.Tenants[tenant] = span(ms)
		}
		return evidence{
			leads: leads, furthest: leads.Groups + span(r.MostOffsetMS), what: r.String(),
			unless: fmt.Sprintf("if no database of cluster %s will use this one, run `tso member overrule --files %s`",
				r.Cluster, strings.Join(convert.Strings[string](r.Servers), " ")),
		}
	})
}

// filesPatience is how long a dry run gives servers that have just started.
const filesPatience = 5 * time.Second

// checkServers does for a dry run what the store does for a restore: it waits until there is a server, and every server's files have
// been read, or refuses.
func (a *attempt) checkServers(ctx context.Context) (err error) {
	status := a.before
	if a.isRepeat() {
		return nil
	}
	for began := time.Now(); a.lackOfServers(status) != nil; {
		if time.Since(began) > filesPatience || !dial.Sleep(ctx, admin.LookInterval) {
			return refusal(a.lackOfServers(status))
		}
		status, err = a.into.Summary(ctx, "")
		if err != nil {
			return err
		}
	}
	return refusal(a.checkNewStore(status.Store))
}

func (a *attempt) lackOfServers(status report.Status) error {
	unread := status.Store.UnreadFiles
	switch {
	case len(status.Store.Witnesses) > 0:
		return fmt.Errorf("this store is new, but running processes remember an earlier one: %s\n"+
			"restart or stop them, or run `tso member overrule` on them; a dry run overrules nobody",
			report.Abridge(slices.Sorted(maps.Keys(status.Store.Witnesses))))
	case len(unread) > 0 && !a.Drill:
		servers := convert.Strings[string](slices.Sorted(maps.Keys(unread)))
		reasons := report.List(servers, func(s string) string { return fmt.Sprintf("%s (%s)", s, unread[ids.Address(s)]) })
		return fmt.Errorf("the store has not read the files of %s\nmend that, or do without them: run `tso member overrule --files %s`",
			report.Abridge(reasons), strings.Join(servers, " "))
	case !slices.ContainsFunc(status.Servers, func(s report.Server) bool { return s.Alive && !s.Draining }):
		return errors.New("no server is registered\nstart some with `tso serve`, then retry")
	}
	return nil
}
