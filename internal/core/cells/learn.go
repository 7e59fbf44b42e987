package cells

import (
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

// holds reports whether a tenant is here, though it may be withheld.
func (s *State) holds(h Host, tenant ids.TenantID) bool {
	return h.Has(tenant) || s.Withheld.Has(tenant)
}

// known returns the latest move of a tenant, as of a rank. A tenant that has never moved, in a cell that has never been
// restored, has one of number zero.
func (s *State) known(h Host, tenant ids.TenantID, rank uint64) Move {
	move := s.Moves.Of(tenant)
	if move.To != Here || s.Due.Has(tenant) {
		return move
	}
	holds := s.holds(h, tenant)
	if holds {
		move.Visited, move.Terms = move.Visited|1<<Here, h.TermsOf(tenant)
	}
	//plant:cells-no-rank cond = false
	if holds || move.Number != 0 {
		move.Number = max(move.Number, rank)
	}
	return move
}

// Latest returns the number of the latest move of a tenant, as this cell gives it to others.
func (s *State) Latest(h Host, tenant ids.TenantID) uint64 { return s.known(h, tenant, s.Rank).Number }

// isOfSameTenant reports whether two moves of one ID can be of one tenant. Every move of a tenant names the cell where it began.
func (m Move) isOfSameTenant(other Move) bool {
	return m.Visited == 0 || m.Visited&other.Visited != 0
}

// learn records those of some moves that are later than the known ones [later_only], and returns how many they are. Floor is as
// in Cell, for those that come here.
func (s *State) learn(h Host, records []Record, floor stamp.Timestamp, rank uint64) int {
	var later []Record
	var all, due []ids.TenantID
	taken := map[ids.TenantID]bool{}
	for _, r := range records {
		known := s.known(h, r.Tenant, rank)
		// A backup may hold an earlier tenant of the same ID, which outranks the move but lacks its offset.
		raises := r.Move.To == Here && s.holds(h, r.Tenant) && known.To == Here && r.Move.Terms.Offset > known.Terms.Offset
		//plant:cells-earlier-move drop term1
		//plant:cells-namesake-dropped drop term2
		if r.Move.Number <= known.Number && !raises || !known.isOfSameTenant(r.Move) || taken[r.Tenant] {
			continue
		}
		r.Move.Visited |= known.Visited
		if r.Move.To == Here {
			r.Move.Number = max(r.Move.Number, known.Number)
			s.Cells[Here].Floor = max(s.Cells[Here].Floor, floor)
		}
		if r.Move.To == Here || s.holds(h, r.Tenant) {
			due = append(due, r.Tenant)
		}
		later, all, taken[r.Tenant] = append(later, r), append(all, r.Tenant), true
	}
	if len(later) == 0 {
		return 0
	}
	s.Moves.Set(later)
	s.Due.Put(due, 1)
	s.Withheld.Put(due, 0)
	s.Offer(all, Here)
	for i := range s.Cells {
		s.Cells[i].dropLeaving(taken)
	}
	return len(later)
}

// Settled notes that the catalog now agrees with some tenants' moves.
func (s *State) Settled(tenants []ids.TenantID) {
	if len(tenants) == 0 {
		return
	}
	s.Due.Put(tenants, 0)
	if s.Due.Len() == 0 {
		s.Cells[Here].Floor = 0
	}
}

// Claim records that a tenant which had gone to a removed cell is being created here again.
func (s *State) Claim(tenants []ids.TenantID) {
	if s.Moves.Len() == 0 {
		return
	}
	var records []Record
	for _, tenant := range tenants {
		if move := s.Moves.Of(tenant); move.To != Here {
			records = append(records, Record{Tenant: tenant, Move: Move{Number: move.Number + 1, Visited: move.Visited | 1<<Here}})
		}
	}
	s.Moves.Set(records)
}
