package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/lease"
)

// The operator of a delete gives up, because the primary is slow to hear of the seal. The tenant still exists then, so a
// create would have nothing to do. If it were confirmed at once, the delete would go on to undo it.
func TestUnfinishedDeleteUndoesNoLaterCreate(t *testing.T) {
	s := newStory(t, withLease(lease.Max))
	s.After(500*ms, s.Disturb(s.Members, []*Machine{s.Primary(2)}, Noise{Stall: true}))
	s.begin(remove(2))
	s.Run(100 * ms)
	s.expect(s.group(2) != nil && s.group(2).Seal.Covers(2), "the delete is not under way, so this test proves nothing")
	s.confirmed(create(2))
	s.Run(2 * time.Second)
	s.expectKnown(s.ask(s.Clients[0], 2))
}
