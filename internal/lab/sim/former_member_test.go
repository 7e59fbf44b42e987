package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// C is down, and is removed with a false --destroyed. Later D is removed too, and runs on with an empty disk. Then B gets
// its first disk, and the three are cut off with a server and a client. They see just what a majority sees after a blackout
// that has emptied one disk. In the control D has kept its disk.
func TestOldDiskAndTwoFormerMembersStartNoSecondStore(t *testing.T) {
	withAndWithout(t, func(t *testing.T, fault bool) {
		if fault && knownbug.Expect(t, wentBack) {
			return
		}
		s := newStory(t)
		disk, d, server, stray := s.b.Backup(), s.bare[2], s.Servers[3], s.Clients[1]
		s.c.PowerOff()
		s.do(removeDead(s.c))
		s.do(addMember(s.NewMember()))
		s.do(addMember(s.NewMember()))
		s.do(removeMember(d))
		s.Run(time.Second)

		client, side := s.NewClient(), []*Machine{s.b, s.c, d, server, stray}
		s.cutOff(side...)
		each(side, (*Machine).Kill)
		s.Run(time.Second)
		s.b.SwapDisk(disk)
		revertIf(fault, d, nil)
		each(side, (*Machine).Start)
		s.expectStillAbove(stamp.Timestamp(s.ask(stray, 2).First), client)
	})
}
