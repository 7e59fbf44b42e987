package bench

import (
	"context"
	"runtime/debug"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
)

// busyCallers is how many goroutines of each client ask for the busy tenant.
const busyCallers = 256

// ask makes one call and returns its record. The call's wait counts from due.
func ask(ctx context.Context, client Client, tenant uint64, due time.Duration) (call history.Call, err error) {
	call = history.Call{Tenant: tenant, Count: 1, Due: due, Sent: Now()}
	call.First, call.Outcome, err = client.Next(ctx, tenant)
	call.Received = Now()
	return call, err
}

// arrive measures how long new clients take from dialling to their first timestamp, starting atOnce of them at a
// time.
func arrive(ctx context.Context, l *limit, atOnce int) error {
	defer deferCollection()()
	w, dial := l.Workload, l.dialer()
	l.calls = make([]history.Call, w.Clients)
	clients := make([]Client, w.Clients)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	began := Now()
	for i, tenants := range newSchedule(w).workingSets {
		group.Go(func() (err error) {
			due := Now()
			ctx, cancel := context.WithTimeout(ctx, w.Patience)
			defer cancel()
			clients[i], err = dial(ctx)
			if err != nil {
				return err
			}
			l.calls[i], err = ask(ctx, clients[i], tenants[0], due)
			if l.calls[i].Outcome == history.GaveUp {
				return nil
			}
			return err
		})
	}
	err := group.Wait()
	took, s := Now()-began, summarize(l.calls)
	for _, client := range clients {
		if client != nil {
			client.Close()
		}
	}
	l.found.add("unanswered", s.unanswered)
	l.found.addWait("wait_p50", percentile(s.waits, 0.5))
	l.found.addWait("wait_p99", percentile(s.waits, 0.99))
	l.found.addWait("wait_max", percentile(s.waits, 1))
	l.found.addWait("all_served", took)
	return err
}

// idle measures what clients cost once they have stopped asking, and what the cluster does meanwhile.
func idle(ctx context.Context, l *limit) error {
	debug.FreeOSMemory()
	_, empty := cluster.OwnUsage()
	load, err := prepare(ctx, l.dialer(), l.Workload, maxConnecting)
	if err != nil {
		return err
	}
	defer func() { l.calls = load.Stop() }()
	debug.FreeOSMemory()
	if err := sleep(ctx, l.Warmup); err != nil {
		return err
	}
	_, resident := cluster.OwnUsage()
	before := l.readUsage(load)
	err = sleep(ctx, l.Duration)
	after := l.readUsage(load)
	// This includes the benchmark's record of each client's calls.
	l.found.add("kib_per_client", (resident-empty)/int64(l.Workload.Clients)>>10)
	l.found.add("messages", after.messages-before.messages)
	cores := func(before, after footprint) float64 { return float64(after.cpu-before.cpu) / float64(l.Duration) }
	l.found.addDecimal("client_cores", cores(before.client, after.client))
	if l.cluster != nil {
		l.found.addDecimal("server_cores", cores(before.server, after.server))
		l.found.addDecimal("store_cores", cores(before.store, after.store))
	}
	return err
}

// busyTenant has many goroutines of every client ask for one tenant, each again as soon as it is answered.
func busyTenant(ctx context.Context, l *limit) error {
	w := l.Workload
	w.Tenants = w.Tenants[:1]
	load, err := prepare(ctx, l.dialer(), w, maxConnecting)
	if err != nil {
		return err
	}
	defer load.Stop()
	defer deferCollection()()
	records := make([][]history.Call, w.Clients*busyCallers)
	overall, cancel := context.WithTimeout(ctx, l.Duration+w.Patience)
	defer cancel()
	before, began := l.readUsage(load), Now()
	var callers errgroup.Group
	for i := range records {
		callers.Go(func() error {
			// Each goroutine gets its own context, or thousands would contend for one channel's lock.
			ctx, cancel := context.WithCancel(overall)
			defer cancel()
			for now := Now(); now < began+l.Duration; {
				call, err := ask(ctx, load.nodes[i%w.Clients].client, w.Tenants[0], now)
				if err != nil {
					return err
				}
				records[i], now = append(records[i], call), call.Received
			}
			return nil
		})
	}
	err = callers.Wait()
	took, after := Now()-began, l.readUsage(load)
	timed := slices.Concat(records...)
	s, calls := summarize(timed), float64(max(len(timed), 1))
	l.calls = append(timed, load.Stop()...)
	l.found.add("answered_per_s", int(calls/took.Seconds()))
	l.found.addWait("wait_p50", percentile(s.waits, 0.5))
	l.found.addWait("wait_p99", percentile(s.waits, 0.99))
	l.found.addCosts(before, after, calls)
	return err
}
