package msg

import (
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/cells"
	"github.com/ledgerline/tso/internal/core/view"
)

// A member drops a field of a server's message that is too large, since it could take much memory to decode. What is dropped is
// evidence that nobody hears, so each limit follows from the limits on what the field carries.

// The most that each takes in CBOR.
const (
	numberBytes   = 9
	pairBytes     = 1 + 2*numberBytes // A position, or an Advanced.
	keyBytes      = pairBytes + 1
	addressBytes  = 2 + ids.MaxNameBytes
	contactBytes  = recordBytes + (1+cells.MaxAddresses)*addressBytes
	recordBytes   = 32 * (2 + numberBytes) // A record's own numbers, and the heads of its lists.
	keyListBytes  = ids.KeptRevokedKeys * keyBytes
	advancesBytes = recordBytes + MaxAdvanced*pairBytes + catalog.CellsInDescent*contactBytes
)

const (
	// MaxRecollectionBytes allows for a server of release 0.4.0, which puts all its keys into one.
	MaxRecollectionBytes = advancesBytes + keyListBytes
	MaxFilesBytes        = recordBytes + MaxRecollections*advancesBytes + keyListBytes + MaxTroubleBytes
	MaxMembershipBytes   = recordBytes + ids.MaxChanges*pairBytes + 4*(view.MaxMembers+1)*addressBytes
	MaxRepliesBytes      = MaxBatch * (2*recordBytes + (ids.GroupSize+1)*addressBytes + contactBytes) // A route, a forwarder and another cell.
	// MaxUsualBytes is for any other field that does not list groups. Release 0.4.0 holds a Recollection to it too.
	MaxUsualBytes = 32 << 10
	// MaxAbridgedKeys is how many keys fit a Recollection for that release.
	MaxAbridgedKeys = (MaxUsualBytes - advancesBytes) / keyBytes
)
