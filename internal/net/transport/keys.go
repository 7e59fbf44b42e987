package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
)

// Under TLS, a peer's datagram is a frame under AES-256-GCM. All before the nonce is associated data.
//
//	kind (1) | formSealed (1) | key's ID (8) | count (4) | nonce (12) | frame | tag (16)
//	kind (1) | formPuzzled (1) | key's ID (8)
//
// The count lets the receiver drop replays. It cannot be the nonce as well, because a machine that is
// restored from a snapshot counts the same numbers again; so the nonce is from the kernel (see package entropy).
//
// A key comes out of one link's handshake, serves only that link's direction, and outlives the link.
// A process that lacks the key, as after a restart, says that it is puzzled. That cannot be
// authenticated, so it only makes the sender shake hands again, and keep the old key until it has.
const (
	formSealed  = 0x83 // In the place of a plain frame's version.
	formPuzzled = 0x82

	keyIDAt         = 2
	countAt         = 10
	nonceAt         = 14
	sealedHeadBytes = nonceAt + 12
	sealedOverhead  = sealedHeadBytes + 16

	exporterLabel = "EXPORTER-tso-peer-datagrams"

	// keyLife is cut short by a certificate that expires sooner. A key is replaced halfway.
	keyLife = time.Hour
	// maxCount retires a key long before two of its random nonces could be the same.
	maxCount = 1 << 30
	// maxKeysEach lets datagrams under a peer's earlier keys arrive late.
	maxKeysEach = 4
	// replayWindow is how far a datagram may be overtaken.
	replayWindow = 256
)

var (
	errUnsealed   = errors.New("not a sealed datagram; was its sender started without --tls?")
	errUnknownKey = errors.New("sealed with a key that this process lacks")
	errForged     = errors.New("forged or altered")
	errReplayed   = errors.New("seen before")
)

type keyID uint64

type key struct {
	id               keyID
	cipher           cipher.AEAD
	peer             trust.Identity
	renewAt, expires time.Time

	sent atomic.Uint64
	seen [replayWindow]atomic.Uint32 // The highest count that has come to each place.
}

func newKey(state tls.ConnectionState, peer trust.Identity) *key {
	return keyFrom(assert.Must(state.ExportKeyingMaterial(exporterLabel, nil, 8+32)), peer)
}

func keyFrom(material []byte, peer trust.Identity) *key {
	now := time.Now()
	life := min(keyLife, peer.Expires.Sub(now))
	return &key{
		id: keyID(binary.BigEndian.Uint64(material)), cipher: assert.Must(cipher.NewGCM(assert.Must(aes.NewCipher(material[8:])))),
		peer: peer, renewAt: now.Add(life / 2), expires: now.Add(life),
	}
}

func (k *key) expired() bool { return time.Until(k.expires) <= 0 || k.sent.Load() >= 2*maxCount }
func (k *key) ageing() bool  { return time.Until(k.renewAt) <= 0 || k.sent.Load() >= maxCount }

func (k *key) seal(frame []byte) []byte {
	b := append(make([]byte, 0, len(frame)+sealedOverhead), kindPeer, formSealed)
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, uint64(k.id)), uint32(k.sent.Add(1)))
	b = b[:sealedHeadBytes]
	rand.Read(b[nonceAt:])
	return k.cipher.Seal(b, b[nonceAt:], frame, b[:nonceAt])
}

// fresh reports whether a count is new, and notes it.
func (k *key) fresh(count uint32) bool {
	place := &k.seen[count%replayWindow]
	last := place.Load()
	return count > last && place.CompareAndSwap(last, count)
}

// keys are those that an endpoint shares with its peers.
type keys struct {
	mu       sync.RWMutex
	outgoing map[string]*key  // By the address that was dialled.
	users    map[keyID]string // The same, the other way round.
	incoming map[keyID]*key
	bySender map[string][]*key // The incoming ones again, oldest first.
	swept    time.Time
}

func newKeys() *keys {
	return &keys{outgoing: map[string]*key{}, users: map[keyID]string{}, incoming: map[keyID]*key{}, bySender: map[string][]*key{}}
}

// adopt makes k the key for what is sent to an address.
func (ks *keys) adopt(to string, k *key) {
	ks.mu.Lock()
	defer ks.mu.Unlock()
	ks.sweep()
	if old := ks.outgoing[to]; old != nil {
		delete(ks.users, old.id)
	}
	ks.outgoing[to], ks.users[k.id] = k, to
}

// accept makes k a key for what its peer sends.
func (ks *keys) accept(k *key) {
	ks.mu.Lock()
	defer ks.mu.Unlock()
	ks.sweep()
	held := append(ks.bySender[k.peer.Name], k)
	if len(held) > maxKeysEach {
		delete(ks.incoming, held[0].id)
		held = slices.Delete(held, 0, 1)
	}
	ks.incoming[k.id], ks.bySender[k.peer.Name] = k, held
}

func (ks *keys) sweep() {
	if time.Since(ks.swept) < time.Minute {
		return
	}
	ks.swept = time.Now()
	maps.DeleteFunc(ks.outgoing, func(_ string, k *key) bool { return k.expired() })
	maps.DeleteFunc(ks.users, func(_ keyID, to string) bool { return ks.outgoing[to] == nil })
	maps.DeleteFunc(ks.incoming, func(_ keyID, k *key) bool { return k.expired() })
	maps.DeleteFunc(ks.bySender, func(_ string, held []*key) bool { return held[len(held)-1].expired() })
}

// to returns the key for an address, or nil.
func (ks *keys) to(address string) *key {
	ks.mu.RLock()
	defer ks.mu.RUnlock()
	if k := ks.outgoing[address]; k != nil && !k.expired() {
		return k
	}
	return nil
}

// user returns the address that a key is in use for, if it is.
func (ks *keys) user(id keyID) (address string, found bool) {
	ks.mu.RLock()
	defer ks.mu.RUnlock()
	address, found = ks.users[id]
	return address, found
}

// open returns the frame in a datagram, which it overwrites, and who sealed it.
func (ks *keys) open(datagram []byte) (frame []byte, from trust.Identity, err error) {
	if len(datagram) < sealedOverhead || datagram[0] != kindPeer || datagram[versionAt] != formSealed {
		return nil, from, errUnsealed
	}
	ks.mu.RLock()
	k := ks.incoming[keyID(binary.BigEndian.Uint64(datagram[keyIDAt:]))]
	ks.mu.RUnlock()
	if k == nil || k.expired() {
		return nil, from, errUnknownKey
	}
	sealed := datagram[sealedHeadBytes:]
	if frame, err = k.cipher.Open(sealed[:0], datagram[nonceAt:sealedHeadBytes], sealed, datagram[:nonceAt]); err != nil {
		return nil, from, errForged
	}
	if !k.fresh(binary.BigEndian.Uint32(datagram[countAt:])) {
		return nil, from, errReplayed
	}
	return frame, k.peer, nil
}
