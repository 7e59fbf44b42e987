package ticket

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/ids"
)

// A ticket is: secret's ID (8) | serial (8) | expiry in Unix ms (8) | holder's key (8) | count of ranges (1) | ranges (16 each).
const (
	serialAt   = 8
	expiresAt  = 16
	holderAt   = 24
	rangesAt   = 32
	fixedBytes = 33
	rangeBytes = 16

	maxTicketBytes = fixedBytes + trust.MaxRanges*rangeBytes
	keyBytes       = sha256.Size
)

var be = binary.BigEndian

// claims are what a ticket says.
type claims struct {
	secret  secretID
	serial  uint64 // Random, so that no two clients share a key.
	expires time.Time
	holder  ids.KeyID // The key in the client's certificate, so that revoking the key ends the ticket.
	tenants trust.Tenants
}

func (c claims) ticket() []byte {
	b := be.AppendUint64(be.AppendUint64(nil, uint64(c.secret)), c.serial)
	b = be.AppendUint64(be.AppendUint64(b, uint64(c.expires.UnixMilli())), uint64(c.holder))
	b = append(b, byte(len(c.tenants)))
	for _, r := range c.tenants {
		b = be.AppendUint64(be.AppendUint64(b, uint64(r.First)), uint64(r.Last))
	}
	return b
}

// cutTicket returns the ticket that b begins with, or nil.
func cutTicket(b []byte) []byte {
	if len(b) < fixedBytes {
		return nil
	}
	size := fixedBytes + int(b[rangesAt])*rangeBytes
	if size > min(len(b), maxTicketBytes) {
		return nil
	}
	return b[:size]
}

// claimsOf decodes a ticket that cutTicket returned.
func claimsOf(ticket []byte) claims {
	c := claims{
		secret: secretID(be.Uint64(ticket)), serial: be.Uint64(ticket[serialAt:]),
		expires: time.UnixMilli(int64(be.Uint64(ticket[expiresAt:]))), holder: ids.KeyID(be.Uint64(ticket[holderAt:])),
	}
	for b := ticket[fixedBytes:]; len(b) > 0; b = b[rangeBytes:] {
		c.tenants = append(c.tenants, trust.Range{First: ids.TenantID(be.Uint64(b)), Last: ids.TenantID(be.Uint64(b[8:]))})
	}
	return c
}

func deriveKey(secret, ticket []byte) []byte {
	mac := hmac.New(sha256.New, secret)
	mac.Write(ticket)
	return mac.Sum(nil)
}

// TicketsPath is the HTTP path at which a store member gives tickets to clients, and PassesPath that at which a server gives passes.
const TicketsPath, PassesPath = "/v1/tickets", "/v1/passes"

// Issued is a store member's answer to a client that asks for a ticket. A pass has no StoreKey or voucher, and is not Current.
type Issued struct {
	Ticket     []byte `json:"ticket"`
	ServersKey []byte `json:"servers_key"`
	StoreKey   []byte `json:"store_key,omitempty"`
	LifeMillis int64  `json:"life_ms"` // A duration and not a time, so that the client need not trust its own wall clock.

	// Current says that this answer also counts as a revocation check: see check.go.
	Current bool `json:"current"`
	// Revoked lists the revoked keys of processes and authorities. None of them knows the ticket's secret. Revoking
	// another retires that secret, so the list is whole for as long as members pass the ticket.
	Revoked []ids.KeyID `json:"revoked,omitempty"`

	// These let a client have two members vouch for a ticket: see voucher.go.
	Voucher    []byte        `json:"voucher,omitempty"`
	VoucherKey []byte        `json:"voucher_key,omitempty"`
	Members    []ids.Address `json:"members,omitempty"`

	// Chains has the certificates under which members sign exchanges, which would not fit in a datagram. See pass.go.
	Chains map[ids.Address][]byte `json:"chains,omitempty"`
}
