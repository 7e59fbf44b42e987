package cells

import (
	"slices"
	"sync"

	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/async"
)

// work is what the router has decided under its lock, to be carried out without it.
type work struct {
	router  *Router
	begins  [][]*async.Call // By cell, so that calls which came together share datagrams.
	cancels []cancellation
	ended   []ending
	asked   []*cell // For their neighbors.
}

type cancellation struct {
	cell  *cell
	why   error
	calls []*async.Call
}

// ending is a call that has its outcome. If it was cancelled, the cell that it waited for has yet to explain that.
type ending struct {
	call      *async.Call
	waitedFor *cell
	refused   wire.Reason
}

var works = sync.Pool{New: func() any { return new(work) }}

func newWork(r *Router) *work {
	w := works.Get().(*work)
	w.router = r
	for len(w.begins) < len(r.cells) {
		w.begins = append(w.begins, nil)
	}
	return w
}

func (r *Router) lock() *work {
	w := newWork(r)
	r.mu.Lock()
	return w
}

func (r *Router) unlock(w *work) {
	r.mu.Unlock()
	w.run()
}

// unlockLater is unlock for a receiver's End, which must not call a cell.
func (r *Router) unlockLater(w *work) {
	r.mu.Unlock()
	go w.run()
}

func (w *work) begin(in *cell, call *async.Call) {
	in.legs++
	w.begins[in.index] = append(w.begins[in.index], call)
}

func (w *work) cancel(in *cell, call *async.Call, why error) {
	for i := range w.cancels {
		if c := &w.cancels[i]; c.cell == in && c.why == why {
			c.calls = append(c.calls, call)
			return
		}
	}
	w.cancels = append(w.cancels, cancellation{in, why, []*async.Call{call}})
}

func (w *work) askForNeighbors(of *cell) {
	if !slices.Contains(w.asked, of) {
		w.asked = append(w.asked, of)
	}
}

func (w *work) run() {
	var flushers async.Flushers
	for _, e := range w.ended {
		if e.waitedFor != nil {
			e.call.Err = e.waitedFor.Explain(e.call.Tenant, e.call.Err, e.refused)
		}
		flushers.End(e.call.Owner.(async.Receiver))
	}
	flushers.Flush()
	for i, calls := range w.begins {
		if len(calls) > 0 {
			w.router.cells[i].Begin(calls...)
			clear(calls)
			w.begins[i] = calls[:0]
		}
	}
	for _, c := range w.cancels {
		c.cell.Cancel(c.why, c.calls...)
	}
	for _, c := range w.asked {
		c.AskForNeighbors()
	}
	*w = work{begins: w.begins}
	works.Put(w)
}
