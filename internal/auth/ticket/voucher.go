package ticket

import (
	"crypto/cipher"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/entropy"
	"github.com/ledgerline/tso/internal/base/ids"
)

// A thief with a revoked member's key can issue tickets, and knows the keys of old ones. It can then answer as every server,
// and pass its own checks. So a client also needs two members to vouch for a ticket: each says that it is current, and has
// the ticket's list of revoked keys. This file has the member's side, and package clientconn the client's.
//
// Each must speak under a key that no other member knows. So with every ticket a member gives a voucher, which is a ticket
// from a secret of its own. That secret comes from its private key, so a voucher outlasts restarts and revocations.
//
// A question is the client's time, and the digest of a list. The answer repeats it, and adds a byte that is 1 to vouch.

const (
	// ownSecret is the ID in a voucher. Those of shared secrets are random.
	ownSecret     secretID = 0
	questionBytes          = checkBytes + len(Digest{})
)

// Digest stands for a sorted list of revoked keys.
type Digest [16]byte

func digestOf(keys []ids.KeyID) Digest {
	var list []byte
	for _, key := range keys {
		list = be.AppendUint64(list, uint64(key))
	}
	sum := sha256.Sum256(list)
	return Digest(sum[:len(Digest{})])
}

// issueVoucher returns a voucher and its key, or nothing if the member has no seed. The caller holds r.mu.
func (r *Keyring) issueVoucher(holder ids.KeyID, expires time.Time) (voucher, key []byte) {
	if r.own == nil {
		return nil, nil
	}
	voucher = claims{secret: ownSecret, serial: entropy.Uint64(), expires: expires, holder: holder}.ticket()
	return voucher, deriveKey(r.own, voucher)
}

// findOwn is like find, for the secret of this member's vouchers.
func (r *Keyring) findOwn(now time.Time) (_ Secret, version uint64, found bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return Secret{ID: ownSecret, Expires: now.Add(MaxLife), Store: r.own}, r.version.Load(), r.own != nil
}

// vouch returns the answer to a question.
func (r *Keyring) vouch(question []byte) (answer [questionBytes + 1]byte) {
	copy(answer[:], question)
	current := r.Current(CurrentFor) // First, since the list may change meanwhile.
	r.mu.Lock()
	defer r.mu.Unlock()
	if current && r.digest == Digest(question[checkBytes:]) {
		answer[questionBytes] = 1
	}
	return answer
}

// Voucher lets a client ask one member, in a datagram, to vouch for a ticket.
type Voucher struct {
	ticket []byte
	key    cipher.AEAD
}

// newVoucher returns nil if the member has given none.
func newVoucher(issued Issued) *Voucher {
	if len(issued.Voucher) != fixedBytes || len(issued.VoucherKey) != keyBytes {
		return nil
	}
	return &Voucher{issued.Voucher, newCipher(issued.VoucherKey)}
}

// Ask returns the envelope of a question about a ticket, which is sent now.
func (v *Voucher) Ask(now clock.Instant, about *Held) []byte {
	return encrypt(v.key, append([]byte{kindRequest, version}, v.ticket...), append(EncodeCheck(now), about.Digest[:]...))
}

// Names reports whether a reply's envelope claims to be under this voucher, which may be nil.
func (v *Voucher) Names(envelope []byte) bool {
	return v != nil && len(envelope) >= replyHeadBytes && slices.Equal(envelope[prefixBytes:replyHeadBytes], v.ticket[serialAt:expiresAt])
}

// Open authenticates and reads the answer to a question.
func (v *Voucher) Open(envelope []byte) (asked clock.Instant, about Digest, vouched bool, _ error) {
	answer, err := decrypt(v.key, envelope, replyHeadBytes)
	if err != nil || len(answer) != questionBytes+1 {
		return 0, about, false, errForged
	}
	return clock.Instant(be.Uint64(answer)), Digest(answer[checkBytes:questionBytes]), answer[questionBytes] == 1, nil
}
