package cells

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/async"
)

// The sweep is the router's only clock while calls are served, so that a call needs no timer. It runs while any tenant is busy.

const (
	sweepGap = 25 * time.Millisecond

	// A tenant whose home is silent for so many sweeps is looked for elsewhere. A usual failover takes less.
	sweepsToDoubt = int(wire.SlowWait/sweepGap) + 1
	// A search outlasts its calls by so many sweeps, so that callers with short deadlines get the tenant found.
	sweepsToLinger = int(time.Second / sweepGap)
	// A cell that is silent for so many sweeps may be down, since a failover takes less. Its calls then give up the last places in an
	// agent, as those of an unserved group do in one cell: see core/client/crowd.go. Otherwise they would keep other cells' tenants out.
	sweepsToShed = int(2 * time.Second / sweepGap)
	// First calls give those places up sooner. There may be thousands a second, and each has a search.
	sweepsToShedSearches = 2 * sweepsToDoubt

	stuckReason = wire.NoStore
)

func (r *Router) markBusy(t *tenant) {
	if t.busy {
		return
	}
	t.busy, r.busy = true, append(r.busy, t)
	if !r.sweeping {
		r.noteReplacements() // An idle client's cells go on following restores.
		r.sweeping = true
		r.sweeper.Reset(sweepGap)
	}
}

func (r *Router) sweep() {
	w := r.lock()
	defer r.unlock(w)
	for _, c := range r.cells {
		c.silent += min(c.legs, 1)
	}
	r.noteReplacements()
	for _, t := range r.busy {
		if r.regrouped && t.search != nil {
			r.endSearch(w, t)
			r.advance(w, t)
		}
		r.review(w, t)
		t.busy = len(t.calls) > 0 || t.search != nil
	}
	r.regrouped = false
	r.busy = slices.DeleteFunc(r.busy, func(t *tenant) bool { return !t.busy })
	r.strays = slices.DeleteFunc(r.strays, func(p *probe) bool { return p.ended })
	for _, p := range r.strays {
		w.cancel(p.cell, &p.inner, async.ErrNeedless)
	}
	r.sweeping = len(r.busy)+len(r.strays) > 0
	if r.sweeping {
		r.sweeper.Reset(sweepGap)
	}
}

func (r *Router) review(w *work, t *tenant) {
	s := t.search
	switch {
	case s != nil && t.home != nil && t.silent == 0: // The home has answered after all.
		r.endSearch(w, t)
	case s != nil && len(t.calls) == 0:
		s.idle++
		if s.idle > sweepsToLinger {
			r.endSearch(w, t)
		}
	case s != nil:
		s.idle = 0
	}
	r.pressClaims(w, t)
	if len(t.calls) == 0 {
		return
	}
	t.silent++
	//plant:silent-home-trusted cond = false
	if t.search == nil && t.silent >= sweepsToDoubt && r.closed == nil {
		r.advance(w, t)
	}
	if r.isStuck(t) {
		r.shed(w, t)
	}
	if t.untidy {
		r.tidy(w, t)
	}
}

// isStuck reports whether the tenant's calls are waiting for a cell that seems to be down. Some call or probe is always left to find out when it is back.
func (r *Router) isStuck(t *tenant) bool {
	if t.home == nil {
		return t.search != nil && (t.silent >= sweepsToShed || r.awaitsOnlySilentCells(t.search))
	}
	return t.home.silent >= sweepsToShed && t.home.legs > 1
}

// awaitsOnlySilentCells reports whether every cell has said that it lacks the tenant, apart from some that have long been silent.
func (r *Router) awaitsOnlySilentCells(s *search) (awaits bool) {
	for _, c := range r.cells {
		switch {
		case c.replaced:
		case c.silent >= sweepsToShedSearches:
			awaits = true
		case !s.lacking[c.index]:
			return false
		}
	}
	return awaits
}

func (r *Router) shed(w *work, t *tenant) {
	for i := len(t.calls) - 1; i >= 0; i-- {
		if c := t.calls[i]; c.excess && c.why == nil {
			r.cancel(w, c, stuckReason)
		}
	}
}

// tidy ends the legs of cancelled calls, and those that are not in their tenant's home.
func (r *Router) tidy(w *work, t *tenant) {
	t.untidy = false
	for _, c := range t.calls {
		switch l := c.leg; {
		case l == nil:
		case c.why != nil:
			r.cancel(w, c, c.why)
		case l.recalled || t.home != nil && l.cell != t.home:
			l.recalled, t.untidy = true, true
			w.cancel(l.cell, &l.inner, async.ErrNeedless)
			if l.stop != nil {
				l.stop()
			}
		}
	}
}
