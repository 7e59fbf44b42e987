package tso

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/async"
	"github.com/ledgerline/tso/internal/net/highwater"
)

// The client's last defence against a cluster that has gone wrong: a call gets no value at or below one that the client
// had returned for its tenant before the call began. Such a value is a step back. It is reported, and the call asks again.
// A client's cells share the marks, and keep them when they follow a restored cluster.
//
// The rule is here and not in the core, because only a value that has passed the revocation checks may count, and because
// the simulator, which runs the core, must see every wrong value that a server gives.

const (
	// stepBackPause is how long a call waits before it asks again. The same server would most likely answer.
	stepBackPause = 250 * time.Millisecond
	// stepBackLogGap is the least time between two lines in the log about steps back.
	stepBackLogGap = time.Second
	// longestSlip is the longest jump that `tso tenant advance` makes without --force.
	longestSlip = 24 * time.Hour
)

// revocations counts the times that the client has learnt that a process which it may have believed is revoked. Read it
// before a reply's sender is judged, so that no thief's value is recorded as later than the thief's revocation.
func (c *cell) revocations() uint32 { return uint32(c.conn.Revocations() + c.startOvers.Load()) }

// stepsBack reports whether a call that the core has ended has a value that is not above its tenant's mark.
func (c *cell) stepsBack(call *async.Call) bool {
	return !c.unguarded && hasValues(call) && call.First <= call.Mark.Value
}

// hasValues reports whether a call has timestamps. Bounds are none, and need not rise. A test's go to nobody.
func hasValues(call *async.Call) bool {
	return call.Err == nil && call.Tenant != wire.AllTenants && !call.Test
}

// noteReturned records a call's values, before its caller has them.
func (c *cell) noteReturned(call *async.Call, revocations uint32) {
	if !hasValues(call) {
		return
	}
	tenant, earlier, last := call.Tenant, call.Mark, call.First+stamp.Timestamp(call.Count-1)
	//plant:age-from-reply value.Asked = clock.Now()
	mark := highwater.Mark{Value: last, Asked: call.Asked, Revocations: revocations, Cell: c.index}
	if call.Probe {
		call.Via = async.Keep(func() { c.marks.Put(tenant, earlier, mark) })
	}
	//plant:namesake-marked cond = true
	if !call.Probe {
		c.marks.Put(tenant, earlier, mark)
	}
}

// givesUpMark reports whether a mark that a call's value is not above must be taken for a thief's, who could otherwise stop the
// tenant for good with one huge value. A datagram does not show whose key made it, so a revocation proves nothing by itself. The
// mark stays if the runbook's remedy, an ordinary advance, can pass it, or if a restore accounts for the step back.
func (c *cell) givesUpMark(call *async.Call, revocations uint32) bool {
	mark, giver := call.Mark, c.all[call.Mark.Cell]
	if giver != c {
		revocations = giver.revocations()
	}
	if madeUp := giver.identity.Load().MadeUp; madeUp[0] <= mark.Asked && mark.Asked < madeUp[1] {
		return true
	}
	//plant:revocation-lifts-any-mark value = true
	unexplained := mark.Value-call.First > stamp.Span(longestSlip) && !c.restoredSince(mark) && !giver.restoredSince(mark)
	return mark.Revocations != revocations && unexplained
}

// restoredSince reports whether the client has followed this cell through a restore since a mark was asked for, at its own addresses
// or into another of the client's cells.
func (c *cell) restoredSince(mark highwater.Mark) bool {
	own := c.identity.Load()
	replaces := func(other *cell) bool { return other.identity.Load().Descent.Succeeds(own.Descent) }
	return mark.Asked < own.Since || slices.ContainsFunc(c.all, replaces)
}

// reportStepBack counts and logs a call's step back, and reports whether the value must be withheld.
func (c *cell) reportStepBack(call *async.Call, revocations uint32) (withheld bool) {
	withheld = !c.givesUpMark(call, revocations)
	if withheld {
		ahead := call.Mark
		ahead.Ahead = true
		c.marks.Put(call.Tenant, call.Mark, ahead)
	}
	c.mu.Lock()
	c.stats.StepsBack++
	due := c.stepBackLogged.TryReset(stepBackLogGap, clock.Now())
	c.mu.Unlock()
	if due {
		c.log.Error("the timestamp oracle gave a backward timestamp",
			"tenant", uint64(call.Tenant), "earlier", uint64(call.Mark.Value), "later", uint64(call.First), "withheld", withheld)
	}
	return withheld
}
