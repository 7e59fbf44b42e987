package catalog

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
)

// deletionIndex finds records in Ledger.Deletions. Each record is chained to the one before it with the same hash. A chain ends
// where the list now begins, so dropping a record costs nothing. Places count from 1, and include the dropped records.
type deletionIndex struct {
	dropped  int   // How many records have left the front of the list.
	latest   []int // The place of the latest record with each hash. Nil until there is a record.
	previous []int // One place for each record. Only appended to.
}

// deletionHash has 16 bits, so that a full list has chains of about three records.
func deletionHash(tenant ids.TenantID) uint16 {
	return uint16(uint64(tenant) * 0x9e3779b97f4a7c15 >> 48) // Fibonacci hashing.
}

func (x *deletionIndex) add(tenant ids.TenantID) {
	if x.latest == nil {
		x.latest = make([]int, 1<<16)
	}
	hash := deletionHash(tenant)
	x.previous = append(x.previous, x.latest[hash])
	x.latest[hash] = x.dropped + len(x.previous)
}

func (x *deletionIndex) drop(records int) {
	x.dropped, x.previous = x.dropped+records, x.previous[records:]
}

func (x *deletionIndex) clone() deletionIndex {
	return deletionIndex{dropped: x.dropped, latest: slices.Clone(x.latest), previous: slices.Clip(x.previous)}
}

// lastDeletionOf returns the index in Deletions of a tenant's latest record.
func (c *Catalog) lastDeletionOf(tenant ids.TenantID) (at int, found bool) {
	x := &c.deletions
	if x.latest == nil {
		return 0, false
	}
	for place := x.latest[deletionHash(tenant)]; place > x.dropped; place = x.previous[at] {
		at = place - x.dropped - 1
		if c.Deletions[at].Tenant == tenant {
			return at, true
		}
	}
	return 0, false
}
