// Package restart decides whether the store may restart from the disks that it has. It holds no state: package replica says what a
// member knows, and acts on the verdict.
//
// A member that has just started cannot trust its disk, which may be old. It normally has its start confirmed by a leader. When no
// leader can be elected without such members, the store restarts in a new era. Forming a cluster is a restart from empty disks.
// A restart has three steps, and Decide guards the first two:
//
//  1. Enter. A member enters Raft with its own disk, under a term of the new era. That stops its grants.
//  2. Elect. Only the latest log within reach may win, and only if nothing that runs remembers more.
//  3. Open. When a majority has stopped granting, the leader's Restart entry lifts every group above the horizon.
//
// # Why no tenant goes back
//
// Lost ceilings do no harm, since the third step passes every ceiling that the clock allows. What must survive is operators'
// commands, and above all a tenant's offset. A majority has saved each command, and any two majorities share two members. So the
// disks of a majority hold every command though one disk is old, and the latest of their logs has them all. An empty disk holds
// nothing, so it never counts.
//
// With two old disks that argument fails, and nothing on a disk shows its age. Three rules narrow the gap:
//
//   - Servers and members remember how far the log went. One that remembers more than a log has is a witness against that log.
//   - Most old disks are copies, which a shell can tell. A majority that needs two copies waits until someone vouches for them.
//   - A strict store waits for every member.
//
// An operator can overrule a witness, or vouch for a copy. Neither is then among the facts.
//
// Two restarts that know nothing of each other must not set the same floors. So a member waits before it enters: for the clock to
// pass an earlier restart's floors, and for missing members and witnesses to be heard. The remaining rules only put off a restart
// that would stop a working store, or could not be saved. No rule of safety asks for one to begin.
//
// spec/quorums.pml, disks.pml, starts.pml, spacing.pml, copies.pml and later.pml model these rules.
package restart

import (
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/quorum"
	"github.com/ledgerline/tso/internal/core/store/walltime"
)

const (
	// ListenTime is how long members listen for witnesses, when no other log is worth waiting for and the stop was brief.
	ListenTime = 500 * time.Millisecond
	// AbsentWait is how long a majority waits for the missing members, or for an election that needs no unproven member. It must
	// also exceed catalog.ClockSkew, or a second restart could set lower floors than the first.
	AbsentWait = 2 * time.Second
)

// Verdict is Go, or the first reason to wait.
type Verdict uint8

// While one of these holds, the time does not count toward the wait.
const (
	// Barred says that this process can take no part: see Facts.
	Barred Verdict = iota + 1
	// OwnDiskEmpty says that this member must first copy another's log.
	OwnDiskEmpty
	// TooFewDisks says that no majority of disks is in reach.
	TooFewDisks
	// AwaitsEveryMember says that the store is strict.
	AwaitsEveryMember
	// LaterLog says that another log within reach goes further than the candidate's.
	LaterLog
	// Witnessed says that some process remembers more, or that copies are in doubt.
	Witnessed
)

// While one of these holds, it does.
const (
	// TooSoon says that the wait is not over.
	TooSoon Verdict = iota + Witnessed + 1
	// Unneeded says that the store works without the members that have just started.
	Unneeded
	// CannotSave says that too few disks are known to have room.
	CannotSave
	// Go lets the step go ahead.
	Go
)

// Possible reports whether a restart lacks nothing but time, need or room.
func (v Verdict) Possible() bool { return v >= TooSoon }

// Facts is what a member knows when it decides.
type Facts struct {
	Members Members
	Strict  bool
	// Barred says that this process is no member. For entering, it also says that the process has no time of day, hears a release
	// that is too old, or would form a store of an odd size.
	Barred bool
	// Witnesses counts the witnesses against the log in question. That may take a replay of the log, so it is called last.
	Witnesses func() int

	// Exactly one of these is set, for the step that is to be decided.
	Entry     *Entry
	Candidate *Candidate
}

// Entry is what bears on whether this member enters a new era.
type Entry struct {
	Forming bool // Every member is in reach, and none has heard of a cluster.
	Blank   bool // This member knows of no cluster, or its disk has none of that cluster's entries.
	// AfterOutage says that the store has been stopped for long enough to have been replaced.
	AfterOutage bool

	// Stretch is for how long a restart has been Possible without a break, and Earlier the sum of the stretches before it.
	Stretch, Earlier time.Duration
	ClockDoubt       time.Duration // How slow the store's clock may be.

	Needed    bool // The store cannot commit, or has a healthy majority only with members that are not in Raft.
	TestsDisk bool // This member has yet to show that its own disk has room.
}

// Candidate is what bears on whether a log may win a restart's election.
type Candidate struct {
	Outdone bool // A later log can be fetched.
	// SeesAll says that every member can be reached, agrees on the membership, and so has its log compared. That includes the
	// members which this member's log adds.
	SeesAll bool
}

// Decide says whether a step of a restart may go ahead, or why not.
func Decide(f Facts) Verdict {
	assert.That((f.Entry == nil) != (f.Candidate == nil), "a restart is decided for one step")
	switch {
	case f.Barred:
		return Barred
	case f.Candidate != nil:
		return f.elect()
	}
	verdict := f.enter()
	assert.That(verdict != Go || f.Entry.Stretch >= ListenTime, "a restart begins before witnesses can be heard")
	return verdict
}

func (f Facts) elect() Verdict {
	switch {
	case f.Strict && !f.Candidate.SeesAll:
		return AwaitsEveryMember
	case f.Candidate.Outdone:
		return LaterLog
	case f.Witnesses() > 0:
		return Witnessed
	}
	return Go
}

func (f Facts) enter() Verdict {
	e, members := f.Entry, f.Members
	switch {
	case e.Forming && f.Witnesses() > 0:
		return Witnessed
	case e.Forming:
	//plant:empty-disk-counts cond = false
	case e.Blank: // Disks from before the cluster formed would form a second one, so their members wait to be told its name.
		return OwnDiskEmpty
	//plant:empty-disk-counts cond = !members.majority(Member.inReach)
	case !members.majority(Member.hasDisk):
		return TooFewDisks
	case f.Strict && !members.allInReach():
		return AwaitsEveryMember
	}
	switch {
	case !f.hasWaited():
		return TooSoon
	case !e.Needed:
		return Unneeded
	case e.TestsDisk || members.LackRoom():
		return CannotSave
	}
	return Go
}

// wait returns how long a member waits before it enters.
func (f Facts) wait() time.Duration {
	running, inTouch := func(m Member) bool { return m.Running }, func(m Member) bool { return m.InTouch }
	// If the members that kept running are one short of a majority, two of them have each committed entry, or one and this disk.
	hasEveryEntry := f.Members.allInReach() || f.Members.count(inTouch) >= quorum.Of(len(f.Members)).Size()-1
	// After an outage a successor may be calling from another region, and each of its calls takes three round trips.
	if f.Entry.Forming || hasEveryEntry && !f.Members.majority(running) && !f.Entry.AfterOutage {
		return ListenTime
	}
	return AbsentWait
}

func (f Facts) hasWaited() bool {
	e, wait := f.Entry, f.wait()
	// A member that keeps stalling breaks every wait, so the stretches between brief breaks add up. Another restart may have ended
	// unseen in a break, too lately for the clock to have passed its floors. So they add up only if a majority has run for the
	// whole wait: one of those would hold its entry.
	ranThroughout := func(m Member) bool { return m.inReach() && walltime.Surely(m.SinceStart) >= wait }
	addsUp := e.Stretch >= ListenTime && e.Earlier+e.Stretch >= wait && f.Members.majority(ranThroughout)
	// The new era must be above every lost one, though the clock may be slow. One of any majority was in the lost era. Either its
	// heartbeat shows that, or it has started since; so the doubt counts from the members' starts.
	outlasted := func(m Member) bool { return m.inReach() && walltime.Surely(max(m.SinceStart-wait, 0)) >= e.ClockDoubt }
	return (e.Stretch >= wait || addsUp) && f.Members.majority(outlasted)
}
