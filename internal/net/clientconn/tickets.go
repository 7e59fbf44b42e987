package clientconn

import (
	"slices"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// maxHeld bounds the requests that wait for a ticket. The rest wait for their retries.
const maxHeld = 1024

// held is a request that waits for a ticket.
type held struct {
	to      ids.Address
	request wire.Request
}

func (c *Conn) ofStore(address ids.Address) bool { return slices.Contains(c.store, address) }

// seal returns nil while there is no ticket.
//
// Servers learn their secrets from the store, so a ticket is in doubt only if no member answers it.
// A server's silence must not count, or every failover would send all clients to the store.
func (c *Conn) seal(now clock.Instant, to ids.Address, buffer, datagram []byte) []byte {
	toStore := c.ofStore(to)
	if toStore {
		c.mu.Lock()
		if c.ignored.miss(now); c.ignored.silent(now) {
			c.wallet.Doubt()
		}
		c.mu.Unlock()
	}
	return c.wallet.Seal(buffer, datagram, toStore)
}

func (c *Conn) hold(to ids.Address, request wire.Request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.held) >= maxHeld {
		c.held = c.held[1:] // By now its caller has asked again.
	}
	c.held = append(c.held, held{to, request})
}

// release sends what waited for the ticket that has just come.
func (c *Conn) release() {
	c.mu.Lock()
	waiting := c.held
	c.held = nil
	c.mu.Unlock()
	for _, h := range waiting {
		c.Send(clock.Now(), h.to, h.request)
	}
}

// open returns the plain datagram in a packet, or nil, and what its sender has proved to be.
func (c *Conn) open(packet []byte) (datagram []byte, from trust.Role) {
	if c.wallet == nil {
		return packet, trust.Unchecked.Role
	}
	datagram, byStore, err := c.wallet.Open(packet)
	if err != nil || !byStore {
		return datagram, trust.Server
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ignored = path{}
	return datagram, trust.Store
}

// Trouble returns why the client has no ticket, if it has tried for one and failed.
func (c *Conn) Trouble() error {
	if c.wallet == nil {
		return nil
	}
	return c.wallet.Trouble()
}
