package clocks

import (
	"context"
	"flag"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/test/rig"
)

var stormLength = flag.Duration("storm", 20*time.Second, "how long the storm of freezes lasts")

// Primaries under the adaptive lease are frozen with their clocks, again and again, and mostly wake cut off from the store.
// Clients of each kind ask throughout.
func TestStormOfFreezesSendsNoTimestampBack(t *testing.T) {
	rig.LongTest(t)
	r := rig.StartFaulty(t, rig.Shape{Config: cluster.Config{Servers: 4, Network: true}, Groups: 2, Tenants: 2, Idle: true, Ahead: true})
	storm := rig.Deadline(t, *stormLength)
	var asking sync.WaitGroup
	upTo := func(d time.Duration) time.Duration { return rand.N(d) }
	for i := range 24 {
		options := [][]tso.Option{nil, nil, nil, nil, nil, {tso.WithStreamsOnly()}}[i%6]
		client, err := tso.Dial(dial.Unguarded(storm), r.Store(), options...)
		r.Must(err)
		defer client.Close()
		pause := []time.Duration{10, 50, 200, 600}[i/6] * time.Millisecond
		for range 2 {
			asking.Go(func() {
				for ; storm.Err() == nil; time.Sleep(upTo(pause)) {
					tenant, count, sent := 1+rand.Uint64N(2), 1+rand.IntN(3), bench.Now()
					ctx, cancel := context.WithTimeout(context.Background(), time.Millisecond+upTo(time.Second))
					first, err := client.Reserve(ctx, tso.TenantID(tenant), count)
					if err == nil {
						r.Record(history.Call{Client: uint32(i), Tenant: tenant, Sent: sent, First: uint64(first), Count: uint32(count)})
					} else if ctx.Err() == nil {
						t.Error(err)
					}
					cancel()
				}
			})
		}
	}
	for _, p := range r.Servers() {
		asking.Go(func() {
			for ; storm.Err() == nil; time.Sleep(upTo(20 * time.Millisecond)) {
				tenant, sent := 1+rand.Uint64N(2), bench.Now()
				ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
				r.RecordHTTP(tenant, sent, rig.PostOnce(ctx, rig.TimestampsURL(p.Address, tenant)))
				cancel()
			}
		})
	}

	freezes, before := 0, r.StatusNow().FailoverCount
	for ; storm.Err() == nil; time.Sleep(upTo(1500 * time.Millisecond)) {
		p, heal := r.Primary(1+rand.Uint64N(2)), func() {}
		r.Machines[p].SetClockRate(0)
		p.Pause()
		if rand.IntN(4) > 0 {
			heal = r.CutFromStore(p)
		}
		time.Sleep(upTo([]time.Duration{10, 100, 600, 600}[rand.IntN(4)] * time.Millisecond))
		// For a moment only the old primary can answer the clients.
		reconnect := r.Network().Cut([]string{cluster.Clients}, r.Network().Others(p.Address, cluster.Clients))
		time.Sleep(upTo(20 * time.Millisecond))
		p.Resume()
		time.Sleep(upTo(5 * time.Millisecond))
		r.Machines[p].SetClockRate(1)
		time.Sleep(upTo(50 * time.Millisecond))
		reconnect()
		heal()
		freezes++
	}
	asking.Wait()
	t.Logf("%d freezes, %d failovers", freezes, r.StatusNow().FailoverCount-before)
}
