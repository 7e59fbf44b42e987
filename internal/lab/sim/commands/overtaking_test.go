package commands

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// The operator of a delete gives up, because the primary is slow to hear of the seal. The tenant still exists then, so a
// create would have nothing to do. If it were confirmed at once, the delete would go on to undo it.
func TestUnfinishedDeleteUndoesNoLaterCreate(t *testing.T) {
	s := scene.NewStory(t, scene.WithLease(lease.Max))
	s.After(500*sim.Milli, s.Disturb(s.Members, []*sim.Machine{s.Primary(2)}, sim.Noise{Stall: true}))
	s.Begin(scene.Remove(2))
	s.Run(100 * sim.Milli)
	s.Expect(s.Group(2) != nil && s.Group(2).Seal.Covers(2), "the delete is not under way, so this test proves nothing")
	s.Confirmed(scene.Create(2))
	s.Run(2 * time.Second)
	s.ExpectKnown(s.Ask(s.Clients[0], 2))
}
