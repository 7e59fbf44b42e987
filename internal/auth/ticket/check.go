package ticket

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
)

// A thief with a revoked server's key can still complete a handshake, and still has the keys of old tickets. So a client
// takes values only while a store member has lately told it that neither concerns it. That exchange is a revocation
// check. This file has the member's side, and package clientconn the client's.
//
// In a datagram, a check is 8 bytes of the client's choice. The answer repeats them, and adds a byte that is 1 if the
// member is current and the ticket's secret is not retired. No other datagram is as short as either.

const (
	checkBytes = 8

	// CurrentFor is how long a member answers checks after the leader has confirmed its list of revoked keys.
	CurrentFor = 2500 * time.Millisecond
	// CheckLife is how long an answer counts, from when the client asked. With CurrentFor, it is within the 10 s in which
	// a revocation must take effect.
	CheckLife = 7 * time.Second
)

// NoteCurrent records that the keyring has every key that the store had revoked at some moment.
func (r *Keyring) NoteCurrent(at clock.Instant) { r.currentAt.Store(int64(at)) }

// Current reports whether the keyring is known to have every key that was revoked over some time ago. A process without
// TLS has a nil Keyring, which lacks nothing.
func (r *Keyring) Current(within time.Duration) bool {
	return r == nil || clock.Instant(r.currentAt.Load()).Within(within, clock.Now())
}

// Standing is a member's answer to a check on a stream.
type Standing struct {
	Current bool          // If not, the lists may be out of date.
	Revoked []ids.KeyID   // Of processes and authorities, sorted.
	Members []ids.Address // The store's.
}

// Check answers a check on a stream.
func (r *Keyring) Check() Standing {
	if !r.Current(CurrentFor) {
		return Standing{}
	}
	return r.Standing()
}

// Standing is like Check, but gives the lists even if they may be out of date.
func (r *Keyring) Standing() Standing {
	if r == nil {
		return Standing{}
	}
	current, revoked := r.Current(CurrentFor), r.revokedProcesses()
	r.mu.Lock()
	defer r.mu.Unlock()
	return Standing{Current: current, Revoked: revoked, Members: r.members}
}

// revokedProcesses returns the revoked keys of processes and authorities. It includes those that seem to have expired,
// since the wall clock may be wrong.
func (r *Keyring) revokedProcesses() (keys []ids.KeyID) {
	for _, k := range r.revoked.List() {
		if k.KnewSecrets {
			keys = append(keys, k.Key)
		}
	}
	slices.Sort(keys)
	return keys
}

// SetSeed tells a member's keyring where to get the seed of its vouchers and of its file's key, which may be nil. Call it before the
// keyring is used. The keyring asks again at each revocation, since a key that has been replaced may be stolen.
func (r *Keyring) SetSeed(seed func() []byte) {
	r.seed = seed
	r.mixSeed()
}

// mixSeed brings up to date all that comes from the seed or the revoked keys. The caller holds r.mu.
func (r *Keyring) mixSeed() {
	r.own = nil
	if r.seed == nil {
		return
	}
	r.digest = digestOf(r.revokedProcesses())
	if seed := r.seed(); seed != nil {
		r.own = deriveKey(seed, []byte("voucher"))
	}
}

// AnswerCheck returns the envelope that answers a datagram, in buffer. It returns nil unless the datagram is a check or
// is under a voucher, and this process a store member.
func (s *Session) AnswerCheck(buffer func() []byte, datagram []byte) []byte {
	keyring := s.verifier.keyring
	if s.voucher {
		answer := keyring.vouch(datagram)
		return s.Seal(buffer(), answer[:])
	}
	if len(datagram) != checkBytes || !keyring.OfMember() {
		return nil
	}
	var answer [checkBytes + 1]byte
	copy(answer[:], datagram)
	if keyring.Current(CurrentFor) && !s.retired && s.version == keyring.version.Load() {
		answer[checkBytes] = 1
	}
	return s.Seal(buffer(), answer[:])
}

// EncodeCheck returns the datagram of a check that is sent now. Its answer brings that time back.
func EncodeCheck(now clock.Instant) []byte { return be.AppendUint64(nil, uint64(now)) }

// ParseCheckAnswer reads a member's datagram, if it is the answer to a check.
func ParseCheckAnswer(datagram []byte) (asked clock.Instant, passed, isAnswer bool) {
	if len(datagram) != checkBytes+1 {
		return 0, false, false
	}
	return clock.Instant(be.Uint64(datagram)), datagram[checkBytes] == 1, true
}
