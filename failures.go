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

func (c *cell) rejectedByMost() bool {
	others := 0
	for _, member := range c.core.Store() {
		if !errors.Is(c.failures[member], ErrRejected) {
			others++
		}
	}
	return others < len(c.core.Store())-others
}

func (c *cell) heldBack(tenant TenantID) wire.Reason {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.core.HeldBack(ids.TenantID(tenant))
}

// timeoutError is the error of a call that was still waiting when its context ended. Thousands may end together, so its
// message is made only if it is read.
type timeoutError struct {
	tenant TenantID
	why    error  // Nil if nothing answered.
	failed string // The members to which connections have failed, and why.
	ended  error  // The context's.
}

func (e *timeoutError) Error() string {
	if e.why != nil {
		return fmt.Sprintf("tso: no %s, as %v: %v", wanted(e.tenant), e.why, e.ended)
	}
	return fmt.Sprintf("tso: no %s, as nothing answered%s: %v", wanted(e.tenant), e.failed, e.ended)
}

// wanted names what a call for a tenant asks for.
func wanted(tenant TenantID) string {
	if ids.TenantID(tenant) == wire.AllTenants {
		return "bounds"
	}
	return fmt.Sprint("timestamp for tenant ", tenant)
}

func (e *timeoutError) Unwrap() []error {
	if e.why != nil {
		return []error{e.why, e.ended}
	}
	return []error{e.ended}
}

// of returns the error of one call, whose tenant may have been refused.
func (e timeoutError) of(tenant ids.TenantID, refused wire.Reason) error {
	e.tenant = TenantID(tenant)
	if e.why == nil && refused != 0 {
		e.why = refused
	}
	return &e
}

// explain returns what the client knows of why any calls are waiting, for those whose context has ended with an error.
func (c *cell) explain(ended error) timeoutError {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := timeoutError{why: c.core.ClusterError(), ended: ended}
	for _, member := range c.core.Store() {
		if why := c.failures[member]; why != nil {
			e.failed += fmt.Sprintf(" (%s: %v)", member, why)
		}
	}
	return e
}
