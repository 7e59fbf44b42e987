package ticket

import (
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"slices"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/entropy"
)

// An envelope holds one plain datagram, encrypted with AES-256-GCM. Everything before the nonce is associated data:
//
//	kind (1) | version (1) | ticket, or in a reply its serial (8) | nonce (12) | datagram | tag (16)
const (
	kindRequest     = 0xF8
	kindServerReply = 0xF9
	kindStoreReply  = 0xFA
	version         = 2
	// renewFlag is added to a reply's version to say that the ticket's secret is retired. Once the ticket is no longer
	// served, such a reply holds an empty datagram.
	renewFlag = 0x80

	prefixBytes    = 2
	replyHeadBytes = prefixBytes + 8
	nonceBytes     = 12
	tagBytes       = 16

	// MaxOverhead is the most that an envelope adds. It always adds more to a request than to a reply.
	MaxOverhead = prefixBytes + maxTicketBytes + nonceBytes + tagBytes
)

var (
	errNoEnvelope = errors.New("not an encrypted datagram; does its sender have a certificate?")
	errForged     = errors.New("forged or altered")
)

func newCipher(key []byte) cipher.AEAD {
	return assert.Must(cipher.NewGCM(assert.Must(aes.NewCipher(key))))
}

// Nonces gives the nonces for some datagrams. The first is 96 bits from package entropy, since a lasting counter would repeat
// after a restore from a snapshot. Nor can a reply reuse its request's nonce, because a replayed request is answered anew.
//
// The rest count on from the first, because a draw costs more than the encryption. So all the datagrams, their keys and their
// order must be settled before the first is sealed. A snapshot that holds the count then holds those too, and its copy can only
// send the same bytes again. The zero Nonces is ready for use.
type Nonces struct {
	drawn bool
	last  [nonceBytes]byte
}

func (n *Nonces) next(nonce []byte) {
	if n.drawn {
		be.PutUint64(n.last[:], be.Uint64(n.last[:])+1)
		copy(nonce, n.last[:])
		return
	}
	entropy.Read(nonce)
	n.drawn, n.last = true, [nonceBytes]byte(nonce)
}

// encrypt appends a nonce and the encrypted datagram to head.
func encrypt(key cipher.AEAD, head, datagram []byte) []byte {
	return new(Nonces).encrypt(key, head, datagram)
}

func (n *Nonces) encrypt(key cipher.AEAD, head, datagram []byte) []byte {
	b := slices.Grow(head, nonceBytes)[:len(head)+nonceBytes]
	n.next(b[len(head):])
	return key.Seal(b, b[len(head):], datagram, b[:len(head)])
}

// decrypt authenticates and decrypts an envelope in place. The envelope is overwritten even if it is refused.
func decrypt(key cipher.AEAD, envelope []byte, headBytes int) ([]byte, error) {
	if len(envelope) < headBytes+nonceBytes+tagBytes {
		return nil, errNoEnvelope
	}
	ciphertext := envelope[headBytes+nonceBytes:]
	datagram, err := key.Open(ciphertext[:0], envelope[headBytes:headBytes+nonceBytes], ciphertext, envelope[:headBytes])
	if err != nil {
		return nil, errForged
	}
	return datagram, nil
}
