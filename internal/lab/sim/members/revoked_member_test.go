package members

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// The simulator has no TLS, so the member is cut off when its key is revoked. Without it and another, two of three are left.
func TestRemovalJustAfterARevocationLeavesTheStoreAMajority(t *testing.T) {
	for _, delay := range []time.Duration{0, sim.Milli, 5 * sim.Milli, 40 * sim.Milli} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			s := scene.NewScenario(t)
			s.Run(5 * time.Second)
			revoked, removed := s.Followers()[0], s.Followers()[1]
			s.SubmitAt(s.Leader(), catalog.Operation{Kind: catalog.RevokeKeys, Keys: []ids.RevokedKey{{Key: 1, Until: 1 << 50}}})
			s.Run(delay)
			s.SubmitAt(s.Leader(), scene.RemoveMember(removed))
			s.Until("the key is revoked", func() bool { return len(s.Catalog().RevokedKeys.Keys) > 0 })
			s.Run(10 * sim.Milli)
			s.Cut([]*sim.Machine{revoked}, s.Others(revoked))
			s.Expect(!s.Try(5*time.Second, scene.RemoveMember(removed)), "the member has been removed")
			s.Perform(scene.Creation(100))
		})
	}
}
