package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/lab/history"
)

// busyTenant is callers, all for one tenant.
func busyTenant(ctx context.Context, l *limit) error {
	l.Workload.Tenants = l.Workload.Tenants[:1]
	return callers(ctx, l)
}

// callers has many goroutines of every client ask for the tenants of its working set, each again as soon as it is answered.
func callers(ctx context.Context, l *limit) error {
	w := l.Workload
	if err := errors.Join(
		require(l.Callers > 0, "callers", l.Callers, "at least 1"),
		require(l.Pending == 0 || l.Pending > 0 && l.Via == "", "pending", l.Pending, "0, or more without --via"),
	); err != nil {
		return err
	}
	load, err := prepare(ctx, l.dialer(), w, maxConnecting)
	if err != nil {
		return err
	}
	defer load.Stop()
	defer deferCollection()()
	records := make([]record, w.Clients*l.Callers)
	overall, cancel := context.WithTimeout(ctx, l.Duration+w.Patience)
	defer cancel()
	before, began := l.readUsage(load), Now()
	var group errgroup.Group
	for i := range records {
		group.Go(func() (err error) {
			// Each goroutine gets its own context, or thousands would contend for one channel's lock.
			ctx, cancel := context.WithCancel(overall)
			defer cancel()
			client, tenants := load.nodes[i%w.Clients].client, load.arrivals.workingSets[i%w.Clients]
			if l.Pending > 0 {
				records[i], err = askAhead(ctx, client.(oracleClient), tenants, l.Pending, began+l.Duration)
			} else {
				records[i], err = askInTurn(ctx, client, tenants, began+l.Duration)
			}
			return err
		})
	}
	err = group.Wait()
	took, after := Now()-began, l.readUsage(load)
	var pages [][]history.Call
	for _, r := range records {
		pages = append(pages, r.pages()...)
	}
	timed := slices.Concat(pages...)
	s, calls := summarize(timed), float64(max(len(timed), 1))
	l.calls = append(timed, load.Stop()...)
	l.found.add("answered_per_s", int(calls/took.Seconds()))
	l.found.addWait("wait_p50", percentile(s.waits, 0.5))
	l.found.addWait("wait_p99", percentile(s.waits, 0.99))
	l.found.addCosts(before, after, calls)
	return err
}

// askInTurn makes one call after another, until an instant.
func askInTurn(ctx context.Context, client Client, tenants []uint64, until time.Duration) (r record, _ error) {
	for now := Now(); now < until; {
		call, err := ask(ctx, client, tenants[rand.IntN(len(tenants))], now)
		if err != nil {
			return r, err
		}
		r.add(call)
		now = call.Received
	}
	return r, nil
}

// askAhead keeps so many calls under way until an instant, and always waits for the oldest.
func askAhead(ctx context.Context, client oracleClient, tenants []uint64, pending int, until time.Duration) (r record, err error) {
	calls, outcomes := make([]history.Call, pending), make([]*tso.Pending, pending)
	for i, left := 0, pending; left > 0; i = (i + 1) % pending {
		var first tso.Timestamp
		if outcomes[i] != nil {
			first, err = outcomes[i].Wait()
		}
		if err != nil {
			return r, err
		}
		now := Now()
		if outcomes[i] != nil {
			calls[i].First, calls[i].Outcome, calls[i].Received = uint64(first), history.Issued, now
			r.add(calls[i])
		}
		if now >= until {
			outcomes[i], left = nil, left-1
			continue
		}
		calls[i] = history.Call{Tenant: tenants[rand.IntN(len(tenants))], Count: 1, Due: now, Sent: now}
		outcomes[i] = client.NextAsync(ctx, tso.TenantID(calls[i].Tenant))
	}
	return r, nil
}
