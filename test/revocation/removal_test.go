package revocation

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/test/rig"
)

// Only some tries meet the moment.
func TestRemovalJustAfterARevocationLeavesTheStoreAMajority(t *testing.T) {
	knownbug.OnlyOnRequest(t)
	for delay := -60 * time.Millisecond; delay < 40*time.Millisecond && !t.Failed(); delay += 2 * time.Millisecond {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			r := &rig.Rig{Cluster: rig.StartCluster(t, rig.Secure), T: t}
			r.Operate("init --groups 3 --tenants 9")
			followers := rig.Without(r.Members(), r.Leader())
			time.Sleep(2 * time.Second) // A new store changes no members at once.
			var commands sync.WaitGroup
			commands.Go(func() { // Either may be refused, or wait.
				time.Sleep(-delay)
				t.Log(r.Run(t.Context(), "cert", "revoke", rig.CertificateIn(rig.CertificatesOf(followers[0])), "--timeout", "3s"))
			})
			time.Sleep(delay)
			t.Log(r.Run(t.Context(), "member", "remove", followers[1].Address, "--timeout", "1500ms"))
			commands.Wait()
			if _, err := r.Run(t.Context(), "tenant", "create", "99", "--timeout", "10s"); err != nil {
				t.Errorf("the store has no majority: %v", err)
			}
		})
	}
}
