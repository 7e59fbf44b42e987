package tso

import (
	"context"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/net/async"
)

// Pending is a call that is under way, or has ended. It is safe for concurrent use, and may be dropped at any time.
type Pending struct {
	client *Client
	ctx    context.Context
	call   async.Call
	stop   func() bool   // Detaches the call from ctx. Nil if ctx never ends, or the call never began.
	count  int           // As it was given, which may be out of range.
	began  clock.Instant // Only for an observer.
	done   chan struct{}
}

// NextAsync is like Next, but returns at once, so that the caller can work while the timestamp is on its way.
//
// The timestamp is larger than any that the tenant had received when NextAsync was called. It may be smaller than one
// that was received since, however late the caller waits for it. So call NextAsync only once the transaction has begun,
// or is ready to commit. Calls that are under way together get their values in no particular order.
func (c *Client) NextAsync(ctx context.Context, tenant TenantID) *Pending {
	return c.ReserveAsync(ctx, tenant, 1)
}

// ReserveAsync is like NextAsync, but takes count consecutive timestamps.
func (c *Client) ReserveAsync(ctx context.Context, tenant TenantID, count int) *Pending {
	p := &Pending{client: c, ctx: ctx, count: count, done: make(chan struct{})}
	p.call.Tenant, p.call.Count, p.call.Owner = ids.TenantID(tenant), uint32(count), (*pendingReceiver)(p)
	if c.observe != nil {
		p.began = clock.Now()
	}
	p.call.Err = vet(ctx, tenant, count)
	if p.call.Err != nil {
		(*pendingReceiver)(p).End()
		return p
	}
	p.call.Patience = async.PatienceOf(ctx)
	if ctx.Done() != nil {
		p.stop = context.AfterFunc(ctx, p.cancel)
	}
	if c.router == nil {
		c.submit(&p.call) // Through c.calls, the list would be allocated.
	} else {
		c.router.Begin(&p.call)
	}
	if ctx.Err() != nil { // The first cancel may have come too early to find the call.
		p.cancel()
	}
	return p
}

// Wait returns what Next or Reserve would have. It blocks until the call has ended, which is at the latest when the
// call's context does. It may be repeated. An outcome that has come stays, though the context ends afterwards.
func (p *Pending) Wait() (Timestamp, error) {
	<-p.done
	return Timestamp(p.call.First), p.call.Err
}

// Done returns a channel that is closed once Wait would not block.
func (p *Pending) Done() <-chan struct{} { return p.done }

func (p *Pending) cancel() { p.client.calls.Cancel(p.ctx.Err(), &p.call) }

// pendingReceiver implements async.Receiver. It is a type of its own to keep these methods out of the public API.
type pendingReceiver Pending

func (p *pendingReceiver) Call() *async.Call { return &p.call }

func (p *pendingReceiver) Context() (context.Context, context.CancelFunc) { return p.ctx, func() {} }

func (p *pendingReceiver) End() async.Flusher {
	if p.stop != nil {
		p.stop()
	}
	p.call.Err = publicError(p.call.Tenant, p.call.Err)
	if p.client.observe == nil {
		close(p.done)
		return nil
	}
	wait := clock.Now().Sub(p.began)
	go func() { // The program's code must not hold up the goroutine that reads every caller's replies.
		p.client.observe(p.ctx, Call{Tenant: TenantID(p.call.Tenant), Count: p.count, Wait: wait, Err: p.call.Err})
		close(p.done)
	}()
	return nil
}
