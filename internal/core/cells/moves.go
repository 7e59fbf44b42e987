package cells

import (
	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/owners"
)

// Move is the latest move of a tenant that a cell knows. It outlives the tenant [keeps_moves]. The zero Move is none.
type Move struct {
	_      struct{} `cbor:",toarray"`
	Number uint64   // Above that of the tenant's move before.
	To     Index
	// Visited has a bit for each cell that the tenant has been in. It tells the tenant from another cell's own of the same ID.
	Visited uint64
	Terms   Terms
}

// Terms are what a tenant takes along.
type Terms struct {
	_ struct{} `cbor:",toarray"`
	// Offset is the least that the tenant may have at the destination. The source fixes it, so that a restored destination takes
	// the same again [fixed_offset].
	Offset           stamp.Timestamp
	Requests, Values uint32 // Its limits.
}

// Record is a tenant with its move.
type Record struct {
	_      struct{} `cbor:",toarray"`
	Tenant ids.TenantID
	Move   Move
}

// Moves holds a Move for each tenant that has one. Tenants that moved together have equal numbers in every column, which then
// take no room.
type Moves struct {
	Places  Column `cbor:"1,keyasint,omitzero"` // Number and To.
	Visits  Column `cbor:"2,keyasint,omitzero"`
	Offsets Column `cbor:"3,keyasint,omitzero"`
	Limits  Column `cbor:"4,keyasint,omitzero"`
}

// IsZero reports whether no tenant has a move.
func (m Moves) IsZero() bool { return m.Len() == 0 }

// Len counts the tenants.
func (m *Moves) Len() int { return m.Places.Len() }

// Of returns a tenant's move.
func (m *Moves) Of(tenant ids.TenantID) Move {
	place := m.Places.Get(tenant)
	if place == 0 {
		return Move{}
	}
	limits := m.Limits.Get(tenant)
	return Move{
		Number: place / MaxCells, To: Index(place % MaxCells), Visited: m.Visits.Get(tenant),
		Terms: Terms{Offset: stamp.Timestamp(m.Offsets.Get(tenant)), Requests: uint32(limits >> 32), Values: uint32(limits)},
	}
}

// Set replaces some tenants' moves.
func (m *Moves) Set(records []Record) {
	set := func(c *Column, value func(Move) uint64) {
		rows := make([]owners.Row, 0, len(records))
		for _, r := range records {
			if v := value(r.Move); v != c.Get(r.Tenant) {
				rows = append(rows, owners.Row{Tenant: r.Tenant, Group: ids.GroupID(v)})
			}
		}
		c.Table = c.With(rows)
	}
	set(&m.Places, func(m Move) uint64 { return m.Number*MaxCells + uint64(m.To) })
	set(&m.Visits, func(m Move) uint64 { return m.Visited })
	set(&m.Offsets, func(m Move) uint64 { return uint64(m.Terms.Offset) })
	set(&m.Limits, func(m Move) uint64 { return uint64(m.Terms.Requests)<<32 | uint64(m.Terms.Values) })
}

// Bytes is about the size of the encoding.
func (m *Moves) Bytes() (bytes int) {
	for _, c := range m.Columns() {
		bytes += c.Bytes()
	}
	return bytes
}

// MoveColumns is how many columns Moves has.
const MoveColumns = 4

// Columns is for sending the moves in parts.
func (m *Moves) Columns() [MoveColumns]*Column {
	return [...]*Column{&m.Places, &m.Visits, &m.Offsets, &m.Limits}
}

// Column is an owners.Table whose rows hold some other number in place of a group. A copy of it costs nothing, and never changes.
type Column struct{ owners.Table }

// Get returns a tenant's number, or zero.
func (c Column) Get(tenant ids.TenantID) uint64 { return uint64(c.Of(tenant)) }

// Has reports whether a tenant has a row.
func (c Column) Has(tenant ids.TenantID) bool { return c.Of(tenant) != 0 }

// First returns the lowest tenants, up to so many.
func (c Column) First(most int) (tenants []ids.TenantID) {
	for tenant := range c.From(0) {
		if len(tenants) == most {
			break
		}
		tenants = append(tenants, tenant)
	}
	return tenants
}

// Put gives some tenants a number. Zero removes them.
func (c *Column) Put(tenants []ids.TenantID, number uint64) {
	if len(tenants) == 0 || number == 0 && c.Len() == 0 {
		return
	}
	rows := make([]owners.Row, len(tenants))
	for i, tenant := range tenants {
		rows[i] = owners.Row{Tenant: tenant, Group: ids.GroupID(number)}
	}
	c.Table = c.With(rows)
}

// IsZero reports whether the column is empty.
func (c Column) IsZero() bool { return c.Len() == 0 }

// MarshalCBOR implements cbor.Marshaler.
func (c Column) MarshalCBOR() ([]byte, error) { return codec.EncodePart(c.Encoded()), nil }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (c *Column) UnmarshalCBOR(data []byte) error {
	var e owners.Encoded
	err := e.UnmarshalCBOR(data)
	c.Table = e.Table()
	return err
}
