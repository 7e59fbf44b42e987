package cells

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/cellsearch"
)

// A cell that answers a probe with values has a tenant of that ID, but another cell may have one too. So it becomes the home only once
// each other cell has said that it has none, or is vouched for: the store that serves the tenant has compared its IDs with that cell's.
// A cell that is near answers as soon, so the stores are asked only if values have been held until a sweep.

// claim takes in a probe that shows that its cell serves the ID.
func (r *Router) claim(w *work, p *probe) {
	t, s, founder := p.tenant, p.search, p.cell.Identity().Descent.Founder
	s.claims[p.cell.index] = p
	if t.sentTo != 0 && t.sentTo == founder {
		r.settle(w, p)
		return
	}
	s.Hear(clock.Now(), p.cell.index, cellsearch.Answer{From: founder, Serves: true})
	r.advance(w, t)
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

// pressClaims asks the stores to vouch, if a search is holding values.
func (r *Router) pressClaims(w *work, t *tenant) {
	if t.search != nil && slices.ContainsFunc(t.search.claims, func(p *probe) bool { return p != nil }) {
		w.asksNeighbors = true
		r.advance(w, t)
	}
}
