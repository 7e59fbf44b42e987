package apis

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

func TestVeryBusyTenantIsServedThroughForwardersWhileItsPrimaryDies(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: cluster.Config{ServerFlags: []string{"--forward-above", "200"}}, Idle: true, Ahead: true})
	var crowd sync.WaitGroup
	calling, stop := context.WithCancel(t.Context())
	defer crowd.Wait()
	defer stop()
	for i := range 200 {
		client := r.Dial()
		call := func(ctx context.Context, tenant uint64) (uint64, error) {
			timestamp, err := client.Next(ctx, tso.TenantID(tenant))
			return uint64(timestamp), err
		}
		crowd.Go(func() {
			for ; calling.Err() == nil; time.Sleep(100 * time.Millisecond) {
				r.CallOnce(i, call, 1)
			}
		})
	}
	awaitForwarding := func() {
		running := slices.DeleteFunc(slices.Clone(r.Servers()), func(p *cluster.Process) bool { return !p.Running() })
		before := map[*cluster.Process]float64{}
		for _, server := range running {
			before[server] = rig.Scrape(t, server)["tso_server_forwarded_total"]
		}
		rig.Eventually(t, "the primary has a very busy tenant, and the other servers forward its calls", func() bool {
			primary, forwarded := r.Primary(1), 0.0 // A stall of the machine can change the primary at any time.
			for _, server := range running {
				if server != primary {
					forwarded += rig.Scrape(t, server)["tso_server_forwarded_total"] - before[server]
				}
			}
			return primary.Running() && rig.Scrape(t, primary)["tso_server_busy_tenants"] == 1 && forwarded > 1000
		})
	}
	awaitForwarding()
	r.Primary(1).Kill()
	r.Get(1)
	awaitForwarding()
}
