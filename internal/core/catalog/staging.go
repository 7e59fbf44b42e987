package catalog

import (
	"slices"

	"github.com/ledgerline/tso/internal/core/owners"
)

// While a log entry of a hundred megabytes is sent and saved, members hear nothing else from their leader, and elect another. So the
// tenants of a large backup go ahead of its Restore, in entries of their own, and then its archive. They are staged in the ledger,
// where nothing else reads them.

// partBytes is about the size of one part.
const partBytes = 512 << 10

// Staging is the parts of one backup that have come so far.
type Staging struct {
	Digest uint64            `cbor:"1,keyasint"`
	Parts  []*owners.Encoded `cbor:"2,keyasint"` // Never changed in place.
}

// Part says of which backup a Stage is, and how many parts come before it. In a Restore it counts them all.
type Part struct {
	Digest uint64 `cbor:"1,keyasint"` // Of the backup's file.
	Before uint32 `cbor:"2,keyasint"`
	// OfArchive says, in a Restore, how many of the last parts are of the archive.
	OfArchive uint32 `cbor:"3,keyasint,omitempty"`
}

// InParts returns the operations that carry out a Restore, each of which must succeed before the next. The last is the Restore itself.
func (op Operation) InParts(digest uint64) (ops []Operation) {
	if op.Backup.Owners == nil || op.Backup.Owners.Table().Bytes()+op.Backup.archive().Bytes() <= partBytes {
		return []Operation{op}
	}
	ofArchive := op.Backup.archive().Encoded().Split(partBytes)
	for i, part := range append(op.Backup.Owners.Split(partBytes), ofArchive...) {
		ops = append(ops, Operation{Kind: Stage, Backup: &Backup{Version: op.Backup.Version, Owners: part}, Part: Part{Digest: digest, Before: uint32(i)}})
	}
	op.Backup, op.Part = new(*op.Backup), Part{Digest: digest, Before: uint32(len(ops)), OfArchive: uint32(len(ofArchive))}
	op.Backup.Owners, op.Backup.Archive = nil, nil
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
	switch {
	case int(op.Part.Before) > len(parts):
		return partsLost()
	case op.Backup.Owners.Table().Len() == 0 || tenants > MaxTenants+MaxArchived:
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
	ofTenants := op.Part.Before - op.Part.OfArchive
	if archived := owners.Join(parts[ofTenants:]); archived != nil {
		op.Backup = new(*op.Backup)
		op.Backup.Owners, op.Backup.Archive = owners.Join(parts[:ofTenants]), archived
	}
	return op
}

func (s Staging) bytes() (bytes int) {
	for _, part := range s.Parts {
		bytes += part.Table().Bytes()
	}
	return bytes
}
