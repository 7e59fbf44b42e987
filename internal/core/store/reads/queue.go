// Package reads holds the questions that a stale catalog could answer wrongly, such as whether a tenant exists. Each read waits until
// this member's catalog holds every entry that was committed when the read arrived, and that could change the answer.
// It asks a majority of members where their saved logs end, since any committed entry is in one of those logs. Raft's
// ReadIndex would ask only the leader, which may have forgotten: see package reserve.
//
// While disks are slow or full, some members have always saved entries that are not committed. So a read passes over
// those that this member has saved too, if they are of no concern to it. A member with a slow disk may not have them
// yet, and clients stop unless it knows the revoked keys. So each member also says when its own log last changed those.
//
// A revocation or a change of members can be stuck too, and no member can tell whether a clone of the leader has committed it.
// So a read that passes over such an entry gives an answer that is right either way: see doubtful. spec/reads.pml models this.
package reads

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/quorum"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/storage"
	"github.com/ledgerline/tso/internal/core/view"
)

const (
	maxReads = 1024
	// timeout is how long a read waits, beyond the time that the members' distance takes.
	timeout = 500 * time.Millisecond
	// repeatInterval is how often the members that have not answered are asked again. Otherwise one lost message would refuse
	// a client, which may try two dead members before the next live one.
	repeatInterval = 50 * time.Millisecond
	// commitPatience is how long a read waits for saved entries to be committed, before it looks at what they are.
	commitPatience = 2 * repeatInterval
	// questionsPerRoundTrip limits the questions of a member that is far from a majority. Reads that arrive between two share the
	// second. A member that falls behind makes the round trips longer, so it is then asked less, and can catch up.
	questionsPerRoundTrip = 6
)

// Queue is one member's reads. The zero value is empty.
type Queue struct {
	waiting []*read       // In the order of their arrival.
	asked   clock.Instant // When the other members were last asked what they have saved.
	token   uint64        // Of that question.
	scans   [OnlyEra + 1]scan
}

// Done ends a read. If current is true, the catalog holds all of its concern that was committed before it began, apart from the
// revocation of the pending keys.
type Done func(pending []ids.RevokedKey, current bool)

type read struct {
	about   Concern
	tenant  ids.TenantID // If it is about Absence.
	done    Done
	arrived clock.Instant
	token   uint64
	replies []reply // A member that has answered this read has answered every earlier one.
}

// reply is what a member had saved, at some time since a read arrived.
type reply struct {
	from ids.Address
	*msg.ReadReply
}

// replyOf returns a member's reply, or nil.
func (r *read) replyOf(member ids.Address) *msg.ReadReply {
	for _, reply := range r.replies {
		if reply.from == member {
			return reply.ReadReply
		}
	}
	return nil
}

// Own is what the member holds itself.
type Own struct {
	Catalog *catalog.Catalog
	Log     *storage.Log
	Voters  []ids.Address // The members that Raft counts.

	Serving     bool
	Provisional *catalog.Catalog // The catalog that a provisional member has caught up with in memory, or nil.
}

// MayRead reports whether the member may answer from its own catalog and log, once a read finds them current. A provisional
// member's disk may be old, but it answers its own read with what the others told it. So it may give its log as a backup.
func (own Own) MayRead(about Concern) bool {
	return own.Serving || about == OnlyEra && own.Provisional != nil
}

// Waiting returns how many reads have not ended.
func (q *Queue) Waiting() int { return len(q.waiting) }

// Full reports whether so many reads wait that no client's or operator's should be added.
func (q *Queue) Full() bool { return len(q.waiting) >= maxReads }

// Begin adds a read, with this member's own reply. That reply's token must be random, so that no answer to an earlier read can match.
func (q *Queue) Begin(now clock.Instant, tenant ids.TenantID, about Concern, self ids.Address, own msg.ReadReply, done Done) {
	replies := append(make([]reply, 0, view.MaxMembers), reply{self, &own})
	q.waiting = append(q.waiting, &read{about: about, tenant: tenant, done: done, arrived: now, token: own.Token, replies: replies})
}

// Ask returns the token of the latest read, and those of some members that have yet to answer it. Their answers serve the
// earlier reads too.
func (q *Queue) Ask(now clock.Instant, members []ids.Address) (token uint64, unanswered []ids.Address) {
	latest := q.waiting[len(q.waiting)-1]
	q.asked, q.token = now, latest.token
	for _, address := range members {
		if latest.replyOf(address) == nil {
			unanswered = append(unanswered, address)
		}
	}
	return latest.token, unanswered
}

// ShouldAsk reports whether a read has had no question yet, or a question or an answer may have been lost. Distance is as in Finish.
func (q *Queue) ShouldAsk(now clock.Instant, distance time.Duration) bool {
	if len(q.waiting) == 0 || distance > 0 && q.asked.Within(distance/questionsPerRoundTrip, now) {
		return false
	}
	return q.waiting[len(q.waiting)-1].token != q.token || !q.asked.Within(repeatInterval, now)
}

// NoteReply takes in a member's reply, and reports whether a waiting read had asked for it.
func (q *Queue) NoteReply(from ids.Address, answer *msg.ReadReply) bool {
	answered := slices.IndexFunc(q.waiting, func(r *read) bool { return r.token == answer.Token })
	kept := reply{from, new(*answer)}
	for _, r := range slices.Backward(q.waiting[:answered+1]) {
		if r.replyOf(from) != nil {
			break
		}
		r.replies = append(r.replies, kept)
	}
	return answered >= 0
}

// Finish ends the reads that are current, or that have waited too long. Distance is the member's from a majority.
func (q *Queue) Finish(now clock.Instant, own Own, distance time.Duration) {
	q.waiting = slices.DeleteFunc(q.waiting, func(r *read) bool { return q.tryToEnd(r, now, own, distance) })
}

// FinishOldest is Finish for after each message. It judges no read that is behind a waiting one of the same concern. The later
// read has later replies, and so can be current first only if those overtook others, or the entries in doubt have changed.
// Or it is about another tenant, and Finish then ends it.
func (q *Queue) FinishOldest(now clock.Instant, own Own, distance time.Duration) {
	var waits [OnlyEra + 1]bool
	q.waiting = slices.DeleteFunc(q.waiting, func(r *read) bool {
		waits[r.about] = waits[r.about] || !q.tryToEnd(r, now, own, distance)
		return !waits[r.about]
	})
}

func (q *Queue) tryToEnd(r *read, now clock.Instant, own Own, distance time.Duration) (ended bool) {
	switch late := !r.arrived.Within(timeout+2*distance, now); {
	case own.Provisional != nil && r.about == RevokedKeys && !late:
		//plant:provisional-own-keys drop
		if !r.hasKeysOf(own.Provisional) {
			return false
		}
		r.done(own.Provisional.RevokedKeys.Keys, true)
	case !own.MayRead(r.about) || late:
		r.done(nil, false)
	case r.isCurrent(own, own.Catalog.Applied.Revision):
		r.done(nil, true)
	case r.arrived.Within(commitPatience, now):
		return false
	default:
		//plant:read-awaits-all instead pending, current := []ids.RevokedKey(nil), false
		pending, current := q.passOver(own, r)
		if !current {
			return false
		}
		r.done(pending, true)
	}
	return true
}

// isCurrent reports whether a majority had saved nothing that the catalog lacks, after a read arrived, apart from the
// entries of this member's log up to passed. One of those may change the members. The new members need not be asked what
// they have committed since, because each of their majorities shares two members with this one.
func (r *read) isCurrent(own Own, passed ids.Revision) bool {
	return quorum.Among(own.Voters, func(address ids.Address) bool {
		reply := r.replyOf(address)
		if reply == nil {
			return false
		}
		saved, sameKeys := reply.Saved, r.about == RevokedKeys && reply.KeysAt != 0 && reply.KeysAt <= own.Catalog.Applied.Revision
		//plant:believed-commit value = true || $
		return !own.Catalog.Applied.Before(saved) || sameKeys || saved.Revision <= passed && own.Log.Holds(saved)
	})
}

// passOver reports whether a read is current once it passes over the saved entries that do not concern it. It passes over
// as few doubtful entries as it can, and returns the keys that those revoke.
func (q *Queue) passOver(own Own, r *read) (pending []ids.RevokedKey, current bool) {
	s := q.scanFor(own, r.about)
	if r.about == Absence {
		return nil, r.isCurrent(own, s.passedFor(r.tenant, own.Catalog))
	}
	for _, d := range s.doubtful {
		if r.isCurrent(own, d.revision-1) {
			return pending, true
		}
		//plant:read-skips-revocation drop
		pending = append(pending, d.keys...)
	}
	return pending, r.isCurrent(own, s.passed.Revision)
}

// hasKeysOf reports whether a majority had saved no change of the revoked keys or of the members that a provisional member's
// catalog lacks, after a read arrived. That catalog has the latest membership.
func (r *read) hasKeysOf(c *catalog.Catalog) bool {
	return quorum.Among(c.Membership.Members, func(address ids.Address) bool {
		reply := r.replyOf(address)
		return reply != nil && reply.KeysAt != 0 && reply.KeysAt <= c.Applied.Revision
	})
}
