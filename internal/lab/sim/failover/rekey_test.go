package failover

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// Under TLS a healthy server closes all its links every 30 minutes, to replace their keys.
func TestStallOfHalfALeaseIsBorneWhileKeysAreReplaced(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, rekeys bool) {
		if rekeys && knownbug.Expect(t, `cost the server its groups`) {
			return
		}
		s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
		s.UntilLeasesAreShortest()
		server, before := s.Primary(1), s.Catalog().History.Failovers
		if rekeys {
			hangUp(s, server)
		}
		server.Pause()
		s.After(15*sim.Milli, server.Resume)
		s.Run(time.Second)
		s.Expect(s.Catalog().History.Failovers == before, "a stall of 15 ms cost the server its groups")
	})
}
