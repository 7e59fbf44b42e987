package cells

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

// Host is the rest of the catalog, during one entry.
type Host interface {
	// Self describes the cell. Its Generation is the time of its restore in seconds, so that no backup is needed to order them.
	Self() Contact
	// Founded reports whether the cell has groups. Until then it may yet become any cell, by a restore.
	Founded() bool
	// Now returns the entry's position and time, and the clock that bounds how far an arrival can lift a group.
	Now() (at ids.Position, time, clock stamp.Timestamp)

	// Has reports whether a tenant exists, or a command is about to make it.
	Has(ids.TenantID) bool
	// Tenants counts those, and the ones that are withheld or have a move under way.
	Tenants() int
	TermsOf(ids.TenantID) Terms
	// OffsetsFrom returns the least offset of any tenant, and in order up to so many higher ones, those of deleted tenants included.
	OffsetsFrom(first ids.TenantID, most int) (least stamp.Timestamp, higher []Offset)
	// Advances returns this cell's, and whether its version has them at all.
	Advances() (_ Advances, kept bool)
	// Inherit raises this cell's offsets to those of another, while no tenant is served.
	Inherit(from Contact, least stamp.Timestamp, higher []Offset)
	// Prepare judges whether there is room for an offer, and gets its offset ready. Far says that it will need one.
	Prepare(offer Record, far bool) Refusal
	// Unreserved is told of IDs that are no longer reserved.
	Unreserved([]ids.TenantID)
	// Settle acts on as much of State.Due as it can.
	Settle()
	// StartOver stops serving the tenants, and calls State.StartOver.
	StartOver()
}

var validName = regexp.MustCompile(`^[\pL\pN][\pL\pN._-]*$`)

// CheckName refuses a name that a cell cannot have.
func CheckName(name string) error {
	if len(name) > MaxNameBytes || !validName.MatchString(name) {
		return fmt.Errorf("%.80q is no name for a cell, which has up to %d letters, digits, dots, hyphens and underscores", name, MaxNameBytes)
	}
	return nil
}

// Named returns the cell that has a name, in any case, or an ID in hexadecimal.
func (s *State) Named(name string) (_ Index, found bool) {
	at := slices.IndexFunc(s.Cells, func(c Cell) bool { return c.Name != "" && strings.EqualFold(c.Name, name) })
	if at < 0 {
		at = slices.IndexFunc(s.Cells, func(c Cell) bool { return c.ID != 0 && strings.EqualFold(c.ID.Hex(), name) })
	}
	return Index(max(at, 0)), at >= 0
}

// WithID returns the other cell that has an ID.
func (s *State) WithID(id ids.ClusterID) (_ Index, found bool) {
	for i := 1; i < len(s.Cells); i++ {
		if s.Cells[i].ID == id {
			return Index(i), true
		}
	}
	return Here, false
}

// self returns the cell's own contact, which need not be in the state yet.
func (s *State) self(h Host) Contact {
	self := h.Self()
	if len(s.Cells) > 0 {
		self.Name, self.Generation = s.Cells[Here].Name, max(self.Generation, s.Cells[Here].Generation)
	}
	return self
}

// begin makes the record of this cell, or brings it up to date.
func (s *State) begin(h Host) {
	self := s.self(h)
	if len(s.Cells) == 0 {
		s.Cells, s.Rank = []Cell{{}}, self.Generation*movesPerRank
	}
	s.Cells[Here].Contact = self
}

func (s *State) header(h Host) Header {
	if !h.Founded() {
		return nil
	}
	header := make(Header, max(1, len(s.Cells)))
	for i, c := range s.Cells {
		header[i] = Listing{
			Contact: c.Contact, Floor: c.Floor, Removed: c.Standing == Removed, Linked: c.Standing == Linked, Own: c.Common.Own, Theirs: c.Common.Theirs,
			OwnRuns: c.Common.OwnRuns, AddedAt: c.AddedAt, Unbound: c.Unbound, ReopensAt: c.ReopensAt, Advances: c.Advances, LostAt: c.LostAt,
		}
	}
	header[Here].Contact = s.self(h)
	header[Here].Advances, header[Here].Summarized = h.Advances()
	return header
}

// Greeting returns the call that tells a cell of this one, or with ID zero asks who is there. It changes nothing.
func (s *State) Greeting(h Host, to ids.ClusterID) *Call {
	header := s.header(h)
	if header == nil {
		header = Header{{Contact: h.Self()}}
	}
	return &Call{Header: header, To: to}
}

// translation gives the index here of each cell in a header.
type translation []Index

func (t translation) sender() Index { return t[0] }

func (t translation) record(r Record) Record {
	visited := uint64(0)
	for theirs, ours := range t {
		visited |= r.Move.Visited >> theirs & 1 << ours
	}
	r.Move.To, r.Move.Visited = t[r.Move.To], visited
	return r
}

var errTooManyCells = fmt.Errorf("a cell can know of %d others at most, removed ones included", MaxCells-1)

// occasion is what a header has come with.
type occasion int

const (
	anyMessage occasion = iota
	retirement          // Its sender is about to remove this cell, and wants no link.
	addition            // An operator adds its sender.
)

// meet takes in the header of a message. After an error the rest of the message must be ignored.
func (s *State) meet(h Host, header Header, on occasion) (translation, error) {
	s.begin(h)
	sender := header[0]
	if sender.ID == s.Cells[Here].ID {
		return nil, errors.New("both are the same cell")
	}
	_, kept := h.Advances()
	at, known := s.WithID(sender.ID)
	//plant:cells-unfenced cond = false
	if known && sender.Cluster != s.Cells[at].Cluster && sender.Generation <= s.Cells[at].Generation { // [fences]
		return nil, &replacedError{sender.Cluster, s.Cells[at].Contact}
	}
	//plant:cells-unfenced,cells-returned-unfenced cond = false
	if kept && known && sender.Summarized && sender.Generation < s.Cells[at].Generation { // [fences_returned]
		return nil, fmt.Errorf("cluster %s has yet to ask which tenants have moved while it was replaced", sender.Cluster.Hex())
	}
	t := make(translation, len(header))
	for i, l := range header {
		var err error
		if l.ID == s.Cells[Here].ID {
			err = s.meetSelf(l, !kept && (!known || !s.Cells[at].Asked))
		} else {
			t[i], err = s.meetOther(h, l)
		}
		if err != nil {
			return nil, err
		}
	}
	self := header.listingOf(s.Cells[Here].ID)
	//plant:cells-returned-asks-nobody cond = false
	if kept && s.isToldOfReturn(self, on) {
		s.startOverAs(h, self.Generation)
	}
	c := &s.Cells[t.sender()]
	if !slices.Equal(c.Advertised, sender.Members) {
		c.Members, c.Advertised = sender.Members, sender.Members
	}
	if c.Standing == Mentioned && on != retirement {
		s.link(c)
	}
	//plant:common-not-told value = ids.Span{}
	c.Common.Theirs = header.linkTo(s.Cells[Here].ID).Own
	c.noteAddresses()
	if kept {
		c.Common.TheirRuns = header.linkTo(s.Cells[Here].ID).OwnRuns
		c.Summarized = sender.Summarized // A restore can take a cell back to an earlier version.
		c.reopen(self)
		if self.Removed { // No call will end its offers.
			h.Unreserved(c.Reserved)
			c.Reserved = nil
		}
		//plant:pasts-advances-unheard drop
		s.TakeSummaries(h, header)
		s.releaseLostHeirs(header)
		s.doubtRemovals(header)
	}
	return t, nil
}

// meetSelf takes in what another cell knows of this one. Wrong clocks may have given a restored cluster too low a generation.
// Once it serves, that looks just like a cluster that has been replaced, so from version 6 it takes an operator: see returns.go.
func (s *State) meetSelf(l Listing, unasked bool) error {
	self := &s.Cells[Here]
	if _, taken := s.Named(l.Name); self.Name == "" && !taken {
		self.Name = l.Name
	}
	switch {
	case l.Cluster == self.Cluster || l.Generation < self.Generation:
	case s.Withholding || unasked && self.Generation > 0:
		self.Generation = l.Generation + 1
		s.askAgain()
	default:
		return &replacedError{self.Cluster, l.Contact}
	}
	return nil
}

func (s *State) meetOther(h Host, l Listing) (Index, error) {
	_, kept := h.Advances()
	at, known := s.WithID(l.ID)
	if !known {
		if len(s.Cells) == MaxCells {
			return Here, errTooManyCells
		}
		c := Cell{Contact: l.Contact, Advertised: l.Members}
		if _, taken := s.Named(l.Name); taken {
			c.Name = ""
		}
		if l.Removed {
			c.Standing, c.Unbound = Removed, kept && l.Unbound
		}
		//plant:retired-forgets-later-heir cond = false
		if !l.Removed && len(s.Heirs()) > 0 { // It may have learnt of the retirement from an heir, and answer under this cell's ID [binds_later_heirs].
			c.ReopensAt = 1
		}
		s.Cells = append(s.Cells, c)
		s.askAgain()
		return Index(len(s.Cells) - 1), nil
	}
	c := &s.Cells[at]
	if _, taken := s.Named(l.Name); c.Name == "" && !taken {
		c.Name = l.Name
	}
	if l.Generation > c.Generation {
		if !slices.Equal(c.Advertised, l.Members) {
			c.Members, c.Advertised = l.Members, l.Members
		}
		c.Cluster, c.Generation = l.Cluster, l.Generation
		c.Unbound = kept && c.Standing == Removed                     // Its backup may lack the promise.
		c.Common.Theirs, c.Common.TheirRuns = ids.EveryTenant, Runs{} // The restore may have brought namesakes back.
		s.forgetPromises(h, c)
		//plant:cells-ask-once drop
		s.askAgain()
	}
	return at, nil
}

// forgetPromises ends all that was agreed with a cell's last cluster.
func (s *State) forgetPromises(h Host, c *Cell) {
	h.Unreserved(c.Reserved)
	c.Reserved, c.Heard, c.Turn, c.EmptiedAt = nil, ids.Position{}, ids.Position{}, 0
	//plant:cells-stale-placement drop
	c.Placed = Placement{}
}

// link begins dealings with a cell. A restored cluster asks it at once: its backup may be older than the first link.
func (s *State) link(c *Cell) {
	if c.Standing == Removed && !s.Withholding {
		c.HandFrom = 1 // It may lack moves that were on their way.
	}
	//plant:common-link-trusted cond = false
	if c.Standing != Linked {
		c.doubtAll()
	}
	c.Standing, c.RunsOn, c.Unbound, c.LostAt = Linked, false, false, 0
	//plant:cells-late-link-unasked cond = false
	if s.Cells[Here].Generation > 0 && !c.Asked && c.AskFrom == 0 {
		c.AskFrom = 1
	}
}

// CheckAdd returns an error if Add would.
func (s *State) CheckAdd(h Host, name string, members []ids.Address, header Header) error {
	trial := s.Frozen()
	return trial.Add(inert{h}, name, members, header)
}

// Add links the cell that has answered at some addresses with a header. After an error the state is of no use: call CheckAdd first.
func (s *State) Add(h Host, name string, members []ids.Address, header Header) error {
	if !header.valid() || len(members) == 0 || !validAddresses(members) {
		return fmt.Errorf("a cell has 1 to %d addresses", MaxAddresses)
	}
	if err := CheckName(name); err != nil {
		return err
	}
	if header[0].ID == h.Self().ID {
		return errors.New("those are the addresses of this cell itself")
	}
	if at, found := s.Named(name); found && s.Cells[at].ID != header[0].ID {
		if c := &s.Cells[at]; at != Here && c.Standing == Linked {
			return fmt.Errorf("the name %s belongs to cell %s, at %s", c.Name, c.ID.Hex(), c.Members)
		}
		s.Cells[at].Name = ""
	}
	if !h.Founded() {
		header = header[:1] // Which of the others it will be is not known yet.
	}
	t, err := s.meet(h, header, addition)
	if err != nil {
		return err
	}
	c := &s.Cells[t.sender()]
	c.Name, c.Members, c.Seeks, c.Promised = name, members, 0, 0
	c.noteAddresses()
	s.link(c)
	if _, kept := h.Advances(); kept {
		_, now, _ := h.Now()
		c.AddedAt = max(now, c.AddedAt+1)
	}
	s.bindAuthority(name, c.ID)
	return nil
}

// Remove ends all dealings with a cell, on an operator's word that it is gone. The moves to it stay on record.
func (s *State) Remove(h Host, at Index) {
	c := &s.Cells[at]
	c.Standing, c.Offered, c.Refused, c.Leaving, c.Open, c.AskFrom, c.HandFrom = Removed, Column{}, Column{}, nil, false, 0, 0
	_, kept := h.Advances()
	c.GivenUp = kept && s.Withholding
	s.forgetPromises(h, c)
	s.Distrust(c.Name, c.ID)
}

// inert is a host that a trial cannot change.
type inert struct{ Host }

func (inert) Unreserved([]ids.TenantID) {}
func (inert) StartOver()                {}

// IsNews reports whether a header would change the state. If not, a greeting or its answer needs no entry in the log.
func (s *State) IsNews(h Host, header Header) bool {
	trial := s.Frozen()
	_, _ = trial.meet(inert{h}, header, anyMessage)
	return !slices.EqualFunc(s.Cells, trial.Cells, func(a, b Cell) bool {
		return a.Cluster == b.Cluster && a.Generation == b.Generation && a.Name == b.Name && a.Standing == b.Standing && slices.Equal(a.Members, b.Members) &&
			a.Common == b.Common && a.Advances == b.Advances && a.LostAt == b.LostAt && a.EmptiedAt == b.EmptiedAt && a.ReopensAt == b.ReopensAt &&
			a.Summarized == b.Summarized && len(a.Reserved) == len(b.Reserved)
	})
}
