package store

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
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

// recollections holds what servers have said, until the store has groups. A server's silence takes nothing back.
type recollections struct {
	servers map[ids.Address]*recollector
	keys    map[ids.KeyID]recollectedKey // See recollected_keys.go.
	news    clock.Instant                // When a server last said something new.
	ticked  clock.Instant
}

// recollector is one server.
type recollector struct {
	said      map[ids.ClusterID]*msg.Recollection
	keys      int // How many it has been the first to name.
	overruled clock.Instant
	reading   reading // See unread_files.go.
}

// recollectorAt returns the record of a server, or nil if the store has groups or has heard of more servers than it can have.
func (m *Member) recollectorAt(address ids.Address) *recollector {
	all := &m.recollections
	if len(m.catalog.Groups) > 0 {
		return nil
	}
	if all.servers == nil {
		all.servers, all.keys = map[ids.Address]*recollector{}, map[ids.KeyID]recollectedKey{}
	}
	if all.servers[address] == nil && len(all.servers) < ids.MaxServers {
		all.servers[address] = &recollector{said: map[ids.ClusterID]*msg.Recollection{}}
	}
	return all.servers[address]
}

// addRecollection takes in what one of a server's files says, and reports whether all of that had room.
func (m *Member) addRecollection(server *recollector, r msg.Recollection) (whole bool) {
	old := server.said[r.Cluster]
	if len(r.Advanced) > msg.MaxAdvanced || old == nil && len(server.said) >= 2*msg.MaxRecollections {
		return false
	}
	r.RevokedKeys = nil
	// A server may have a stale file of the same cluster in another directory.
	if old == nil || old.Limit+old.Offset <= r.Limit+r.Offset && !reflect.DeepEqual(old, &r) {
		server.said[r.Cluster], m.recollections.news = &r, m.now
	}
	return true
}

// OverruleFiles sets aside what some servers say of earlier clusters, or have yet to say, for a while. They remain witnesses.
func (m *Member) OverruleFiles(now clock.Instant, servers []ids.Address) {
	for _, address := range servers {
		if server := m.recollectorAt(address); server != nil {
			server.overruled = now
		}
	}
}

func (r *recollector) counts(now clock.Instant) bool {
	return !r.overruled.Within(witness.OverruleTime, now)
}

// recollected sums up what servers have said of each earlier cluster whose tenants were ahead of the clock.
func (m *Member) recollected() []report.Recollection {
	if len(m.catalog.Groups) > 0 {
		return nil
	}
	sums := map[ids.ClusterID]*report.Recollection{}
	for _, address := range slices.Sorted(maps.Keys(m.recollections.servers)) {
		server := m.recollections.servers[address]
		for cluster, r := range server.said {
			lead := catalog.LeadOfLimit(r.Limit, m.bestTime())
			if !server.counts(m.now) || lead == 0 && r.Offset == 0 {
				continue
			}
			if sums[cluster] == nil {
				sums[cluster] = &report.Recollection{Cluster: cluster.Hex(), OffsetsMS: map[ids.TenantID]uint64{}}
			}
			addTo(sums[cluster], r, address, lead)
		}
	}
	return report.List(slices.Sorted(maps.Keys(sums)), func(id ids.ClusterID) report.Recollection { return *sums[id] })
}

func addTo(sum *report.Recollection, r *msg.Recollection, server ids.Address, groupsLead stamp.Timestamp) {
	ms := func(t stamp.Timestamp) uint64 { return uint64(min(t, stamp.Max+1) / stamp.Millisecond) }
	sum.Servers, sum.GroupsLeadMS = append(sum.Servers, server), max(sum.GroupsLeadMS, ms(groupsLead))
	sum.LeastOffsetMS, sum.MostOffsetMS = max(sum.LeastOffsetMS, ms(r.LeastOffset)), max(sum.MostOffsetMS, ms(r.Offset))
	for _, a := range r.Advanced {
		sum.OffsetsMS[a.Tenant] = max(sum.OffsetsMS[a.Tenant], ms(a.Offset))
	}
}

// refuseIfRecollected refuses an init or a restore that servers' files may stand against, and any command by a key that they
// remember as revoked.
func (m *Member) refuseIfRecollected(op catalog.Operation) *catalog.Error {
	if len(m.catalog.Groups) > 0 {
		return nil
	}
	if refusal := m.refuseRecollectedKey(op); refusal != nil {
		return refusal
	}
	isDrill := op.Backup != nil && len(op.Backup.Peers) == 0
	switch {
	case op.Kind == catalog.Init:
		refusal := cmp.Or(m.refuseInitBelowFiles(), m.awaitFiles(op), m.awaitRecollectedKeys(op))
		if refusal == nil {
			return nil
		}
		if _, err := m.catalog.Plan(catalog.Operation{Kind: catalog.Init, Initial: op.Initial}, ""); err != nil && !err.Busy {
			return err // Or the files would be overruled for an init that then fails.
		}
		return refusal
	case op.Kind == catalog.Restore && !isDrill:
		return cmp.Or(m.awaitFiles(op), m.awaitRecollectedKeys(op), m.refuseOutdatedGoAhead(op))
	}
	return nil
}

func (m *Member) refuseInitBelowFiles() *catalog.Error {
	earlier := m.recollected()
	if len(earlier) == 0 {
		return nil
	}
	return &catalog.Error{
		Problem: fmt.Sprintf("this store is new, but %s", report.Abridge(earlier)),
		Next: "use `tso restore`, since " + report.InitGoesBack + ". If no database of that cluster will use this one, give --overrule, " +
			"or run `tso member overrule --files ADDRESS...`",
	}
}

// refuseOutdatedGoAhead holds a restore up until its go-ahead expires, if `tso restore` may have given that without seeing some file.
func (m *Member) refuseOutdatedGoAhead(op catalog.Operation) *catalog.Error {
	//plant:go-ahead-before-files cond = true
	if op.GoAheadAsked == 0 || m.recollections.news < op.GoAheadAsked || m.now >= op.GoAheadUntil {
		return nil
	}
	return &catalog.Error{Problem: "a server's files have only just been read", Next: "repeat the command", Busy: true}
}
