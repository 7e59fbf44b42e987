// Flood measures the waits of ordinary clients while one sender floods each of three servers with requests to forward.
//
// Each argument is a tso program. Each gets a cluster of its own, and a line of figures.
package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
)

const groups, tenants, floodFor = 12, 2000, 3 * time.Second

var lease = flag.Duration("lease", 0, "the store's --lease")

func main() {
	flag.Parse()
	for _, binary := range flag.Args() {
		measure(context.Background(), binary)
	}
}

func measure(ctx context.Context, binary string) {
	dir := assert.Must(os.MkdirTemp("", "tso-flood-"))
	defer os.RemoveAll(dir)
	c := assert.Must(cluster.Start(ctx, cluster.Config{Binary: binary, Dir: dir, Lease: *lease}))
	defer c.Close()
	assert.NoError(c.Init(ctx, groups, tenants))
	assert.Must(c.Run(ctx, "balancer", "pause"))
	load := assert.Must(bench.Start(ctx, bench.Oracle(c.Store(), nil), bench.NewWorkload(4, tenants, 1000)))
	before, began := assert.Must(c.Status(ctx)), bench.Now()
	var flooding sync.WaitGroup
	for _, p := range c.Servers() {
		flooding.Go(func() { flood(p.Address) })
	}
	flooding.Wait()
	load.Drain()
	calls, moved := load.Stop(), 0
	assert.That(history.Check(calls) == nil, "a timestamp repeated or went back")
	for _, g := range assert.Must(c.Status(ctx)).Groups {
		if g.Epoch != before.Group(g.ID).Epoch {
			moved++
		}
	}
	var waits []int64
	for _, call := range calls {
		if call.Due >= began {
			waits = append(waits, call.Wait().Milliseconds())
		}
	}
	slices.Sort(waits)
	n := len(waits)
	fmt.Printf("%s: median %d ms, p99 %d ms, longest %d ms; %d groups moved\n", binary, waits[n/2], waits[n*99/100], waits[n-1], moved)
}

// flood sends full datagrams as fast as it can. A tenth of the requests are for tenants that do not exist.
func flood(address string) {
	conn := assert.Must(net.Dial("udp", address))
	defer conn.Close()
	requests, buffer := make([]wire.Request, wire.RequestsThatFit(wire.MaxDatagramBytes, wire.LeastRoom)), make([]byte, wire.MaxDatagramBytes)
	for began := time.Now(); time.Since(began) < floodFor; {
		for i := range requests {
			requests[i] = wire.Request{Tenant: 1 + rand.N[ids.TenantID](tenants+tenants/10), Count: 1}
		}
		_, _ = conn.Write(wire.EncodeRequests(buffer, 0, requests...)) // A loss only thins the flood.
	}
}
