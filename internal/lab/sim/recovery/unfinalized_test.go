package recovery

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// Every server runs on, and remembers the tenant.
func TestStoreThatGoesBackDeniesNoTenantThoughItsUpgradeIsNotFinalized(t *testing.T) {
	for _, v := range []version.Cluster{version.Floor, version.Newest} {
		t.Run(fmt.Sprint("version ", v), func(t *testing.T) {
			s := scene.NewStory(t, withFiles, func(s *sim.Setup) { s.Version = v })
			restore := snapshotAll(s, s.Members)
			s.Confirmed(scene.Create(99))
			s.Run(time.Second)
			restore()
			s.Run(5 * time.Second)
			call := s.Ask(s.NewClient(), 99)
			s.Expect(call.Outcome == history.GaveUp || call.Outcome == history.Issued, "false unknown: %v", call.Call)
		})
	}
}
