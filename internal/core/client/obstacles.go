package client

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// The client remembers what has held each tenant up, so that its shell can say why a call was slow. It decides nothing by that.
// A call that is served at its first request writes nothing here.

// Obstacle is what was in a call's way.
type Obstacle struct {
	Server ids.Address // Empty if the tenant had no route.
	Reason wire.Reason // Zero if the server gave none: it was silent, or only slow.
}

// obstacles holds each tenant's latest. It is nil unless Config.ExplainsWaits is set.
type obstacles map[ids.TenantID]metObstacle

type metObstacle struct {
	Obstacle
	at clock.Instant
}

// oldestWait returns how long the first of some calls has waited.
func (c *Core) oldestWait(t *tenant, calls span) time.Duration {
	for _, call := range t.calls.Waiting(calls) {
		return call.Waited(c.now)
	}
	return 0
}

// isLate reports whether a request for some calls should have the flag Late. A throttled tenant's pause does not count.
func (c *Core) isLate(t *tenant, d *destination, calls span) bool {
	slow := wire.SlowWait + 2*d.RoundTrip
	return t.since != 0 && c.now.Sub(t.since) >= slow && !c.config.Forwarder && c.oldestWait(t, calls) >= slow
}

// noteObstacle takes in a process's reason for putting a tenant off, or with no reason that a request is being repeated. Silence, and
// the reasons that any wait ends with, say less than what came before them in the same wait.
func (c *Core) noteObstacle(t *tenant, d *destination, reason wire.Reason) {
	if c.obstacles == nil || t.calls.Empty() {
		return
	}
	if reason == 0 || reason == wire.Forwarding || reason == wire.Confirming {
		if at := c.obstacles[t.id].at; at != 0 && c.now.Sub(at) <= c.oldestWait(t, span{From: t.calls.Oldest(), To: t.calls.End()}) {
			return
		}
	}
	if reason == wire.Forwarding {
		reason = 0
	}
	if reason == 0 {
		d = c.firstChoice(t)
	}
	if len(c.obstacles) >= maxTenants {
		clear(c.obstacles)
	}
	met := metObstacle{Obstacle{Reason: reason}, c.now}
	if d != nil {
		met.Server = d.address
	}
	c.obstacles[t.id] = met
}

// Waited returns how long ago the call began.
func (call *Call) Waited(now clock.Instant) time.Duration { return now.Sub(call.began) }

// Explain returns what was in the way of a call that has just ended, and whether its wait was more than distance explains.
func (c *Core) Explain(now clock.Instant, call *Call) (_ Obstacle, slow bool) {
	var usual time.Duration
	var primary ids.Address
	if t := c.tenants[call.key()]; t != nil && t.Primary() != nil {
		usual, primary = 2*t.Primary().Quickest, t.Primary().address
	}
	slow = call.Waited(now) >= wire.SlowWait+usual
	// A call that joins a throttled tenant's pause meets no obstacle of its own.
	if met := c.obstacles[call.Tenant]; met.at >= call.began || met.Reason.Throttling() && met.at.Within(maxBackoff, call.began) {
		return met.Obstacle, slow
	}
	return Obstacle{Server: primary}, slow
}
