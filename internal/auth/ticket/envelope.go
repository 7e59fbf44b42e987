package ticket

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"slices"

	"github.com/ledgerline/tso/internal/base/assert"
)

// An envelope holds one plain datagram under AES-256-GCM, with all before the nonce as associated data:
//
//	kind (1) | version (1) | ticket, or in a reply its serial (8) | nonce (12) | datagram | tag (16)
const (
	kindRequest     = 0xF8
	kindServerReply = 0xF9
	kindStoreReply  = 0xFA
	version         = 1

	prefixBytes    = 2
	replyHeadBytes = prefixBytes + 8
	nonceBytes     = 12
	tagBytes       = 16

	// MaxOverhead is the most that an envelope adds. It always adds more to a request than to a reply.
	MaxOverhead = prefixBytes + maxTicketBytes + nonceBytes + tagBytes
)

var (
	errNoEnvelope = errors.New("not a sealed datagram; does its sender have a certificate?")
	errForged     = errors.New("forged or altered")
)

func newCipher(key []byte) cipher.AEAD {
	return assert.Must(cipher.NewGCM(assert.Must(aes.NewCipher(key))))
}

// seal appends a nonce and the sealed datagram to head.
//
// Each nonce is 96 bits from the kernel. A counter would repeat after a restore from a snapshot (see
// package entropy). Nor can a reply reuse its request's nonce, because a replayed request is answered anew.
func seal(key cipher.AEAD, head, datagram []byte) []byte {
	b := slices.Grow(head, nonceBytes)[:len(head)+nonceBytes]
	rand.Read(b[len(head):])
	return key.Seal(b, b[len(head):], datagram, b[:len(head)])
}

// open undoes seal in place. It spoils an envelope that it refuses.
func open(key cipher.AEAD, envelope []byte, headBytes int) ([]byte, error) {
	if len(envelope) < headBytes+nonceBytes+tagBytes {
		return nil, errNoEnvelope
	}
	sealed := envelope[headBytes+nonceBytes:]
	datagram, err := key.Open(sealed[:0], envelope[headBytes:headBytes+nonceBytes], sealed, envelope[:headBytes])
	if err != nil {
		return nil, errForged
	}
	return datagram, nil
}
