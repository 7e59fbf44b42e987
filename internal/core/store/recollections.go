package store

import (
	"fmt"
	"maps"
	"slices"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/store/witness"
)

// A new store cannot check what a server says of an earlier cluster. So that never raises a timestamp, and never touches a
// store that has groups. It only refuses an init, and is shown to `tso restore`. spec/recollections.pml models this.

// maxRecollections is how many clusters one server may speak of.
const maxRecollections = 32

// recollections holds what each server has said, until the store has groups.
type recollections map[ids.Address]*recollector

type recollector struct {
	said      map[ids.ClusterID]heardRecollection
	overruled clock.Instant
}

type heardRecollection struct {
	*msg.Recollection
	heard clock.Instant
}

func (m *Member) handleRecollection(from ids.Address, r *msg.Recollection) {
	if len(m.catalog.Groups) > 0 || len(r.Advanced) > msg.MaxAdvanced || len(r.RevokedKeys) > ids.KeptRevokedKeys {
		return
	}
	if m.recollections == nil {
		m.recollections = recollections{}
	}
	if m.recollections[from] == nil && len(m.recollections) < ids.MaxServers {
		m.recollections[from] = &recollector{said: map[ids.ClusterID]heardRecollection{}}
	}
	server := m.recollections[from]
	if server == nil {
		return
	}
	maps.DeleteFunc(server.said, func(_ ids.ClusterID, old heardRecollection) bool { return !old.heard.Within(contactTimeout, m.now) })
	// A server may have a stale file of the same cluster in another directory.
	if old, known := server.said[r.Cluster]; known && old.Limit+old.Offset <= r.Limit+r.Offset || !known && len(server.said) < maxRecollections {
		server.said[r.Cluster] = heardRecollection{r, m.now}
	}
	if len(r.RevokedKeys) > 0 {
		m.revokeRecollectedKeys()
	}
}

// OverruleFiles sets aside what some servers say of earlier clusters, for a while. They remain witnesses.
func (m *Member) OverruleFiles(now clock.Instant, servers []ids.Address) {
	for _, address := range servers {
		if server := m.recollections[address]; server != nil {
			server.overruled = now
		}
	}
}

// recollected sums up what servers have lately said of each earlier cluster whose tenants were ahead of the clock.
func (m *Member) recollected() []report.Recollection {
	if len(m.catalog.Groups) > 0 {
		return nil
	}
	sums := map[ids.ClusterID]*report.Recollection{}
	for _, address := range slices.Sorted(maps.Keys(m.recollections)) {
		server := m.recollections[address]
		for cluster, r := range server.said {
			lead := catalog.LeadOfLimit(r.Limit, m.bestTime())
			if server.overruled.Within(witness.OverruleTime, m.now) || !r.heard.Within(contactTimeout, m.now) || lead == 0 && r.Offset == 0 {
				continue
			}
			if sums[cluster] == nil {
				sums[cluster] = &report.Recollection{Cluster: cluster.Hex(), OffsetsMS: map[ids.TenantID]uint64{}}
			}
			r.addTo(sums[cluster], address, lead)
		}
	}
	return report.List(slices.Sorted(maps.Keys(sums)), func(id ids.ClusterID) report.Recollection { return *sums[id] })
}

func (r heardRecollection) addTo(sum *report.Recollection, server ids.Address, groupsLead stamp.Timestamp) {
	ms := func(t stamp.Timestamp) uint64 { return uint64(min(t, stamp.Max+1) / stamp.Millisecond) }
	sum.Servers, sum.GroupsLeadMS = append(sum.Servers, server), max(sum.GroupsLeadMS, ms(groupsLead))
	sum.LeastOffsetMS, sum.MostOffsetMS = max(sum.LeastOffsetMS, ms(r.LeastOffset)), max(sum.MostOffsetMS, ms(r.Offset))
	for _, a := range r.Advanced {
		sum.OffsetsMS[a.Tenant] = max(sum.OffsetsMS[a.Tenant], ms(a.Offset))
	}
}

// refuseIfRecollected refuses an init that would start tenants below where servers remember them, and any command by a
// key that they remember as revoked.
func (m *Member) refuseIfRecollected(op catalog.Operation) *catalog.Error {
	if refusal := m.refuseRecollectedKey(op); refusal != nil {
		return refusal
	}
	if op.Kind != catalog.Init {
		return nil
	}
	earlier := m.recollected()
	if len(earlier) == 0 {
		return nil
	}
	if _, err := m.catalog.Plan(catalog.Operation{Kind: catalog.Init, Initial: op.Initial}, ""); err != nil && !err.Busy {
		return err // Or the files would be overruled for an init that then fails.
	}
	return &catalog.Error{
		Problem: fmt.Sprintf("this store is new, but %s", report.Abridge(earlier)),
		Next: "use `tso restore`, since " + report.InitGoesBack + ". If no database of that cluster will use this one, give --overrule, " +
			"or run `tso member overrule --files ADDRESS...`; either needs tso 0.3.0 or later",
	}
}
