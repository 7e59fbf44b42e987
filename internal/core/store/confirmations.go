package store

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
)

// A leader confirms a command only once most servers' files have a mark of it, so that old disks cannot undo it unnoticed. It asks
// for those saves in rounds, one at a time, and the commands that end meanwhile share the next.

const (
	// A round costs each server a sync, and the store a few datagrams for each server. So the next begins roundSpacing later for
	// each server, which holds a lone caller up only in a large fleet. Callers that share rounds lose less by a wait, so it grows
	// with their number, up to maxSharing. At maxRoundSpacing servers save by themselves, while commands keep coming.
	roundSpacing    = 100 * time.Microsecond
	maxSharing      = 10
	maxRoundSpacing = 100 * time.Millisecond
	// askAgain is how soon a round's request is repeated, since it or its answer may be lost.
	askAgain = saveWait / 10
)

// confirmations are the successes that a leader has yet to pass on. A new leader has none, and their operators repeat the commands.
type confirmations struct {
	inRound, next []catalog.Outcome
	awaited       ids.Revision // The last command when the round began, or zero between rounds.
	began, asked  clock.Instant
	nextDue       clock.Instant // The next round begins no sooner.
	unsaved       int           // About how many more servers must answer. Until they have, no answer is worth a pass over the fleet.
}

// conclude gives an operator the outcome of a submission.
func (m *Member) conclude(outcome catalog.Outcome) {
	switch {
	case outcome.Err != nil || outcome.Request == 0 || m.catalog.Version < version.SavedCommands:
		m.Outcomes = append(m.Outcomes, outcome)
	case m.Leading():
		c := &m.duties.confirmations
		c.next = append(c.next, outcome)
		if c.awaited == 0 {
			m.tickAt = min(m.tickAt, max(m.now, c.nextDue)) // The round begins then, with the rest of this event's commands.
		}
	}
}

// confirmSaved ends a round and begins the next. While one is overdue nothing waits, or servers that cannot save would slow every
// command.
func (m *Member) confirmSaved() {
	c := &m.duties.confirmations
	if c.awaited != 0 {
		c.unsaved = m.savesLacking(c.awaited)
		if c.unsaved <= 0 {
			m.Outcomes, c.inRound, c.awaited = append(m.Outcomes, c.inRound...), nil, 0
		}
	}
	switch {
	case c.awaited == 0:
		m.beginSaveRound()
	case c.began.Within(saveWait, m.now):
		m.askForSaves(askAgain)
	default:
		m.Outcomes, c.inRound, c.next = append(append(m.Outcomes, c.inRound...), c.next...), nil, nil
		m.askForSaves(saveWait)
	}
}

func (m *Member) beginSaveRound() {
	c, command := &m.duties.confirmations, m.catalog.Trail.Command.Revision
	if len(c.next) == 0 {
		return
	}
	switch unsaved := m.savesLacking(command); {
	case unsaved <= 0:
		m.Outcomes, c.next = append(m.Outcomes, c.next...), nil
	case m.now < c.nextDue:
		m.tickAt = min(m.tickAt, c.nextDue)
	default:
		spacing := min(time.Duration(len(m.catalog.Servers)*min(len(c.next), maxSharing))*roundSpacing, maxRoundSpacing)
		*c = confirmations{inRound: c.next, awaited: command, began: m.now, nextDue: m.now.Add(spacing), unsaved: unsaved}
		m.askForSaves(0)
	}
}

// askForSaves asks the live servers that the round waits for, unless it has done so within an interval.
func (m *Member) askForSaves(interval time.Duration) {
	c := &m.duties.confirmations
	if !c.asked.TryReset(interval, m.now) {
		return
	}
	entry := ids.Position{Term: m.catalog.Applied.Term, Revision: c.awaited}
	for _, s := range m.catalog.ServersWhere(func(s *view.Server) bool { return s.State == view.Live }) {
		if m.duties.savedMarks.byServer[s.Address] < c.awaited {
			m.replica.Send(s.Address, &msg.Message{SaveMark: &entry})
		}
	}
}
