package cells

import (
	"context"
	"flag"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// -waits measures how long transfers hold calls up. It is off because the figures mean something only on an idle machine. Turn it
// on after a change to the router or to transfers. See journal/decisions/callers-follow.md.
var measureWaits = flag.Bool("waits", false, "measure the longest wait in each of some transfers")

func TestWaitsOfAFewTenantsThatMove(t *testing.T)      { measureTransfers(t, cluster.Config{}, 20) }
func TestWaitsOfAThousandTenantsThatMove(t *testing.T) { measureTransfers(t, cluster.Config{}, 1000) }
func TestWaitsOfAThousandUnderTLS(t *testing.T)        { measureTransfers(t, rig.Secure, 1000) }

// measureTransfers moves all tenants to and fro, while one client keeps asking for each.
func measureTransfers(t *testing.T, config cluster.Config, tenants int) {
	if !*measureWaits {
		t.Skip("it runs only with -waits")
	}
	config.Servers = 3
	f := startFleet(t, 2, rig.Shape{Config: config, Groups: 6, Tenants: tenants, Alone: true}).link()
	var mu sync.Mutex
	var longest time.Duration
	var calling sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer calling.Wait()
	defer stop()
	call := byGo(f.dialAll())
	for _, tenant := range f.Tenants {
		calling.Go(func() {
			for pause := time.Duration(tenants) * 200 * time.Microsecond; dial.Sleep(ctx, dial.Jitter(pause)); {
				wait := f.CallOnce(0, call, tenant)
				mu.Lock()
				longest = max(longest, wait)
				mu.Unlock()
			}
		})
	}
	var waits []time.Duration
	for i := range 9 {
		if i > 0 { // The first figure is that of the client's first calls.
			f.transfer(1-i%2, i%2, f.Tenants...)
		}
		time.Sleep(500 * time.Millisecond)
		mu.Lock()
		waits, longest = append(waits, longest.Round(time.Millisecond)), 0
		mu.Unlock()
	}
	t.Log("the longest waits:", waits)
}
