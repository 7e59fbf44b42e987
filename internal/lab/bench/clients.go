package bench

import (
	"context"
	"runtime/debug"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
)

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
