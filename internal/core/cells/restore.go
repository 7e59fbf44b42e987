package cells

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/owners"
)

// A backup may hold tenants that have left since, and lack some that have come. So a restored cell withholds all its tenants, and
// asks every other cell for the moves that it knows, a page at a time. Then it serves what is left, and hands each move that it knows
// on to its destination, which may have been restored too.

// Saved returns the state as a backup holds it. A move that has not been confirmed is undone [only_arrived], and the backup must
// hold the tenants of the records that are returned, in the groups that they have left.
func (s *State) Saved() (saved State, undone []Departure) {
	if len(s.Cells) == 0 {
		return State{}, nil
	}
	saved = State{Moves: s.Moves, Due: s.Due, Rank: s.Rank, Authorities: s.Authorities, Forgotten: s.Forgotten}
	var before []Record
	for _, c := range s.Cells {
		saved.Cells = append(saved.Cells, Cell{
			Contact: c.Contact, Standing: c.Standing, Advertised: c.Advertised, SeenAt: c.SeenAt, Floor: c.Floor, Covered: s.covered(&c), Unsure: s.unsure(&c),
			Gave: c.Gave, RunsOn: c.RunsOn, Unbound: c.Unbound, LostAt: c.LostAt, Advances: c.Advances, Summarized: c.Summarized,
			AddedAt: c.AddedAt, ReopensAt: c.ReopensAt, Untold: c.Untold,
		})
		//plant:cells-backup-holds-move value = c.Leaving[:0]
		for _, d := range c.Leaving {
			undone, before = append(undone, d), append(before, Record{Tenant: d.Tenant, Move: d.Before})
		}
	}
	saved.Moves.Set(before)
	return saved, undone
}

// Valid reports whether a backup's state could have come from Saved. It reads every move.
func (s *State) Valid() bool {
	if s.Verify() != nil || s.Withholding || s.Rank >= maxNumber || s.Forgotten > stamp.Max {
		return false
	}
	for _, place := range s.Moves.Places.All() {
		if int(place%MaxCells) >= len(s.Cells) {
			return false
		}
	}
	return !slices.ContainsFunc(s.Cells, func(c Cell) bool {
		return !validAddresses(c.Members) || !c.Advances.valid() || len(c.Leaving)+len(c.Reserved)+c.Offered.Len() > 0
	})
}

// Found starts the life of a cell, whose store has just been given groups. The state holds the cells that it had heard of by then,
// saved is that of its backup, if any, and recollected are the cells that servers' files name. If Found leaves the state Withholding, the catalog must not serve the tenants yet.
func (s *State) Found(h Host, saved State, recollected []Contact, tenants owners.Table) {
	heard, self := s.Cells[min(1, len(s.Cells)):], h.Self()
	heard = slices.DeleteFunc(slices.Clone(heard), func(c Cell) bool { return c.ID == self.ID || c.Seeks != 0 && c.Seeks != self.ID })
	trusted := s.Authorities
	*s = saved.Frozen()
	if len(s.Cells)+len(heard)+len(recollected)+len(trusted) == 0 {
		return
	}
	if len(s.Cells) > 0 {
		s.Cells[Here].Generation++
	}
	s.begin(h)
	s.Rank, s.SavedRank = saved.Rank, saved.Rank
	for _, a := range trusted {
		s.Distrust(a.Name, a.ID)
		s.Authorities = append(s.Authorities, a)
	}
	//plant:cells-seeker-forgotten value = heard[:0]
	for _, c := range heard {
		at, err := s.meetOther(h, Listing{Contact: c.Contact})
		if err == nil && c.Generation >= s.Cells[at].Generation && !s.Cells[at].staysRetired(c.Promised) {
			s.Cells[at].Standing, s.Cells[at].Members, s.Cells[at].Advertised = c.Standing, c.Members, c.Advertised
		}
	}
	for _, c := range recollected {
		if c.ID == self.ID || !(Header{{Contact: c}}).valid() {
			continue
		}
		at, err := s.meetOther(h, Listing{Contact: c})
		if err == nil && s.Cells[at].Standing == Removed { // It may have been added again since the backup.
			s.Cells[at].Standing = Mentioned
		}
	}
	for i := 1; i < len(s.Cells); i++ {
		s.Cells[i].doubtAll()
	}
	//plant:cells-restore-asks-nobody cond = true
	if self.Generation == 0 {
		return
	}
	s.withhold(tenants)
}

// StartOver begins a new generation in a cluster that has lost its latest entries. The catalog must serve the tenants no longer.
func (s *State) StartOver(h Host, tenants owners.Table) {
	_, now, _ := h.Now()
	self := &s.Cells[Here]
	self.Generation = max(self.Generation+1, uint64(now/stamp.Second)) // The lost entries may have begun one too.
	for i := 1; i < len(s.Cells); i++ {
		c := &s.Cells[i]
		c.Covered, c.Unsure, c.Offered = s.covered(c), s.unsure(c), Column{}
		s.forgetPromises(h, c)
		c.doubtAll()
	}
	if s.Withholding {
		tenants = s.Withheld.Table
	}
	s.SavedRank = s.Rank
	s.withhold(tenants)
}

// unsure returns a cell's Unsure, as a backup holds it.
func (s *State) unsure(c *Cell) *ids.Span {
	if s.Withholding || c.Standing != Linked {
		return c.Unsure
	}
	return new(c.Common.Doubted().Join(c.Common.Unchecked))
}

func (s *State) withhold(tenants owners.Table) {
	s.Withholding, s.Withheld = true, Column{tenants}
	s.Withheld.Put(s.Due.First(s.Due.Len()), 0)
	s.askAgain()
}

// askAgain makes a cell that is withholding ask every other from the start [asks_again]. What one of them has said may be out of
// date, if the tenant was then on its way from a cluster that has been replaced.
func (s *State) askAgain() {
	for i := 1; i < len(s.Cells) && s.Withholding; i++ {
		if c := &s.Cells[i]; c.Standing != Removed {
			c.AskFrom, c.Asked, c.Turn = 1, false, ids.Position{}
		}
	}
}

// doubtRemovals has a restored cell ask those that its backup has as removed, if another cell is linked to them. They may have been
// added again since. An operator who gives one up meanwhile has the last word.
func (s *State) doubtRemovals(from Header) {
	for i := 1; i < len(s.Cells) && s.Withholding; i++ {
		//plant:cells-removal-outranks-a-link cond = false
		if c := &s.Cells[i]; c.Standing == Removed && !c.GivenUp && from.listingOf(c.ID).Linked {
			c.Standing = Mentioned
			s.askAgain()
		}
	}
}

// Asking reports whether some cell has yet to tell this one all that it knows.
func (s *State) Asking() bool {
	return slices.ContainsFunc(s.Cells, func(c Cell) bool { return c.AskFrom != 0 })
}

// Unanswered returns the labels of those cells.
func (s *State) Unanswered() (labels []string) {
	for _, c := range s.Cells {
		if c.AskFrom != 0 {
			labels = append(labels, c.Label())
		}
	}
	if s.Withholding {
		labels = append(labels, s.Awaited()...)
	}
	return labels
}

// page returns the known moves from one tenant on, and before another unless that is zero.
func (s *State) page(h Host, first, next ids.TenantID) *Page {
	p := &Page{First: first, Next: next}
	for tenant := range s.Moves.Places.From(first) {
		if next != 0 && tenant >= next {
			break
		}
		if len(p.Records) == pageRecords {
			p.Next = tenant
			break
		}
		p.Records = append(p.Records, Record{Tenant: tenant, Move: s.known(h, tenant, s.Rank)})
	}
	return p
}

// answerPage returns what this cell knows of a page's tenants. Of those that have never moved, it names only the ones that the
// asker believes to have: a restore here has undone those moves.
func (s *State) answerPage(h Host, t translation, asked *Page) *Page {
	least, offsets, next := s.offsetsFor(h, asked)
	p := s.page(h, asked.First, next)
	p.Least, p.Offsets = least, offsets
	for _, r := range s.translate(t, asked.Records[:min(len(asked.Records), pageRecords)]) {
		known := s.known(h, r.Tenant, s.Rank)
		if s.Moves.Of(r.Tenant).Number == 0 && known.Number != 0 && known.isOfSameTenant(r.Move) {
			p.Records = append(p.Records, Record{Tenant: r.Tenant, Move: known})
		}
	}
	return p
}

func (s *State) takePage(h Host, t translation, a *Answer) {
	c := &s.Cells[t.sender()]
	if a.Page.First != c.AskFrom || a.Withholding && !s.Withholding { // What is served here outranks that cell's backup.
		return
	}
	floor := a.Header.listingOf(s.Cells[Here].ID).Floor
	for i, l := range a.Header {
		if t[i] != Here {
			s.Cells[t[i]].Floor = max(s.Cells[t[i]].Floor, l.Floor)
		}
	}
	s.learn(h, s.translate(t, a.Page.Records), floor, s.SavedRank)
	if s.Withholding {
		h.Inherit(c.Contact, a.Page.Least, a.Page.Offsets)
	}
	c.AskFrom = a.Page.Next
	c.Asked = c.AskFrom == 0
	if c.Asked && !s.Withholding {
		s.Rank, c.HandFrom = max(s.Rank, s.rankOfAll()), 1
	}
}

// listingOf returns a cell's listing, or a zero one.
func (h Header) listingOf(id ids.ClusterID) Listing {
	for _, l := range h {
		if l.ID == id {
			return l
		}
	}
	return Listing{}
}

// rankOfAll is above the rank of any restore that ended before this cell had heard from all the others.
func (s *State) rankOfAll() (rank uint64) {
	for _, c := range s.Cells {
		rank += c.Generation * movesPerRank
	}
	return rank
}

// A cell forgets its deletions, and a create in another then leaves no move on record. So before a restored cell asks for moves, it
// asks which of its tenants' IDs the other has made sure to be alone with. The backup's tenants of those IDs had been deleted by then.

// Replaced returns those of the IDs that a cell is alone with, which it is known to have lacked when the backup was taken.
func (s *State) Replaced(by Index, alone []ids.TenantID) (replaced []ids.TenantID) {
	unsure := s.Cells[by].Unsure
	for _, tenant := range alone {
		//plant:pasts-namesake-replaced drop term2
		if unsure != nil && !unsure.Has(tenant) {
			replaced = append(replaced, tenant)
		}
	}
	return replaced
}

// IsAloneWith reports whether a tenant that is served here has never been in a cell, which is known to have lacked its ID.
func (s *State) IsAloneWith(tenant ids.TenantID, other Index) bool {
	c := &s.Cells[other]
	return c.Standing == Linked && !c.Common.ToCompare().Has(tenant) && s.Moves.Of(tenant).Visited&(1<<other) == 0
}

// Release ends the withholding once every cell has answered or been removed, and returns the tenants to serve.
// They must first be put above the summaries of the untold cells, which were lost before they could answer [heeds_losses].
func (s *State) Release() (tenants owners.Table, untold []Cell, released bool) {
	if !s.Withholding || s.Asking() {
		return owners.Table{}, nil, false
	}
	tenants = s.Withheld.Table
	s.Withholding, s.Withheld, s.Rank = false, Column{}, max(s.Rank, s.rankOfAll())
	for i := 1; i < len(s.Cells); i++ {
		if c := s.Cells[i]; c.Untold && !c.Asked {
			untold = append(untold, c)
		}
		s.Cells[i].Unsure, s.Cells[i].Untold, s.Cells[i].GivenUp = nil, false, false
		s.Cells[i].Common.recheck(ids.EveryTenant) // Third cells may have told of arrivals since the last comparison.
		//plant:cells-nothing-handed-on cond = false
		if s.Cells[i].Asked {
			s.Cells[i].HandFrom = 1
		}
	}
	return tenants, untold, true
}

// handOn adds to a call the next of the moves that lead to its cell [hands_on].
func (s *State) handOn(call *Call, to Index) {
	c, read := &s.Cells[to], 0
	if c.HandFrom == 0 {
		return
	}
	for tenant, place := range s.Moves.Places.From(c.HandFrom) {
		if read == pageRecords {
			call.HandNext = tenant
			return
		}
		read++
		if Index(place%MaxCells) == to {
			call.Moves, call.Floor = append(call.Moves, Record{Tenant: tenant, Move: s.Moves.Of(tenant)}), max(call.Floor, c.Floor)
		}
	}
}
