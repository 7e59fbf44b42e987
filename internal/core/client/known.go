package client

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
)

// goneAfter is how long a server stays in Core.known though it has neither been named nor answered. Where addresses change, as
// pods' do, a search would otherwise give most of its turns to servers that are long gone.
const goneAfter = time.Hour

// findOrAddServer takes in that somebody has named a server.
func (c *Core) findOrAddServer(address ids.Address) *destination {
	d := c.servers[address]
	if d == nil {
		c.retireGoneServers()
		d = c.newDestination(address)
		c.servers[address], c.byTag[d.tag] = d, append(c.byTag[d.tag], d)
	}
	c.noteExists(d)
	return d
}

// noteExists keeps a server in Core.known, or puts it there.
func (c *Core) noteExists(d *destination) {
	if d.existed == 0 {
		c.known = append(c.known, d)
	}
	d.existed = max(c.now, 1)
}

// retireGoneServers leaves their destinations, to which the routes of idle tenants may still lead.
func (c *Core) retireGoneServers() {
	c.known = slices.DeleteFunc(c.known, func(d *destination) bool {
		gone := !d.existed.Within(goneAfter, c.now)
		if gone {
			d.existed = 0
			delete(c.streams.silent, d.address)
		}
		return gone
	})
}
