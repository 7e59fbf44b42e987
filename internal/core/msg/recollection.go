package msg

import (
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/cells"
)

const (
	// MaxAdvanced is how many advanced tenants a server remembers by name. It keeps the server's file to a few kilobytes.
	MaxAdvanced = 256
	// MaxFiles is how many files a server keeps.
	MaxFiles = 32
	// MaxRecollections allows for all of those, and for what a running server has yet to save.
	MaxRecollections = MaxFiles + 1
	// MaxTroubleBytes bounds Files.Trouble.
	MaxTroubleBytes = 512
	// RecollectionInterval is how often a FilesQuery or a bare Recollection is repeated.
	RecollectionInterval = 250 * time.Millisecond
)

// Files is all that a server remembers of other clusters than the asker's. It is one message, so it is read whole or not at all.
type Files struct {
	Query         uint64           `cbor:"1,keyasint"`
	Recollections []Recollection   `cbor:"2,keyasint,omitempty"` // Without their keys.
	RevokedKeys   []ids.RevokedKey `cbor:"3,keyasint,omitempty"` // Those of all the files, up to ids.KeptRevokedKeys.
	Trouble       string           `cbor:"4,keyasint,omitempty"` // Why the server may have more that it cannot read.
}

// Recollection tells a store that has no groups how far ahead the tenants of another cluster were, by a server's file.
// Release 0.4.0 knows no Files, and sends and expects each Recollection as a message of its own.
type Recollection struct {
	Cluster     ids.ClusterID   `cbor:"1,keyasint"`
	Limit       stamp.Timestamp `cbor:"2,keyasint"`           // No ceiling was higher.
	Offset      stamp.Timestamp `cbor:"3,keyasint,omitempty"` // The highest of any tenant, which need not be in Advanced.
	LeastOffset stamp.Timestamp `cbor:"4,keyasint,omitempty"`
	Advanced    []Advanced      `cbor:"5,keyasint,omitempty"`

	RevokedKeys []ids.RevokedKey `cbor:"7,keyasint,omitempty"` // It may leave out those that the new store lists.

	// Cells are as in catalog.Descent, and Line is the first cluster of that descent.
	Cells []cells.Contact `cbor:"170,keyasint,omitempty" since:"5"`
	Line  ids.ClusterID   `cbor:"171,keyasint,omitempty" since:"5"`

	// Abridged says that this is only for a member of release 0.4.0, and that the server answers a FilesQuery.
	Abridged bool `cbor:"8,keyasint,omitempty" since:"6"`
}

// Advanced is a tenant, and an offset that it has had in use.
type Advanced struct {
	_      struct{} `cbor:",toarray"`
	Tenant ids.TenantID
	Offset stamp.Timestamp
}

// SavedMark is the Query of a MarkAnswer that nobody has asked for, and which says that the server has saved that mark. A member's
// own tokens are odd, so an older member ignores it.
const SavedMark = 2
