package store

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
)

const (
	// A round costs each server that it asks a sync, and the leader two datagrams. So the next begins roundSpacing later for each
	// of them. Callers that share rounds lose less by a wait, so it grows with their number, up to maxSharing.
	roundSpacing    = 100 * time.Microsecond
	maxSharing      = 10
	maxRoundSpacing = 100 * time.Millisecond
	// askAgain is how soon a round's request is repeated, since it or its answer may be lost.
	askAgain = saveWait / 10
)

// saveRounds has some servers save a mark of the last command, again and again. One round is open at a time, until most have.
type saveRounds struct {
	servers []ids.Address // Nil stands for all that are live.

	saved, awaited loggedCommand // Of the last round that ended, and of the open one.
	began, asked   clock.Instant
	nextDue        clock.Instant // The next round begins no sooner.
	unsaved        int           // About how many more servers must answer. Until they have, no answer is worth a count.
}

func (r *saveRounds) isOpen() bool { return r.awaited.revision != 0 }

func (r *saveRounds) isOverdue(now clock.Instant) bool {
	return r.isOpen() && !r.began.Within(saveWait, now)
}

// noteSaved takes in that a server's file has gone from one revision to another, and reports whether the round may be complete.
func (r *saveRounds) noteSaved(from, to ids.Revision) bool {
	if from < r.awaited.revision && r.awaited.revision <= to {
		r.unsaved--
	}
	return r.isOpen() && r.unsaved <= 0
}

// endSaveRound ends the open round if it is complete, and reports whether it has.
func (m *Member) endSaveRound(r *saveRounds) bool {
	if !r.isOpen() || r.unsaved > 0 && r.asked.Within(askAgain, m.now) {
		return false
	}
	r.unsaved = m.savesLacking(r.servers, r.awaited.revision)
	if r.unsaved > 0 {
		return false
	}
	r.saved, r.awaited = r.awaited, loggedCommand{}
	return true
}

// askForSaves begins a round for so many waiting callers, or repeats the open one's requests, if either is due.
func (m *Member) askForSaves(r *saveRounds, callers int) {
	interval := askAgain
	if r.isOverdue(m.now) {
		interval = saveWait
	}
	switch {
	case r.isOpen() && r.asked.Within(interval, m.now):
		return
	case !r.isOpen() && m.now < r.nextDue:
		m.tickAt = min(m.tickAt, r.nextDue)
		return
	}
	servers := m.orAllLive(r.servers)
	if !r.isOpen() {
		r.awaited, r.began = m.lastCommand(), m.now
		r.nextDue = m.now.Add(min(time.Duration(len(servers)*min(callers, maxSharing))*roundSpacing, maxRoundSpacing))
		r.unsaved = m.savesLacking(servers, r.awaited.revision)
	}
	r.asked = m.now
	if r.unsaved <= 0 {
		m.tickAt = min(m.tickAt, m.now)
		return
	}
	entry, next, descent := ids.Position{Term: m.catalog.Applied.Term, Revision: r.awaited.revision}, m.catalog.Mark(), m.catalog.Descent()
	for _, server := range servers {
		last := m.duties.savedMarks.byServer[server]
		if last.Position.Revision >= entry.Revision {
			continue
		}
		request := &msg.Message{SaveMark: &entry}
		// If the server still holds the mark that it last saved, this spares it the round trip in which it would show that.
		if last.Position.Revision != 0 && m.catalog.Admits(last) {
			request.NextMark, request.Descent, request.Kept = &msg.NextMark{Shown: last, Mark: next}, &descent, new(m.kept)
		}
		m.replica.Send(server, request)
	}
}
