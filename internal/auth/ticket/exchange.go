package ticket

import (
	"crypto/ecdh"
	"crypto/hpke"
	"errors"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/entropy"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// These are the datagrams of a client that is getting a ticket. Each begins with a head, which the answer repeats with
// answerFlag. No answer is longer than its request.
//
//	head      Kind (1) | form (1) | label (8)
//	ping      head | a doubted ticket without its ranges, if any | zeros
//	  answer  head | flags (1) | the address of a server to shake hands with, if any
//	offer     head | pass | nonce (12) | the client's public key (65) and padding, encrypted under the pass | tag (16)
//	  answer  head | length (1) | the member's address | terms, encrypted to that public key | the member's signature
//	  refusal head
//	  busy    head | 0
//
// The label is random, so only someone on the path can answer. Only the terms are authenticated. The other answers decide
// with whom the client shakes hands, and whether it must.
//
// The terms are encrypted by HPKE (RFC 9180), to a key that the client has made for this exchange. The member's address, the
// pass, that key, the digest of the revoked keys and the store's members are HPKE's info, and are signed together with the
// encrypted terms. So a server, which can read the offer, can neither read the terms nor alter anything, and no answer can be
// used twice.
const (
	// Kind is the first byte of every datagram that is for a Desk.
	Kind = 0xFD

	formPing, formOffer = 1, 2
	answerFlag          = 0x80
	headBytes           = 10
	pingBytes           = headBytes + 1 + ids.MaxNameBytes

	flagCurrent, flagExchanges, flagServesTicket = 1, 2, 4

	publicKeyBytes = 65
	// The terms are: the ticket without its ranges | voucher | servers' key | store's key | voucher's key | life in ms (8).
	termsBytes       = 2*fixedBytes + 3*keyBytes + 8
	sealedTermsBytes = publicKeyBytes + termsBytes + tagBytes
)

var (
	kem, kdf, aead = hpke.DHKEM(ecdh.P256()), hpke.HKDFSHA256(), hpke.AES256GCM()

	errRefused = errors.New("the member does not take the pass")
)

func exchangeInfo(member ids.Address, pass, publicKey []byte, revoked Digest, members []ids.Address) []byte {
	info := slices.Concat(appendAddress([]byte("exchange"), member), pass, publicKey, revoked[:])
	for _, address := range slices.Sorted(slices.Values(members)) {
		info = appendAddress(info, address)
	}
	return info
}

func appendAddress(b []byte, a ids.Address) []byte { return append(append(b, byte(len(a))), a...) }

// isTooLong reports whether appendAddress could make an address look like several.
func isTooLong(a ids.Address) bool { return len(a) > ids.MaxNameBytes }

// sealTerms returns what follows the head in a member's answer to an offer.
func sealTerms(signer *trust.Credentials, member ids.Address, pass, publicKey []byte, i Issued) ([]byte, error) {
	recipient, err := kem.NewPublicKey(publicKey)
	if err != nil {
		return nil, err
	}
	info := exchangeInfo(member, pass, publicKey, digestOf(i.Revoked), i.Members)
	terms := slices.Concat(i.Ticket[:fixedBytes], i.Voucher, i.ServersKey, i.StoreKey, i.VoucherKey)
	sealed, err := hpke.Seal(recipient, kdf, aead, info, be.AppendUint64(terms, uint64(i.LifeMillis)))
	if err != nil {
		return nil, err
	}
	signature, err := signer.Sign(slices.Concat(info, sealed))
	return slices.Concat(appendAddress(nil, member), sealed, signature), err
}

// offer is a client's side of the exchanges of one pass.
type offer struct {
	pass *Held
	key  hpke.PrivateKey
	made time.Time
}

func newOffer(pass *Held) offer {
	made, seed := time.Now(), make([]byte, keyBytes)
	entropy.Read(seed)
	return offer{pass, assert.Must(kem.DeriveKeyPair(seed)), made}
}

// datagram returns the offer under a head. A certificate holds its member's address and public key, so it is longer than that
// address and a signature.
func (o offer) datagram(head []byte) []byte {
	longest := 0
	for _, chain := range o.pass.chains {
		longest = max(longest, len(chain))
	}
	head = append(head, o.pass.ticket...)
	size := min(headBytes+1+sealedTermsBytes+longest, wire.MaxDatagramBytes)
	body := make([]byte, max(size-len(head)-nonceBytes-tagBytes, publicKeyBytes))
	copy(body, o.key.PublicKey().Bytes())
	return encrypt(o.pass.servers, head, body)
}

// accept returns the ticket in what follows the head of an answer from some address.
func (o offer) accept(credentials *trust.Credentials, at ids.Address, answer []byte) (*Held, error) {
	if len(answer) == 0 || len(answer) <= 1+int(answer[0])+sealedTermsBytes {
		return nil, errRefused
	}
	member := ids.Address(cut(&answer, 1+int(answer[0]))[1:])
	sealed := cut(&answer, sealedTermsBytes)
	info := exchangeInfo(member, o.pass.ticket, o.key.PublicKey().Bytes(), o.pass.Digest, o.pass.Members)
	issuer, err := credentials.Signer(string(at), o.pass.chains[member], slices.Concat(info, sealed), answer)
	if err != nil || issuer.Name != string(member) || slices.ContainsFunc(o.pass.Members, isTooLong) {
		return nil, errForged
	}
	terms, err := hpke.Open(o.key, kdf, aead, info, sealed)
	if err != nil {
		return nil, errForged
	}
	t, err := newHeld(Issued{
		Ticket: slices.Concat(cut(&terms, fixedBytes), o.pass.ticket[fixedBytes:]), Voucher: cut(&terms, fixedBytes),
		ServersKey: cut(&terms, keyBytes), StoreKey: cut(&terms, keyBytes), VoucherKey: cut(&terms, keyBytes),
		LifeMillis: int64(be.Uint64(cut(&terms, 8))), Current: true, Revoked: o.pass.Revoked, Members: o.pass.Members, Chains: o.pass.chains,
	}, o.made)
	if err != nil {
		return nil, err
	}
	t.Issuer, t.FetchedFrom = issuer, at
	return t, nil
}

// cut takes some bytes from the front of b.
func cut(b *[]byte, n int) (front []byte) {
	front, *b = (*b)[:n:n], (*b)[n:]
	return front
}
