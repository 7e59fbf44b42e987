package cells

import (
	"cmp"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
)

// Two cells may each have a tenant of one ID: they had both before they were linked, a creation raced the link or was forced, or a
// restore has brought one back. A caller of both cells must then take neither's timestamps, so it waits for both answers, unless the
// cell that serves the ID vouches that the other lacks it. This file keeps what a cell can vouch for.
//
// Each cell doubts every ID of its own that it has not asked the other about. Its leader then compares those, and what is in common
// stays in doubt. Of two namesakes, the later was not known to be alone, so its cell finds the earlier. Every header tells the other
// cell the result. spec/common.pml models this.

// Common is what a cell knows of the IDs that it has in common with another.
type Common struct {
	// Own holds every tenant here whose ID was, or may be, in use there. Count is how many the latest comparison found.
	Own   ids.Span `cbor:"1,keyasint,omitzero"`
	Count uint64   `cbor:"2,keyasint,omitempty"`
	// Theirs is that cell's Own, by its latest header.
	Theirs ids.Span `cbor:"3,keyasint,omitzero"`
	// Unchecked holds the tenants that are to be compared, and are not doubted meanwhile, such as those created without its answer.
	Unchecked ids.Span `cbor:"4,keyasint,omitzero"`
	// Changes counts the additions to Own and Unchecked. A comparison that began before one is void.
	Changes uint64 `cbor:"5,keyasint,omitempty"`
	// These narrow Own and Theirs, for callers.
	OwnRuns   Runs `cbor:"6,keyasint,omitzero" since:"6"`
	TheirRuns Runs `cbor:"7,keyasint,omitzero" since:"6"`
}

// Doubted returns the IDs for which the cell does not vouch.
func (c Common) Doubted() ids.Span { return c.Own.Join(c.Theirs) }

// ToCompare returns the IDs that the leader should ask the other cell about.
func (c Common) ToCompare() ids.Span { return c.Own.Join(c.Unchecked) }

// Comparison is what a leader has found, by asking a cell about all its tenants in ToCompare.
type Comparison struct {
	With    ids.ClusterID `cbor:"1,keyasint"`
	Changes uint64        `cbor:"2,keyasint,omitempty"` // As in Common, when it began.
	Found   ids.Span      `cbor:"3,keyasint,omitzero"`
	Count   uint64        `cbor:"4,keyasint,omitempty"`
	// MovedOn holds the IDs of that cell's tenants which have gone to a third. They are in doubt there from now on.
	MovedOn *ids.Span `cbor:"5,keyasint,omitempty" since:"6"`
	// Runs narrow Found, if the comparison Narrows.
	Runs    Runs `cbor:"6,keyasint,omitzero" since:"6"`
	Narrows bool `cbor:"-" since:"6"`
}

// Add takes in that cell's answer to a probe of the cell with an ID.
func (c *Comparison) Add(self ids.ClusterID, a *Answer) {
	for _, f := range a.Found {
		switch {
		case f.Use == InUse || f.Use == Creating:
			c.Found, c.Count = c.Found.With(f.Tenant), c.Count+1
			if c.Narrows {
				c.Runs = c.Runs.with(ids.Span{}.With(f.Tenant))
			}
		case f.Use == MovedOn && a.Header[f.To].ID != self:
			c.MovedOn = new(cmp.Or(c.MovedOn, new(ids.Span)).With(f.Tenant))
		}
	}
}

// Compared returns what a comparison makes of a cell's Common.
func (c Common) Compared(by *Comparison) Common {
	//plant:common-stale-comparison cond = false
	if by.Changes != c.Changes {
		return c
	}
	c.Own, c.OwnRuns, c.Count, c.Unchecked = by.Found, by.Runs, by.Count, ids.Span{}
	return c
}

// TakeComparison records one.
func (s *State) TakeComparison(by *Comparison) {
	for i := 1; i < len(s.Cells); i++ {
		switch c := &s.Cells[i]; {
		case c.ID == by.With:
			c.Common = c.Common.Compared(by)
		//plant:common-moved-on-ignored cond = false
		case c.Standing == Linked && by.MovedOn != nil:
			c.Common.doubt(*by.MovedOn)
		}
	}
}

// Doubted returns the IDs that this cell does not vouch for toward any other, since a namesake may move at any time.
func (s *State) Doubted() (all ids.Span) {
	for i := range s.Cells {
		if s.Cells[i].Standing == Linked {
			all = all.Join(s.Cells[i].Common.Doubted())
		}
	}
	return all
}

// DoubtedRuns returns the parts of Doubted that are really in doubt.
func (s *State) DoubtedRuns() (all []ids.Span) {
	for i := range s.Cells {
		if c := &s.Cells[i].Common; s.Cells[i].Standing == Linked {
			all = slices.Concat(all, c.OwnRuns.within(c.Own), c.TheirRuns.within(c.Theirs))
		}
	}
	return all
}

func (c *Common) doubt(tenants ids.Span) {
	c.Own, c.Changes = c.Own.Join(tenants), c.Changes+1
	//plant:common-runs-miss-a-doubt cond = false
	if c.OwnRuns != (Runs{}) {
		c.OwnRuns = c.OwnRuns.with(tenants)
	}
}

func (c *Cell) doubtAll() {
	c.Common = Common{Own: ids.EveryTenant, Theirs: ids.EveryTenant, Changes: c.Common.Changes + 1}
}

func (c *Common) recheck(tenants ids.Span) {
	c.Unchecked, c.Changes = c.Unchecked.Join(tenants), c.Changes+1
}

// NoteForced records that some tenants are being created without the answers of some cells, which are given as bits.
func (s *State) NoteForced(tenants []ids.TenantID, unasked uint64) {
	for i := range s.Cells {
		if c := &s.Cells[i].Common; unasked>>i&1 == 1 && len(tenants) > 0 {
			c.recheck(ids.Span{First: slices.Min(tenants), Last: slices.Max(tenants)})
		}
	}
}

// doubtArrivals doubts the tenants that come from a header's sender, as against each third cell, unless the sender vouches for them.
func (s *State) doubtArrivals(from Header, moves []Record) {
	for i := 1; i < len(s.Cells); i++ {
		c := &s.Cells[i]
		if c.ID == from[0].ID || c.Standing != Linked {
			continue
		}
		l := from.linkTo(c.ID)
		for _, r := range moves {
			//plant:common-arrival-trusted cond = false
			if l.Own.Join(l.Theirs).Has(r.Tenant) && s.Due.Has(r.Tenant) {
				c.Common.doubt(ids.Span{}.With(r.Tenant))
			}
		}
	}
}

// linkTo returns the sender's listing of a cell. If the two are not linked, it doubts every ID.
func (h Header) linkTo(id ids.ClusterID) Listing {
	if at := slices.IndexFunc(h, func(l Listing) bool { return l.ID == id && l.Linked }); at >= 0 {
		return h[at]
	}
	return Listing{Own: ids.EveryTenant}
}

// maxSeenAt bounds Cell.SeenAt.
const maxSeenAt = 2 * MaxAddresses

// WasAt reports whether an address is among the cell's latest.
func (c *Cell) WasAt(address ids.Address) bool { return slices.Contains(c.SeenAt, address) }

// noteAddresses keeps a cell's present addresses in SeenAt.
func (c *Cell) noteAddresses() {
	for _, address := range slices.Concat(c.Members, c.Advertised) {
		if !c.WasAt(address) {
			c.SeenAt = append(slices.Clone(c.SeenAt[max(0, len(c.SeenAt)+1-maxSeenAt):]), address)
		}
	}
}
