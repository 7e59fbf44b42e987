package cells

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

// The past of an ID stays in the cell that deleted it, and a create asks for it there. So a cell takes over all the pasts of another
// before it stops asking that one, and removes it only if it was empty then and has made no tenant since. spec/pasts.pml models this.
//
// A cell that cannot be asked may have done anything since it was last heard. So it is removed only by force, and as lost. Its summary
// then counts in every cell that hears of it, and if it has sent none, the operator gives one. spec/losses.pml models that.

// PastsFrom is where a page of Pasts begins.
type PastsFrom struct {
	_        struct{} `cbor:",toarray"`
	Tenant   ids.TenantID
	Deletion uint32 // How many of the cell's records of deletions come before.
}

// Pasts is a page of what a cell knows of the timestamps of IDs.
type Pasts struct {
	// No ID has exceeded both Forgotten, and Bound plus its offset. The offset of any that is on no page is Least.
	Bound     stamp.Timestamp `cbor:"1,keyasint,omitempty"`
	Least     stamp.Timestamp `cbor:"2,keyasint,omitempty"`
	Forgotten stamp.Timestamp `cbor:"3,keyasint,omitempty"`
	Offsets   []Offset        `cbor:"4,keyasint,omitempty"`
	Deletions []Deletion      `cbor:"5,keyasint,omitempty"`

	// Lost are the cells of which the sender has only a summary.
	Lost Header `cbor:"8,keyasint,omitempty"`

	// Tenants counts those that the cell has, is creating, or has a move of under way.
	Tenants uint64     `cbor:"6,keyasint,omitempty"`
	Next    *PastsFrom `cbor:"7,keyasint,omitempty"` // Nil on the last page.
}

// Deletion says when a tenant was deleted.
type Deletion struct {
	_      struct{} `cbor:",toarray"`
	Tenant ids.TenantID
	At     stamp.Timestamp
}

// PastsPerPage bounds each list of a page.
const PastsPerPage = pageRecords

func (p *Pasts) valid() bool {
	return p == nil || max(p.Bound, p.Forgotten) <= stamp.Max && validOffsets(&Page{Least: p.Least, Offsets: p.Offsets}) && (len(p.Lost) == 0 || p.Lost.valid()) &&
		len(p.Deletions) <= PastsPerPage && !slices.ContainsFunc(p.Deletions, func(d Deletion) bool { return d.Tenant == 0 || d.At == 0 })
}

// Traffic changes whenever a tenant goes to the cell or comes from there. It is never zero.
func (c *Cell) Traffic() uint64 { return c.Sent + c.Received + 1 }

// IsEmptied reports whether this cell has all the pasts of the other, which then had no tenant, and has heard of none since.
// That only guards the time between a cell's answer and its removal, and says nothing of one that is silent.
func (c *Cell) IsEmptied() bool { return c.EmptiedAt == c.Traffic() && len(c.Reserved) == 0 }

// Advances says roughly which IDs a cell has advanced, deleted ones included, and how far at most.
type Advances struct {
	IDs    ids.Span        `cbor:"1,keyasint"`
	Offset stamp.Timestamp `cbor:"2,keyasint"`
	// Forgotten is that of the cell's State, and concerns every ID.
	Forgotten stamp.Timestamp `cbor:"3,keyasint,omitempty"`
}

func (a Advances) valid() bool { return validOffset(a.Offset) && a.Forgotten <= stamp.Max }

// Join returns what covers both.
func (a Advances) Join(other Advances) Advances {
	return Advances{IDs: a.IDs.Join(other.IDs), Offset: max(a.Offset, other.Offset), Forgotten: max(a.Forgotten, other.Forgotten)}
}

// Losses returns the listings of the cells that are lost.
func (h Header) Losses() Header {
	return slices.DeleteFunc(slices.Clone(h), func(l Listing) bool { return l.LostAt == 0 })
}

// TakeSummaries keeps those that another cell has, so that they outlive it. It returns those that it has no room for.
func (s *State) TakeSummaries(h Host, from Header) (left Header) {
	for _, l := range from {
		if l.ID == s.Cells[Here].ID {
			continue
		}
		at, err := s.meetOther(h, l)
		if err != nil {
			left = append(left, l)
			continue
		}
		c := &s.Cells[at]
		//plant:pasts-loss-doubted cond = false
		if c.Standing != Linked { // Even if it was empty when this cell removed it [believes_losses].
			s.NoteLoss(c, l.LostAt)
		}
		c.Advances = c.Advances.Join(l.Advances)
	}
	return left
}

// NoteLoss records that a cell may have served until some time, and no longer.
func (s *State) NoteLoss(c *Cell, at stamp.Timestamp) {
	if at > c.LostAt {
		c.LostAt, c.Untold = at, s.Withholding
	}
}

// Redirect takes in where some tenants went on to from a cell, while that is still the latest that this one knows of them.
func (s *State) Redirect(from Index, records []Record) {
	s.Moves.Set(slices.DeleteFunc(slices.Clone(records), func(r Record) bool {
		known := s.Moves.Of(r.Tenant)
		return known.To != from || r.Move.Number <= known.Number || r.Move.Number >= maxNumber || int(r.Move.To) >= len(s.Cells)
	}))
}
