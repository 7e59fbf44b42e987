package ids

import (
	"crypto/sha256"
	"encoding/binary"
)

// Secret is a random number that a server draws for each incarnation, and shows only to the store's members. It tells the
// process that registered from a thief, who has the server's key and can read the incarnation in any view.
type Secret uint64

// Incarnation returns the incarnation that a secret belongs to. It is a hash, so a member can check a secret without having
// stored it.
func (s Secret) Incarnation() Incarnation {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64([]byte("tso incarnation"), uint64(s)))
	return Incarnation(binary.BigEndian.Uint64(sum[:]) | 1)
}
