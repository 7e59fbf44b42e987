package members

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// C is down, and is removed with a false --destroyed. Later D is removed too, and runs on with an empty disk. Then B gets
// its first disk, and the three are cut off with a server and a client. They see just what a majority sees after a blackout
// that has emptied one disk. In the control D has kept its disk.
func TestOldDiskAndTwoFormerMembersStartNoSecondStore(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, fault bool) {
		s := scene.NewStory(t)
		disk, d, server, stray := s.B.Backup(), s.Bare[2], s.Servers[3], s.Clients[1]
		s.C.PowerOff()
		s.Perform(scene.RemoveDead(s.C))
		s.Perform(scene.AddMember(s.NewMember()))
		s.Perform(scene.AddMember(s.NewMember()))
		s.Perform(scene.RemoveMember(d))
		s.Run(time.Second)

		client, side := s.NewClient(), []*sim.Machine{s.B, s.C, d, server, stray}
		s.CutOff(side...)
		scene.Each(side, (*sim.Machine).Kill)
		s.Run(time.Second)
		s.B.SwapDisk(disk)
		scene.RevertIf(fault, d, nil)
		scene.Each(side, (*sim.Machine).Start)
		s.ExpectStillAbove(stamp.Timestamp(s.Ask(stray, 2).First), client)
	})
}

// The create is on a bare majority of the disks. After a blackout one of those is old, one is empty, and the rest are away.
func TestOldDiskBesideAnEmptyOneUndoesNoConfirmedCommand(t *testing.T) {
	scene.ForEvenStores(t, func(t *testing.T, members int) {
		s := scene.NewStory(t, scene.WithMembers(members))
		followers := s.Followers()
		reverted, wiped, lagging := followers[0], followers[1], followers[members/2:]
		disk := reverted.Backup()
		scene.Each(lagging, (*sim.Machine).PowerOff)
		s.Perform(scene.Create(99))
		s.Blackout()
		reverted.SwapDisk(disk)
		wiped.SwapDisk(nil)
		s.PowerOn(append([]*sim.Machine{reverted, wiped}, lagging...)...)
		call := s.Ask(s.Clients[0], 99)
		s.Expect(call.Outcome != history.Unknown, "the create was undone")

		s.A.Start()
		s.ExpectServed(s.Clients[0], 99)
	})
}

// The other disks are gone for good, so the operator vouches for the half that is left, as the empty member asks.
func TestOperatorRestartsAnEvenStoreFromHalfOfItsDisks(t *testing.T) {
	for _, members := range []int{3, 4, 6} {
		t.Run(fmt.Sprint(members, " members"), func(t *testing.T) {
			s := scene.NewStory(t, scene.WithMembers(max(members, 4)))
			for len(s.Members) > members {
				s.Perform(scene.RemoveMember(s.Follower()))
			}
			present := sim.Shuffled(s.Rand, s.Members)[:s.Majority()]
			s.Perform(scene.Create(99))
			s.Blackout()
			wiped := present[0]
			wiped.SwapDisk(nil)
			s.PowerOn(present...)
			s.Run(sim.RecoveryLimit)
			why := fmt.Sprint(wiped.Member().Ready())
			s.Expect(strings.Contains(why, fmt.Sprint("tso member overrule ", wiped.Address)), "the empty member says: %s", why)

			s.Overrule(wiped)
			s.ExpectServed(s.Clients[0], 99)
		})
	}
}

// Clients with old lists learn from a removed member where the store is. The judge fails the run if that member exits.
func TestRemovedMemberRunsOnThoughAnotherClusterHasOneOfItsAddresses(t *testing.T) {
	s := scene.NewScenario(t)
	removed, taken := s.Followers()[0], s.Followers()[1]
	for _, m := range []*sim.Machine{taken, removed} {
		s.Perform(scene.AddMember(s.NewMember()))
		s.Perform(scene.RemoveMember(m))
	}
	s.FormStrayCluster([]*sim.Machine{taken})
	s.Run(3 * time.Second)
	removed.Kill()
	removed.Start()
	s.Run(5 * time.Second)
}

// The command comes while the empty member cannot reach the disks that hold the membership which it has heard of.
func TestOverrulingAnEmptyMemberDuringACutRestartsTheStoreOnceTheCutEnds(t *testing.T) {
	t.Parallel()
	for name, vouched := range map[string]bool{"it is named": true, "only the absent member is named": false} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewStory(t, scene.WithMembers(4))
			wiped, absent := s.Members[0], s.Members[3]
			s.Perform(scene.Create(99))
			s.Blackout()
			wiped.SwapDisk(nil)
			s.PowerOn(s.Members[:3]...)
			s.Run(3 * time.Second)
			reconnect := s.CutOff(wiped)
			s.Run(5 * time.Second)
			s.Overrule(map[bool]*sim.Machine{true: wiped, false: absent}[vouched])
			reconnect()
			if !vouched {
				s.Run(sim.RecoveryLimit)
				why := fmt.Sprint(wiped.Member().Ready())
				s.Expect(strings.Contains(why, fmt.Sprint("tso member overrule ", wiped.Address)), "the empty member says: %s", why)
				s.Overrule(wiped)
			}
			s.ExpectServed(s.Clients[0], 99)
		})
	}
}
