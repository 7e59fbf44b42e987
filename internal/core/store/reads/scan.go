package reads

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/storage"
)

// maxScannedBytes is the size of the largest entry that is decoded for a read while there are no groups. Only then can an
// entry hold a whole backup, and no tenant waits for the read.
const maxScannedBytes = 1 << 20

// Concern is the part of the catalog that a read is about.
type Concern int

// The concerns.
const (
	WholeCatalog Concern = iota // All but the ceilings, and the events that change nothing.
	Ceilings                    // And so every entry.
	Absence                     // Whether one tenant is absent, and where it has gone.
	RevokedKeys
	OnlyEra // Whether the store has restarted. Every read depends on that.
)

// affectedBy reports whether a read must wait for a command.
func (c Concern) affectedBy(cmd *catalog.Command) bool {
	switch {
	//plant:read-skips-raises drop term2
	case cmd.Restart != nil || c == Ceilings:
		return true
	case c == RevokedKeys:
		return cmd.RestoresRevokedKeys()
	case c == Absence:
		_, unlisted := cmd.Creates()
		return unlisted
	}
	//plant:read-skips-command value = false
	return c == WholeCatalog && !cmd.Routine()
}

// scan is how far the saved log has been searched for an entry of some concern, so that none is decoded twice.
type scan struct {
	passed   ids.Position // No unapplied entry up to here is of concern.
	found    ids.Position // The last entry that was.
	doubtful []doubtful   // Of the unapplied entries up to passed, in order.
	creating []creating   // Likewise, if the concern is Absence.
}

// creating is a saved entry that concerns only the reads about some tenants.
type creating struct {
	revision ids.Revision
	tenants  []ids.TenantID // In order.
}

// passedFor returns how far a read about a tenant's absence may pass over the log.
func (s *scan) passedFor(tenant ids.TenantID, c *catalog.Catalog) ids.Revision {
	//plant:read-skips-queued-creation cond = false
	if c.IsCreating(tenant) {
		return c.Applied.Revision
	}
	for _, entry := range s.creating {
		_, listed := slices.BinarySearch(entry.tenants, tenant)
		//plant:read-skips-creation cond = false && $
		if listed {
			return entry.revision - 1
		}
	}
	return s.passed.Revision
}

// doubtful is a saved entry that a read may pass over only by allowing for its having been committed.
type doubtful struct {
	revision ids.Revision
	keys     []ids.RevokedKey // That it revokes. The read counts them as revoked, as an operator has asked.
}

// scanFor searches the unapplied entries, up to the first that is of some concern.
func (q *Queue) scanFor(own Own, c Concern) scan {
	s, applied := &q.scans[c], own.Catalog.Applied
	if !own.Log.Holds(applied) || c == WholeCatalog && len(own.Catalog.Transfers) > 0 { // Any entry can end a transfer.
		return scan{passed: applied}
	}
	if s.passed.Revision < applied.Revision || !own.Log.Holds(s.passed) {
		s.passed, s.doubtful, s.creating = applied, nil, nil
	}
	s.doubtful = slices.DeleteFunc(s.doubtful, func(d doubtful) bool { return d.revision <= applied.Revision })
	s.creating = slices.DeleteFunc(s.creating, func(e creating) bool { return e.revision <= applied.Revision })
	for last := own.Log.LastSaved(); s.passed.Revision < last.Revision; {
		e := own.Log.Entry(s.passed.Revision + 1)
		if storage.PositionOf(e) == s.found || len(e.Data) > maxScannedBytes && len(own.Catalog.Groups) == 0 {
			break
		}
		command, err := storage.CommandOf(e)
		if err != nil || c.affectedBy(command) {
			s.found = storage.PositionOf(e)
			break
		}
		if next := command.Membership; next != nil && own.Catalog.Membership.Since.Before(next.Since) {
			break // It follows a change that is not applied here, so its members may be two changes from the catalog's.
		}
		s.pass(storage.PositionOf(e), command, c)
	}
	return *s
}

func (s *scan) pass(entry ids.Position, command *catalog.Command, c Concern) {
	s.passed = entry
	if c == Absence {
		tenants, _ := command.Creates()
		if len(tenants) > 0 {
			s.creating = append(s.creating, creating{entry.Revision, tenants})
		}
	}
	if command.Membership != nil {
		s.doubtful = append(s.doubtful, doubtful{revision: entry.Revision})
	} else if keys := command.KeysToRevoke(); len(keys) > 0 {
		s.doubtful = append(s.doubtful, doubtful{revision: entry.Revision, keys: keys})
	}
}

// InDoubt reports whether the log holds an unapplied entry that changes the members or revokes keys.
func (q *Queue) InDoubt(own Own) bool { return len(q.scanFor(own, OnlyEra).doubtful) > 0 }

// Reply returns this member's answer to a read, its own or another's.
func (q *Queue) Reply(own Own, token uint64) msg.ReadReply {
	reply := msg.ReadReply{Token: token, Saved: own.Log.LastSaved(), Applied: own.Catalog.Applied}
	if s := q.scanFor(own, RevokedKeys); !s.passed.Before(reply.Saved) && len(s.doubtful) == 0 {
		reply.KeysAt = max(own.Catalog.RevokedKeys.Revision, own.Catalog.Membership.Updated.Revision)
	}
	return reply
}
