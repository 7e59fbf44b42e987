// Package reserve keeps two clones of a leader from writing different entries at one place in the log.
//
// A member's machine may be restored from a snapshot of its memory, and the original may still run. Such a clone cannot tell
// that it is one. Any two majorities share a second member, which outvotes whatever the clone has forgotten as
// a voter. But Raft also takes a term and an index to name one entry, and two clones of a leader would write two. So:
//
//   - A leader appends an entry only once a majority has reserved its place for it. A member reserves no place for two
//     entries, so of two clones that differ, only one can go on. The other's entry never reaches any log.
//   - A new leader's first entry is empty, and its place follows from the leader's log. So a member votes only once in a
//     term, even for the same candidate, and the vote counts only for a candidate with the log that it was given for.
//   - Nobody takes a leader's word for what is committed: see package reads.
//   - A member that finds that it has forgotten something starts afresh, and joins again.
//
// This package has the first rule, and package replica the second and the last.
//
// Reservations are not saved. A member that starts again has joined before it reserves anything, so its log holds its
// nonce. Whatever it had reserved is then either before the nonce, or has lost its place. spec/leaders.pml models these rules.
package reserve

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/quorum"
	"github.com/ledgerline/tso/internal/core/msg"
)

const (
	// MaxBytes bounds the size of the entries that wait for their places.
	MaxBytes = 16 << 20
	// maxUnreserved bounds the entries that wait for their places. Beyond it, proposals are dropped.
	maxUnreserved = 4096
	// overlap is how many of those entries a new one's request names, in case it overtakes their requests.
	overlap = 16
)

// Queue is the entries that a leader has proposed, and not yet appended to its log. A new leader starts with the zero value.
type Queue struct {
	places []msg.Reservation
	data   [][]byte // Of each place.
	bytes  int

	latest   msg.Reservation              // Of the last entry proposed, appended or not. Zero before the first.
	reserved map[ids.Address]ids.Revision // How far each other member has reserved these places.
}

// Len returns how many entries wait.
func (q *Queue) Len() int { return len(q.places) }

// Add gives an entry the next place, and returns the request to send, or nil if there is no room to wait. Last is where the
// leader's log ends.
func (q *Queue) Add(data []byte, last ids.Position) *msg.Reserve {
	if len(q.places) >= maxUnreserved || q.bytes > 0 && q.bytes+len(data) > MaxBytes {
		return nil
	}
	if q.reserved == nil {
		q.latest.Entry, q.reserved = last, map[ids.Address]ids.Revision{}
	}
	hash := sha256.New()
	hash.Write(binary.BigEndian.AppendUint64(nil, q.latest.Digest))
	//plant:original-reservation drop
	hash.Write(data)
	q.latest.Digest = binary.BigEndian.Uint64(hash.Sum(nil))
	q.latest.Entry.Revision++
	q.places, q.data, q.bytes = append(q.places, q.latest), append(q.data, data), q.bytes+len(data)
	return q.request(q.places[max(len(q.places)-overlap, 0):])
}

// Repeat returns a request for every place that is waited for.
func (q *Queue) Repeat() *msg.Reserve { return q.request(q.places) }

func (q *Queue) request(places []msg.Reservation) *msg.Reserve {
	return &msg.Reserve{Appended: q.latest.Entry.Revision - ids.Revision(len(q.places)), Places: slices.Clone(places)}
}

// Awaits reports whether a member has yet to reserve the latest place.
func (q *Queue) Awaits(member ids.Address) bool { return q.reserved[member] < q.latest.Entry.Revision }

// Note takes in the last place that a member has reserved, which lies beyond the leader's log. It reports whether this leader
// asked for that. If not, a clone of it did.
func (q *Queue) Note(member ids.Address, held msg.Reservation) (own bool) {
	if !slices.Contains(q.places, held) {
		return false
	}
	q.reserved[member] = max(q.reserved[member], held.Entry.Revision)
	return true
}

// Next returns the first entry, if a majority of the voters has reserved its place. The leader counts as having done so.
func (q *Queue) Next(voters []ids.Address, leader ids.Address) (data []byte, reserved bool) {
	if len(q.places) == 0 {
		return nil, false
	}
	has := func(voter ids.Address) bool {
		return voter == leader || q.reserved[voter] >= q.places[0].Entry.Revision
	}
	//plant:unreserved-append value2 = true
	return q.data[0], quorum.Among(voters, has)
}

// Appended drops the first entry, which is now in the log.
func (q *Queue) Appended() {
	q.bytes -= len(q.data[0])
	q.data[0] = nil
	q.places, q.data = q.places[1:], q.data[1:]
}

// Promise is the last place that a member has reserved since it started.
type Promise struct{ held msg.Reservation }

// Reserve reserves a request's places, unless another clone of the leader may still use one of them. The request must name some
// place, in the member's term. Last is where the member's log ends. Reserve returns the last place that is reserved or filled.
func (p *Promise) Reserve(request *msg.Reserve, last ids.Position) msg.Reservation {
	asked, held := request.Places[len(request.Places)-1], p.held
	if held.Entry.Before(last) {
		held = msg.Reservation{Entry: last}
	}
	appended := ids.Position{Term: asked.Entry.Term, Revision: request.Appended}
	//plant:place-given-twice cond = true
	if !appended.Before(held.Entry) || slices.Contains(request.Places, held) {
		p.held, held = asked, asked
	}
	return held
}
