package bench

import (
	"context"
	"time"
)

// Primaries have settled once the share of clients' packets that cross between zones has not fallen by settledGain within
// settledAfter. The balancer takes half that time to begin.
const (
	settledGain  = 0.02
	settledAfter = 10 * time.Second
)

// warmUp lets the load run before it is timed.
func (r *run) warmUp(ctx context.Context) error {
	if !r.Settle || !r.Cluster.Zoned || r.Store == nil {
		r.log.printf("warming up for %v", r.Warmup)
		return sleep(ctx, r.Warmup)
	}
	r.log.printf("warming up until primaries have followed their clients; --warmup sets a time instead")
	began := Now()
	for least, fell := 1.0, began; Now()-fell < settledAfter && least > settledGain; {
		r.takeTraffic()
		if err := sleep(ctx, time.Second); err != nil {
			return err
		}
		r.takeTraffic()
		crossing := share(r.traffic.ClientsCrossing.Packets, r.traffic.Clients.Packets)
		if crossing <= least-settledGain || crossing <= settledGain {
			least, fell = crossing, Now()
			r.log.printf("%.0f%% of the clients' packets cross between zones", 100*crossing)
		}
	}
	r.settling = Now() - began
	return nil
}
