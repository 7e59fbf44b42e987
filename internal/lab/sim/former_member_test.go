package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/history"
)

// C is down, and is removed with a false --destroyed. Later D is removed too, and runs on with an empty disk. Then B gets
// its first disk, and the three are cut off with a server and a client. They see just what a majority sees after a blackout
// that has emptied one disk. In the control D has kept its disk.
func TestOldDiskAndTwoFormerMembersStartNoSecondStore(t *testing.T) {
	withAndWithout(t, func(t *testing.T, fault bool) {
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

// The create is on a bare majority of the disks. After a blackout one of those is old, one is empty, and the rest are away.
func TestOldDiskBesideAnEmptyOneUndoesNoConfirmedCommand(t *testing.T) {
	forEvenStores(t, func(t *testing.T, members int) {
		s := newStory(t, withMembers(members))
		followers := s.followers()
		reverted, wiped, lagging := followers[0], followers[1], followers[members/2:]
		disk := reverted.Backup()
		each(lagging, (*Machine).PowerOff)
		s.do(create(99))
		s.blackout()
		reverted.SwapDisk(disk)
		wiped.SwapDisk(nil)
		s.powerOn(append([]*Machine{reverted, wiped}, lagging...)...)
		call := s.ask(s.Clients[0], 99)
		s.expect(call.Outcome != history.Unknown, "the create was undone")

		s.a.Start()
		s.expectServed(s.Clients[0], 99)
	})
}

// The other disks are gone for good, so the operator vouches for the half that is left, as the empty member asks.
func TestOperatorRestartsAnEvenStoreFromHalfOfItsDisks(t *testing.T) {
	for _, members := range []int{3, 4, 6} {
		t.Run(fmt.Sprint(members, " members"), func(t *testing.T) {
			s := newStory(t, withMembers(max(members, 4)))
			for len(s.Members) > members {
				s.do(removeMember(s.follower()))
			}
			present := shuffled(s.rand, s.Members)[:s.majority()]
			s.do(create(99))
			s.blackout()
			wiped := present[0]
			wiped.SwapDisk(nil)
			s.powerOn(present...)
			s.Run(recoveryLimit)
			why := fmt.Sprint(wiped.member().Ready())
			s.expect(strings.Contains(why, fmt.Sprint("tso member overrule ", wiped.Address)), "the empty member says: %s", why)

			s.overrule(wiped)
			s.expectServed(s.Clients[0], 99)
		})
	}
}

// overrule does what `tso member overrule` does.
func (s scenario) overrule(witness *Machine) {
	each(where(s.Members, (*Machine).running), func(m *Machine) {
		m.do(func(now clock.Instant) { m.member().Overrule(now, []ids.Address{witness.Address}) })
	})
}

// Clients with old lists learn from a removed member where the store is. The judge fails the run if that member exits.
func TestRemovedMemberRunsOnThoughAnotherClusterHasOneOfItsAddresses(t *testing.T) {
	s := newScenario(t)
	removed, taken := s.followers()[0], s.followers()[1]
	for _, m := range []*Machine{taken, removed} {
		s.do(addMember(s.NewMember()))
		s.do(removeMember(m))
	}
	s.formStrayCluster([]*Machine{taken})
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
			s := newStory(t, withMembers(4))
			wiped, absent := s.Members[0], s.Members[3]
			s.do(create(99))
			s.blackout()
			wiped.SwapDisk(nil)
			s.powerOn(s.Members[:3]...)
			s.Run(3 * time.Second)
			reconnect := s.cutOff(wiped)
			s.Run(5 * time.Second)
			s.overrule(map[bool]*Machine{true: wiped, false: absent}[vouched])
			reconnect()
			if !vouched {
				s.Run(recoveryLimit)
				why := fmt.Sprint(wiped.member().Ready())
				s.expect(strings.Contains(why, fmt.Sprint("tso member overrule ", wiped.Address)), "the empty member says: %s", why)
				s.overrule(wiped)
			}
			s.expectServed(s.Clients[0], 99)
		})
	}
}
