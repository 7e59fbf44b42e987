package store

import (
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/store/reads"
)

// ConfirmRevokedKeys calls done, during this event or a later one. If current is true, then every key whose
// revocation was committed before this call is in the catalog or in pending. The caller must refuse both.
func (m *Member) ConfirmRevokedKeys(now clock.Instant, done func(pending []ids.RevokedKey, current bool)) {
	m.begin(now)
	if !m.serving() && !m.isProvisional() {
		done(nil, false)
		return
	}
	m.beginRead(reads.RevokedKeys, done)
	m.settle()
}

// own returns what a read must know of this member.
func (m *Member) own() reads.Own {
	own := reads.Own{Catalog: m.catalog, Log: &m.log, Voters: m.voters(), Serving: m.serving()}
	if m.isProvisional() {
		own.Provisional = m.start.provisional.catalog
	}
	return own
}

// read calls done once the catalog is current, or once it has waited too long for that.
func (m *Member) read(about reads.Concern, done func(current bool)) {
	m.beginRead(about, func(_ []ids.RevokedKey, current bool) { done(current) })
}

func (m *Member) beginRead(about reads.Concern, done reads.Done) {
	m.reads.Begin(m.now, about, m.config.Self, m.readReply(m.config.Rand.Uint64()|1), done)
	m.askWhatIsSaved()
}

func (m *Member) askWhatIsSaved() {
	token, unanswered := m.reads.Ask(m.now, m.servedCatalog().Membership.Followers()) // A doubtful entry may make a newcomer a member.
	for _, address := range unanswered {
		m.sendPeer(m.peers.At(address), &msg.Message{Read: token})
	}
}

// tickReads ends the reads that have waited too long, and repeats the question for the others.
func (m *Member) tickReads() {
	if m.role.leader != nil {
		m.led = m.now
	}
	m.finishReads()
	if m.reads.ShouldAskAgain(m.now) {
		m.askWhatIsSaved()
	}
}

func (m *Member) readReply(token uint64) msg.ReadReply {
	if m.isProvisional() {
		reply := m.start.provisional.learned
		reply.Token = token
		return reply
	}
	return m.reads.Reply(m.own(), token)
}

func (m *Member) handleReadReply(p *peers.Peer, reply *msg.ReadReply) {
	if ids.EraOf(reply.Saved.Term) != m.servedCatalog().Era || !m.reads.NoteReply(p.Address, reply) {
		return
	}
	if m.leadsWithout(reply.Saved) {
		m.startAfresh("another member has saved an entry that this leader did not write")
	}
	m.finishReads()
}

func (m *Member) finishReads() {
	if m.reads.Waiting() > 0 {
		m.reads.Finish(m.now, m.own(), m.peers.Distance())
	}
}
