package tso

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/async"
	"github.com/ledgerline/tso/internal/net/clientconn"
	"github.com/ledgerline/tso/internal/net/patience"
)

// waiter is a call in the core, and the channel on which its goroutine waits.
type waiter struct {
	call  async.Call
	from  clientconn.Source // Of the reply that ended the call.
	known bool              // The core has nothing to learn from where the call's values came from.
	final bool              // The call's outcome needs no further check. See isFinal.
	takes bool              // Once woken, the caller gives the core the calls that have arrived. See addWoken.
	done  chan struct{}
}

// Flush wakes the caller. That is most of what a busy client's reader would do, so it goes through async.Flushers, which
// spreads a large batch over the cores.
func (w *waiter) Flush() { w.done <- struct{}{} }

var waiters = sync.Pool{New: func() any {
	w := &waiter{done: make(chan struct{}, 1)}
	w.call.Owner = w
	return w
}}

// Next returns a timestamp larger than any that the tenant had received when the
// call began. It follows redirects and retries refusals until ctx ends.
func (c *Client) Next(ctx context.Context, tenant TenantID) (Timestamp, error) {
	return c.Reserve(ctx, tenant, 1)
}

// Reserve is like Next, but takes count consecutive timestamps and returns the first.
func (c *Client) Reserve(ctx context.Context, tenant TenantID, count int) (Timestamp, error) {
	if c.observe == nil {
		return c.reserve(ctx, tenant, count)
	}
	began := time.Now()
	first, err := c.reserve(ctx, tenant, count)
	c.observe(ctx, Call{Tenant: tenant, Count: count, Wait: time.Since(began), Err: err})
	return first, err
}

// vet returns the error of a call that need not begin, or nil.
func vet(ctx context.Context, tenant TenantID, count int) error {
	switch {
	case count < 1 || count > MaxCount:
		return ErrInvalidCount
	case tenant == 0:
		return ErrUnknownTenant
	}
	return ctx.Err()
}

func (c *Client) reserve(ctx context.Context, tenant TenantID, count int) (Timestamp, error) {
	if err := vet(ctx, tenant, count); err != nil {
		return 0, err
	}
	first, _, err := c.call(ctx, ids.TenantID(tenant), uint32(count))
	return first, err
}

// call makes a call that has been vetted, and waits for its outcome. Only bounds have a second timestamp.
func (c *Client) call(ctx context.Context, tenant ids.TenantID, count uint32) (first, second Timestamp, _ error) {
	if c.router != nil {
		call := async.Wait(ctx, c.router, tenant, count)
		return Timestamp(call.First), Timestamp(call.Max), publicError(tenant, call.Err)
	}
	w := waiters.Get().(*waiter)
	defer waiters.Put(w)
	first, err := c.cell.call(ctx, w, tenant, count)
	return first, Timestamp(w.call.Max), publicError(tenant, err)
}

func (c *cell) call(ctx context.Context, w *waiter, tenant ids.TenantID, count uint32) (Timestamp, error) {
	w.call.Tenant, w.call.Count = tenant, count
	w.call.Spare, w.call.Impatient = patience.IsImpatient(ctx)
	w.call.Backlog = patience.Backlog(ctx)
	w.call.Repeated, w.call.Probe, w.call.Test, w.call.SparesStore = false, false, false, false
	if err := c.await(ctx, w); err != nil {
		return 0, err
	}
	return c.conclude(ctx, w)
}

// conclude returns the outcome of a call that the core has ended, once it has passed every check. If it fails one, conclude
// asks again.
func (c *cell) conclude(ctx context.Context, w *waiter) (Timestamp, error) {
	withheld := false
	for !w.final {
		reason, throttled := w.call.Err.(wire.Reason)
		switch {
		case throttled: // There is no time to ask again.
			<-ctx.Done()
			return 0, c.explain(ctx.Err()).of(w.call.Tenant, reason)
		case w.call.Err == ErrForbidden && c.conn.ShowNewCertificate(ctx, w.call.Tenant):
			if ctx.Err() != nil {
				return 0, c.explain(ctx.Err()).of(w.call.Tenant, 0)
			}
		case w.call.Err != errStartOver && c.conn.Believes(ctx, w.from) && c.mayReturn(w):
			revocations := c.revocations()
			if !c.conn.BelievesNow(w.from) { // The latest of them may be the sender's.
				break
			}
			withheld = c.stepsBack(&w.call) && c.reportStepBack(&w.call)
			if !withheld {
				c.noteReturned(&w.call, revocations)
				return Timestamp(w.call.First), w.call.Err
			}
			if w.call.Impatient || w.call.Probe { // Other tenants' calls need an impatient one's place in the agent.
				return 0, ErrWentBack
			}
			dial.Sleep(ctx, stepBackPause)
			if ctx.Err() != nil {
				return 0, c.explain(ctx.Err()).of(w.call.Tenant, wire.WentBack)
			}
		default:
			keepsValues := w.call.Err == nil && c.conn.AwaitsMembers(w.from)
			c.findMembersIfUnchecked(w.call.Tenant, keepsValues)
			if ctx.Err() != nil {
				return 0, fmt.Errorf("tso: no %s, as the store has not confirmed that the process which answered is not revoked: %w", wanted(TenantID(w.call.Tenant)), ctx.Err())
			}
			if keepsValues { // New values would be withheld too, and a limited tenant pays for each.
				continue
			}
		}
		w.call.Impatient, w.call.Repeated = false, true
		err := c.await(ctx, w)
		switch {
		case err != nil && withheld && ctx.Err() != nil:
			return 0, c.explain(ctx.Err()).of(w.call.Tenant, wire.WentBack)
		case err != nil:
			return 0, err
		}
	}
	return Timestamp(w.call.First), w.call.Err
}

func (c *cell) findMembersIfUnchecked(tenant ids.TenantID, awaitsMembers bool) {
	now := c.beginEvent()
	if !c.closed && (awaitsMembers || c.conn.LacksCheck(now)) {
		c.core.FindMembers(now, tenant)
	}
	member := c.core.Store()[0]
	c.endEvent(now)
	c.conn.AskForIP(member)
}

// mayReturn reports whether the outcome of a call, whose sender is believed, may go to the caller.
func (c *cell) mayReturn(w *waiter) bool {
	switch {
	case w.call.Err == nil:
		//plant:milestone-not-kept drop term2
		return c.keepTo(w.call.Cluster) && (w.known || c.accept(w))
	case isNotHere(w.call.Err): // It shows the cluster as well as a value does, and may be all that an agent's probe ever gets.
		return c.keepTo(w.call.Cluster)
	}
	return true
}

// isNotHere reports whether an error is the store's word that a tenant is unknown, or has left.
func isNotHere(err error) bool {
	_, moved := err.(*wire.MovedTo)
	return moved || err == ErrUnknownTenant
}

// keepTo binds the client to a cluster until that has a successor, unless it is bound to another, and reports whether it is bound to this one.
func (c *cell) keepTo(cluster ids.ClusterID) bool {
	if c.served.Load() == 0 {
		c.served.CompareAndSwap(0, uint64(cluster))
	}
	return c.served.Load() == uint64(cluster)
}

// accept gives the core the milestone of a call's values, and reports whether the values may go to the caller.
func (c *cell) accept(w *waiter) bool {
	now := c.beginEvent()
	defer c.endEvent(now)
	if !c.core.Accepts(w.call.Origin) {
		return false
	}
	c.core.NoteServed(w.call.Origin)
	return true
}

// await has the core make a call, and waits for it to end. It fails only if ctx ends first.
func (c *cell) await(ctx context.Context, w *waiter) error {
	callerLeft := patience.CallerLeft(ctx)
	w.call.Patience, w.call.Relayed = async.PatienceOf(ctx), callerLeft != nil
	c.submitAndSleep(&w.call)
	defer c.takeIfAsked(w)

	select {
	case <-w.done:
		return nil
	case <-ctx.Done():
	case <-callerLeft:
		if reason := c.heldBack(TenantID(w.call.Tenant)); reason.Throttling() {
			if waiting, _ := c.cancel(w); waiting {
				return reason
			}
			return nil
		}
		c.noteCallerLeft(&w.call)
		select {
		case <-w.done:
			return nil
		case <-ctx.Done():
		}
	}
	if waiting, refused := c.cancel(w); waiting {
		return c.explain(ctx.Err()).of(w.call.Tenant, refused)
	}
	return nil
}

func (c *cell) noteCallerLeft(call *async.Call) {
	now := c.beginEvent()
	c.core.NoteCallerLeft(now, &call.Call)
	c.endEvent(now)
}

// cancel withdraws a call, and reports whether it was still waiting, and if so the last reason given for that.
func (c *cell) cancel(w *waiter) (waiting bool, refused wire.Reason) {
	now := c.beginEvent()
	waiting, refused = c.core.Cancel(&w.call.Call)
	if waiting {
		c.noteIfSlow(now, &w.call.Call, true)
	}
	c.endEvent(now)
	if !waiting { // The call finished first. Its wake-up must not be left for the waiter's next user.
		//plant:leftover-wake-up instead select { case $: default: }
		<-w.done
	}
	return waiting, refused
}
