package bench

import (
	"context"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/lab/history"
)

// One generator plays hundreds of database nodes. After a long outage it owes over a million calls, and waking a
// goroutine for each takes it seconds, where a real node wakes a few thousand. So while more than Workload.BatchAbove
// calls are in flight, a node's new transactions for one tenant share their calls. The cluster sees what it would see
// anyway, because the library merges a tenant's waiting calls into one request. Every transaction still gets its own
// two timestamps, which are checked, and timed from when they were due.

// reserver is a Client that can get several consecutive timestamps in one call.
type reserver interface {
	Reserve(ctx context.Context, tenant uint64, count int) (uint64, history.Outcome, error)
}

// joinBacklog adds a transaction to its node's backlog and returns true, unless the transaction should run alone.
func (l *Load) joinBacklog(n *node, tenant uint64, due time.Duration) bool {
	client, canBatch := n.client.(reserver)
	if limit := l.workload.BatchAbove; !canBatch || limit == 0 || l.inFlight.Load() < int64(limit) {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	waiting, beingServed := n.backlog[tenant]
	n.backlog[tenant] = append(waiting, due)
	if !beingServed {
		l.running.Go(func() { l.serveBacklog(n, client, tenant) })
	}
	return true
}

// serveBacklog runs the tenant's waiting transactions together, until none is left.
func (l *Load) serveBacklog(n *node, client reserver, tenant uint64) {
	for due := n.takeBacklog(tenant); len(due) > 0; due = n.takeBacklog(tenant) {
		started, err := l.callForAll(n, client, tenant, due)
		if err != nil {
			continue
		}
		var latest time.Duration
		for i := range due {
			due[i] = max(due[i]+l.workload.Hold, started)
			latest = max(latest, due[i])
		}
		time.Sleep(latest - Now())
		l.callForAll(n, client, tenant, due)
	}
}

// takeBacklog removes as many due times as one call can serve. If there are none, it ends the tenant's backlog.
func (n *node) takeBacklog(tenant uint64) []time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	due := n.backlog[tenant]
	count := min(len(due), tso.MaxCount)
	n.backlog[tenant] = due[count:]
	if count == 0 {
		delete(n.backlog, tenant)
	}
	return due[:count:count]
}

// callForAll makes one call, and records a request for each due time. It returns when the call ended.
func (l *Load) callForAll(n *node, client reserver, tenant uint64, due []time.Duration) (time.Duration, error) {
	l.inFlight.Add(1)
	sent := Now()
	first, outcome, err := client.Reserve(l.getOrCreateDeadline(n, due[0]), tenant, len(due))
	call := history.Call{Client: n.id, Tenant: tenant, Count: 1, Sent: sent, Received: Now(), Outcome: outcome}
	l.inFlight.Add(-1)
	for i := range due {
		call.Due = due[i]
		if err == nil {
			call.First = first + uint64(i)
		}
		l.finish(n, call, err)
	}
	return call.Received, err
}
