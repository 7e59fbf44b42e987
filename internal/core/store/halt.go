package store

import (
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/store/life"
	"github.com/ledgerline/tso/internal/core/store/reads"
	"github.com/ledgerline/tso/internal/core/store/witness"
)

// A running store halts when it has good evidence that its log is no longer the cluster's history. Each member that has the
// evidence leaves Raft, and counts as having started with a disk that may be old. So the store can go on only by a restart,
// which elects no log while there is a witness against it: see package witness. The usual evidence is a server's mark
// (see catalog.Mark). A member that halts by mistake joins again, and then finds the entry.

// SupersedeInterval is how often a member calls each of its cluster's predecessors. It leaves the rest of a restart's wait
// for the call to connect and arrive.
const SupersedeInterval = listenTime / 2

// Succession is what a member of a restored cluster says in such a call.
type Succession = witness.Succession

// Supersede takes in a call from a member of a restored cluster.
func (m *Member) Supersede(now clock.Instant, call witness.Succession) {
	m.begin(now)
	if m.hearsay.Supersede(now, call, m.Cluster(), m.catalog) {
		m.tickAt = min(m.tickAt, m.now)
	}
}

// HaltFor halts this member for a witness that is to be believed. The witness counts until an operator overrules it, even
// if it falls silent. A member that starts again has forgotten it, and must be told anew.
func (m *Member) HaltFor(w witness.Witness) {
	if m.hearsay.Believe(m.now, w) {
		m.tickAt = min(m.tickAt, m.now)
	}
}

// Halted reports whether this member has evidence that the store has gone back.
func (m *Member) Halted() bool {
	return m.hearsay.Halts(m.catalog)
}

// tickHalt takes this member out of service, if it has grounds to.
func (m *Member) tickHalt() {
	m.tickProofs()
	if !m.Halted() {
		return
	}
	m.endProvisional()
	if m.serving() && m.life.InRaft() {
		m.withdraw(life.Halted)
		m.config.Log.Error("this member has halted, because the store lacks what a witness remembers; see `tso status`",
			"restart_waits_on", report.Abridge(m.Witnesses()))
	}
}

// handleMark answers a server's mark with a later one, if this member's history has it. Otherwise it keeps the mark as a proof.
func (m *Member) handleMark(from ids.Address, mark catalog.Mark) {
	switch {
	case !m.catalog.Admits(mark):
		m.hearsay.NoteMark(m.now, from, mark)
		m.checkProofs()
	case m.serving() && m.catalog.Version >= version.Witnesses:
		m.send(from, &msg.Message{NextMark: &msg.NextMark{Shown: mark, Mark: m.catalog.Mark()}})
	}
}

// handleLoss takes in that the store lacks a mark's entry, as this member or another has found.
func (m *Member) handleLoss(loss msg.Loss) {
	if m.catalog.Cluster != 0 && !m.catalog.Admits(loss.Mark) {
		m.hearsay.NoteLoss(m.now, loss)
		m.tickAt = min(m.tickAt, m.now)
	}
}

// tickProofs drops the proofs that the catalog has come to admit, and tells the other members of a loss. The witness may reach only this one.
func (m *Member) tickProofs() {
	m.hearsay.DropAdmitted(m.catalog, &m.latest)
	m.checkProofs()
	if loss := m.hearsay.Loss(m.catalog); loss != nil && m.hearsay.shared.TryReset(joinInterval, m.now) {
		for _, other := range m.peers.All {
			if other != m.peers.Self {
				m.sendPeer(other, &msg.Message{Loss: loss})
			}
		}
	}
}

// checkProofs finds out whether the store has lost the proofs' entries, or this member only lags. Each was committed before
// the read begins, so a log that the read finds current must hold it.
func (m *Member) checkProofs() {
	if !m.hearsay.HasMarks() || !m.serving() || !m.hearsay.checked.TryReset(joinInterval, m.now) {
		return
	}
	before := m.hearsay.Marks()
	m.read(reads.OnlyEra, func(current bool) {
		if !current || m.reads.InDoubt(m.own()) { // The members after a doubtful change may have committed more.
			return
		}
		for from, mark := range before {
			entry := mark.Position
			unapplied := entry.Revision > m.catalog.Applied.Revision && m.log.Holds(entry)
			if !unapplied {
				m.handleLoss(msg.Loss{Witness: from, Mark: mark})
			}
		}
	})
}
