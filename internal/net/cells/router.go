// Package cells is the layer of a Go client that sends each call to its tenant's cell. A client of one cell does without it.
//
// The cell in which a tenant was last found is its home. A call goes there as a leg, which is an ordinary call of that cell's
// client, with all its checks. If the tenant has no home, or has left it, the call is parked while a search asks every cell
// (search.go). A home that is silent may have been left too, so a search then begins beside the calls (sweep.go).
//
// Every leg begins after its call has, so the rule "ask after the call" holds here as it does below. Start reading at Router.Begin.
package cells

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/cellsearch"
	"github.com/ledgerline/tso/internal/core/client"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/async"
	"github.com/ledgerline/tso/internal/net/patience"
)

// maxTenants bounds the cache of homes. A full cache is emptied, which costs one search for each home that is needed again.
const maxTenants = 1 << 18

// Router implements async.Client and async.Relay for several cells.
type Router struct {
	cells []*cell

	// mu is never held during a call to a cell, which may end a leg at once. So what is decided under it goes in a work.
	mu       sync.Mutex
	tenants  map[ids.TenantID]*tenant
	busy     []*tenant // Those that have had a call or a search since the last sweep.
	strays   []*probe  // Those that have outlasted their searches. Most are answered before the sweep cancels them.
	event    cellsearch.Event
	calls    uint64
	closed   error
	sweeper  *time.Timer
	sweeping bool
	// regrouped says that a cell has been replaced, or has come back, since the last sweep. A search leaves a cell out for good.
	regrouped bool
}

type cell struct {
	async.Cell
	index    int
	legs     int  // Under way.
	atStore  int  // Of those, the probes that may go to the store.
	silent   int  // Sweeps that have found legs under way, since the cell last answered.
	answered bool // It has ever said whether it has a tenant.
	replaced bool // Another of the cells was restored in its place.
}

type tenant struct {
	id     ids.TenantID
	home   *cell   // Nil if it is not known.
	calls  []*call // In no order.
	search *search // Nil unless there is one.
	silent int     // Sweeps that have found calls waiting, since the home last answered.
	busy   bool
	untidy bool // Some of its calls may have legs that should end.
}

// call is a caller's call, from Begin until it ends.
type call struct {
	outer  *async.Call
	tenant *tenant
	index  int // In tenant.calls.
	began  cellsearch.Event
	leg    *leg  // Nil while the call is parked.
	why    error // Set once the call is cancelled.
	excess bool  // It is Impatient, and was not spared.

	first leg // Most calls need no other.
}

// leg is a call's attempt in one cell. It implements async.Receiver.
type leg struct {
	inner    async.Call
	router   *Router
	call     *call
	cell     *cell
	recalled bool               // The tenant has been found elsewhere.
	stop     context.CancelFunc // Set if the leg has left the cell's core, and waits for a check.
}

// New returns a router for at least two cells.
func New(cells []async.Cell) *Router {
	r := &Router{tenants: map[ids.TenantID]*tenant{}}
	for i, c := range cells {
		r.cells = append(r.cells, &cell{Cell: c, index: i})
	}
	r.sweeper = time.AfterFunc(time.Hour, r.sweep)
	r.sweeper.Stop()
	return r
}

// Begin starts calls.
func (r *Router) Begin(calls ...*async.Call) {
	w := r.lock()
	defer r.unlock(w)
	for _, outer := range calls {
		r.calls++
		if outer.Tenant == wire.AllTenants {
			go r.gatherBounds(outer)
			continue
		}
		t := r.findOrAdd(outer.Tenant)
		c := &call{outer: outer, tenant: t, index: len(t.calls), began: r.nextEvent()}
		c.excess = outer.Impatient && !outer.Probe && len(t.calls) >= outer.Spare
		t.calls, outer.Via = append(t.calls, c), c
		r.markBusy(t)
		switch {
		case r.closed != nil:
			r.fail(w, c, r.closed)
		case c.excess && r.isStuck(t):
			r.fail(w, c, stuckReason)
		default:
			r.dispatch(w, c)
		}
	}
}

func (r *Router) nextEvent() cellsearch.Event {
	r.event++
	return r.event
}

func (r *Router) findOrAdd(id ids.TenantID) *tenant {
	t := r.tenants[id]
	if t != nil {
		return t
	}
	if len(r.tenants) >= maxTenants+len(r.busy) {
		maps.DeleteFunc(r.tenants, func(_ ids.TenantID, t *tenant) bool { return !t.busy })
	}
	t = &tenant{id: id}
	r.tenants[id] = t
	return t
}

// dispatch gives a call that has no leg one in its tenant's home, or parks it.
func (r *Router) dispatch(w *work, c *call) {
	t := c.tenant
	if t.home != nil && t.home.replaced {
		t.home = nil
	}
	if t.home == nil {
		r.park(w, c)
		return
	}
	c.leg = &c.first
	if c.first.call != nil { // A cancellation may still be on its way to the earlier leg.
		c.leg = new(leg)
	}
	l, outer := c.leg, c.outer
	l.router, l.call, l.cell = r, c, t.home
	l.inner.Tenant, l.inner.Count, l.inner.Owner, l.inner.Repeated = outer.Tenant, outer.Count, l, true
	l.inner.Patience, l.inner.Relayed, l.inner.SparesStore = outer.Patience, outer.Relayed, true
	l.inner.Impatient, l.inner.Spare, l.inner.Backlog = outer.Impatient, outer.Spare, outer.Backlog
	w.begin(l.cell, &l.inner)
}

func (l *leg) Call() *async.Call { return &l.inner }

func (l *leg) Context() (context.Context, context.CancelFunc) {
	outer, release := l.call.outer.Owner.(async.Receiver).Context()
	ctx, stop := context.WithCancel(outer)
	l.router.mu.Lock()
	defer l.router.mu.Unlock()
	l.stop = stop
	return ctx, func() {
		stop()
		release()
	}
}

// End passes the leg's outcome on to the caller, unless another cell may do better.
func (l *leg) End() async.Flusher {
	r, c, err := l.router, l.call, l.inner.Err
	r.mu.Lock()
	c.leg = nil
	l.cell.noteEnded(err)
	//plant:replaced-cell-serves drop term1
	if l.cell.replaced || err != nil && (l.recalled || isAbsence(err)) {
		w := newWork(r)
		r.retry(w, l)
		r.unlockLater(w)
		return nil
	}
	t := c.tenant
	r.remove(c)
	if l.cell == t.home && showsHome(err) {
		t.silent = 0
	}
	r.mu.Unlock()
	c.outer.First, c.outer.Err, c.outer.Cluster = l.inner.First, err, l.inner.Cluster
	return c.outer.Owner.(async.Receiver).End()
}

// retry goes on with a call whose leg was in the wrong cell.
func (r *Router) retry(w *work, l *leg) {
	c, t := l.call, l.call.tenant
	if t.home == l.cell && !l.recalled {
		t.home = nil
		for _, other := range r.cells { // A batch of tenants may be leaving, and the store that they leave answers only a few at a time.
			if other != l.cell {
				w.askForNeighbors(other)
			}
		}
	}
	switch {
	case r.closed != nil:
		r.fail(w, c, r.closed)
	case c.why != nil:
		r.abandon(w, c)
	default:
		r.dispatch(w, c)
	}
}

// isAbsence reports whether an error says that a cell will not serve the tenant, though another may. Each cell can have its own certificate.
func isAbsence(err error) bool {
	_, moved := errors.AsType[*wire.MovedTo](err)
	return moved || err == client.ErrUnknownTenant || err == client.ErrArriving || err == client.ErrNoRoute || isBar(err)
}

// isBar reports whether an error says that a cell will not tell this client of the tenant.
func isBar(err error) bool { return err == client.ErrForbidden || errors.Is(err, trust.ErrRejected) }

// showsHome reports whether an outcome can only have come from the tenant's cell.
func showsHome(err error) bool {
	if err == nil {
		return true
	}
	reason, _ := errors.AsType[wire.Reason](err)
	return reason.Throttling() || reason == wire.WentBack
}

func (c *cell) noteEnded(err error) {
	c.legs--
	if showsHome(err) || isAbsence(err) {
		c.silent, c.answered = 0, true
	}
}

// remove takes a call that has no leg out of the router.
func (r *Router) remove(c *call) {
	t, last := c.tenant, len(c.tenant.calls)-1
	t.calls[c.index], t.calls[last].index = t.calls[last], c.index
	t.calls[last], t.calls = nil, t.calls[:last]
	c.outer.Via = nil
}

// fail ends a call that has no leg.
func (r *Router) fail(w *work, c *call, err error) {
	r.remove(c)
	c.outer.First, c.outer.Err, c.outer.Cluster = 0, err, r.anyCluster()
	w.ended = append(w.ended, ending{call: c.outer})
}

// abandon ends a cancelled call that has no leg, with an error that says what it was waiting for.
func (r *Router) abandon(w *work, c *call) {
	r.fail(w, c, c.why)
	e := &w.ended[len(w.ended)-1]
	e.waitedFor, e.refused = r.obstacle(c.tenant)
}

func (r *Router) anyCluster() ids.ClusterID {
	for _, c := range r.cells {
		if cluster := c.Identity().Cluster; cluster != 0 && !c.replaced {
			return cluster
		}
	}
	return 0
}

// Cancel ends those of some calls that are waiting, with an error that wraps why. A call for bounds ends with its context.
func (r *Router) Cancel(why error, calls ...*async.Call) {
	w := r.lock()
	defer r.unlock(w)
	for _, outer := range calls {
		if c, waiting := outer.Via.(*call); waiting {
			r.cancel(w, c, why)
		}
	}
}

// cancel may come before the leg has reached its cell, or between two legs. So the sweep repeats it.
func (r *Router) cancel(w *work, c *call, why error) {
	c.why = why
	if c.leg == nil {
		r.abandon(w, c)
		return
	}
	c.tenant.untidy = true
	w.cancel(c.leg.cell, &c.leg.inner, why)
}

// NoteCallerLeft implements async.Relay.
func (r *Router) NoteCallerLeft(outer *async.Call) {
	var l *leg
	r.mu.Lock()
	if c, waiting := outer.Via.(*call); waiting {
		l = c.leg
	}
	r.mu.Unlock()
	if l != nil {
		l.cell.NoteCallerLeft(&l.inner)
	}
}

// Serverless reports whether that is true of every cell.
func (r *Router) Serverless() bool {
	for _, c := range r.cells {
		if !c.Serverless() {
			return false
		}
	}
	return true
}

// Find returns the number of a tenant's cell. It takes a timestamp to be sure, unless the tenant is throttled. It waits for a
// cell that is far or down until ctx ends.
func (r *Router) Find(ctx context.Context, id ids.TenantID) (int, error) {
	for {
		err := async.Wait(patience.Impatient(ctx), finder{r}, id, 1).Err
		_, putOff := err.(wire.Reason)
		switch home := r.homeOf(id); {
		case showsHome(err) && home != nil:
			return home.index, nil
		case showsHome(err):
		case !putOff || err == wire.Namesakes || !dial.Sleep(ctx, probePatience):
			return 0, err
		}
	}
}

// finder begins the calls of Find. They are Impatient with a throttled tenant, but not with a slow cell.
type finder struct{ *Router }

func (f finder) Begin(calls ...*async.Call) {
	for _, call := range calls {
		call.Probe = true
	}
	f.Router.Begin(calls...)
}

// LastHome returns the number of the cell in which a tenant was last found, unless it has said since that it lacks the tenant.
func (r *Router) LastHome(id ids.TenantID) (_ int, known bool) {
	if home := r.homeOf(id); home != nil {
		return home.index, true
	}
	return 0, false
}

func (r *Router) homeOf(id ids.TenantID) *cell {
	r.mu.Lock()
	defer r.mu.Unlock()
	if t := r.tenants[id]; t != nil {
		return t.home
	}
	return nil
}

// Live returns the numbers of the cells whose place no other has taken.
func (r *Router) Live() (live []int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.noteReplacements()
	for _, c := range r.cells {
		if !c.replaced {
			live = append(live, c.index)
		}
	}
	return live
}

// Calls counts the calls that have begun. The cells count none of them.
func (r *Router) Calls() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.calls
}

// Close ends the parked calls and all later ones with an error. To close the cells ends the rest.
func (r *Router) Close(why error) {
	w := r.lock()
	defer r.unlock(w)
	r.closed = why
	for _, t := range r.busy {
		r.endSearch(w, t)
		for c := range t.parked {
			r.fail(w, c, why)
		}
	}
}
