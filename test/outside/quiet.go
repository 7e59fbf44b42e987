package main

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// These Go clients seldom call, so an outage finds them with no traffic to learn from. Each makes one call at a time.

// quietSlowdown is how many times fewer calls the usual callers make beside them.
const quietSlowdown = 6

// callQuietly is like generate, for the extra quietCallers.
func (l *load) callQuietly(ctx, generating context.Context, calls *sync.WaitGroup) {
	nap := func(length time.Duration) (goOn bool) {
		select {
		case <-generating.Done():
			return false
		case <-time.After(length):
			return true
		}
	}
	callNow := func(kind string, tenant uint64, ask caller) {
		l.perform(ctx, &call{Machine: l.Machine, Kind: kind, Tenant: tenant, Count: 1, Due: l.now()}, ask)
	}
	random := rand.New(rand.NewPCG(l.Seed, 2))
	anyTenant := func() uint64 { return 1 + random.Uint64N(1000) }

	for i := range 20 { // These call about once a second.
		tenant, naps := anyTenant(), rand.New(rand.NewPCG(random.Uint64(), 0))
		calls.Go(func() {
			kind, ask := "go-quiet", l.goClient(ctx)
			if i >= 15 {
				kind, ask = "go-hasty", l.hasty(ask)
			}
			for nap(time.Duration(naps.Int64N(int64(2 * time.Second)))) {
				callNow(kind, tenant, ask)
			}
		})
	}
	for i := range 25 { // These call only twice. The second calls span the store's return, and half are for another tenant.
		tenant, first := anyTenant(), time.Duration(random.Int64N(int64(time.Second)))
		calls.Go(func() {
			ask := l.goClient(ctx)
			nap(first)
			callNow("go-idle", tenant, ask)
			if nap(22*time.Second + time.Duration(i)*500*time.Millisecond) {
				callNow("go-idle", tenant+uint64(i%2), ask)
			}
		})
	}
	for nap(700 * time.Millisecond) {
		tenant := anyTenant()
		calls.Go(func() { callNow("go-new", tenant, l.askByNewClient) })
	}
}

// hasty makes a caller give up after each second, and ask again at once.
func (l *load) hasty(ask caller) caller {
	return func(ctx context.Context, c *call) {
		for c.Outcome = unanswered; c.Outcome == unanswered && ctx.Err() == nil; {
			attempt, cancel := context.WithTimeout(ctx, time.Second)
			c.Asked = l.now()
			ask(attempt, c)
			cancel()
		}
	}
}

// askByNewClient makes a client for one call, whose wait includes that.
func (l *load) askByNewClient(ctx context.Context, c *call) {
	client := l.dial(context.Background())
	reserving(client.Reserve)(ctx, c)
	go client.Close()
}
