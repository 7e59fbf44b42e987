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

// givesUpMark reports whether a mark is known to be false: it came from a successor that a revoked member had made up. A revocation
// alone shows nothing. A thief's high value looks just like an advance that the cluster has lost, and the caller may have used either.
func (c *cell) givesUpMark(mark highwater.Mark) bool {
	madeUp := c.all[mark.Cell].identity.Load().MadeUp
	//plant:revocation-lifts-any-mark value = mark.Revocations != c.revocations() || mark.Asked < madeUp[1]
	return madeUp[0] <= mark.Asked && mark.Asked < madeUp[1]
}

// restoredSince reports whether the client has followed this cell through a restore since a mark was asked for, at its own addresses
// or into another of the client's cells.
func (c *cell) restoredSince(mark highwater.Mark) bool {
	own := c.identity.Load()
	replaces := func(other *cell) bool { return other.identity.Load().Descent.Succeeds(own.Descent) }
	return mark.Asked < own.Since || slices.ContainsFunc(c.all, replaces)
}

// reportStepBack counts and logs a call's step back, and reports whether the value must be withheld.
func (c *cell) reportStepBack(call *async.Call) (withheld bool) {
	withheld = !c.givesUpMark(call.Mark)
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
