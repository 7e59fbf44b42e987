package store

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// An entry takes effect when a majority has saved it, and is safe when enough members have: see enough.go. Operators are
// told of success, and offsets are put in use, only then.

// holdLimit is how long a success waits to be safe, before its operator is told to repeat the command.
const holdLimit = time.Second

// maxUnconfirmed bounds duties.unconfirmed. To forget a command only makes its next repeat wait longer.
const maxUnconfirmed = 4096

// heldOutcome is a success that is not safe yet.
type heldOutcome struct {
	catalog.Outcome
	at    ids.Revision
	since clock.Instant
}

// conclude passes on the outcomes of the entry that has just been applied. Only the leader has submitters waiting.
func (m *Member) conclude(outcomes []catalog.Outcome) {
	for _, outcome := range outcomes {
		if d := &m.role.duties; outcome.Err != nil {
			m.Outcomes = append(m.Outcomes, outcome)
		} else if m.Leading() {
			held := heldOutcome{outcome, m.catalog.Applied.Revision, m.now}
			// A repeat waits for the first entry and not for its own, which a slow disk would never save in time.
			if first, ok := d.unconfirmed[outcome.Command]; ok && outcome.Repeat {
				held.at = first
			}
			delete(d.unconfirmed, outcome.Command)
			d.held = append(d.held, held)
		}
	}
}

// releaseOutcomes passes on the successes that are safe, and gives up on those that have waited too long.
func (m *Member) releaseOutcomes() {
	d := &m.role.duties
	if len(d.held) == 0 {
		return
	}
	safe := m.safeRevision()
	d.held = slices.DeleteFunc(d.held, func(held heldOutcome) bool {
		if held.at > safe {
			if held.since.Within(holdLimit, m.now) && m.absentMember() == "" {
				return false
			}
			if d.unconfirmed == nil || len(d.unconfirmed) >= maxUnconfirmed {
				d.unconfirmed = map[uint64]ids.Revision{}
			}
			d.unconfirmed[held.Command] = held.at
			held.Err = &catalog.Error{
				Problem: fmt.Sprintf("the command has taken effect, but is not confirmed until %d store members have saved it", enoughOf(&m.latest)),
				Next:    "bring back or remove the member that is down or cannot save, and repeat the command", Busy: true, Unconfirmed: true,
			}
		}
		m.Outcomes = append(m.Outcomes, held.Outcome)
		return true
	})
}

// reportSaved tells the catalog how far the log is safe, if an announced offset is waiting for that, or that it waits in vain.
// catalog/offsets.go says why an offset waits.
func (m *Member) reportSaved() {
	if !m.catalog.HasAnnouncements() {
		return
	}
	saved := catalog.Saved{ByEnough: m.safeRevision(), Withdraw: m.absentMember() != "" && m.caughtUp() && m.catalog.CanWithdraw()}
	if saved.Withdraw || m.catalog.Awaits(saved) {
		m.proposeOnce(&m.role.duties.saved, &catalog.Command{Saved: &saved})
	}
}

// safeRevision returns the revision up to which enough members have saved this leader's log. It is zero until they have
// saved an entry of this leader's term, which shows that this log has replaced any other leader's.
func (m *Member) safeRevision() ids.Revision {
	membership := &m.catalog.Membership
	var saved []uint64
	m.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		// A member that has started again may have lost what it saved before.
		if p := m.peerWithID(id); membership.Has(p.address) && m.voter(p) {
			saved = append(saved, progress.Match)
		}
	})
	spare := len(saved) - enoughOf(membership)
	if spare < 0 {
		return 0
	}
	slices.Sort(saved)
	if term, _ := m.log.storage.Term(saved[spare]); term != m.log.hard.GetTerm() {
		return 0
	}
	return ids.Revision(saved[spare])
}

// absentMember returns the address of a member that is down or not yet proven, if no entry can be safe without it.
func (m *Member) absentMember() ids.Address {
	if m.count(m.voter) >= enoughOf(&m.latest) {
		return ""
	}
	for _, p := range m.peers {
		if p != m.self && !m.voter(p) && (m.latest.Has(p.address) || m.latest.Leaving == p.address) {
			return p.address
		}
	}
	return ""
}
