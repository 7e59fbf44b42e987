package ticket

import (
	"bytes"
	"crypto/cipher"
	"errors"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
)

// A gate remembers this many tickets, at about a kilobyte each: eight for each client of the largest fleet.
const (
	cacheSets = 1 << 13
	cacheWays = 8
)

var (
	errUnknownSecret = errors.New("its ticket comes from a secret that this process lacks")
	errExpired       = errors.New("its ticket has expired; if that is common, compare the machines' clocks")
)

// Verifier opens the requests that reach a process. It is safe for concurrent use, and takes no lock
// and no memory for a ticket that it has seen lately. Forgetting one costs only deriving its key again.
type Verifier struct {
	ring  *Keyring
	cache [cacheSets][cacheWays]atomic.Pointer[Session]
}

// Session is a ticket whose holder has shown that it has the key. It never changes.
type Session struct {
	Tenants trust.Tenants

	serial        uint64
	expiresMillis int64
	ticket        []byte
	key           cipher.AEAD
	gate          *Verifier
}

// NewVerifier returns a gate that honours the tickets of a ring's secrets.
func NewVerifier(ring *Keyring) *Verifier { return &Verifier{ring: ring} }

// Open returns the datagram in a request's envelope, which it overwrites, and whom it is from.
func (g *Verifier) Open(now time.Time, envelope []byte) (datagram []byte, from *Session, err error) {
	if len(envelope) < prefixBytes || envelope[0] != kindRequest || envelope[1] != version {
		return nil, nil, errNoEnvelope
	}
	ticket := cutTicket(envelope[prefixBytes:])
	if ticket == nil {
		return nil, nil, errNoEnvelope
	}
	from = g.recall(ticket)
	known := from != nil
	if !known {
		if from, err = g.derive(ticket); err != nil {
			return nil, nil, err
		}
	}
	if datagram, err = open(from.key, envelope, prefixBytes+len(ticket)); err != nil {
		return nil, nil, err
	}
	if now.UnixMilli() >= from.expiresMillis {
		return nil, nil, errExpired
	}
	if !known {
		g.remember(from) // Only now, so that forgeries cannot crowd anyone out.
	}
	return datagram, from, nil
}

func (g *Verifier) recall(ticket []byte) *Session {
	serial := be.Uint64(ticket[serialAt:])
	set := &g.cache[serial%cacheSets]
	for way := range set {
		if s := set[way].Load(); s != nil && s.serial == serial && bytes.Equal(s.ticket, ticket) {
			return s
		}
	}
	return nil
}

// remember puts a session first in its set, where it is found soonest, and drops the oldest.
func (g *Verifier) remember(s *Session) {
	set := &g.cache[s.serial%cacheSets]
	for way := 0; way < cacheWays && s != nil; way++ {
		s = set[way].Swap(s)
	}
}

func (g *Verifier) derive(ticket []byte) (*Session, error) {
	c := claimsOf(ticket)
	secret, found := g.ring.find(func(s Secret) bool { return s.ID == c.secret })
	if !found {
		signal(g.ring.wanted)
		return nil, errUnknownSecret
	}
	return &Session{
		Tenants: c.tenants, serial: c.serial, ticket: bytes.Clone(ticket), gate: g,
		expiresMillis: min(c.expires.UnixMilli(), secret.Expires.UnixMilli()), // A stolen secret could write any expiry.
		key:           newCipher(deriveKey(g.ring.half(secret), ticket)),
	}, nil
}

// Seal writes a reply's envelope in buffer. If the datagram is no larger than its request's, nor is the envelope.
func (s *Session) Seal(buffer, datagram []byte) []byte {
	kind := byte(kindServerReply)
	if s.gate.ring.role == trust.Store {
		kind = kindStoreReply
	}
	return seal(s.key, be.AppendUint64(append(buffer[:0], kind, version), s.serial), datagram)
}
