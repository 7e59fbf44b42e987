package store

import (
	"math"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
)

const (
	maxReads    = 1024
	readTimeout = 500 * time.Millisecond
	// commitPatience is how long a read waits for saved entries to be committed, before it looks at what they are.
	commitPatience = 2 * heartbeatInterval
	// maxScannedBytes is the size of the largest entry that is decoded for a read. A larger one is taken to concern it.
	maxScannedBytes = 1 << 20
)

// reads are questions that a stale catalog could answer wrongly, such as whether a tenant exists. Each read waits until
// this member's catalog holds every entry that was committed when the read arrived, and that could change the answer.
// It asks a majority of members where their saved logs end, since any committed entry is in one of those logs. Raft's
// ReadIndex would ask only the leader, which may have forgotten: see copies.go.
//
// While disks are slow or full, some members have always saved entries that are not committed. So a read passes over
// those that this member has saved too, if they are of no concern to it. A member with a slow disk may not have them
// yet, and clients stop unless it knows the revoked keys. So each member also says when its own log last changed those.
type reads struct {
	waiting []*read       // In the order of their arrival.
	asked   clock.Instant // When the other members were last asked what they have saved.
	led     clock.Instant // When this member last knew of a leader.
	scans   [onlyVoters + 1]scan
}

type read struct {
	concern concern
	done    func(current bool)
	arrived clock.Instant
	token   uint64
	replies map[ids.Address]msg.ReadReply // What each member had saved, at some time since the read arrived.
}

// concern is the part of the catalog that a read is about.
type concern int

const (
	wholeCatalog concern = iota // All but the ceilings, and the events that change nothing.
	revokedKeys
	onlyVoters // Which members there are. Every read depends on that, since it counts a majority of them.
)

// affectedBy reports whether a command can change the answer to a read.
func (c concern) affectedBy(cmd *catalog.Command) bool {
	switch {
	case cmd.Restart != nil || cmd.Membership != nil:
		return true
	case c == revokedKeys:
		return cmd.MayRevokeKeys()
	}
	return c == wholeCatalog && !cmd.Routine()
}

// scan is how far the saved log has been searched for an entry of some concern, so that none is decoded twice.
type scan struct {
	passed ids.Position // No unapplied entry up to here is of concern.
	found  ids.Position // The last entry that was.
}

// ConfirmRevokedKeys calls done, during this event or a later one. It passes true if the catalog then holds every
// revocation that was committed before this call.
func (m *Member) ConfirmRevokedKeys(now clock.Instant, done func(current bool)) {
	m.now = now
	if !m.serving() {
		done(false)
		return
	}
	m.read(revokedKeys, done)
	m.settle()
}

// read calls done once the catalog is current, or once it has waited too long for that.
func (m *Member) read(about concern, done func(current bool)) {
	token := m.config.Rand.Uint64() | 1 // Random, so that no answer to an earlier read can match.
	replies := map[ids.Address]msg.ReadReply{m.self.address: m.readReply(token)}
	m.reads.waiting = append(m.reads.waiting, &read{concern: about, done: done, arrived: m.now, token: token, replies: replies})
	m.askWhatIsSaved()
}

// askWhatIsSaved asks the members that have not yet answered the latest read. Their answers serve the earlier reads too.
func (m *Member) askWhatIsSaved() {
	m.reads.asked = m.now
	latest := m.reads.waiting[len(m.reads.waiting)-1]
	for _, address := range m.voters() {
		if _, answered := latest.replies[address]; !answered {
			m.sendPeer(m.peerAt(address), &msg.Message{Read: latest.token})
		}
	}
}

// tickReads ends the reads that have waited too long, and repeats the question for the others. Otherwise one lost
// message would refuse a client, which may try two dead members before the next live one.
func (m *Member) tickReads() {
	if m.role.leader != nil {
		m.reads.led = m.now
	}
	m.finishReads()
	if len(m.reads.waiting) > 0 && !m.reads.asked.Within(heartbeatInterval, m.now) {
		m.askWhatIsSaved()
	}
}

func (m *Member) readReply(token uint64) msg.ReadReply {
	reply := msg.ReadReply{Token: token, Saved: m.log.lastSaved()}
	if !m.scanFor(revokedKeys).Before(reply.Saved) {
		reply.KeysAt = max(m.catalog.RevokedKeys.Revision, m.catalog.Membership.Updated.Revision)
	}
	return reply
}

func (m *Member) handleReadReply(p *peer, reply *msg.ReadReply) {
	answered := slices.IndexFunc(m.reads.waiting, func(r *read) bool { return r.token == reply.Token })
	if answered < 0 || ids.EraOf(reply.Saved.Term) != m.catalog.Era {
		return
	}
	if m.leadsWithout(reply.Saved) {
		m.startAfresh("another member has saved an entry that this leader did not write")
	}
	for _, r := range m.reads.waiting[:answered+1] {
		if _, known := r.replies[p.address]; !known {
			r.replies[p.address] = *reply
		}
	}
	m.finishReads()
}

// scanFor searches the unapplied entries, and returns the last up to which none is of some concern.
func (m *Member) scanFor(c concern) ids.Position {
	s, applied := &m.reads.scans[c], m.catalog.Applied
	if !m.log.holds(applied) || c == wholeCatalog && len(m.catalog.Transfers) > 0 { // Any entry can end a transfer.
		return applied
	}
	if s.passed.Revision < applied.Revision || !m.log.holds(s.passed) {
		s.passed = applied
	}
	for last := m.log.lastSaved(); s.passed.Revision < last.Revision; {
		next := uint64(s.passed.Revision) + 1
		e := assert.Must(m.log.storage.Entries(next, next+1, math.MaxUint64))[0]
		if positionOf(e) == s.found || len(e.Data) > maxScannedBytes {
			break
		}
		if command, err := commandOf(e); err != nil || c.affectedBy(command) {
			s.found = positionOf(e)
			break
		}
		s.passed = positionOf(e)
	}
	return s.passed
}

// isCurrent reports whether a majority had saved nothing that the catalog lacks, after a read arrived, apart from the
// entries of this member's log up to passed.
func (m *Member) isCurrent(r *read, passed ids.Position) bool {
	voters, matched := m.voters(), 0
	for _, address := range voters {
		reply, known := r.replies[address]
		saved, sameKeys := reply.Saved, r.concern == revokedKeys && reply.KeysAt != 0 && reply.KeysAt <= m.catalog.Applied.Revision
		if known && (!m.catalog.Applied.Before(saved) || sameKeys || saved.Revision <= passed.Revision && m.log.holds(saved)) {
			matched++
		}
	}
	return matched >= lease.Majority(len(voters))
}

func (m *Member) finishReads() {
	m.reads.waiting = slices.DeleteFunc(m.reads.waiting, func(r *read) bool {
		switch {
		case !m.serving() || !r.arrived.Within(readTimeout+2*m.distance(), m.now):
			r.done(false)
		case m.isCurrent(r, m.catalog.Applied):
			r.done(true)
		case !r.arrived.Within(commitPatience, m.now) && m.isCurrent(r, m.scanFor(r.concern)):
			r.done(true)
		default:
			return false
		}
		return true
	})
}
