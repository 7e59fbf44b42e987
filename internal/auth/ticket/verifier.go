package ticket

import (
	"bytes"
	"crypto/cipher"
	"errors"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
)

// A Verifier's cache of sessions is set-associative. It holds 65,536 sessions of about a kilobyte each, which is
// eight for each client of the largest supported fleet.
const (
	cacheSets = 1 << 13
	cacheWays = 8
)

var (
	errUnknownSecret = errors.New("the ticket comes from a secret that this process lacks")
	errExpired       = errors.New("the ticket has expired; if that is common, compare the machines' clocks")
)

// Verifier authenticates and decrypts the requests that reach a process. It is safe for concurrent use. A ticket in
// the cache costs no lock and no allocation, and a ticket that was evicted costs only deriving its key again.
type Verifier struct {
	keyring *Keyring
	cache   [cacheSets][cacheWays]atomic.Pointer[Session]
}

// Session is a ticket whose holder has shown that it has the key. It never changes.
type Session struct {
	Tenants trust.Tenants

	serial        uint64
	expiresMillis int64
	ticket        []byte
	key           cipher.AEAD
	verifier      *Verifier

	// memory holds a ticket that names no tenants. Among thousands of clients, each pointer that a request follows misses the CPU's cache.
	memory [fixedBytes]byte
}

// NewVerifier returns a Verifier that accepts the tickets issued from a keyring's secrets.
func NewVerifier(keyring *Keyring) *Verifier { return &Verifier{keyring: keyring} }

// Open authenticates a request's envelope and decrypts it in place, like cipher.AEAD's Open. It returns the datagram
// and the sender's session.
func (v *Verifier) Open(now time.Time, envelope []byte) (datagram []byte, from *Session, err error) {
	if len(envelope) < prefixBytes || envelope[0] != kindRequest || envelope[1] != version {
		return nil, nil, errNoEnvelope
	}
	ticket := cutTicket(envelope[prefixBytes:])
	if ticket == nil {
		return nil, nil, errNoEnvelope
	}
	from = v.lookup(ticket)
	known := from != nil
	if !known {
		from, err = v.derive(ticket)
		if err != nil {
			return nil, nil, err
		}
	}
	datagram, err = decrypt(from.key, envelope, prefixBytes+len(ticket))
	if err != nil {
		return nil, nil, err
	}
	if now.UnixMilli() >= from.expiresMillis {
		return nil, nil, errExpired
	}
	if !known {
		v.insert(from) // Cache only authenticated sessions, so that forgeries cannot evict real ones.
	}
	return datagram, from, nil
}

func (v *Verifier) lookup(ticket []byte) *Session {
	serial := be.Uint64(ticket[serialAt:])
	set := &v.cache[serial%cacheSets]
	for way := range set {
		if s := set[way].Load(); s != nil && s.serial == serial && bytes.Equal(s.ticket, ticket) {
			return s
		}
	}
	return nil
}

// insert puts a session first in its set, where it is found soonest, and drops the oldest.
func (v *Verifier) insert(s *Session) {
	set := &v.cache[s.serial%cacheSets]
	for way := 0; way < cacheWays && s != nil; way++ {
		s = set[way].Swap(s)
	}
}

func (v *Verifier) derive(ticket []byte) (*Session, error) {
	c := claimsOf(ticket)
	secret, found := v.keyring.find(func(s Secret) bool { return s.ID == c.secret })
	if !found {
		signal(v.keyring.wanted)
		return nil, errUnknownSecret
	}
	s := &Session{
		Tenants: c.tenants, serial: c.serial, verifier: v,
		// A ticket forged from a stolen secret could claim any expiry.
		expiresMillis: min(c.expires.UnixMilli(), secret.Expires.UnixMilli()),
		key:           newCipher(deriveKey(v.keyring.ownPart(secret), ticket)),
	}
	s.ticket = append(s.memory[:0], ticket...)
	return s, nil
}

// Seal encrypts a reply into an envelope in buffer, like cipher.AEAD's Seal. The envelope adds
// wire.EnvelopeBytes, which is less than any request's envelope adds.
func (s *Session) Seal(buffer, datagram []byte) []byte {
	kind := byte(kindServerReply)
	if s.verifier.keyring.role == trust.Store {
		kind = kindStoreReply
	}
	return encrypt(s.key, be.AppendUint64(append(buffer[:0], kind, version), s.serial), datagram)
}
