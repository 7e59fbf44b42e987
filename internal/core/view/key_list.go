package view

import (
	"cmp"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
)

// KeyList holds the keys of the certificates that operators have revoked. The list is part of the view, so a server
// knows it before it serves anyone. The shells enforce it.
type KeyList struct {
	_        struct{}         `cbor:",toarray"`
	Revision ids.Revision     // The last entry that changed the list.
	Keys     []ids.RevokedKey // Sorted by key, and never changed in place.
}

// Has reports whether the list has an entry for the same key.
func (l KeyList) Has(entry ids.RevokedKey) bool {
	_, found := slices.BinarySearchFunc(l.Keys, entry, ByKey)
	return found
}

// ByKey is the order of a KeyList.
func ByKey(a, b ids.RevokedKey) int { return cmp.Compare(a.Key, b.Key) }
