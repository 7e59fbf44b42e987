package cells

import (
	"errors"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

// Header is its sender's list of cells, with the sender first. Every Index and every bit of Visited in a message refers to it.
type Header []Listing

// Listing is one cell in a Header.
type Listing struct {
	Contact `cbor:"1,keyasint"`
	Floor   stamp.Timestamp `cbor:"2,keyasint,omitempty"`
	Removed bool            `cbor:"3,keyasint,omitempty"`
	Linked  bool            `cbor:"4,keyasint,omitempty"`
	// These are as in the sender's Common with the cell.
	Own     ids.Span `cbor:"5,keyasint,omitzero"`
	Theirs  ids.Span `cbor:"6,keyasint,omitzero"`
	OwnRuns Runs     `cbor:"14,keyasint,omitzero" since:"6"`
	// These are as in the sender's Cell, or its own.
	Advances Advances        `cbor:"7,keyasint,omitzero" since:"6"`
	LostAt   stamp.Timestamp `cbor:"8,keyasint,omitempty" since:"6"`
	// Summarized is in the sender's own listing, if its version has Advances.
	Summarized bool `cbor:"12,keyasint,omitempty" since:"6"`
	// These are as in the sender's Cell.
	AddedAt stamp.Timestamp `cbor:"10,keyasint,omitempty" since:"6"`
	Unbound bool            `cbor:"11,keyasint,omitempty" since:"6"`
	// ReopensAt is set while the cell has the sender's promise to take no tenant.
	ReopensAt stamp.Timestamp `cbor:"13,keyasint,omitempty" since:"6"`
}

// Call is what one cell's leader says to another's. One with no Turn is a greeting, which only tells who and where the cells are.
type Call struct {
	Header Header        `cbor:"1,keyasint"`
	To     ids.ClusterID `cbor:"2,keyasint,omitempty"` // The cell's ID. Zero only asks who is there, and changes nothing.
	// Turn is the caller's entry that made the call, and Clock is that entry's time.
	Turn  ids.Position    `cbor:"3,keyasint,omitzero"`
	Clock stamp.Timestamp `cbor:"4,keyasint,omitempty"`

	// Offers are all the IDs that the caller wants reserved. Any other offer of its has ended, or is among the Moves.
	Offers []Record        `cbor:"5,keyasint,omitempty"`
	Moves  []Record        `cbor:"6,keyasint,omitempty"`
	Floor  stamp.Timestamp `cbor:"7,keyasint,omitempty"` // As in Cell, for the Moves.
	// HandNext is where a restored caller goes on handing on moves, once these are taken.
	HandNext ids.TenantID `cbor:"8,keyasint,omitempty"`

	Ask *Page `cbor:"9,keyasint,omitempty"` // From a restored caller, with what it knows itself.
	// Retire asks the cell to take no more tenants, since the caller is about to remove it. It comes with no Turn.
	// A Bystander has had no part in a move, and only asks whether the cell would.
	Retire    bool `cbor:"15,keyasint,omitempty" since:"6"`
	Bystander bool `cbor:"16,keyasint,omitempty" since:"6"`

	// These come with no Turn, and never enter a log. See probe.go and pasts.go.
	Probe     []ids.TenantID `cbor:"10,keyasint,omitempty"`
	JustLooks bool           `cbor:"11,keyasint,omitempty" since:"6"` // The caller will not create the tenants of Probe.
	Pasts     *PastsFrom     `cbor:"12,keyasint,omitempty" since:"6"`
	Emptied   bool           `cbor:"13,keyasint,omitempty" since:"6"` // The caller asks that its pasts be taken over.
	Restored  bool           `cbor:"14,keyasint,omitempty" since:"6"` // Probe holds tenants of the caller's backup.
}

// Page is the moves that a cell knows of the tenants from First on, up to but not including Next. A Next of zero is the end.
type Page struct {
	First   ids.TenantID `cbor:"1,keyasint"`
	Next    ids.TenantID `cbor:"2,keyasint,omitempty"`
	Records []Record     `cbor:"3,keyasint,omitempty"`

	// An asker that is withholding gives its Covered of the other cell. If that has been restored since, it answers with the offsets
	// of these tenants, and the least that any tenant has. See offsets.go.
	Covered *uint64         `cbor:"4,keyasint,omitempty"`
	Offsets []Offset        `cbor:"5,keyasint,omitempty"`
	Least   stamp.Timestamp `cbor:"6,keyasint,omitempty"`
}

// Answer is the reply to a Call.
type Answer struct {
	Header Header `cbor:"1,keyasint,omitempty"` // Empty if the store has no groups.
	// Problem, if set, says why the cell has taken none of the call's offers and moves.
	Problem     string `cbor:"2,keyasint,omitempty"`
	Withholding bool   `cbor:"3,keyasint,omitempty"`

	// These three are the call's.
	Turn      ids.Position    `cbor:"4,keyasint,omitzero"`
	CallClock stamp.Timestamp `cbor:"5,keyasint,omitempty"`
	HandNext  ids.TenantID    `cbor:"6,keyasint,omitempty"`

	Clock     stamp.Timestamp `cbor:"7,keyasint,omitempty"`
	Placed    []ids.TenantID  `cbor:"8,keyasint,omitempty"` // The offers that the caller may decide on.
	Refused   []Refused       `cbor:"9,keyasint,omitempty"` // An offer in neither list should be repeated.
	Arrived   []Arrival       `cbor:"10,keyasint,omitempty"`
	Reserving bool            `cbor:"11,keyasint,omitempty"` // Some IDs are reserved for the caller.

	Page  *Page     `cbor:"12,keyasint,omitempty"`
	Found []Finding `cbor:"13,keyasint,omitempty"`
	// Forgotten is a value that no ID has exceeded here, unless it is in Found.
	Forgotten stamp.Timestamp `cbor:"14,keyasint,omitempty" since:"6"`
	Pasts     *Pasts          `cbor:"15,keyasint,omitempty" since:"6"`
	// Replaced are those of a restored caller's tenants whose IDs have passed to tenants of this cell.
	Replaced []ids.TenantID `cbor:"17,keyasint,omitempty" since:"6"`
	// Delay says why the cell has placed no offer for now.
	Delay string `cbor:"16,keyasint,omitempty" since:"6"`
	// Declines refuses the promise that Call.Retire asks for.
	Declines bool `cbor:"18,keyasint,omitempty" since:"6"`

	// The caller adds these from the connection, under separate authorities. They are for a Renewal.
	Authority []byte      `cbor:"-" since:"6"`
	Vouchers  []ids.KeyID `cbor:"-" since:"6"`
}

// Arrival confirms a move.
type Arrival struct {
	_      struct{} `cbor:",toarray"`
	Tenant ids.TenantID
	Number uint64
}

// Refused is an offer that a destination will not take.
type Refused struct {
	_      struct{} `cbor:",toarray"`
	Tenant ids.TenantID
	Why    Refusal
}

// Refusal is a destination's verdict on an offer.
type Refusal uint8

// The verdicts. The first two refuse nothing.
const (
	Welcome Refusal = iota
	NotYet
	Exists
	Namesake
	NoRoom
	NoRoomForOffset
	NoRoomForLimit
	Unwanted
	Retired
)

// String completes the sentence "The cell refuses the tenant, since".
func (r Refusal) String() string {
	switch r {
	case Exists:
		return "it has a tenant with that ID; check that the two are not both in use, and delete the one there"
	case Namesake:
		return "it knows of another tenant with that ID, which has moved; IDs must differ across cells"
	case NoRoom:
		return "it has no room for more tenants; split a group there, or choose another cell"
	case NoRoomForOffset:
		return "it has no room for more advanced tenants; choose another cell"
	case NoRoomForLimit:
		return "it has no room for more limited tenants; remove the limit, or choose another cell"
	case Unwanted:
		return "an operator has removed this cell there; run `tso cell add` there"
	case Retired:
		return "it has been retired; run `tso cell add` for it in each cell that has removed it, or choose another cell"
	}
	return "of a rule that this build does not know"
}

const (
	// pageRecords is how many moves a page holds. An answer may add as many.
	pageRecords = 2048
	// MaxNameBytes bounds a cell's name, and MaxAddresses its list of members.
	MaxNameBytes = 63
	MaxAddresses = 16

	// A move's number is a rank, and below it a count of movesPerRank. It leaves room for an Index in 64 bits.
	movesPerRank  = 1 << 20
	maxGeneration = 1 << 32
	maxNumber     = 1<<64/MaxCells - 1
)

var errSenseless = errors.New("the message from the other cell makes no sense")

// Check refuses a call that no cell could have made. Another cell is trusted with transfers, and not with this one's invariants.
func (c *Call) Check() error {
	if !c.Header.valid() || len(c.Offers) > Batch || len(c.Probe) > ProbeTenants || len(c.Moves) > 2*Batch+pageRecords || c.Floor > stamp.Max ||
		!c.Header.covers(c.Offers) || !c.Header.covers(c.Moves) || !c.Header.coversPage(c.Ask) {
		return errSenseless
	}
	return nil
}

// Check is Call.Check for an answer that has a header.
func (a *Answer) Check() error {
	if !a.Pasts.valid() || a.Forgotten > stamp.Max || max(len(a.Found), len(a.Replaced)) > ProbeTenants ||
		slices.ContainsFunc(a.Found, func(f Finding) bool { return int(f.To) >= len(a.Header) || f.Number >= maxNumber }) {
		return errSenseless
	}
	if !a.Header.valid() || len(a.Placed) > Batch || len(a.Refused) > Batch || len(a.Arrived) > 2*Batch+pageRecords || !a.Header.coversPage(a.Page) {
		return errSenseless
	}
	return nil
}

func (h Header) valid() bool {
	for i, l := range h {
		repeats := slices.ContainsFunc(h[:min(i, MaxCells)], func(earlier Listing) bool { return earlier.ID == l.ID })
		if i >= MaxCells || repeats || l.ID == 0 || l.Generation >= maxGeneration || max(l.Floor, l.LostAt, l.AddedAt) > stamp.Max || !l.Advances.valid() ||
			l.Name != "" && CheckName(l.Name) != nil || !validAddresses(l.Members) {
			return false
		}
	}
	return len(h) > 0
}

func validAddresses(members []ids.Address) bool {
	return len(members) <= MaxAddresses && !slices.ContainsFunc(members, func(a ids.Address) bool { return a == "" || !ids.ValidName(a) })
}

func (h Header) coversPage(p *Page) bool {
	return p == nil || p.First != 0 && (p.Next == 0 || p.Next > p.First) && len(p.Records) <= 2*pageRecords && h.covers(p.Records) && validOffsets(p)
}

func (h Header) covers(records []Record) bool {
	return !slices.ContainsFunc(records, func(r Record) bool {
		m := r.Move
		return r.Tenant == 0 || m.Number == 0 || m.Number >= maxNumber || int(m.To) >= len(h) || m.Visited>>len(h) != 0 || !validOffset(m.Terms.Offset)
	})
}

// Records counts the records in a call or an answer, either of which may be nil.
func Records(c *Call, a *Answer) (n int) {
	if c != nil {
		n += len(c.Offers) + len(c.Moves)
	}
	if a != nil && a.Page != nil {
		n += len(a.Page.Records) + len(a.Page.Offsets)
	}
	return n
}
