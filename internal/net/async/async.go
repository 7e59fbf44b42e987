// Package async is the way into the Go client for calls that no goroutine waits for: those of tso.Pending, and those
// that the agent makes for its callers.
package async

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/client"
	"github.com/ledgerline/tso/internal/net/highwater"
)

// Call is a call of the core, and what the shell needs to know of it. It is used once.
type Call struct {
	// Call has a valid Tenant and Count, and its Patience, when it is begun; and First or Err when it has ended.
	client.Call
	// Repeated says that the caller has asked before, and is already counted in the client's statistics.
	Repeated bool
	// Probe says that the call only looks for the tenant's cell. Values that are withheld show that too, and end it at once.
	Probe bool
	// Test says that the call only tries a cell. Its tenant may be a namesake, so its values have nothing to do with the marks.
	Test bool
	// Via belongs to the router, in a client of several cells. In a Probe that has values it is a Keep.
	Via any
	// Cluster is the client's when the call ended.
	Cluster ids.ClusterID
	// Mark is the tenant's when the call entered the core.
	Mark highwater.Mark
	// Asked is a moment before the call entered the core, and so before its request was built.
	Asked clock.Instant

	next *Call // In a Queue.
}

// Receiver is the Owner of a Call. Its methods run on the client's goroutines, and must neither block nor call the client.
type Receiver interface {
	// Call returns the call.
	Call() *Call
	// Context returns a context that ends when the call should. It is needed only for the rare call that must go on
	// waiting after the core has ended it, as for a revocation check.
	Context() (context.Context, context.CancelFunc)
	// End says that the call has ended. It is called exactly once. What it returns, unless that is nil, is flushed once
	// all the calls that ended together have had their End.
	End() Flusher
}

// Flusher passes on the outcomes of calls that have ended. Flush may make a system call, but must not wait.
type Flusher interface{ Flush() }

// flushesInTurn is how many flushes one goroutine makes. Each may take 10 µs, and the first goroutine has replies to read.
const flushesInTurn = 32

// Flushers collects what End has returned.
type Flushers []Flusher

// End ends a receiver's call.
func (f *Flushers) End(r Receiver) {
	if flusher := r.End(); flusher != nil {
		*f = append(*f, flusher)
	}
}

// Flush flushes them all, or has that done, and empties the list.
func (f *Flushers) Flush() {
	rest := *f
	for ; len(rest) > flushesInTurn; rest = rest[flushesInTurn:] {
		part := slices.Clone(rest[:flushesInTurn])
		go part.Flush()
	}
	for _, flusher := range rest {
		flusher.Flush()
	}
	clear(*f)
	*f = (*f)[:0]
}

// Held is Flushers that any goroutine may add to, or flush.
type Held struct {
	mu   sync.Mutex
	list Flushers
}

// Hold takes over a list, and empties it.
func (h *Held) Hold(f *Flushers) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.list = append(h.list, *f...)
	clear(*f)
	*f = (*f)[:0]
}

// Flush flushes all that are held.
func (h *Held) Flush() {
	h.mu.Lock()
	list := h.list
	h.list = nil
	h.mu.Unlock()
	list.Flush()
}

// Client is a tso.Client.
type Client interface {
	// Begin starts calls, which share datagrams if they can. It keeps no reference to the slice.
	Begin(calls ...*Call)
	// Cancel ends those of some calls that are waiting in the core, with an error that wraps why.
	Cancel(why error, calls ...*Call)
	// Serverless reports whether the last answer that a tenant is unknown came from a member that heard no server.
	Serverless() bool
}

// Of returns the Client of a *tso.Client. Package tso sets it, and so keeps these types out of its public API.
var Of func(tsoClient any) Client

// Queue holds calls on their way into the core. Callers then need not each wait for the core's lock.
type Queue struct {
	_      [64]byte // Every caller writes newest, so it has a cache line to itself.
	newest atomic.Pointer[Call]
	_      [64]byte
}

// Push adds at least one call, and reports whether the queue was empty. If so, the caller must see to it that Take runs.
func (q *Queue) Push(calls ...*Call) (wasEmpty bool) {
	for i := 1; i < len(calls); i++ {
		calls[i].next = calls[i-1]
	}
	for {
		before := q.newest.Load()
		calls[0].next = before
		if q.newest.CompareAndSwap(before, calls[len(calls)-1]) {
			return before == nil
		}
	}
}

// Empty reports whether no call waits.
func (q *Queue) Empty() bool { return q.newest.Load() == nil }

// Take empties the queue, and passes its calls to begin, oldest first.
func (q *Queue) Take(begin func(*Call)) {
	if q.Empty() {
		return
	}
	var oldest *Call
	for call := q.newest.Swap(nil); call != nil; {
		call.next, oldest, call = oldest, call, call.next
	}
	for oldest != nil {
		call := oldest
		oldest, call.next = call.next, nil
		begin(call)
	}
}
