package store

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// A leader confirms a command only once most servers' files have a mark of it, so that old disks cannot undo it unnoticed. It asks
// for those saves in rounds, one at a time, and the commands that end meanwhile share the next.
//
// Such a round costs every server a sync, which a large fleet cannot afford for each of a stream of routine commands. But
// files that have one command of the stream already expose every disk from before it. So within a second of that command, the next
// ones wait only for most of a small committee, whose files expose a disk from that very second. Any other kind of command always
// waits for most servers. spec/stream.pml models this.

const (
	// committeeSize leaves two of the five files that have a command after the loss of any zone of three.
	committeeSize = 9
	// streamWindow is how much later a command may be than the last that most servers have saved, for the committee to be enough.
	// Servers save their marks that often in any case.
	streamWindow = time.Second
)

// routineKinds are the commands that come in streams, and whose loss can neither send a timestamp back nor admit a key.
var routineKinds = []catalog.Kind{
	catalog.Create, catalog.Delete, catalog.Limit, catalog.Pin, catalog.Unpin, catalog.Move, catalog.Split, catalog.Merge, catalog.Handover,
}

// confirmations are the successes that a leader has yet to pass on. A new leader has none, and their operators repeat the commands.
type confirmations struct {
	held []heldOutcome // In the order of their commands.

	latest loggedCommand // Zero until this leader has applied one.
	stream ids.Revision  // Every command after this one is routine.

	fleet     saveRounds
	committee saveRounds // It has no servers in a fleet that is no larger.
}

// loggedCommand is an entry that holds an operator's command.
type loggedCommand struct {
	revision ids.Revision
	applied  clock.Instant // Zero if an earlier leader committed it.
	made     stamp.Timestamp
}

// isJustBefore reports whether a later command is within streamWindow. An entry can be applied long after it has reached the disks,
// as by a new leader, and the store's time can stand still. So both must say so.
func (c loggedCommand) isJustBefore(later loggedCommand) bool {
	//plant:committee-after-a-late-entry drop term2
	return c.applied.Within(streamWindow, later.applied) && c.made.Time().Sub(later.made.Time()).Abs() <= streamWindow
}

type heldOutcome struct {
	catalog.Outcome
	loggedCommand // The last when the outcome was known.
	stream        ids.Revision
	since         clock.Instant
}

// noteCommand takes in an entry that has just been applied.
func (m *Member) noteCommand(command *catalog.Command, result *catalog.Result) {
	c, revision := &m.duties.confirmations, m.catalog.Trail.Command.Revision
	if revision != m.catalog.Applied.Revision {
		return
	}
	//plant:committee-for-any-command drop term2
	//plant:committee-for-a-move drop term3
	if c.latest.revision == 0 || !isRoutine(command.Submit) || result.DecidesMove { // Any entry may end a departure's wait.
		c.stream = revision
	}
	c.latest = loggedCommand{revision, m.now, command.Time}
}

// isRoutine reports whether an entry holds only routine commands.
func isRoutine(s *catalog.Submit) bool {
	if s == nil {
		return false
	}
	grave := func(op catalog.Operation) bool { return !slices.Contains(routineKinds, op.Kind) }
	return !slices.ContainsFunc(s.Operations, grave) && !slices.ContainsFunc(s.More, func(more catalog.Submission) bool { return grave(more.Operation) })
}

func (m *Member) lastCommand() loggedCommand {
	if latest := m.duties.confirmations.latest; latest.revision != 0 {
		return latest
	}
	return loggedCommand{revision: m.catalog.Trail.Command.Revision}
}

// conclude gives an operator the outcome of a submission.
func (m *Member) conclude(outcome catalog.Outcome) {
	switch {
	case outcome.Err != nil || outcome.Request == 0:
		m.Outcomes = append(m.Outcomes, outcome)
	case m.Leading():
		c := &m.duties.confirmations
		c.held = append(c.held, heldOutcome{outcome, m.lastCommand(), c.stream, m.now})
	}
}

// inStream reports whether the committee's files are enough for an outcome.
func (c *confirmations) inStream(h *heldOutcome) bool {
	saved := c.fleet.saved
	//plant:committee-after-a-lull drop term3
	return c.committee.servers != nil && saved.revision >= h.stream && saved.isJustBefore(h.loggedCommand)
}

// confirmSaved ends the rounds that are complete, passes on the outcomes that need wait no longer, and begins the next rounds.
func (m *Member) confirmSaved() {
	c := &m.duties.confirmations
	if m.endSaveRound(&c.fleet) {
		c.committee.servers = m.chooseCommittee()
	}
	m.endSaveRound(&c.committee)
	// While the fleet's round is overdue nothing waits, or servers that cannot save would slow every command.
	overdue := c.fleet.isOverdue(m.now)
	c.held = slices.DeleteFunc(c.held, func(h heldOutcome) bool {
		//plant:committee-need-not-save drop term2.term2
		done := h.revision <= c.fleet.saved.revision || c.inStream(&h) && h.revision <= c.committee.saved.revision || overdue
		if done {
			m.Outcomes = append(m.Outcomes, h.Outcome)
		}
		return done
	})
	streaming := len(c.held) > 0 && c.inStream(&c.held[0])
	if streaming {
		m.askForSaves(&c.committee, len(c.held))
	}
	// The fleet also stands in for a committee that is slow, and catches up with a stream before the window closes.
	waits := len(c.held) > 0 && !(streaming && c.held[0].since.Within(askAgain, m.now))
	lags := c.fleet.saved.revision < c.committee.saved.revision && !c.fleet.began.Within(streamWindow/2, m.now)
	if waits || lags || c.fleet.isOpen() {
		m.askForSaves(&c.fleet, len(c.held))
	}
}

// chooseCommittee takes live servers from each zone in turn.
func (m *Member) chooseCommittee() (chosen []ids.Address) {
	live := m.orAllLive(nil)
	if len(live) <= committeeSize {
		return nil
	}
	for each := 1; len(chosen) < committeeSize; each++ {
		chosen = chosen[:0]
		taken := map[string]int{}
		for _, server := range live {
			if zone := m.catalog.Servers[server].Zone; taken[zone] < each && len(chosen) < committeeSize {
				chosen = append(chosen, server)
				taken[zone]++
			}
		}
	}
	return chosen
}
