package upgrades

import (
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/test/rig"
)

// Release 0.1.0 lists every tenant for each command that reads.
func TestCrowdOfCommandsStallsNoTenantUnderALeaderOfTheFirstRelease(t *testing.T) {
	knownbug.OnlyOnRequest(t) // It fails only at times, and a quick machine may pass.
	released, _ := rig.BuildRelease(t, firstRelease)
	r := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{Binary: released, Env: []string{"GOMAXPROCS=2"}}), T: t}
	r.Operate("init --groups 20000 --tenants 1000000")
	r.Operate("get 1")
	client, crowded := r.Dial(), rig.Deadline(t, rig.Promise)
	var readers sync.WaitGroup
	defer readers.Wait()
	for range 32 {
		readers.Go(func() {
			for crowded.Err() == nil {
				_, _ = r.Run(crowded, "tenant", "show", "1") // Only its cost to the leader matters.
			}
		})
	}
	var longest time.Duration
	for ; crowded.Err() == nil; time.Sleep(time.Millisecond) {
		began := time.Now()
		_, err := client.Next(rig.Deadline(t, rig.Patience), 1)
		r.Must(err)
		longest = max(longest, time.Since(began))
	}
	t.Logf("the longest call took %v", longest)
	if longest > time.Second {
		t.Error("the commands stalled a tenant")
	}
}
