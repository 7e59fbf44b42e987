package members

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// Were the removal waiting in the log, the mended disk would commit it, and leave one member too few.
func TestRemovalThatFullDisksHeldUpStopsNoServiceOnceThereIsRoom(t *testing.T) {
	scene.ForEvenStores(t, func(t *testing.T, members int) {
		s := scene.NewStory(t, scene.WithMembers(members))
		full := s.Followers()[:members/2]
		scene.Each(full, (*sim.Machine).HangDisk)
		s.Run(3 * time.Second)
		s.Expect(!s.Try(3*time.Second, scene.RemoveMember(full[0])), "half of the disks have confirmed the removal")
		scene.Each(full[1:], (*sim.Machine).Kill)
		s.Run(10 * time.Second)
		full[0].RepairDisk()
		s.Run(time.Second)
		s.Primary(2).Kill()
		s.ExpectServed(s.Clients[0], 2)
	})
}
