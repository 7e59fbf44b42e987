package ticket

import (
	"bytes"
	"crypto/cipher"
	"errors"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
)

// A Verifier's cache of sessions is set-associative. It holds 131,072 sessions of about a kilobyte each, which is
// enough that few sets overflow with 50,000 clients.
const (
	cacheSets = 1 << 14
	cacheWays = 8
)

var (
	errUnknownSecret = errors.New("the ticket comes from a secret that this process lacks; " +
		"if that lasts, give `tso cert revoke` each key in this process's revoked.crt, which the store may not know of")
	errExpired = errors.New("the ticket has expired; if that is common, compare the machines' clocks")

	// ErrRetired comes with a Session. The caller should seal an empty reply with it, which makes the client renew.
	ErrRetired = errors.New("the ticket comes from a secret that has been retired")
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
	version       uint64 // The keyring's. After any change to the keyring, the ticket is checked afresh.
	expiresMillis int64
	retired       bool
	voucher       bool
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
		secret, version, found := v.keyring.find(secretID(be.Uint64(ticket)))
		size := len(envelope) - prefixBytes - len(ticket) - nonceBytes - tagBytes
		if !found && size == questionBytes && secretID(be.Uint64(ticket)) == ownSecret {
			secret, version, found = v.keyring.findOwn(now)
			known = true // So it is not cached, and serves nothing else.
		}
		if !found {
			return nil, nil, errUnknownSecret
		}
		from, err = v.derive(ticket, secret, version)
		if err != nil {
			return nil, nil, err
		}
	}
	datagram, err = decrypt(from.key, envelope, prefixBytes+len(ticket))
	if err != nil {
		return nil, nil, err
	}
	if now.UnixMilli() >= from.expiresMillis {
		if from.retired {
			return nil, from, ErrRetired
		}
		return nil, nil, errExpired
	}
	if !known {
		v.insert(from) // Cache only authenticated sessions, so that forgeries cannot evict real ones.
	}
	return datagram, from, nil
}

func (v *Verifier) lookup(ticket []byte) *Session {
	serial, version := be.Uint64(ticket[serialAt:]), v.keyring.version.Load()
	set := &v.cache[serial%cacheSets]
	for way := range set {
		//plant:revoked-ticket term3 = version != 0
		if s := set[way].Load(); s != nil && s.serial == serial && s.version == version && bytes.Equal(s.ticket, ticket) {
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

func (v *Verifier) derive(ticket []byte, secret Secret, version uint64) (*Session, error) {
	c := claimsOf(ticket)
	if v.keyring.revoked.Has(c.holder) { // Looked up after the version was read, so that no revocation falls between.
		return nil, trust.ErrRevoked
	}
	s := &Session{
		Tenants: c.tenants, serial: c.serial, version: version, retired: secret.retired(), voucher: c.secret == ownSecret, verifier: v,
		// A ticket forged from a stolen secret could claim any expiry.
		expiresMillis: min(c.expires.UnixMilli(), secret.Expires.UnixMilli()),
		key:           newCipher(deriveKey(v.keyring.ownPart(secret), ticket)),
	}
	if s.retired {
		s.expiresMillis = min(s.expiresMillis, secret.graceEnds.UnixMilli())
	}
	s.ticket = append(s.memory[:0], ticket...)
	return s, nil
}

// Seal encrypts a reply into an envelope in buffer, like cipher.AEAD's Seal. The envelope adds
// wire.EnvelopeBytes, which is less than any request's envelope adds.
func (s *Session) Seal(buffer, datagram []byte) []byte {
	return s.SealAmong(new(Nonces), buffer, datagram)
}

// SealAmong is Seal for one of several replies that are all settled. See Nonces.
func (s *Session) SealAmong(nonces *Nonces, buffer, datagram []byte) []byte {
	kind := byte(kindServerReply)
	if s.verifier.keyring.role == trust.Store {
		kind = kindStoreReply
	}
	form := byte(version)
	if s.retired {
		form |= renewFlag
	}
	return nonces.encrypt(s.key, be.AppendUint64(append(buffer[:0], kind, form), s.serial), datagram)
}
