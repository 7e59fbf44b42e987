package cells

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

// A tenant's timestamp is its group's value plus its own offset, which is never lowered. So a move keeps the offset as it is, and
// leaves the rest to the destination's groups, whose lead the clock works off. Only where that would take too long does the offset
// grow by the difference.
const (
	// MaxLift is how far beyond its clock a destination can be asked to start. It covers the lead of a store that has restarted.
	// A destination lifts a group by no more than a failover would, and the tenant waits for the rest.
	MaxLift = 10 * stamp.Second
	// maxSkew is how far the source's clock may be ahead of the destination's. It is less than such a lift, so nobody waits for it.
	maxSkew = 2 * stamp.Second
)

// Offer ends any earlier offer of some tenants [own_offer], and offers them to a cell, unless that is Here.
func (s *State) Offer(tenants []ids.TenantID, to Index) {
	for i := range s.Cells {
		s.Cells[i].Offered.Put(tenants, 0)
		s.Cells[i].Refused.Put(tenants, 0)
	}
	if to != Here {
		s.Cells[to].Offered.Put(tenants, 1)
	}
}

// Wants reports whether there is more than a greeting to say to a cell.
func (s *State) Wants(to Index) bool {
	c := &s.Cells[to]
	if c.AskFrom != 0 || s.Withholding {
		return c.AskFrom != 0
	}
	return len(c.Leaving) > 0 || c.HandFrom != 0 || c.Open || c.Offered.Len() > 0 && !s.Asking()
}

// Compose returns the next call to a cell, or nil. The call must not leave until this entry is safe. No earlier answer counts any
// more, and the caller must have carried out or dropped all that Take has returned.
func (s *State) Compose(h Host, to Index) *Call {
	if !s.Wants(to) {
		return nil
	}
	c := &s.Cells[to]
	call := s.Greeting(h, c.ID)
	call.Turn, call.Clock, _ = h.Now()
	c.Turn, c.Placed = call.Turn, Placement{}
	if c.AskFrom != 0 {
		call.Ask = s.page(h, c.AskFrom, 0)
		if s.Withholding {
			call.Ask.Covered = new(c.Covered)
		}
		return call
	}
	for _, d := range c.Leaving {
		call.Moves, call.Floor = append(call.Moves, Record{Tenant: d.Tenant, Move: s.Moves.Of(d.Tenant)}), max(call.Floor, d.Floor)
	}
	s.handOn(call, to)
	if len(c.Leaving) > Batch || s.Asking() {
		return call
	}
	for _, tenant := range c.Offered.First(Batch) {
		call.Offers, c.Open = append(call.Offers, Record{Tenant: tenant, Move: s.nextMove(h, tenant, to)}), true
	}
	return call
}

func (s *State) nextMove(h Host, tenant ids.TenantID, to Index) Move {
	last := s.known(h, tenant, s.Rank)
	return Move{Number: last.Number + 1, To: to, Visited: last.Visited, Terms: last.Terms}
}

// Take acts on an answer. It returns the cell that gave it, or Here, and the tenants that the catalog should now seal and pass to
// Decide.
func (s *State) Take(h Host, a *Answer) (from Index, placed []ids.TenantID) {
	if a.Check() != nil {
		return Here, nil
	}
	t, err := s.meet(h, a.Header, anyMessage)
	if err != nil {
		return Here, nil
	}
	c := &s.Cells[t.sender()]
	//plant:cells-late-answer drop term2
	if a.Turn == (ids.Position{}) || a.Turn != c.Turn {
		return t.sender(), nil
	}
	c.Turn = ids.Position{}
	if a.Page != nil {
		s.takePage(h, t, a)
	}
	if a.Page != nil || a.Problem != "" {
		return t.sender(), nil
	}
	c.HandFrom, c.Open = a.HandNext, a.Reserving
	s.confirm(c, a.Arrived)
	for _, r := range a.Refused {
		if one := []ids.TenantID{r.Tenant}; c.Offered.Has(r.Tenant) {
			c.Offered.Put(one, 0)
			c.Refused.Put(one, uint64(max(r.Why, Exists)))
		}
	}
	c.Placed = Placement{Clock: a.Clock, At: a.CallClock}
	return t.sender(), s.stillOffered(c, a.Placed)
}

func (s *State) stillOffered(c *Cell, tenants []ids.TenantID) []ids.TenantID {
	tenants = slices.Compact(slices.Sorted(slices.Values(tenants)))
	return slices.DeleteFunc(tenants, func(t ids.TenantID) bool { return !c.Offered.Has(t) })
}

func (s *State) confirm(c *Cell, arrived []Arrival) {
	confirmed := make(map[ids.TenantID]bool, len(arrived))
	for _, a := range arrived {
		confirmed[a.Tenant] = a.Number == s.Moves.Of(a.Tenant).Number
	}
	c.dropLeaving(confirmed)
}

func (c *Cell) dropLeaving(tenants map[ids.TenantID]bool) {
	var rest []Departure
	for _, d := range c.Leaving {
		if !tenants[d.Tenant] {
			rest = append(rest, d)
		}
	}
	c.Leaving = rest
}

// ShouldWait reports whether a group is so far ahead that its tenants would wait at a destination, and soon will not be. They are
// better served here meanwhile.
func (s *State) ShouldWait(to Index, floor, lift stamp.Timestamp) bool {
	p := s.Cells[to].Placed
	ahead := floor.Past(p.Clock)
	return !p.skewed() && ahead > lift && ahead <= MaxLift
}

func (p Placement) skewed() bool { return p.At.Past(p.Clock) > maxSkew }

// Sealed is some tenants of one group that are no longer served, and none of whose values has passed Closing.
type Sealed struct {
	Tenants []ids.TenantID
	Group   ids.GroupID
	Closing stamp.Timestamp
}

// Decide records moves to a cell. It leaves in each part the tenants that the catalog must delete in this same entry [stops_first].
// The rest stay offered, and must be served again.
func (s *State) Decide(h Host, to Index, parts []Sealed) {
	c := &s.Cells[to]
	c.Leaving = slices.Clip(c.Leaving)
	var records []Record
	for i := range parts {
		part := &parts[i]
		gain, may := s.gainFor(h, c.Placed, part.Closing)
		part.Tenants = s.stillOffered(c, part.Tenants)
		if !may {
			part.Tenants = nil
		}
		//plant:cells-no-bound value = 0 * gain
		floor := part.Closing - gain
		for _, tenant := range part.Tenants {
			move := s.nextMove(h, tenant, to)
			move.Visited, move.Terms.Offset = move.Visited|1<<to, min(move.Terms.Offset+gain, stamp.Max+1)
			records = append(records, Record{Tenant: tenant, Move: move})
			c.Leaving = append(c.Leaving, Departure{Tenant: tenant, Floor: floor, Before: s.Moves.Of(tenant), Group: part.Group})
			c.Floor, c.Sent = max(c.Floor, floor), c.Sent+1
		}
	}
	s.Moves.Set(records)
}

// gainFor returns what a move adds to its tenant's offset, and whether it may be decided at all [awaits_place].
func (s *State) gainFor(h Host, p Placement, closing stamp.Timestamp) (gain stamp.Timestamp, may bool) {
	if p.At == 0 || s.Asking() {
		return 0, false
	}
	ahead := closing.Past(p.Clock)
	if ahead <= MaxLift && !p.skewed() {
		return 0, true
	}
	_, now, _ := h.Now()
	return ahead / stamp.Millisecond * stamp.Millisecond, now.Apart(p.At) <= maxSkew // The age of the reading becomes a lead for good.
}

// Stage is how far a tenant has got on its way to a cell.
type Stage uint8

// The stages.
const (
	Stayed  Stage = iota // It is not offered to that cell, and has not gone there.
	Offered              // It is still served here.
	Leaving              // It is decided, and not confirmed.
	Arrived
)

// StageOf returns a function that tells how far tenants have got toward a cell.
func (s *State) StageOf(to Index) func(ids.TenantID) Stage {
	c, leaving := &s.Cells[to], map[ids.TenantID]bool{}
	for _, d := range c.Leaving {
		leaving[d.Tenant] = true
	}
	return func(tenant ids.TenantID) Stage {
		switch {
		case leaving[tenant]:
			return Leaving
		case c.Offered.Has(tenant):
			return Offered
		case s.Moves.Of(tenant).To == to:
			return Arrived
		}
		return Stayed
	}
}
