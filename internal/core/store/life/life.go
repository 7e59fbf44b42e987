// Package life is a store member's life cycle: the states from the start of its process to its having a vote that counts, and back.
//
// Raft assumes that a disk never forgets, but a disk restored from an old copy looks like any other. So a member starts outside
// Raft, and is trusted only once it is proven: the committed log shows this start of the member, or a restart that it began.
//
//	                Enter             Saved             Prove
//	     Waiting ---------> Entering -------> Unproven -------> Proven
//	      |   ^                 ^                 |              |   ^
//	 Copy |   | Saved           +------ Enter ----+        Enter |   | Saved
//	      v   |                                                  v   |
//	     Copying                                               Reloading
//
//	Withdraw leads from Unproven and Proven back to Waiting.
//
// The cycle holds only what cannot be read off the log. What can is worked out when it is needed, in package replica: whether a
// proven member serves or awaits the end of a restart, and whether a disk is blank or stale. Such facts decide when a transition
// is taken: see Reason. Outside Raft, a member whose disk is full may also grant leases provisionally.
package life

import "github.com/ledgerline/tso/internal/base/assert"

// State is where a member is in its life cycle.
type State int

const (
	// Waiting is outside Raft. The member asks to join, and prepares a restart in case that is impossible.
	Waiting State = iota
	// Copying is saving another member's log on an empty disk, so that the disk can take part in a restart.
	Copying
	// Entering is saving the log that it joins with, or the term of the restart that it begins.
	Entering
	// Unproven is in Raft, and the log does not show that yet. It lasts while a restart does.
	Unproven
	// Proven is in Raft, and may act on its catalog.
	Proven
	// Reloading is proven, and has left Raft to save a log that replaces its own, since a restart may have lost entries.
	Reloading
)

func (s State) String() string {
	return [...]string{"waiting", "copying", "entering", "unproven", "proven", "reloading"}[s]
}

// Reason is why a member withdraws from Raft.
type Reason string

// The reasons to withdraw.
const (
	Removed         Reason = "it is not one of the store's members"
	Stale           Reason = "its log is an old one, or a second store's"
	NeedlessRestart Reason = "the store works without its restart"
	LeftBehind      Reason = "its full disk keeps it from knowing a new server"
	FormedTooLate   Reason = "the cluster has formed without it"
	Cloned          Reason = "its memory was cloned"
	Halted          Reason = "the store lacks what a witness remembers"
)

// discreditsDisk reports whether the reason shows that the member has forgotten something, so that its disk may be an old one.
func (r Reason) discreditsDisk() bool { return r == Cloned || r == Halted }

// Cycle is one process's life cycle. The zero value is that of a process which has just started. A transition from a state that
// does not have it is a bug, and panics.
type Cycle struct {
	state     State
	wasProven bool
}

// State returns the present state.
func (c *Cycle) State() State { return c.state }

// InRaft reports whether the member runs a Raft node.
func (c *Cycle) InRaft() bool { return c.state == Unproven || c.state == Proven }

// Installing reports whether the member is saving a log or a term that replaces its own.
func (c *Cycle) Installing() bool {
	return c.state == Copying || c.state == Entering || c.state == Reloading
}

// IsProven reports whether the member has been proven, and has not withdrawn since.
func (c *Cycle) IsProven() bool { return c.state == Proven || c.state == Reloading }

// WasProven reports whether this process was proven before it last withdrew, so that its disk is not an old one.
func (c *Cycle) WasProven() bool { return c.wasProven }

// Copy begins to save another member's log, without entering Raft.
func (c *Cycle) Copy() { c.move("Copy", moves{Waiting: Copying}) }

// Enter begins to save a log or a term, after which the member takes part in Raft afresh.
func (c *Cycle) Enter() {
	c.move("Enter", moves{Waiting: Entering, Unproven: Entering, Proven: Reloading})
}

// Saved ends the save that Copy or Enter began.
func (c *Cycle) Saved() {
	c.move("Saved", moves{Copying: Waiting, Entering: Unproven, Reloading: Proven})
}

// Prove records that the committed log shows this start of the member, or the restart that it began.
func (c *Cycle) Prove() { c.move("Prove", moves{Unproven: Proven}) }

// Withdraw leaves Raft. The member may have voted, so it counts as having started again.
func (c *Cycle) Withdraw(why Reason) {
	c.wasProven = (c.wasProven || c.IsProven()) && !why.discreditsDisk()
	c.move("Withdraw", moves{Unproven: Waiting, Proven: Waiting})
}

// moves gives the next state for each state that has some transition.
type moves map[State]State

func (c *Cycle) move(transition string, allowed moves) {
	next, ok := allowed[c.state]
	assert.That(ok, "a member that is "+c.state.String()+" has no transition "+transition)
	c.state = next
}
