package tso

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// A process ignores a datagram that it cannot authenticate, so only a connection, for a ticket or a stream, shows a
// client that it is unwelcome. The client makes no connection to find that out, but remembers how its others failed.

// Failed records why a connection to a process failed. A rejection ends the waiting calls if most of the store's members
// have already rejected the client, with no reply from anywhere since. So a forger cannot disturb a client that is being
// served, and gains only that an unserved client's calls fail sooner: the next call tries again.
func (h handler) Failed(address ids.Address, why error) {
	rejection := trust.Rejection(why)
	now := h.beginEvent()
	if rejection != nil && h.rejectedByMost() {
		h.core.Fail(rejection)
	}
	before := h.failures[address]
	news := before == nil || rejection != nil && !errors.Is(before, ErrRejected)
	if news {
		h.failures[address] = cmp.Or(rejection, why)
	}
	h.endEvent(now)
	if news {
		h.log.Warn("a connection to the timestamp oracle failed", "address", address, "reason", cmp.Or(rejection, why))
	}
}

func (c *Client) rejectedByMost() bool {
	others := 0
	for _, member := range c.core.Store() {
		if !errors.Is(c.failures[member], ErrRejected) {
			others++
		}
	}
	return others < len(c.core.Store())-others
}

func (c *Client) heldBack(tenant TenantID) wire.Reason {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.core.HeldBack(ids.TenantID(tenant))
}

// timeoutError explains, as far as the client knows, why a call was still waiting when its context ended with an error.
func (c *Client) timeoutError(ended error, tenant TenantID, refused wire.Reason) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	why := c.core.ClusterError()
	if why == nil && refused != 0 {
		why = refused
	}
	if why != nil {
		return fmt.Errorf("tso: no timestamp for tenant %d, as %w: %w", tenant, why, ended)
	}
	var details string
	for _, member := range c.core.Store() {
		if why := c.failures[member]; why != nil {
			details += fmt.Sprintf(" (%s: %v)", member, why)
		}
	}
	return fmt.Errorf("tso: no timestamp for tenant %d, as nothing answered%s: %w", tenant, details, ended)
}
