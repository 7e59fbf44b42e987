package server

import (
	"cmp"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
)

// A server's file can outlive its store, and be the only record of an advance. So the server tells each store that has no groups
// what it remembers of other clusters, and neither `tso init` nor `tso restore` starts a tenant below that.

// noteAdvances remembers the tenants that a delta advances. If there is no room for all, it keeps the latest, which a backup
// is likeliest to lack, and of those the furthest.
func (s *Server) noteAdvances(d *view.Delta) {
	m := &s.memory
	m.LeastOffset = max(m.LeastOffset, s.view.LeastOffset)
	if len(d.Offsets) == 0 {
		return
	}
	known := make(map[ids.TenantID]stamp.Timestamp, len(m.Advanced))
	for _, a := range m.Advanced {
		known[a.Tenant] = a.Offset
	}
	var undated, latest []msg.Advanced
	for tenant, record := range d.Offsets {
		switch a := (msg.Advanced{Tenant: tenant, Offset: max(record.InUse, record.Announced)}); {
		case a.Offset <= max(known[tenant], m.LeastOffset):
		case d.Whole && known[tenant] == 0:
			undated = append(undated, a)
		default:
			latest = append(latest, a)
			delete(known, tenant)
		}
	}
	byOffset := func(a, b msg.Advanced) int {
		return cmp.Or(cmp.Compare(a.Offset, b.Offset), cmp.Compare(a.Tenant, b.Tenant))
	}
	slices.SortFunc(undated, byOffset)
	slices.SortFunc(latest, byOffset)
	kept := slices.DeleteFunc(slices.Clone(m.Advanced), func(a msg.Advanced) bool { return known[a.Tenant] == 0 })
	all := slices.Concat(undated, kept, latest)
	m.Advanced = slices.Clone(all[max(0, len(all)-msg.MaxAdvanced):])
}

// sendRecollections comes before the server registers, so that a store which lists the server has heard them.
func (s *Server) sendRecollections() {
	if s.view.Cluster == 0 || len(s.view.Groups) > 0 || !s.marks.recollected.TryReset(msg.RecollectionInterval, s.now) {
		return
	}
	for _, m := range s.config.Memories {
		if m.Cluster == 0 || m.Cluster == s.view.Cluster {
			continue
		}
		r := m.recollection()
		r.RevokedKeys = slices.DeleteFunc(slices.Clone(r.RevokedKeys), s.view.RevokedKeys.Has)
		for _, to := range s.store.members {
			s.send(to.address, &msg.Message{Recollection: r})
		}
	}
}

// tellOtherStore sends what the server remembers to a member of another cluster, which may have taken the place of its own.
func (s *Server) tellOtherStore(to ids.Address, its ids.ClusterID) {
	if its == 0 || s.memory.Cluster == 0 || its == s.memory.Cluster {
		return
	}
	for _, m := range append([]Memory{s.memory}, s.config.Memories...) {
		if m.Cluster != 0 && m.Cluster != its {
			s.Outbox.Send(to, &msg.Message{Cluster: its, Recollection: m.recollection()})
		}
	}
}

func (m Memory) recollection() *msg.Recollection {
	for _, a := range m.Advanced {
		m.Offset = max(m.Offset, a.Offset) // It may only have been announced when the file was saved.
	}
	r := &msg.Recollection{Cluster: m.Cluster, Limit: m.Mark.Limit, Offset: m.Offset, LeastOffset: m.LeastOffset, Advanced: m.Advanced, RevokedKeys: m.RevokedKeys}
	if m.Descent != nil {
		r.Cells, r.Line = m.Descent.Cells, m.Descent.Line
	}
	return r
}
