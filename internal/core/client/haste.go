package client

// A client acts on a silence of 10 ms, since a failover takes little longer. But a queue looks the same until its first late
// reply comes, and all the fleet's clients meet it at once. If each then sent several datagrams for a call, they would turn a
// brief queue into an overload. So a false alarm must cost the servers less than the call itself:
//
//   - The first thing sent is a watch, a copy that a standby with a queue of its own only keeps, in case of a failover.
//   - The primary is asked again only once something suggests that the request was lost.
//   - If the standby is silent too, nothing more is sent until some call has been served promptly, or for maxBackoff.
//
// See journal/decisions/cheap-false-alarms.md.

// isWatch reports whether a tenant's copy to a standby can do without an answer, unless the group gets another primary.
func (c *Core) isWatch(t *tenant, standby *destination) bool {
	young := t.since.Within(c.patience()+maxBackoff, c.now)
	return young && !c.config.Forwarder && standby != c.firstChoice(t) && !c.bypassesPrimary(t) && !c.lossy()
}

// asksFirst reports whether a tenant's first choice has yet to be asked for its oldest call, so that a request would be no retry.
func (t *tenant) asksFirst(first *destination) bool {
	return !t.calls.Empty() && (t.reachedAt != first || t.reached <= t.calls.Oldest())
}

// mayStillBeQueued reports whether a tenant's request most likely stands in its primary's queue, or else the primary is dead. The
// last queue that the primary showed counts however old it is, since a quiet client asks it seldom.
func (c *Core) mayStillBeQueued(t *tenant, first *destination) bool {
	hasStandby := len(t.Members) > 1 && first == t.Members[0] && !c.config.Forwarder
	if t.timeouts == 0 || !hasStandby || t.asksFirst(first) || first.answered >= t.resumed || first.leaseless || c.lossy() {
		return false
	}
	return t.resumed.Within(first.LastQueueTimeout(), c.now) || c.allMayBeQueued(t, first)
}

// repeatIsHasty reports whether it is too soon to ask a tenant's primary again. A long timeout has allowed for the usual queues already.
func (c *Core) repeatIsHasty(t *tenant, first *destination) bool {
	return c.mayStillBeQueued(t, first) && (c.timeout(first) < firstTimeout || t.resumed.Within(first.LastQueueTimeout(), c.now))
}

// allMayBeQueued reports whether a tenant has waited only briefly, and nothing shows that any server is free of a queue.
func (c *Core) allMayBeQueued(t *tenant, first *destination) bool {
	return t.resumed.Within(maxBackoff, c.now) && c.network.ServedPromptly() <= t.resumed.Add(c.timeout(first))
}

// awaitsWatch reports whether a tenant's watch is all that it should send for now.
func (c *Core) awaitsWatch(t *tenant, first *destination) bool {
	return t.watched >= t.resumed && t.heard < t.resumed && first != nil && c.allMayBeQueued(t, first)
}
