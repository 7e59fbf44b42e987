package owners

import (
	"errors"

	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
)

// Encoded is a Table as a field of a snapshot, a delta or a backup. Encoding it only copies its leaves. Decoding it checks them
// and builds the tree, so that whoever is handed the result has no work left that grows with the table.
type Encoded struct {
	Leaves []leaf `cbor:"1,keyasint,omitempty"`
	table  Table
	lists  map[ids.GroupID]List
}

// Encoded returns t in the form that is stored and sent.
func (t Table) Encoded() *Encoded {
	return &Encoded{Leaves: t.root.appendLeaves(make([]leaf, 0, 2*t.rows/maxRows+1)), table: t}
}

// Table returns the table. That of nil is empty.
func (e *Encoded) Table() Table {
	if e == nil {
		return Table{}
	}
	return e.table
}

// Lists is Table.Lists, but passes over the table only on its first call. The caller must not change the result.
func (e *Encoded) Lists(maxGroups int) map[ids.GroupID]List {
	if e.lists == nil {
		e.lists = e.table.Lists(maxGroups)
	}
	return e.lists
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (e *Encoded) UnmarshalCBOR(data []byte) error {
	type fields Encoded
	*e = Encoded{}
	if err := codec.DecodePart(data, (*fields)(e)); err != nil {
		return err
	}
	var last ids.TenantID
	leaves := make([]node, 0, len(e.Leaves))
	for _, l := range e.Leaves {
		if !l.valid(last) {
			return errors.New("the table of tenants is damaged")
		}
		leaves, last = e.table.add(leaves, l), l.last()
	}
	e.table.root = rootOf(leaves)
	return nil
}

// Split returns the table in parts of about some size, in order.
func (e *Encoded) Split(bytes int) (parts []*Encoded) {
	var leaves []node
	var part Table
	for i, l := range e.Leaves {
		leaves = part.add(leaves, l)
		if part.bytes >= bytes || i == len(e.Leaves)-1 {
			part.root = rootOf(leaves)
			parts, leaves, part = append(parts, part.Encoded()), nil, Table{}
		}
	}
	return parts
}

// Join is the inverse of Split. It returns nil if the parts are out of order.
func Join(parts []*Encoded) *Encoded {
	var leaves []node
	var whole Table
	for _, part := range parts {
		if len(leaves) > 0 && len(part.Leaves) > 0 && part.Leaves[0].first() <= leaves[len(leaves)-1].leaf.last() {
			return nil
		}
		for _, l := range part.Leaves {
			leaves = whole.add(leaves, l)
		}
	}
	whole.root = rootOf(leaves)
	return whole.Encoded()
}
