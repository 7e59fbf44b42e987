package async

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/patience"
)

// Cell is the part of a tso.Client that calls one cell.
type Cell interface {
	Client
	Relay
	// Identity takes no lock, so a Receiver may call it.
	Identity() *Identity
	// Store returns the cell's cluster, or zero until that is known, and the addresses of its members in order.
	Store() (ids.ClusterID, []ids.Address)
	// Vouches reports whether another of the client's cells is known to have no namesake of a tenant that this one serves. It takes no lock.
	Vouches(now clock.Instant, tenant ids.TenantID, other Cell) bool
	// Accounts reports whether the store has said that an ID is that of a cluster whose tenants it has taken over, or of one of
	// the client's cells that has yet to answer. Sure says that the store has lately been heard.
	Accounts(cluster ids.ClusterID) (accounts, sure bool)
	// AskForNeighbors asks the store for what those two need, unless it has lately said.
	AskForNeighbors()
	// Explain returns the error of a call that ended, for some cause, while it waited for this cell. The reason may be zero.
	Explain(tenant ids.TenantID, cause error, refused wire.Reason) error
}

// Keep raises the client's mark of a tenant to a probe's values. Until a caller gets them, they may be a namesake's.
type Keep func()

// ErrNeedless cancels a call whose caller is served by another cell. It is no failure.
var ErrNeedless = errors.New("another cell has the tenant")

// Relay makes calls for callers that may leave before them: see patience.OnBehalfOf.
type Relay interface {
	Begin(calls ...*Call)
	Cancel(why error, calls ...*Call)
	// NoteCallerLeft ends a waiting call if its tenant is throttled.
	NoteCallerLeft(call *Call)
}

// CellsOf returns the cells of a *tso.Client, in the order in which it was given them. Package tso sets it.
var CellsOf func(tsoClient any) []Cell

// Identity is what a client knows of a cell's cluster. It is never changed.
type Identity struct {
	Cluster ids.ClusterID // Zero until the store has answered.
	Descent wire.Descent
	Former  []ids.ClusterID  // The clusters that the client has followed this one from.
	Since   clock.Instant    // When the client followed a restore to this cluster, or zero.
	MadeUp  [2]clock.Instant // From when until when the client followed a successor that a thief had made up.
}

// Has reports whether an ID is that of the cluster, or of one whose place it is known to have taken.
func (i *Identity) Has(cluster ids.ClusterID) bool {
	return cluster == i.Cluster || cluster == i.Descent.Founder || slices.Contains(i.Former, cluster)
}

// Describe tells a call what its context says of its caller.
func (c *Call) Describe(ctx context.Context) {
	c.Spare, c.Impatient = patience.IsImpatient(ctx)
	c.Backlog, c.Relayed, c.Patience = patience.Backlog(ctx), patience.CallerLeft(ctx) != nil, PatienceOf(ctx)
}

// PatienceOf returns how long a context has left, or zero if it has no deadline.
func PatienceOf(ctx context.Context) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return time.Until(deadline)
	}
	return 0
}

// Wait makes a call, and returns it once it has ended.
func Wait(ctx context.Context, through Relay, tenant ids.TenantID, count uint32) *Call {
	w := &waiter{ctx: ctx, done: make(chan struct{})}
	w.call.Tenant, w.call.Count = tenant, count
	return w.wait(through)
}

// Try is Wait for a Test.
func Try(ctx context.Context, cell Cell, tenant ids.TenantID) *Call {
	w := &waiter{ctx: ctx, done: make(chan struct{})}
	w.call.Tenant, w.call.Count, w.call.Test = tenant, 1, true
	return w.wait(cell)
}

func (w *waiter) wait(through Relay) *Call {
	ctx := w.ctx
	w.call.Owner = w
	w.call.Describe(ctx)
	through.Begin(&w.call)
	for ended, left := ctx.Done(), patience.CallerLeft(ctx); ; {
		select {
		case <-w.done:
			return &w.call
		case <-left:
			left = nil
			through.NoteCallerLeft(&w.call)
		case <-ended:
			ended = nil
			through.Cancel(ctx.Err(), &w.call)
		}
	}
}

// waiter is the Receiver of Wait.
type waiter struct {
	call Call
	ctx  context.Context
	done chan struct{}
}

func (w *waiter) Call() *Call                                    { return &w.call }
func (w *waiter) Context() (context.Context, context.CancelFunc) { return w.ctx, func() {} }
func (w *waiter) End() Flusher                                   { return w }
func (w *waiter) Flush()                                         { close(w.done) }
