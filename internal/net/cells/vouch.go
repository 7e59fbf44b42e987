package cells

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/cellsearch"
)

// A cell that answers a probe with values has a tenant of that ID, but another cell may have one too. So it becomes the home only once
// each other cell has said that it has none, or is vouched for: the store that serves the tenant has compared its IDs with that cell's.
// A cell that is near answers as soon, so the stores are asked only if a search has lasted for a sweep, or a tenant has left its home.

// claim takes in a probe that shows that its cell serves the ID.
func (r *Router) claim(w *work, p *probe) {
	p.search.claims[p.cell.index] = p
	p.search.Hear(clock.Now(), p.cell.index, cellsearch.Answer{From: p.cell.Identity().Descent.Founder, Serves: true})
	r.advance(w, p.tenant)
}

// soleClaim returns the probe of the cell that has the only tenant of an ID, or nil if none is known to.
func (r *Router) soleClaim(now clock.Instant, t *tenant) *probe {
	s := t.search
	for i, p := range s.claims {
		if p == nil || p.cell.replaced {
			continue
		}
		//plant:namesake-served cond = true
		if s.Alone(i, func(other int) bool { return p.cell.Vouches(now, t.id, r.cells[other].Cell) }) {
			return p
		}
	}
	return nil
}

// pressClaims asks the stores to vouch, if a search has been holding values. A cell that has never answered may be vacant.
func (r *Router) pressClaims(w *work, t *tenant) {
	s := t.search
	if s == nil || !slices.ContainsFunc(s.claims, func(p *probe) bool { return p != nil }) {
		return
	}
	r.advance(w, t)
	if t.search != s || s.began.Within(sweepGap, clock.Now()) {
		return
	}
	for _, c := range r.cells {
		if s.claims[c.index] != nil || !c.answered {
			w.askForNeighbors(c)
		}
	}
}
