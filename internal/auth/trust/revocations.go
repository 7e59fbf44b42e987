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
	keys atomic.Pointer[map[ids.KeyID]ids.RevokedKey] // The map is replaced, and never changed.

	mu      sync.Mutex // Held to replace keys, and guards watches.
	watches map[*watch]bool
}

// watch is a call of AfterRevoked.
type watch struct {
	id  Identity
	end func()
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

// Add revokes keys, and returns the entries that it added or extended. It ignores entries that have expired.
func (r *Revocations) Add(now time.Time, entries []ids.RevokedKey) (changed []ids.RevokedKey) {
	r.mu.Lock()
	defer r.mu.Unlock()
	keys := map[ids.KeyID]ids.RevokedKey{}
	maps.Copy(keys, r.current())
	for _, k := range entries {
		if both := k.Union(keys[k.Key]); k.Until > now.UnixMilli() && both != keys[k.Key] {
			keys[k.Key], changed = both, append(changed, both)
		}
	}
	if changed == nil {
		return nil
	}
	// Expired entries stay while there is room, because the wall clock may be wrong, and be set back later.
	if len(keys) > ids.MaxRevokedKeys {
		maps.DeleteFunc(keys, func(_ ids.KeyID, k ids.RevokedKey) bool { return k.Until <= now.UnixMilli() })
	}
	r.keys.Store(&keys)
	go r.endWatches() // There may be thousands of connections to close, and the caller may hold up a lease.
	return changed
}

// AfterRevoked calls end once an identity is revoked, or at once if it already is. Calling stop cancels that.
func (r *Revocations) AfterRevoked(id Identity, end func()) (stop func()) {
	w := &watch{id, end}
	r.mu.Lock()
	if r.watches == nil {
		r.watches = map[*watch]bool{}
	}
	r.watches[w] = true
	r.mu.Unlock()
	if r.Covers(id) {
		r.endWatches()
	}
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.watches, w)
	}
}

func (r *Revocations) endWatches() {
	var due []*watch
	r.mu.Lock()
	for w := range r.watches {
		if r.Covers(w.id) {
			due = append(due, w)
			delete(r.watches, w)
		}
	}
	r.mu.Unlock()
	for _, w := range due {
		w.end()
	}
}
