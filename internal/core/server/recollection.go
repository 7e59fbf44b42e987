package server

import (
	"cmp"
	"maps"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/trail"
	"github.com/ledgerline/tso/internal/core/view"
)

// A server's file can outlive its store, and be the only record of an advance. So each store that has no groups asks
// the server what it remembers of other clusters, and neither `tso init` nor `tso restore` starts a tenant below that.

// UnreadFile is a file that may hold a Memory, and that the shell could not read.
type UnreadFile struct {
	Cluster ids.ClusterID // By the file's name, or zero if even that is unknown.
	Why     string
	Place   int // How many of the Memories were written later.
}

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
	var undated, latest furthest
	for tenant, record := range d.Offsets {
		switch a := (msg.Advanced{Tenant: tenant, Offset: max(record.InUse, record.Announced)}); {
		case a.Offset <= max(known[tenant], m.LeastOffset):
		case d.Whole && known[tenant] == 0:
			undated.add(a)
		default:
			latest.add(a)
			delete(known, tenant)
		}
	}
	kept := slices.DeleteFunc(slices.Clone(m.Advanced), func(a msg.Advanced) bool { return known[a.Tenant] == 0 })
	all := slices.Concat(undated, kept, latest)
	m.Advanced = slices.Clone(all[max(0, len(all)-msg.MaxAdvanced):])
}

// furthest is the msg.MaxAdvanced highest of some advances, in order. To sort all of a large delta's would outlast a lease.
type furthest []msg.Advanced

func (f *furthest) add(a msg.Advanced) {
	byOffset := func(a, b msg.Advanced) int {
		return cmp.Or(cmp.Compare(a.Offset, b.Offset), cmp.Compare(a.Tenant, b.Tenant))
	}
	if len(*f) == msg.MaxAdvanced {
		if byOffset(a, (*f)[0]) < 0 {
			return
		}
		*f = (*f)[1:]
	}
	at, _ := slices.BinarySearchFunc(*f, a, byOffset)
	*f = slices.Insert(*f, at, a)
}

// otherMemories returns all that the server's files, and its own Memory, say of other clusters than one.
func (s *Server) otherMemories(than ids.ClusterID) []Memory {
	return slices.DeleteFunc(append([]Memory{s.memory}, s.config.Memories...), func(m Memory) bool {
		return m.Cluster == 0 || m.Cluster == than || m.Mark == trail.Mark{} // The last kind only records an overruling.
	})
}

// answerFilesQuery tells a member all that the server remembers of other clusters, whichever cluster the server is in.
func (s *Server) answerFilesQuery(member ids.Address, its ids.ClusterID, query uint64) {
	if s.Outbox.Sending(member) {
		return // The last answer may still be on its way.
	}
	files, keys := &msg.Files{Query: query}, map[ids.KeyID]ids.RevokedKey{}
	for _, m := range s.otherMemories(its) {
		files.Recollections = append(files.Recollections, *m.recollection())
		for _, k := range m.RevokedKeys {
			keys[k.Key] = k.Union(keys[k.Key])
		}
	}
	files.RevokedKeys = lastToExpire(slices.Collect(maps.Values(keys)), ids.KeptRevokedKeys) // No store has room for more.
	if at := slices.IndexFunc(s.config.Unread, func(f UnreadFile) bool { return f.Cluster != its }); at >= 0 {
		why := s.config.Unread[at].Why
		files.Trouble = why[:min(len(why), msg.MaxTroubleBytes)]
	}
	s.Outbox.Send(member, &msg.Message{Cluster: its, Files: files})
}

// lastToExpire sorts some keys, and returns so many of them.
func lastToExpire(keys []ids.RevokedKey, count int) []ids.RevokedKey {
	slices.SortFunc(keys, ids.LastToExpireFirst)
	return keys[:min(len(keys), count)]
}

// sendRecollections is for members of release 0.4.0, which ask for nothing. It comes before the server registers.
func (s *Server) sendRecollections() {
	mayBeOlder := s.view.Cluster != 0 && s.view.Version < version.AskedFiles
	if mayBeOlder && len(s.view.Groups) == 0 && s.marks.recollected.TryReset(msg.RecollectionInterval, s.now) {
		s.sendAbridged(s.view.Cluster, s.view.RevokedKeys, s.Store()...)
	}
}

// sendAbridged sends a store's members each Recollection in a size that release 0.4.0 reads. As the store revokes some keys,
// the next get their turn.
func (s *Server) sendAbridged(its ids.ClusterID, listed view.KeyList, members ...ids.Address) {
	for _, m := range s.otherMemories(its) {
		r := m.recollection()
		r.Abridged, r.RevokedKeys = true, lastToExpire(slices.DeleteFunc(slices.Clone(m.RevokedKeys), listed.Has), msg.MaxAbridgedKeys)
		message := &msg.Message{Cluster: its, Recollection: r}
		for _, to := range members {
			s.Outbox.Send(to, message)
		}
	}
}

// tellOtherStore sends what the server remembers to a member of another cluster, which may have taken the place of its own.
func (s *Server) tellOtherStore(to ids.Address, its ids.ClusterID) {
	if its != 0 && s.memory.Cluster != 0 && its != s.memory.Cluster {
		s.sendAbridged(its, view.KeyList{}, to)
	}
}

// recollection leaves out the keys.
func (m Memory) recollection() *msg.Recollection {
	for _, a := range m.Advanced {
		m.Offset = max(m.Offset, a.Offset) // It may only have been announced when the file was saved.
	}
	r := &msg.Recollection{Cluster: m.Cluster, Limit: m.Mark.Limit, Offset: m.Offset, LeastOffset: m.LeastOffset, Advanced: m.Advanced}
	if m.Descent != nil {
		r.Cells, r.Line = m.Descent.Cells, m.Descent.Line
	}
	return r
}
