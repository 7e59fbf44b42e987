package cells

import (
	"errors"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

const (
	// MaxCells is how many cells one can know, itself and removed ones included. Each has a bit in Move.Visited.
	MaxCells = 64
	// Batch is how many tenants are on their way from one cell to another at once. They all wait for the slowest of their fences.
	Batch = 512
)

// Index is a cell's place in State.Cells. It means nothing to another cell.
type Index uint8

// Here is the index of the cell itself.
const Here Index = 0

// Contact says who a cell is, and where.
type Contact struct {
	// ID is the ID of the cell's first cluster, and so outlasts restores.
	ID ids.ClusterID `cbor:"1,keyasint"`
	// Cluster is its present one, and Generation orders its clusters: it is zero for the first, and each restore raises it.
	Cluster    ids.ClusterID `cbor:"2,keyasint"`
	Generation uint64        `cbor:"3,keyasint,omitempty"`
	Name       string        `cbor:"4,keyasint,omitempty"` // An operator's. Two cells may have different names for a third.
	Members    []ids.Address `cbor:"5,keyasint,omitempty"`
}

// Label returns the cell's name, or its ID if it has none.
func (c Contact) Label() string {
	if c.Name == "" {
		return c.ID.Hex()
	}
	return c.Name
}

// Standing says what this cell has to do with another.
type Standing uint8

// The standings.
const (
	Mentioned Standing = iota // Only a third cell has spoken of it.
	Linked                    // An operator has added it, or it has called.
	Removed                   // An operator has said that it is gone for good.
)

// Cell is all that this cell keeps about one other. Its slices are replaced, and never changed in place.
type Cell struct {
	Contact  `cbor:"1,keyasint"`
	Standing Standing `cbor:"2,keyasint,omitempty"`
	// Advertised is how the cell last listed its own members. Until that changes, Members stays as the operator gave it.
	Advertised []ids.Address `cbor:"3,keyasint,omitempty"`
	// Floor is a group value there that puts every tenant which is known to have gone there above its past.
	Floor stamp.Timestamp `cbor:"4,keyasint,omitempty"`
	// Seeks is the cell that it was calling, if it has called this store before that had groups.
	// Promised is the ReopensAt that it then had for that cell.
	Seeks    ids.ClusterID   `cbor:"5,keyasint,omitempty"`
	Promised stamp.Timestamp `cbor:"58,keyasint,omitempty" since:"6"`

	Common Common `cbor:"6,keyasint,omitzero"`
	// SeenAt are its latest addresses, old ones included. A caller that has never heard the cell knows it only by one of those.
	SeenAt []ids.Address `cbor:"7,keyasint,omitempty"`

	// EmptiedAt is its Traffic when this cell took over its pasts and found it empty, or zero. See pasts.go.
	EmptiedAt uint64 `cbor:"8,keyasint,omitempty" since:"6"`
	// AddedAt is when an operator last added it here. While ReopensAt is set, this cell takes no tenant: see retirement.go.
	AddedAt   stamp.Timestamp `cbor:"55,keyasint,omitempty" since:"6"`
	ReopensAt stamp.Timestamp `cbor:"56,keyasint,omitempty" since:"6"`
	// Gave says that a tenant which has been there has arrived here, perhaps by way of other cells.
	Gave bool `cbor:"54,keyasint,omitempty" since:"6"`
	// RunsOn says that it answered, and had tenants, when it was removed. It is not gone, whatever the operator has said.
	RunsOn bool `cbor:"9,keyasint,omitempty" since:"6"`
	// Unbound says that it is removed, but has not promised to take no tenant, though version 6 could have asked that.
	// LostAt is when this cell or another removed it, if it could not be asked.
	Unbound bool            `cbor:"50,keyasint,omitempty" since:"6"`
	LostAt  stamp.Timestamp `cbor:"51,keyasint,omitempty" since:"6"`
	// Advances covers all that any header has said of it. It stands in for the cell's pasts while those are out of reach.
	Advances Advances `cbor:"52,keyasint,omitzero" since:"6"`
	// Summarized says that its last header had Advances at all, or that an operator has given them. Otherwise any ID may be ahead.
	Summarized bool `cbor:"57,keyasint,omitempty" since:"6"`

	// As the destination of this cell's moves.
	Offered Column       `cbor:"10,keyasint,omitzero"` // The tenants that are to go there, and are still served here.
	Refused Column       `cbor:"11,keyasint,omitzero"` // The Refusal of each tenant whose latest offer it has refused.
	Turn    ids.Position `cbor:"12,keyasint,omitzero"` // Of the latest call to it. Only the answer to that one counts.
	Placed  Placement    `cbor:"13,keyasint,omitzero"`
	Leaving []Departure  `cbor:"14,keyasint,omitempty"` // The moves that it has yet to confirm.
	Open    bool         `cbor:"15,keyasint,omitempty"` // It may have IDs reserved, and must be told when their offers end.

	// As the source of moves to this cell.
	Heard    ids.Position   `cbor:"20,keyasint,omitzero"`  // The turn of its latest call.
	Reserved []ids.TenantID `cbor:"21,keyasint,omitempty"` // Sorted.

	// After a restore of this cell, these are the next tenant to ask it about, and to hand on to it. Zero means that none is left.
	AskFrom  ids.TenantID `cbor:"30,keyasint,omitempty"`
	HandFrom ids.TenantID `cbor:"31,keyasint,omitempty"`
	Asked    bool         `cbor:"32,keyasint,omitempty"` // It has told this cluster all that it knows.
	// Covered is the cell's generation when this one's backup was taken. The backup holds all that restores had made it forget by then.
	Covered uint64 `cbor:"33,keyasint,omitempty"`

	// Unsure is in a backup, and while its tenants are withheld. It holds every ID that both cells may have had at its time.
	Unsure *ids.Span `cbor:"34,keyasint,omitempty" since:"6"`
	// Untold is set while they are withheld, if it has been lost since the backup. It may have had any of them.
	Untold bool `cbor:"35,keyasint,omitempty" since:"6"`
	// GivenUp is set while they are withheld, if an operator has removed it since the restore.
	GivenUp bool `cbor:"36,keyasint,omitempty" since:"6"`

	// How many tenants have gone there, and come from there, since this cluster began.
	Sent     uint64 `cbor:"40,keyasint,omitempty"`
	Received uint64 `cbor:"41,keyasint,omitempty"`
}

// Placement is a destination's word that it has reserved the latest offers.
type Placement struct {
	_     struct{}        `cbor:",toarray"`
	Clock stamp.Timestamp // The destination's.
	At    stamp.Timestamp // This cell's, when it made the offers. Zero if there is no such word.
}

// Departure is a move that has been decided.
type Departure struct {
	_      struct{} `cbor:",toarray"`
	Tenant ids.TenantID
	Floor  stamp.Timestamp // As in Cell.
	Before Move            // What was known until then. It and Group are for a backup.
	Group  ids.GroupID
}

// State is what a cell knows of the others, and of the tenants that have moved. The zero State knows of none.
type State struct {
	Cells []Cell `cbor:"1,keyasint,omitempty"` // Empty, or begins with Here. No cell ever leaves it.
	Moves Moves  `cbor:"2,keyasint,omitzero"`

	// Due holds the tenants that the catalog has yet to create or delete, so as to agree with their moves.
	Due Column `cbor:"3,keyasint,omitzero"`

	// Every tenant that is here counts as having come by a move of number Rank, if its own is earlier [outranks]. SavedRank is
	// the one from before the restore, and so is Rank while Withholding.
	Rank      uint64 `cbor:"4,keyasint,omitempty"`
	SavedRank uint64 `cbor:"5,keyasint,omitempty"`

	// While Withholding, the restored tenants and their groups are in Withheld, where no server sees them [asks_all].
	Withholding bool   `cbor:"6,keyasint,omitempty"`
	Withheld    Column `cbor:"7,keyasint,omitzero"`

	Authorities []Authority `cbor:"8,keyasint,omitempty"` // Never changed in place.

	// Forgotten is a value that no ID has exceeded whose past this cell has taken over without a record of its own.
	Forgotten stamp.Timestamp `cbor:"9,keyasint,omitempty" since:"6"`
}

// IsZero lets an encoder leave out the state of a cell that is alone.
func (s State) IsZero() bool { return len(s.Cells) == 0 }

// Frozen returns a copy that no later entry changes.
func (s State) Frozen() State {
	s.Cells = slices.Clone(s.Cells)
	return s
}

// Bytes is about the size of the state's encoding.
func (s *State) Bytes() int {
	const cellBytes, departureBytes, idBytes = 512, 64, 9
	bytes := s.Moves.Bytes() + s.Due.Bytes() + s.Withheld.Bytes()
	for i := range s.Cells {
		c := &s.Cells[i]
		bytes += cellBytes + c.Offered.Bytes() + c.Refused.Bytes() + departureBytes*len(c.Leaving) + idBytes*len(c.Reserved)
	}
	for _, a := range s.Authorities {
		bytes += cellBytes + len(a.Certificates) + len(a.Given) + idBytes*len(a.Vouchers)
	}
	return bytes
}

// Verify checks what lookups rely on. It reads no tenant.
func (s *State) Verify() error {
	if len(s.Cells) > MaxCells || len(s.Cells) == 0 && (s.Moves.Len() > 0 || s.Withholding) {
		return errors.New("the list of cells is damaged")
	}
	return nil
}

// Others returns the cells that this one deals with.
func (s *State) Others() (linked []Contact) {
	for i := 1; i < len(s.Cells); i++ {
		if s.Cells[i].Standing == Linked {
			linked = append(linked, s.Cells[i].Contact)
		}
	}
	return linked
}

// Whereabouts is what a cell can tell a caller about a tenant that it does not serve. The zero value says that it knows nothing.
type Whereabouts struct {
	// Expected says that the tenant may be served here in a moment: it is on its way, or this cell has been restored and is
	// still asking the others. The cell must not call such a tenant unknown.
	Expected bool
	// Left says that the latest move that this cell knows took the tenant to Cell. It may have moved on from there.
	Left bool
	Cell Contact
	// Number is that of the latest move, or zero. Of two cells' words, the one with the higher number is the later. If it is set,
	// and neither Left nor Expected is, then the tenant came here and has been deleted.
	Number uint64
}

// Find returns the whereabouts of a tenant that the catalog does not have.
func (s *State) Find(tenant ids.TenantID) Whereabouts {
	if len(s.Cells) == 0 {
		return Whereabouts{}
	}
	if s.Withholding { // A backup's moves may be out of date.
		return Whereabouts{Expected: true}
	}
	move := s.Moves.Of(tenant)
	w := Whereabouts{Number: move.Number, Expected: s.Expects(tenant)}
	if move.To != Here && int(move.To) < len(s.Cells) {
		w.Left, w.Cell = true, s.Cells[move.To].Contact
	}
	return w
}

// Expects reports whether a tenant's ID is reserved, or its move has come and the tenant is yet to be created.
func (s *State) Expects(tenant ids.TenantID) bool {
	return s.reserver(tenant) != Here || s.Due.Has(tenant) && s.Moves.Of(tenant).To == Here
}

// Expected counts the tenants that Expects holds for, and errs high.
func (s *State) Expected() int {
	n := s.Due.Len()
	for i := range s.Cells {
		n += len(s.Cells[i].Reserved)
	}
	return n
}

// reserver returns the cell for which an ID is reserved, or Here if there is none.
func (s *State) reserver(tenant ids.TenantID) Index {
	for i := range s.Cells {
		if _, found := slices.BinarySearch(s.Cells[i].Reserved, tenant); found {
			return Index(i)
		}
	}
	return Here
}
