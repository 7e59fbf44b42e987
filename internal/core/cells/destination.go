package cells

import (
	"errors"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
)

// ErrWithholding says why a cell's word on its tenants does not count yet.
var ErrWithholding = errors.New("it has been restored, and is still asking other cells")

// Glance answers a call without an entry in the log, or returns nil if it takes one.
func (s *State) Glance(h Host, call *Call) *Answer {
	a := &Answer{Header: s.header(h), Withholding: s.Withholding, Problem: s.objection(h, call)}
	if !h.Founded() {
		if at, known := s.WithID(call.Header[0].ID); call.To != 0 && (!known || s.Cells[at].Seeks != 0 && s.Cells[at].Seeks != call.To) {
			return nil
		}
		return a
	}
	if a.Problem != "" || call.To == 0 {
		return a
	}
	if call.Turn != (ids.Position{}) || call.Retire || s.IsNews(h, call.Header) {
		return nil
	}
	trial := s.Frozen()
	if _, err := trial.meet(inert{h}, call.Header, anyMessage); err != nil { // The caller's status must show that it is shut out.
		a.Problem = err.Error()
	}
	return a
}

func (s *State) objection(h Host, call *Call) string {
	switch self := h.Self().ID; {
	case !h.Founded():
		return "its store has no groups; run `tso init` or `tso restore` there"
	case call.To != 0 && call.To != self:
		return "its addresses now belong to another cell, " + self.Hex()
	}
	return ""
}

// Hear acts on a call. The answer must not leave until this entry is safe.
func (s *State) Hear(h Host, call *Call) *Answer {
	a := &Answer{Turn: call.Turn, CallClock: call.Clock, HandNext: call.HandNext}
	if err := call.Check(); err != nil {
		return &Answer{Problem: err.Error()}
	}
	a.Problem = s.objection(h, call)
	if !h.Founded() {
		s.noteSeeker(h, call)
	}
	if a.Problem == "" {
		a.Problem = s.hear(h, call, a)
	}
	a.Header, a.Withholding = s.header(h), s.Withholding
	return a
}

func (s *State) hear(h Host, call *Call, a *Answer) (problem string) {
	on := anyMessage
	if call.Retire {
		on = retirement
	}
	t, err := s.meet(h, call.Header, on)
	if err != nil {
		return err.Error()
	}
	c := &s.Cells[t.sender()]
	switch {
	case call.Ask != nil:
		a.Page = s.answerPage(h, t, call.Ask)
		return ""
	case call.Retire:
		a.Declines = s.retire(h, c, call)
		return ""
	case call.Turn == ids.Position{}:
		return ""
	case s.Withholding:
		return ErrWithholding.Error()
	//plant:cells-late-call cond = false
	case call.Turn.Before(c.Heard): // It would end reservations that a later call has made [keeps_place].
		return "it has heard a later call"
	}
	c.Heard = call.Turn
	moves := s.translate(t, call.Moves)
	moves = slices.DeleteFunc(moves, func(r Record) bool { return r.Move.To != Here || s.isOwn(h, r.Tenant) })
	c.Received += uint64(s.learn(h, moves, call.Floor, s.Rank))
	s.doubtArrivals(call.Header, moves)
	s.noteGivers(h, moves)
	s.reserve(h, t, call, a)
	h.Settle()
	for _, r := range moves {
		if !s.Due.Has(r.Tenant) {
			a.Arrived = append(a.Arrived, Arrival{Tenant: r.Tenant, Number: r.Move.Number})
		}
	}
	return ""
}

// noteGivers marks the cells that some arriving tenants have been in. Their callers may still name those.
func (s *State) noteGivers(h Host, moves []Record) {
	if _, kept := h.Advances(); !kept {
		return
	}
	var visited uint64
	for _, r := range moves {
		visited |= r.Move.Visited
	}
	for i := 1; i < len(s.Cells); i++ {
		s.Cells[i].Gave = s.Cells[i].Gave || visited>>i&1 == 1
	}
}

// isOwn reports whether a tenant has always been here, so that no other cell's word may change it. Only a restore can make a cell
// wrong about that.
func (s *State) isOwn(h Host, tenant ids.TenantID) bool {
	return s.Cells[Here].Generation == 0 && h.Has(tenant) && s.Moves.Of(tenant).Number == 0
}

func (s *State) translate(t translation, records []Record) []Record {
	ours := make([]Record, len(records))
	for i, r := range records {
		ours[i] = t.record(r)
	}
	return ours
}

// reserve replaces the caller's reservations with those for its present offers.
func (s *State) reserve(h Host, t translation, call *Call, a *Answer) {
	c := &s.Cells[t.sender()]
	_, _, a.Clock = h.Now()
	var reserved []ids.TenantID
	for _, offer := range s.translate(t, call.Offers) {
		_, held := slices.BinarySearch(c.Reserved, offer.Tenant) // The source may have decided on an earlier answer to this call.
		verdict := Welcome
		if !held {
			verdict = s.judge(h, c, offer)
		}
		if verdict == Welcome {
			verdict = h.Prepare(offer, Placement{Clock: a.Clock, At: call.Clock}.skewed())
			held = held || verdict <= NotYet
		}
		if held {
			reserved = append(reserved, offer.Tenant)
		}
		if verdict == Welcome {
			a.Placed = append(a.Placed, offer.Tenant)
		} else if verdict != NotYet {
			a.Refused = append(a.Refused, Refused{Tenant: offer.Tenant, Why: verdict})
		}
	}
	h.Unreserved(c.Reserved)
	slices.Sort(reserved)
	c.Reserved, a.Reserving = reserved, len(reserved) > 0
}

func (s *State) judge(h Host, from *Cell, offer Record) Refusal {
	known := s.known(h, offer.Tenant, s.Rank)
	switch {
	case from.Standing == Removed:
		return Unwanted
	case len(s.Heirs()) > 0:
		return Retired
	case from.AskFrom != 0 || s.Due.Has(offer.Tenant) || s.reserver(offer.Tenant) != Here:
		return NotYet
	case h.Has(offer.Tenant):
		return Exists
	case known.Number >= offer.Move.Number || !known.isOfSameTenant(offer.Move):
		return Namesake
	}
	return Welcome
}

// noteSeeker remembers, in a store without groups, a cell that is looking for another at its addresses. If that other is restored
// here, from a backup that is older than their link, this is how it knows whom to ask.
func (s *State) noteSeeker(h Host, call *Call) {
	_, known := s.WithID(call.Header[0].ID)
	t, err := s.meet(h, call.Header[:1], anyMessage)
	if err == nil && (!known || s.Cells[t.sender()].Seeks != 0) {
		c := &s.Cells[t.sender()]
		c.Seeks = call.To
		if _, kept := h.Advances(); kept {
			c.Promised = call.Header.listingOf(call.To).ReopensAt
		}
	}
}
