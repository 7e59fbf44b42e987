package bench

import (
	"context"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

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
	if err := require(l.Callers > 0, "callers", l.Callers, "at least 1"); err != nil {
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
		group.Go(func() error {
			// Each goroutine gets its own context, or thousands would contend for one channel's lock.
			ctx, cancel := context.WithCancel(overall)
			defer cancel()
			client, tenants := load.nodes[i%w.Clients].client, load.arrivals.workingSets[i%w.Clients]
			var own record
			defer func() { records[i] = own }()
			for now := Now(); now < began+l.Duration; {
				call, err := ask(ctx, client, tenants[rand.IntN(len(tenants))], now)
				if err != nil {
					return err
				}
				own.add(call)
				now = call.Received
			}
			return nil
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
