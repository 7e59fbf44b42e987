package groups

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// The zones are only names, and the clients are told none. Most tenants of the load have one client.
func TestJitterAloneMovesNoTenantBetweenZones(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Servers: 12, Zones: 3, Lease: rig.LongLease, Network: true}, Groups: 48, Tenants: 480, Idle: true, Balanced: true})
	everyone := r.Network().Others()
	r.Network().Impair(everyone, everyone, cluster.Condition{Delay: time.Millisecond / 2})
	heal := r.Network().Impair(everyone, everyone, cluster.Condition{Jitter: 20 * time.Millisecond})
	workload := bench.NewWorkload(12, len(r.Tenants), 300)
	workload.Skew, workload.WorkingSet, workload.Patience = 0, 40, rig.Patience
	load, err := bench.Start(rig.Deadline(t, time.Hour), bench.Oracle(r.Store(), nil), workload)
	r.Must(err)
	time.Sleep(20 * time.Second)
	r.Calls = append(r.Calls, load.Stop()...)
	heal() // The rig ends by asking for every tenant, a few at a time.
	moves := 0
	for _, e := range r.Events("--all") {
		if strings.Contains(e.Reason, "clients are in zone") {
			moves++
		}
	}
	if moves > 0 {
		t.Errorf("%d moves followed clients to a zone that is no nearer", moves)
	}
}
