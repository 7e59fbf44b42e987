package trust

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
)

// KeyOf returns the ID of a certificate's public key.
//
// Revocation goes by the key, because the key is what a thief has. A hash of the certificate would not do: anyone can
// turn an ECDSA signature into a second valid one, and an authority can sign the same key again.
func KeyOf(certificate *x509.Certificate) ids.KeyID {
	// Some keys have several encodings, so hash our own. A key that has none cannot be used in TLS either.
	canonical, _ := x509.MarshalPKIXPublicKey(certificate.PublicKey)
	sum := sha256.Sum256(canonical)
	return ids.KeyID(binary.BigEndian.Uint64(sum[:]))
}

// Revocations is the set of keys that a process knows to be revoked. Nothing takes a key out before its entry has
// expired, so a store member with an old disk cannot bring a key back. The zero value is empty, and is safe for
// concurrent use. Lookups take no lock.
type Revocations struct {
	keys    atomic.Pointer[map[ids.KeyID]ids.RevokedKey] // The map is replaced, and never changed.
	changes atomic.Uint64

	mu      sync.Mutex // Held to replace keys.
	watches sync.Map   // From *Identity to func(): the calls of AfterRevoked that have not been stopped.
}

func (r *Revocations) current() map[ids.KeyID]ids.RevokedKey {
	if keys := r.keys.Load(); keys != nil {
		return *keys
	}
	return nil
}

// Has reports whether a key is revoked.
func (r *Revocations) Has(key ids.KeyID) bool {
	_, found := r.current()[key]
	return found
}

// Covers reports whether an identity's own key is revoked, or that of an authority above it.
func (r *Revocations) Covers(id Identity) bool {
	return r.Has(id.Key) || slices.ContainsFunc(id.Issuers, r.Has)
}

// List returns every entry, in no order.
func (r *Revocations) List() []ids.RevokedKey { return slices.Collect(maps.Values(r.current())) }

// Changes counts the calls of Add that have changed the set.
func (r *Revocations) Changes() uint64 { return r.changes.Load() }

// Add revokes keys, and returns the entries that it added or extended. An entry that has expired counts too, while there is
// room: the wall clock may be wrong, and be set back later.
func (r *Revocations) Add(now time.Time, entries []ids.RevokedKey) (changed []ids.RevokedKey) {
	r.mu.Lock()
	defer r.mu.Unlock()
	old, keys := r.current(), map[ids.KeyID]ids.RevokedKey{}
	maps.Copy(keys, old)
	for _, k := range entries {
		keys[k.Key] = k.Union(keys[k.Key])
	}
	for key := range ids.SurplusKeys(slices.Collect(maps.Values(keys)), now.UnixMilli()) {
		delete(keys, key)
	}
	for key, k := range keys {
		if k != old[key] {
			changed = append(changed, k)
		}
	}
	if changed == nil {
		return nil
	}
	r.keys.Store(&keys)
	r.changes.Add(1)
	//plant:revoked-stays-open drop
	go r.endWatches() // There may be thousands of connections to close, and the caller may hold up a lease.
	return changed
}

// AfterRevoked calls end, perhaps more than once, when an identity is revoked or if it already is. Calling stop cancels that.
func (r *Revocations) AfterRevoked(id Identity, end func()) (stop func()) {
	r.watches.Store(&id, end)
	if r.Covers(id) {
		end()
	}
	return func() { r.watches.Delete(&id) }
}

func (r *Revocations) endWatches() {
	for id, end := range r.watches.Range {
		if r.Covers(*id.(*Identity)) {
			end.(func())()
		}
	}
}
