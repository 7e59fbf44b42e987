package failover

import (
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/test/rig"
)

func TestQuietClientsOnALinkThatLosesHalfAreServedThoughAPrimaryFails(t *testing.T) {
	knownbug.OnlyOnRequest(t) // It takes minutes, and few calls are late.
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Secure: true, Network: true}, Idle: true})
	clients := make([]*tso.Client, 300)
	for i := range clients {
		clients[i] = r.Dial(tso.WithCertificates(r.Credentials().Dir()))
		_, err := clients[i].Next(rig.Deadline(t, rig.Patience), 1)
		r.Must(err)
	}
	callers, processes, lossy := []string{cluster.Clients}, r.Network().Others(cluster.Clients), cluster.Condition{Loss: 0.5}
	for round := 0; round < 20 && !t.Failed(); round++ {
		primary := r.Primary(rig.GroupA)
		healOut, healBack := r.Network().Impair(callers, processes, lossy), r.Network().Impair(processes, callers, lossy)
		time.Sleep(8 * time.Second)
		primary.Pause()
		var calling sync.WaitGroup
		for _, client := range clients {
			calling.Go(func() {
				if _, err := client.Next(rig.Deadline(t, rig.Promise), 1); err != nil {
					t.Errorf("a call was not served within %v: %v", rig.Promise, err)
				}
			})
		}
		calling.Wait()
		healOut()
		healBack()
		primary.Resume()
		r.Must(r.WaitReady(rig.Deadline(t, rig.Patience)))
	}
}
