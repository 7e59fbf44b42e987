package cells

import (
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

// A caller of several cells gets no timestamps for an ID that is alive in two: see common.go. So a leader probes every linked cell for
// an ID before it creates it. spec/namesakes.pml models two creations at once.

// ProbeTenants is how many IDs one call may ask about. The answer takes well under a millisecond of its leader's core.
const ProbeTenants = 4096

// Use is what a cell has to do with an ID.
type Use uint8

// The uses.
const (
	InUse    Use = iota + 1 // The tenant is there, or on its way there.
	Creating                // Its leader is probing for the ID too, or has yet to apply the creation.
	MovedOn                 // The tenant has left for the cell To.
	Deleted
)

// Finding is the answer for one ID that the cell knows of.
type Finding struct {
	_      struct{} `cbor:",toarray"`
	Tenant ids.TenantID
	Use    Use
	Number uint64 // No move of the tenant that the cell knows, or that a backup of it holds, is later.
	To     Index
	Past   stamp.Timestamp // No timestamp of a deleted tenant has exceeded it.
}

// Adopt records that some tenants, which other cells have deleted, are being created here. To those cells' restores that is a move.
func (s *State) Adopt(records []Record) {
	var later []Record
	for _, r := range records {
		if known := s.Moves.Of(r.Tenant); r.Move.Number > known.Number && r.Move.Number < maxNumber {
			later = append(later, Record{Tenant: r.Tenant, Move: Move{Number: r.Move.Number, Visited: r.Move.Visited | known.Visited | 1<<Here}})
		}
	}
	s.Moves.Set(later)
}
