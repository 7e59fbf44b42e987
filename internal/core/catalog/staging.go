package catalog

import (
	"slices"

	"github.com/ledgerline/tso/internal/core/cells"
	"github.com/ledgerline/tso/internal/core/owners"
)

// While a log entry of a hundred megabytes is sent and saved, members hear nothing else from their leader, and elect another. So the
// tenants of a large backup go ahead of its Restore, in entries of their own, and then its archive. They are staged in the ledger,
// where nothing else reads them.

// partBytes is about the size of one part.
const partBytes = 512 << 10

// maxStagedBytes is more than the tables of any backup take.
const maxStagedBytes = 268 << 20

// Staging is the parts of one backup that have come so far.
type Staging struct {
	Digest uint64            `cbor:"1,keyasint"`
	Parts  []*owners.Encoded `cbor:"2,keyasint"` // Never changed in place.
}

// Part says of which backup a Stage is, and how many parts come before it. In a Restore it counts them all.
type Part struct {
	Digest uint64 `cbor:"1,keyasint"` // Of the backup's file.
	Before uint32 `cbor:"2,keyasint"`
	// OfArchive says, in a Restore, how many of the last parts are of the archive, not counting those of each column
	// of the moves between cells, which follow.
	OfArchive uint32                    `cbor:"3,keyasint,omitempty"`
	OfMoves   [cells.MoveColumns]uint32 `cbor:"170,keyasint,omitzero" since:"5"`
}

// InParts returns the operations that carry out a Restore, each of which must succeed before the next. The last is the Restore itself.
func (op Operation) InParts(digest uint64) (ops []Operation) {
	b := new(*op.Backup)
	if b.Owners == nil || b.Owners.Table().Bytes()+b.archive().Bytes()+b.Cells.Moves.Bytes() <= partBytes {
		return []Operation{op}
	}
	stage := func(table *owners.Encoded) (count uint32) {
		for _, part := range table.Split(partBytes) {
			ops = append(ops, Operation{Kind: Stage, Backup: &Backup{Version: b.Version, Owners: part}, Part: Part{Digest: digest, Before: uint32(len(ops))}})
			count++
		}
		return count
	}
	stage(b.Owners)
	op.Part = Part{Digest: digest, OfArchive: stage(b.archive().Encoded())}
	for i, column := range b.Cells.Moves.Columns() {
		op.Part.OfMoves[i] = stage(column.Encoded())
	}
	b.Owners, b.Archive, b.Cells.Moves = nil, nil, cells.Moves{}
	op.Backup, op.Part.Before = b, uint32(len(ops))
	return append(ops, op)
}

// staged returns the parts that have come of the backup with a digest.
func (c *Catalog) staged(digest uint64) []*owners.Encoded {
	if c.Staging.Digest != digest {
		return nil
	}
	return c.Staging.Parts
}

// isNewPart reports whether a Stage has anything to add. In a cluster with groups, the Restore will be a repeat or be refused.
func (c *Catalog) isNewPart(op Operation) bool {
	return c.Initial.Groups == 0 && op.Backup != nil && op.Backup.Owners != nil && int(op.Part.Before) >= len(c.staged(op.Part.Digest))
}

func (c *Catalog) checkStage(op Operation) *Error {
	if !c.isNewPart(op) {
		return nil
	}
	parts, tenants := c.staged(op.Part.Digest), op.Backup.Tenants()
	for _, part := range parts {
		tenants += part.Table().Len()
	}
	tooMany := tenants > MaxTenants+MaxArchived
	if c.hasCells() { // Moves may take many rows and no room.
		tooMany = Staging{Parts: parts}.bytes()+op.Backup.Owners.Table().Bytes() > maxStagedBytes
	}
	switch {
	case int(op.Part.Before) > len(parts):
		return partsLost()
	case op.Backup.Owners.Table().Len() == 0 || tooMany:
		return senseless()
	}
	return nil
}

func partsLost() *Error {
	return refuse("let any other restore end, and repeat the command", "the store no longer has the first parts of the backup")
}

func (c *Catalog) stage(op Operation) {
	if c.isNewPart(op) {
		c.Staging = Staging{Digest: op.Part.Digest, Parts: append(slices.Clip(c.staged(op.Part.Digest)), op.Backup.Owners)}
	}
}

// assembled returns a Restore with its staged tenants in its backup, if they have all come. It returns any other operation as it is.
func (c *Catalog) assembled(op Operation) Operation {
	parts := c.staged(op.Part.Digest)
	if op.Kind != Restore || op.Backup == nil || len(parts) == 0 || len(parts) != int(op.Part.Before) || op.Part.OfArchive > op.Part.Before {
		return op
	}
	takeLast := func(count uint32) *owners.Encoded {
		if int(count) > len(parts) {
			return nil
		}
		last := parts[len(parts)-int(count):]
		parts = parts[:len(parts)-len(last)]
		return owners.Join(last)
	}
	b := new(*op.Backup)
	columns := b.Cells.Moves.Columns()
	for i, column := range slices.Backward(columns[:]) {
		joined := takeLast(op.Part.OfMoves[i])
		if joined == nil {
			return op
		}
		if op.Part.OfMoves[i] > 0 {
			column.Table = joined.Table()
		}
	}
	if archived := takeLast(op.Part.OfArchive); archived != nil {
		b.Owners, b.Archive = owners.Join(parts), archived
		op.Backup = b
	}
	return op
}

func (s Staging) bytes() (bytes int) {
	for _, part := range s.Parts {
		bytes += part.Table().Bytes()
	}
	return bytes
}
