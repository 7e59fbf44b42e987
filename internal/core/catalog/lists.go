package catalog

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
)

// No entry overtakes another, so while one of a megabyte crosses a thin link, no ceiling is raised and no failover ends. So a leader
// sends a command's long list of tenants ahead, in small entries with others between them. The catalog only keeps that list. The
// command's own entry names it, and is checked and applied as if it held the list itself. spec/lists.pml models this.
//
// The catalog keeps one list, until the next begins. So another attempt at the command, or a new leader, sends only what is missing.

// ListID names a whole list by its contents.
type ListID struct {
	Digest uint64 `cbor:"1,keyasint"`
	Length uint32 `cbor:"2,keyasint"`
}

// ListPart is some consecutive tenants of a list.
type ListPart struct {
	Of      ListID         `cbor:"1,keyasint"`
	Before  uint32         `cbor:"2,keyasint,omitempty"` // How many come before them.
	Tenants []ids.TenantID `cbor:"3,keyasint"`           // Never changed in place.
}

// IDOfList returns the name of a list.
func IDOfList(tenants []ids.TenantID) ListID {
	data := make([]byte, 0, 8*len(tenants))
	for _, tenant := range tenants {
		data = binary.BigEndian.AppendUint64(data, uint64(tenant))
	}
	sum := sha256.Sum256(data)
	return ListID{Digest: binary.BigEndian.Uint64(sum[:]), Length: uint32(len(tenants))}
}

// Listed returns how many tenants of a list the catalog has.
func (c *Catalog) Listed(id ListID) int {
	//plant:lists-mixed cond = false
	if c.List.Of != id {
		return 0
	}
	return len(c.List.Tenants)
}

// extendList takes in a part, if it is the next of its list.
func (c *Catalog) extendList(part *ListPart) {
	listed := c.Listed(part.Of)
	fits := listed+len(part.Tenants) <= int(min(part.Of.Length, MaxCommandTenants))
	if c.Version >= version.ListsGoAhead && int(part.Before) == listed && fits {
		c.List = ListPart{Of: part.Of, Tenants: slices.Concat(c.List.Tenants[:listed], part.Tenants)}
	}
}

// submitListed is submit for an entry that names its list.
func (c *Catalog) submitListed(s *Submit) {
	//plant:half-a-list cond = len(s.Operations) != 1
	if len(s.Operations) != 1 || c.Listed(s.List) != int(s.List.Length) {
		c.conclude(Outcome{Request: s.Request, Err: busy("the store no longer has the command's list of tenants")}, 0)
		return
	}
	op := s.Operations[0]
	op.Tenants = c.List.Tenants
	c.submit(&Submit{Request: s.Request, Operations: []Operation{op}})
}
