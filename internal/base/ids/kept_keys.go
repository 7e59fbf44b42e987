package ids

import (
	"cmp"
	"slices"
)

// KeptRevokedKeys is how many entries a list of revoked keys holds before it drops any. It is well above the number that a
// cluster admits as unexpired, so the entries that must go have expired whatever a clock says.
const KeptRevokedKeys = 3 * MaxRevokedKeys

// LastToExpireFirst orders keys by how long they matter.
func LastToExpireFirst(a, b RevokedKey) int {
	return cmp.Or(cmp.Compare(b.Until, a.Until), cmp.Compare(a.Key, b.Key))
}

// SurplusKeys returns the entries that a list may drop: those beyond KeptRevokedKeys, if they have expired. The clock can
// only spare an entry. Those that expire first go first, so processes that pass their lists around come to agree.
func SurplusKeys(list []RevokedKey, nowMillis int64) map[KeyID]bool {
	if len(list) <= KeptRevokedKeys {
		return nil
	}
	byExpiry := slices.SortedFunc(slices.Values(list), func(a, b RevokedKey) int {
		return cmp.Or(cmp.Compare(a.Until, b.Until), cmp.Compare(a.Key, b.Key))
	})
	surplus := map[KeyID]bool{}
	for _, k := range byExpiry[:len(list)-KeptRevokedKeys] {
		if k.Until <= nowMillis {
			surplus[k.Key] = true
		}
	}
	return surplus
}
