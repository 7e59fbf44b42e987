package store

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/quorum"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/store/storage"
)

const (
	maxReads    = 1024
	readTimeout = 500 * time.Millisecond
	// commitPatience is how long a read waits for saved entries to be committed, before it looks at what they are.
	commitPatience = 2 * peers.HeartbeatInterval
	// maxScannedBytes is the size of the largest entry that is decoded for a read while there are no groups. Only then can an
	// entry hold a whole backup, and no tenant waits for the read.
	maxScannedBytes = 1 << 20
)

// reads are questions that a stale catalog could answer wrongly, such as whether a tenant exists. Each read waits until
// this member's catalog holds every entry that was committed when the read arrived, and that could change the answer.
// It asks a majority of members where their saved logs end, since any committed entry is in one of those logs. Raft's
// ReadIndex would ask only the leader, which may have forgotten: see clones.go.
//
// While disks are slow or full, some members have always saved entries that are not committed. So a read passes over
// those that this member has saved too, if they are of no concern to it. A member with a slow disk may not have them
// yet, and clients stop unless it knows the revoked keys. So each member also says when its own log last changed those.
//
// A revocation or a change of members can be stuck too, and no member can tell whether a clone of the leader has committed it.
// So a read that passes over such an entry gives an answer that is right either way: see doubtful. spec/reads.pml models this.
type reads struct {
	waiting []*read       // In the order of their arrival.
	asked   clock.Instant // When the other members were last asked what they have saved.
	led     clock.Instant // When this member last knew of a leader.
	scans   [onlyEra + 1]scan
}

type read struct {
	concern concern
	done    func(pending []ids.RevokedKey, current bool)
	arrived clock.Instant
	token   uint64
	replies map[ids.Address]msg.ReadReply // What each member had saved, at some time since the read arrived.
}

// concern is the part of the catalog that a read is about.
type concern int

const (
	wholeCatalog concern = iota // All but the ceilings, and the events that change nothing.
	revokedKeys
	onlyEra // Whether the store has restarted. Every read depends on that.
)

// affectedBy reports whether a read must wait for a command.
func (c concern) affectedBy(cmd *catalog.Command) bool {
	switch {
	case cmd.Restart != nil:
		return true
	case c == revokedKeys:
		return cmd.RestoresRevokedKeys()
	}
	return c == wholeCatalog && !cmd.Routine()
}

// scan is how far the saved log has been searched for an entry of some concern, so that none is decoded twice.
type scan struct {
	passed   ids.Position // No unapplied entry up to here is of concern.
	found    ids.Position // The last entry that was.
	doubtful []doubtful   // Of the unapplied entries up to passed, in order.
}

// doubtful is a saved entry that a read may pass over only by allowing for its having been committed.
type doubtful struct {
	revision ids.Revision
	keys     []ids.RevokedKey // That it revokes. The read counts them as revoked, as an operator has asked.
}

// ConfirmRevokedKeys calls done, during this event or a later one. If current is true, then every key whose
// revocation was committed before this call is in the catalog or in pending. The caller must refuse both.
func (m *Member) ConfirmRevokedKeys(now clock.Instant, done func(pending []ids.RevokedKey, current bool)) {
	m.begin(now)
	if !m.serving() && !m.isProvisional() {
		done(nil, false)
		return
	}
	m.beginRead(&read{concern: revokedKeys, done: done})
	m.settle()
}

// mayRead reports whether this member may answer from its own catalog and log, once a read finds them current. A provisional
// member's disk may be old, but it answers its own read with what the others told it. So it may give its log as a backup.
func (m *Member) mayRead(about concern) bool {
	return m.serving() || about == onlyEra && m.isProvisional()
}

// read calls done once the catalog is current, or once it has waited too long for that.
func (m *Member) read(about concern, done func(current bool)) {
	m.beginRead(&read{concern: about, done: func(_ []ids.RevokedKey, current bool) { done(current) }})
}

func (m *Member) beginRead(r *read) {
	r.arrived, r.token = m.now, m.config.Rand.Uint64()|1 // Random, so that no answer to an earlier read can match.
	r.replies = map[ids.Address]msg.ReadReply{m.peers.Self.Address: m.readReply(r.token)}
	m.reads.waiting = append(m.reads.waiting, r)
	m.askWhatIsSaved()
}

// askWhatIsSaved asks the members that have not yet answered the latest read. Their answers serve the earlier reads too.
func (m *Member) askWhatIsSaved() {
	m.reads.asked = m.now
	latest := m.reads.waiting[len(m.reads.waiting)-1]
	for _, address := range m.servedCatalog().Membership.Followers() { // A doubtful entry may make a newcomer a member.
		if _, answered := latest.replies[address]; !answered {
			m.sendPeer(m.peers.At(address), &msg.Message{Read: latest.token})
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
	if len(m.reads.waiting) > 0 && !m.reads.asked.Within(peers.HeartbeatInterval, m.now) {
		m.askWhatIsSaved()
	}
}

func (m *Member) readReply(token uint64) msg.ReadReply {
	if m.isProvisional() {
		reply := m.start.provisional.learned
		reply.Token = token
		return reply
	}
	reply := msg.ReadReply{Token: token, Saved: m.log.LastSaved(), Applied: m.catalog.Applied}
	if s := m.scanFor(revokedKeys); !s.passed.Before(reply.Saved) && len(s.doubtful) == 0 {
		reply.KeysAt = max(m.catalog.RevokedKeys.Revision, m.catalog.Membership.Updated.Revision)
	}
	return reply
}

func (m *Member) handleReadReply(p *peers.Peer, reply *msg.ReadReply) {
	answered := slices.IndexFunc(m.reads.waiting, func(r *read) bool { return r.token == reply.Token })
	if answered < 0 || ids.EraOf(reply.Saved.Term) != m.servedCatalog().Era {
		return
	}
	if m.leadsWithout(reply.Saved) {
		m.startAfresh("another member has saved an entry that this leader did not write")
	}
	for _, r := range m.reads.waiting[:answered+1] {
		if _, known := r.replies[p.Address]; !known {
			r.replies[p.Address] = *reply
		}
	}
	m.finishReads()
}

// scanFor searches the unapplied entries, up to the first that is of some concern.
func (m *Member) scanFor(c concern) scan {
	s, applied := &m.reads.scans[c], m.catalog.Applied
	if !m.log.Holds(applied) || c == wholeCatalog && len(m.catalog.Transfers) > 0 { // Any entry can end a transfer.
		return scan{passed: applied}
	}
	if s.passed.Revision < applied.Revision || !m.log.Holds(s.passed) {
		s.passed, s.doubtful = applied, nil
	}
	s.doubtful = slices.DeleteFunc(s.doubtful, func(d doubtful) bool { return d.revision <= applied.Revision })
	for last := m.log.LastSaved(); s.passed.Revision < last.Revision; {
		e := m.log.Entry(s.passed.Revision + 1)
		if storage.PositionOf(e) == s.found || len(e.Data) > maxScannedBytes && len(m.catalog.Groups) == 0 {
			break
		}
		command, err := storage.CommandOf(e)
		if err != nil || c.affectedBy(command) {
			s.found = storage.PositionOf(e)
			break
		}
		if next := command.Membership; next != nil && m.catalog.Membership.Since.Before(next.Since) {
			break // It follows a change that is not applied here, so its members may be two changes from the catalog's.
		}
		s.pass(storage.PositionOf(e), command)
	}
	return *s
}

func (s *scan) pass(entry ids.Position, command *catalog.Command) {
	s.passed = entry
	if command.Membership != nil {
		s.doubtful = append(s.doubtful, doubtful{revision: entry.Revision})
	} else if keys := command.KeysToRevoke(); len(keys) > 0 {
		s.doubtful = append(s.doubtful, doubtful{revision: entry.Revision, keys: keys})
	}
}

// isCurrent reports whether a majority had saved nothing that the catalog lacks, after a read arrived, apart from the
// entries of this member's log up to passed. One of those may change the members. The new members need not be asked what
// they have committed since, because each of their majorities shares two members with this one.
func (m *Member) isCurrent(r *read, passed ids.Revision) bool {
	return quorum.Among(m.voters(), func(address ids.Address) bool {
		reply, known := r.replies[address]
		saved, sameKeys := reply.Saved, r.concern == revokedKeys && reply.KeysAt != 0 && reply.KeysAt <= m.catalog.Applied.Revision
		return known && (!m.catalog.Applied.Before(saved) || sameKeys || saved.Revision <= passed && m.log.Holds(saved))
	})
}

// passOver reports whether a read is current once it passes over the saved entries that do not concern it. It passes over
// as few doubtful entries as it can, and returns the keys that those revoke.
func (m *Member) passOver(r *read) (pending []ids.RevokedKey, current bool) {
	s := m.scanFor(r.concern)
	for _, d := range s.doubtful {
		if m.isCurrent(r, d.revision-1) {
			return pending, true
		}
		pending = append(pending, d.keys...)
	}
	return pending, m.isCurrent(r, s.passed.Revision)
}

func (m *Member) finishReads() {
	m.reads.waiting = slices.DeleteFunc(m.reads.waiting, func(r *read) bool {
		switch late := !r.arrived.Within(readTimeout+2*m.peers.Distance(), m.now); {
		case m.isProvisional() && r.concern == revokedKeys && !late:
			if !m.hasProvisionalKeys(r) {
				return false
			}
			r.done(m.servedCatalog().RevokedKeys.Keys, true)
		case !m.mayRead(r.concern) || late:
			r.done(nil, false)
		case m.isCurrent(r, m.catalog.Applied.Revision):
			r.done(nil, true)
		case r.arrived.Within(commitPatience, m.now):
			return false
		default:
			pending, current := m.passOver(r)
			if !current {
				return false
			}
			r.done(pending, true)
		}
		return true
	})
}
