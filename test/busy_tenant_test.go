package test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

func TestVeryBusyTenantIsServedThroughForwardersWhileItsPrimaryDies(t *testing.T) {
	r := start(t, shape{Config: cluster.Config{ServerFlags: []string{"--forward-above", "200"}}, idle: true, ahead: true})
	var crowd sync.WaitGroup
	calling, stop := context.WithCancel(t.Context())
	defer crowd.Wait()
	defer stop()
	for i := range 200 {
		client := r.dial()
		call := func(ctx context.Context, tenant uint64) (uint64, error) {
			timestamp, err := client.Next(ctx, tso.TenantID(tenant))
			return uint64(timestamp), err
		}
		crowd.Go(func() {
			for ; calling.Err() == nil; time.Sleep(100 * time.Millisecond) {
				r.callOnce(i, call, 1)
			}
		})
	}
	awaitForwarding := func() {
		primary := r.primary(1)
		others := slices.DeleteFunc(slices.Clone(r.Servers()), func(p *cluster.Process) bool { return p == primary || !p.Running() })
		before := scrape(t, others...)["tso_server_forwarded_total"]
		eventually(t, "the primary has a very busy tenant, and the other servers forward its calls", func() bool {
			return scrape(t, primary)["tso_server_busy_tenants"] == 1 && scrape(t, others...)["tso_server_forwarded_total"] > before+1000
		})
	}
	awaitForwarding()
	r.primary(1).Kill()
	r.get(1)
	awaitForwarding()
}
