package cells

import "github.com/ledgerline/tso/internal/base/stamp"

// Callers go on naming a cell after its tenants have left, so a cell that removes it answers under its ID. That is true only while
// the removed cell has no tenant. So it first promises to take none, until the other adds it again. spec/losses.pml models this.

// IsBystander reports whether this cell has had no part in a move. It is then nobody's former cell or heir, and may go on alone.
func (s *State) IsBystander() bool { return s.Moves.Len() == 0 }

// retire makes that promise to a caller. A cell that has the caller's promise declines, or both would be closed.
func (s *State) retire(h Host, heir *Cell, call *Call) (declines bool) {
	self := call.Header.listingOf(s.Cells[Here].ID)
	if _, kept := h.Advances(); !kept { // It can keep no promise, and its callers must still be served.
		return false
	}
	if s.Withholding || self.ReopensAt != 0 || s.IsBystander() || h.Tenants() > 0 {
		return true
	}
	if !call.Bystander { // It may be the one that is leaving, and would never add this cell again.
		heir.ReopensAt = max(heir.ReopensAt, self.AddedAt+1)
	}
	return false
}

// reopen ends the promise to a cell that has added this one since. A late header shows no later add [awaits_new_link].
// A cell below version 6 does not say when it added this one, so its link is enough.
func (c *Cell) reopen(self Listing) {
	//plant:retired-reopened-by-late-header drop term2
	if self.Linked && (self.AddedAt >= c.ReopensAt || !c.Summarized) {
		c.ReopensAt = 0
	}
}

// releaseLostHeirs ends the promise to each cell that is gone for good, and so will never add this one. An heir under another authority
// looks lost from the moment of its removal of this cell, so a third cell must have removed it too [lost_heir_has_witness].
func (s *State) releaseLostHeirs(witness Header) {
	for i := 1; i < len(s.Cells); i++ {
		//plant:retired-reopened-unwitnessed drop term2
		if c := &s.Cells[i]; c.LostAt != 0 && witness.listingOf(c.ID).Removed {
			c.ReopensAt = 0
		}
	}
}

// staysRetired reports whether a removed cell that is calling has kept, all along, the promise that a backup knows of. It has then had
// no tenant since. Each add that ends a promise makes the next one's date later.
func (c *Cell) staysRetired(promised stamp.Timestamp) bool {
	//plant:retired-promise-of-any-date value.term3 = promised != 0
	return c.Standing == Removed && !c.Unbound && promised == c.AddedAt+1
}

// Heirs returns the labels of the cells that have this one's promise [stays_retired].
func (s *State) Heirs() (labels []string) {
	for i := range s.Cells {
		if c := &s.Cells[i]; c.ReopensAt != 0 {
			labels = append(labels, c.Label())
		}
	}
	return labels
}

// IsFormer reports whether this cell may answer under the other's ID. It has tenants from there, and the other has promised to
// take no more, or an operator has said that it is gone [needs_promise]. Below version 6 a removal is all the word that there is.
func (c *Cell) IsFormer() bool {
	return c.Standing == Removed && (c.Received > 0 || c.Gave) && !c.RunsOn && (!c.Unbound || c.LostAt != 0)
}
