// Command backlog measures the load generator alone. Its oracle answers at once, except during one outage, so every
// wait after the repair is the generator's own. The defaults are one generator's share of the peak.
//
//	go run ./experiments/backlog
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/history"
)

// perfect is an oracle that costs nothing.
type perfect struct {
	outage *atomic.Pointer[chan struct{}]
}

func (p perfect) Next(context.Context, uint64) (uint64, history.Outcome, error) {
	if repaired := p.outage.Load(); repaired != nil {
		<-*repaired
	}
	return 1, history.Issued, nil
}

func (perfect) Messages() uint64 { return 0 }
func (perfect) Close() error     { return nil }

func main() {
	rate := flag.Float64("rate", 68_000, "requests a second")
	length := flag.Duration("outage", 20*time.Second, "how long the oracle is down")
	flag.Parse()

	oracle, workload := perfect{new(atomic.Pointer[chan struct{}])}, bench.NewWorkload(182, 40_000, *rate)
	workload.Patience = time.Minute
	load, err := bench.Start(context.Background(), func(context.Context) (bench.Client, error) { return oracle, nil }, workload)
	if err != nil {
		log.Fatal(err)
	}
	time.Sleep(10 * time.Second)
	repaired := make(chan struct{})
	oracle.outage.Store(&repaired)
	time.Sleep(*length)
	repair := bench.Now()
	oracle.outage.Store(nil)
	close(repaired)
	time.Sleep(15 * time.Second)

	var longest time.Duration
	for _, call := range load.Stop() {
		longest = max(longest, call.Received-max(call.Due, repair))
	}
	fmt.Printf("longest wait from the repair on: %v\n", longest.Round(time.Millisecond))
}
