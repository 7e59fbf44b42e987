package cells

// Callers go on naming a cell after its tenants have left, so a cell that removes it answers under its ID. That is true only while
// the removed cell has no tenant. So it first promises to take none, until the other adds it again. spec/losses.pml models this.

// retire makes that promise to a cell whose header lists this one so. A cell that has had no part in a move is nobody's former
// cell, and may go on as a cluster of its own. So may one that has the other's promise, or both would be closed.
func (s *State) retire(h Host, heir *Cell, self Listing) (declines bool) {
	if _, kept := h.Advances(); !kept { // It can keep no promise, and its callers must still be served.
		return false
	}
	if s.Withholding || self.Heir || s.Moves.Len() == 0 || h.Tenants() > 0 {
		return true
	}
	heir.ReopensAt = max(heir.ReopensAt, self.AddedAt+1)
	return false
}

// reopen ends the promise to a cell that has added this one since. A late header shows no later add [awaits_new_link].
func (c *Cell) reopen(self Listing) {
	//plant:retired-reopened-by-late-header drop term2
	if self.Linked && self.AddedAt >= c.ReopensAt {
		c.ReopensAt = 0
	}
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
