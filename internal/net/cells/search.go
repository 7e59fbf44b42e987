package cells

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/cellsearch"
	"github.com/ledgerline/tso/internal/core/client"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/async"
)

// A search asks the cells by probes, which are calls of the router's own. Package cellsearch says when. One search serves all
// of a tenant's calls, so a crowd of them costs the other cells no more than one does.

// probePatience is less than a throttled tenant's pause. So its probe ends with that reason, which shows its home.
const probePatience = 200 * time.Millisecond

// A store answers one client's questions a few at a time, each after a read. A batch of moving tenants would queue there for longer
// than it takes to move. So beyond storeProbes, probes ask only a server, which knows every tenant that has arrived. Only the store
// can say that a tenant is unknown, so a search that has calls parked asks it all the same after storeAfter.
const (
	storeProbes = 8
	storeAfter  = 150 * time.Millisecond
)

type search struct {
	cellsearch.Search
	probes  []*probe // By cell. The latest.
	claims  []*probe // By cell. The last to have been answered, if that showed the cell to serve the ID.
	answers []error  // By cell. That of the last probe to have ended.
	lacking []bool   // By cell. Its last probe found no such tenant, if only at a server.
	began   clock.Instant
	timer   *time.Timer
	life    context.Context
	end     context.CancelFunc
	idle    int   // Sweeps that have found no call waiting.
	home    *cell // The tenant's when the search last advanced. It gets no probes.
	decided bool  // There is a verdict, and no probe has been sent since.
}

// probe implements async.Receiver.
type probe struct {
	inner  async.Call
	router *Router
	tenant *tenant
	search *search
	cell   *cell
	ended  bool
	// beneficiary gets the values if it is still parked, so that a limited tenant does not pay for a search. It may be nil.
	beneficiary *call
}

// parked yields the tenant's parked calls, which may be removed meanwhile.
func (t *tenant) parked(yield func(*call) bool) {
	for i := len(t.calls) - 1; i >= 0; i-- {
		if c := t.calls[i]; c.leg == nil && !yield(c) {
			return
		}
	}
}

// park leaves a call to its tenant's search. One that is under way will come to it, and is not pressed for each of a crowd.
func (r *Router) park(w *work, c *call) {
	if t := c.tenant; t.search == nil || t.search.decided || t.search.home != nil {
		r.advance(w, t)
	}
}

// advance begins the tenant's search if there is none, ends the calls that it has decided, and sends the probes that are due.
func (r *Router) advance(w *work, t *tenant) {
	now := clock.Now()
	if t.search == nil {
		t.search = &search{Search: cellsearch.New(now, len(r.cells)), began: now, probes: make([]*probe, len(r.cells)), answers: make([]error, len(r.cells))}
		t.search.claims, t.search.lacking = make([]*probe, len(r.cells)), make([]bool, len(r.cells))
		t.search.life, t.search.end = context.WithCancel(context.Background())
	}
	s := t.search
	s.home = t.home
	for _, c := range r.cells {
		if c.replaced {
			s.Omit(c.index)
		}
	}
	if p := r.soleClaim(now, t); p != nil {
		r.settle(w, p)
		return
	}
	oldest := r.decide(w, t)
	if len(t.calls) == 0 && s.decided {
		r.endSearch(w, t)
		return
	}
	var began cellsearch.Event
	if oldest != nil {
		began = oldest.began
	}
	next := clock.Never
	for _, c := range r.cells {
		switch due := s.Due(c.index, began); {
		case c == t.home: // The calls themselves ask it.
		case due <= now:
			r.ask(w, now, t, c, oldest)
		default:
			next = min(next, due)
		}
	}
	r.advanceAt(now, next, t)
}

func (r *Router) advanceAt(now, at clock.Instant, t *tenant) {
	s := t.search
	if s.timer != nil {
		s.timer.Stop()
	}
	if at == clock.Never {
		return
	}
	s.timer = time.AfterFunc(at.Sub(now), func() {
		w := r.lock()
		defer r.unlock(w)
		if t.search == s {
			r.advance(w, t)
		}
	})
}

// decide ends the parked calls for which no cell has the tenant, and returns the oldest of the rest, or nil.
func (r *Router) decide(w *work, t *tenant) (oldest *call) {
	s := t.search
	before, leftFrom, decided := s.Verdict()
	s.decided = decided
	if decided {
		t.silent = 0
	}
	for c := range t.parked {
		//plant:old-verdict-for-new-call drop term2
		if decided && c.began < before {
			r.fail(w, c, s.absence(leftFrom))
		} else if oldest == nil || c.began < oldest.began {
			oldest = c
		}
	}
	return oldest
}

// absence returns the error for a tenant that no cell serves.
func (s *search) absence(leftFrom int) error {
	if _, two := s.Namesakes(); two {
		return wire.Namesakes
	}
	if barred := slices.IndexFunc(s.answers, isBar); barred >= 0 { // The tenant may well be there.
		return s.answers[barred]
	}
	if leftFrom >= 0 {
		return s.answers[leftFrom]
	}
	return client.ErrUnknownTenant
}

func (r *Router) ask(w *work, now clock.Instant, t *tenant, in *cell, beneficiary *call) {
	s := t.search
	p := &probe{router: r, tenant: t, search: s, cell: in, beneficiary: beneficiary}
	p.inner.Tenant, p.inner.Count, p.inner.Owner, p.inner.Repeated = t.id, 1, p, true
	p.inner.Probe, p.inner.Relayed, p.inner.Patience = true, true, probePatience
	if beneficiary != nil {
		p.inner.Count, p.inner.Backlog = beneficiary.outer.Count, beneficiary.outer.Backlog
	}
	p.inner.SparesStore = in.atStore >= storeProbes && (t.home != nil || s.began.Within(storeAfter, now))
	if !p.inner.SparesStore {
		in.atStore++
	}
	s.probes[in.index], s.decided = p, false
	s.NoteAsked(in.index, r.nextEvent())
	w.begin(in, &p.inner)
}

func (p *probe) Call() *async.Call { return &p.inner }

func (p *probe) Context() (context.Context, context.CancelFunc) { return p.search.life, func() {} }

func (p *probe) End() async.Flusher {
	r, t, err := p.router, p.tenant, p.inner.Err
	w := r.lock()
	defer r.unlockLater(w)
	p.ended = true
	p.cell.noteEnded(err)
	if !p.inner.SparesStore {
		p.cell.atStore--
	}
	r.noteReplacements()
	switch {
	case t.search != p.search:
	case p.cell.replaced:
		r.advance(w, t)
	case showsHome(err):
		r.claim(w, p)
	case err == client.ErrNoRoute:
		t.search.HearNothing(clock.Now(), p.cell.index, t.home == nil)
		r.advance(w, t)
	default:
		answer := cellsearch.Answer{From: p.cell.Identity().Descent.Founder, Arriving: err == client.ErrArriving || !isAbsence(err)}
		if moved, is := errors.AsType[*wire.MovedTo](err); is {
			answer.MovedTo = moved.Founder
		}
		answer.Rejects = errors.Is(err, trust.ErrRejected)
		t.search.answers[p.cell.index], t.search.claims[p.cell.index] = err, nil
		t.search.Hear(clock.Now(), p.cell.index, answer)
		r.advance(w, t)
	}
	if t.search == p.search {
		t.search.lacking[p.cell.index] = isAbsence(err) && err != client.ErrArriving
		if t.home == nil && r.awaitsOnlySilentCells(t.search) {
			r.shed(w, t)
		}
	}
	return nil
}

// noteReplacements finds the cells whose place another has taken. That one was an empty cluster, into which their backup was restored.
func (r *Router) noteReplacements() {
	for _, c := range r.cells {
		own := c.Identity().Descent
		replaced := slices.ContainsFunc(r.cells, func(other *cell) bool { return other.Identity().Descent.Succeeds(own) })
		r.regrouped = r.regrouped || replaced != c.replaced
		c.replaced = replaced
	}
}

// settle makes the cell that has answered a probe its tenant's home, and sends the calls there.
func (r *Router) settle(w *work, p *probe) {
	t := p.tenant
	t.home, t.silent = p.cell, 0
	r.endSearch(w, t)
	for c := range t.parked {
		if c == p.beneficiary && p.inner.Err == nil {
			p.inner.Via.(async.Keep)()
			r.fail(w, c, nil)
			c.outer.First, c.outer.Cluster = p.inner.First, p.inner.Cluster
		} else {
			r.dispatch(w, c)
		}
	}
	r.tidy(w, t)
}

func (r *Router) endSearch(w *work, t *tenant) {
	s := t.search
	if s == nil {
		return
	}
	t.search = nil
	s.end()
	if s.timer != nil {
		s.timer.Stop()
	}
	for _, p := range s.probes {
		if p != nil && !p.ended {
			r.strays = append(r.strays, p)
		}
	}
}

// obstacle returns the cell that a tenant's parked calls are waiting for, and the reason if it has given one.
func (r *Router) obstacle(t *tenant) (*cell, wire.Reason) {
	worst := r.cells[0]
	if t.search == nil {
		return worst, 0
	}
	if i := slices.Index(t.search.answers, client.ErrArriving); i >= 0 {
		return r.cells[i], wire.Arriving
	}
	if i := slices.IndexFunc(t.search.answers, func(err error) bool { return errors.Is(err, trust.ErrRejected) }); i >= 0 {
		worst = r.cells[i]
	}
	for _, c := range r.cells {
		if p := t.search.probes[c.index]; p != nil && !p.ended && !c.replaced && c.silent >= worst.silent {
			worst = c
		}
	}
	return worst, 0
}
