package fleet

import (
	"math"
	"slices"
)

// maxLateKept bounds a lateTenants. Up to this many tenants are counted exactly, and more with an error of about 13%.
const maxLateKept = 64

// lateTenants counts the tenants that waited too long in one second, so that a tenant counts once however many machines
// saw it wait. It holds the smallest hashes of their IDs, in order (a "k minimum values" sketch).
type lateTenants []uint32

func (l *lateTenants) add(hash uint32) {
	if at, found := slices.BinarySearch(*l, hash); !found && at < maxLateKept {
		*l = slices.Insert(*l, at, hash)[:min(len(*l)+1, maxLateKept)]
	}
}

func (l lateTenants) count() int {
	if len(l) < maxLateKept {
		return len(l)
	}
	share := (float64(l[maxLateKept-1]) + 1) / math.MaxUint32 // Of all hashes, those up to the last one kept.
	return int((maxLateKept - 1) / share)
}
