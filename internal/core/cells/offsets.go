package cells

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

// Restores can take a move from both of its cells. The tenant is then back at the source, though only the destination's restore has
// been told how far it was advanced there. A restored cell cannot tell which of its offsets are such a tenant's. So it gives all of
// them to any cell that is restored from a backup of before that restore, and that cell takes them over before it serves.
// spec/inherits.pml models this.

// Offset is a tenant, and how far it has been advanced.
type Offset struct {
	_      struct{} `cbor:",toarray"`
	Tenant ids.TenantID
	Offset stamp.Timestamp
}

func validOffset(offset stamp.Timestamp) bool { return offset <= stamp.Max+1 && offset.Counter() == 0 }

func validOffsets(p *Page) bool {
	return len(p.Offsets) <= pageRecords && validOffset(p.Least) &&
		!slices.ContainsFunc(p.Offsets, func(o Offset) bool { return o.Tenant == 0 || !validOffset(o.Offset) })
}

// offsetsFor returns the offsets that answer a page, and the tenant before which that answer must end, as in Page.Next.
func (s *State) offsetsFor(h Host, asked *Page) (least stamp.Timestamp, offsets []Offset, next ids.TenantID) {
	//plant:cells-offsets-untold cond = true
	if asked.Covered == nil || s.Cells[Here].Generation <= *asked.Covered {
		return 0, nil, asked.Next
	}
	least, offsets = h.OffsetsFrom(asked.First, pageRecords+1)
	offsets = slices.DeleteFunc(offsets, func(o Offset) bool { return asked.Next != 0 && o.Tenant >= asked.Next })
	if len(offsets) > pageRecords {
		return least, offsets[:pageRecords], offsets[pageRecords].Tenant
	}
	return least, offsets, asked.Next
}

// covered returns a cell's Covered, as a backup holds it.
func (s *State) covered(c *Cell) uint64 {
	//plant:cells-offsets-covered-early cond = false
	if s.Withholding {
		return c.Covered
	}
	return c.Generation
}
