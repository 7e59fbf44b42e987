package ids

import "fmt"

// MaxRevokedKeys is how many keys a cluster can have revoked at once. A restore may bring as many more.
const MaxRevokedKeys = 4096

// KeyID names the public key in a certificate, by the first 64 bits of its SHA-256.
type KeyID uint64

func (k KeyID) String() string { return fmt.Sprintf("%016x", uint64(k)) }

// RevokedKey is one entry in a cluster's list of revoked keys.
type RevokedKey struct {
	_   struct{} `cbor:",toarray"`
	Key KeyID    `json:"key,string"`
	// Until is when the key and all that was obtained with it have expired, in Unix milliseconds. The entry may then be dropped.
	Until int64 `json:"until"`
	// KnewSecrets says that the key could fetch the secrets from which tickets are made, as a process's key can.
	KnewSecrets bool `json:"knew_secrets,omitempty"`
}

// Union returns one entry that covers two entries for the same key. Several certificates can hold one key.
func (k RevokedKey) Union(other RevokedKey) RevokedKey {
	return RevokedKey{Key: k.Key, Until: max(k.Until, other.Until), KnewSecrets: k.KnewSecrets || other.KnewSecrets}
}
