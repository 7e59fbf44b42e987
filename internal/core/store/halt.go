package store

import "github.com/ledgerline/tso/internal/core/report"

// A running store halts when it has good evidence that its log is no longer the cluster's history. Each member that has the
// evidence leaves Raft, and counts as having started with a disk that may be old. So the store can go on only by a restart,
// which elects no log while there is a witness against it: see witnesses.go.

// HaltFor halts this member for a witness that is to be believed. The witness counts until an operator overrules it, even
// if it falls silent. A member that starts again has forgotten it, and must be told anew.
func (m *Member) HaltFor(w Witness) {
	if h := &m.hearsay; !m.overruled(w.Address) && len(h.believed) < maxContacts {
		h.believed[w.Address] = w
		m.tickAt = min(m.tickAt, m.now)
	}
}

// tickHalt takes this member out of service, if it has grounds to.
func (m *Member) tickHalt() {
	if len(m.hearsay.believed) == 0 {
		return
	}
	m.endProvisional()
	if m.serving() && m.node != nil {
		m.withdraw()
		m.start.wasProven = false
		m.config.Log.Error("this member has halted, because the store lacks what a witness remembers; see `tso member overrule --help`",
			"witnesses", report.Abridge(m.Witnesses()))
	}
}
