package store

import (
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/ledgerline/tso/internal/catalog"
)

// The horizon takes a step only when every member has saved the last; catalog/leap.go says why.

// announcePatience is how long a leap stays announced for a member that is slow to save it. No restart can do without that member meanwhile.
const announcePatience = time.Second

// held returns the revision up to which all members that match have saved this leader's
// log. It is zero until that includes an entry of our term, and so has replaced any other leader's.
func (m *Member) held(match func(*peer) bool) catalog.Revision {
	held := uint64(math.MaxUint64)
	m.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if match(m.peers[id-1]) {
			held = min(held, progress.Match)
		}
	})
	if term, _ := m.log.storage.Term(held); term != m.log.hard.GetTerm() {
		return 0
	}
	return catalog.Revision(held)
}

// stepHorizon tells the catalog what every member has saved, or that one is not going to.
func (m *Member) stepHorizon() {
	if !m.catalog.Awaits(math.MaxUint64) {
		return
	}
	d, held, everyone := &m.role.duties, m.held(anyone), m.all(m.voter)
	switch {
	case everyone && held != 0 && m.catalog.Awaits(held):
		d.stepped = m.now
		m.proposeOnce(&d.held, &catalog.Command{Held: &catalog.Held{Revision: held}})
	case m.catalog.Retractable() && !(everyone && d.stepped.Within(announcePatience, m.now)):
		m.proposeOnce(&d.retract, &catalog.Command{Retract: &struct{}{}})
	}
}

// inDoubt reports whether we lead a restart that can neither make a leap nor leave it out: lost entries may
// have made it, and a missing member may know nothing of it.
func (m *Member) inDoubt() bool {
	return m.Leading() && m.catalog.Restarting() && m.catalog.Leap != nil && !m.role.duties.complete && m.count(m.uninformed) > 0
}

// uninformed reports whether a member is not known to have saved our log. An empty disk takes part in no restart, and need not.
func (m *Member) uninformed(p *peer) bool {
	return (!m.reachable(p) || p.hello.Last != genesis) && m.held(func(q *peer) bool { return q == p }) == 0
}

func (m *Member) explainDoubt() {
	if missing := m.addresses(m.uninformed); missing != nil && m.start.warned.Due(5*time.Second, m.now) {
		m.config.Log.Error("the restart must wait for every member: an advance was under way, and without them timestamps could go back",
			"missing", missing, "next", "start them, or mend their disks and links; one whose disk is lost may start on an empty directory")
	}
}
