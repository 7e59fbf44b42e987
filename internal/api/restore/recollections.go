package restore

import (
	"fmt"
	"strings"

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
