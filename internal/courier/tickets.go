package courier

import (
	"slices"

	"github.com/ledgerline/tso/internal/catalog"
	"github.com/ledgerline/tso/internal/clock"
	"github.com/ledgerline/tso/internal/trust"
	"github.com/ledgerline/tso/internal/wire"
)

// maxHeld bounds the requests that wait for a ticket. The rest wait for their retries.
const maxHeld = 1024

// held is a request that waits for a ticket.
type held struct {
	to      catalog.Address
	request wire.Request
}

func (c *Courier) ofStore(address catalog.Address) bool { return slices.Contains(c.store, address) }

func (c *Courier) hold(to catalog.Address, request wire.Request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.held) >= maxHeld {
		c.held = c.held[1:] // By now its caller has asked again.
	}
	c.held = append(c.held, held{to, request})
}

// release sends what waited for the ticket that has just come.
func (c *Courier) release() {
	c.mu.Lock()
	waiting := c.held
	c.held = nil
	c.mu.Unlock()
	for _, h := range waiting {
		c.Send(clock.Now(), h.to, h.request)
	}
}

// open returns the plain datagram in a packet, and what its sender has proved to be.
func (c *Courier) open(packet []byte) (datagram []byte, from trust.Role) {
	if c.wallet == nil {
		return packet, trust.Unchecked.Role
	}
	datagram, byStore, _ := c.wallet.Open(packet) // No datagram, no reply.
	if byStore {
		return datagram, trust.Store
	}
	return datagram, trust.Server
}

// Trouble returns why the client has no ticket, if it has tried for one and failed.
func (c *Courier) Trouble() error {
	if c.wallet == nil {
		return nil
	}
	return c.wallet.Trouble()
}
