package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// The member cannot join, and no disk could save a restart. Left dead, it would have done no harm.
func TestStartingAMemberWhileNoDiskSavesStopsNoService(t *testing.T) {
	s := newStory(t)
	member := s.follower()
	each(s.Members, (*Machine).HangDisk)
	member.Kill()
	s.Run(time.Second)
	member.Start()
	member.HangDisk()
	s.Run(recoveryLimit)
	s.expectServed(s.Clients[0], 2)
}

// Once one of the disks is mended, a majority can save, but only with the member that has started. So the restart must come then.
func TestRestartWaitsUntilAMajorityOfDisksCanSaveIt(t *testing.T) {
	t.Parallel()
	// Each case counts from the leader. The last of the members is the one that is started again.
	for name, full := range map[string][]int{
		"the leader and a follower": {0, 1}, "two followers": {1, 2}, "the leader and itself": {0, 3}, "a follower and itself": {1, 3},
		"half of six": {0, 1, 5},
	} {
		for _, lease := range []time.Duration{adaptive, 3 * time.Second} {
			t.Run(fmt.Sprintf("%s, lease %v", name, lease), func(t *testing.T) {
				s := newStory(t, withMembers(2*len(full)), withLease(lease))
				s.Run(11 * time.Second) // A long lease is cut short until then.
				members := append([]*Machine{s.Leader()}, s.followers()...)
				for _, i := range full {
					members[i].HangDisk()
				}
				s.Run(5 * time.Second)
				started := members[len(members)-1]
				started.Kill()
				started.Start()
				s.Run(25 * time.Second)
				s.get(s.Clients[0], 2)
				_, keys, _ := s.reads(members[2])
				s.expect(keys, "the revoked keys were not confirmed")

				members[full[0]].RepairDisk()
				s.Primary(2).Kill()
				s.get(s.Clients[0], 2)
			})
		}
	}
}

// With the leader's disk full and a member dead, the other two have nothing to save, and so nothing shows that a disk has filled.
func TestStartingAMemberStopsNoServiceThoughADiskFilledWhileIdle(t *testing.T) {
	s := newStory(t)
	leader, followers := s.Leader(), s.followers()
	followers[0].Kill()
	leader.HangDisk()
	s.Run(recoveryLimit)
	followers[1].HangDisk()
	followers[0].Start()
	s.Run(recoveryLimit)
	s.get(s.Clients[0], 2)
}

// While the pause lasts, no proven majority is in sight.
func TestPauseOfAMemberBeginsNoRestartThatCannotBeSaved(t *testing.T) {
	s := newStory(t)
	followers := s.followers()
	each(followers[:2], (*Machine).HangDisk)
	followers[2].Kill()
	followers[2].Start()
	for _, m := range s.Members {
		s.Run(5 * time.Second)
		m.Pause()
		s.Run(3 * time.Second)
		m.Resume()
	}
	s.get(s.Clients[0], 2)
}

// Neither start can be committed, so only two members are proven.
func TestStartingTwoMembersInTurnWhileDisksAreFullStopsNoService(t *testing.T) {
	s := newStory(t)
	for _, m := range []*Machine{s.b, s.c} {
		each([]*Machine{s.b, s.c}, (*Machine).HangDisk)
		m.Kill()
		m.Start()
		s.Run(recoveryLimit)
	}
	s.expectServed(s.Clients[0], 2)
}

// A disk may have room for years of entries, and none for a second copy of the catalog. A save that fails is repeated for ever.
func TestDiskIsTestedWithoutASecondCopyOfItsLog(t *testing.T) {
	s := newStory(t, func(s *Setup) { s.CompactBytes = 1 << 30 })
	leader, followers := s.Leader(), s.followers()
	each([]*Machine{leader, followers[0]}, (*Machine).HangDisk)
	followers[1].Kill()
	s.Run(time.Second)
	before := slices.Clone(followers[2].Backup())
	followers[1].Start()
	s.Run(5 * time.Second)
	after := followers[2].Backup()
	s.expect(bytes.HasPrefix(after, before), "the log was written anew")
	s.expect(len(after) > len(before)+4096, "the test took %d bytes, which may fit into the file's last block", len(after)-len(before))
}

// The member that starts has room for the test of its disk, but not for the entries that it has missed.
func TestStartingAMemberWhoseDiskFillsInTheRestartStopsNoService(t *testing.T) {
	s := newStory(t, func(s *Setup) { s.CompactBytes = 1 << 30 })
	full, started := s.followers()[0], s.followers()[1]
	started.Kill()
	s.Run(time.Second)
	full.HangDisk()
	s.Run(5 * time.Second)
	size := len(started.Backup())
	started.Start()
	s.until("it has tested its disk", func() bool { return len(started.Backup()) > size+4096 })
	s.Run(100 * ms)
	started.HangDisk()
	s.Run(recoveryLimit)
	s.expectServed(s.Clients[0], 2)
}

// The second disk has passed its test, and hangs once the restart has stopped the grants. No majority can then save the restart.
func TestRestartStopsNoServiceThoughASecondDiskHangsInTheMiddleOfIt(t *testing.T) {
	if knownbug.Expect(t, `was not served within 10 s`) {
		return
	}
	s := newStory(t)
	second := s.followers()[2]
	s.b.HangDisk()
	s.Run(5 * time.Second)
	s.c.Kill()
	s.c.Start()
	s.Await(recoveryLimit, func() bool { return !s.a.member().Serving() })
	second.HangDisk()
	s.Run(time.Second)
	s.expectServed(s.Clients[0], 2)
}

// However little room the member that starts has, the store either restarts and commits again, or serves on without a restart.
func TestStartingAMemberThatIsFarBehindStopsNoServiceWhateverRoomItHas(t *testing.T) {
	t.Parallel()
	for name, compactBytes := range map[string]int{"entries": 1 << 30, "a snapshot": 32 << 10} {
		for _, room := range []int{0, 17 << 10, 24 << 10, 48 << 10, 96 << 10, 144 << 10, 192 << 10, 256 << 10, 1 << 20} {
			t.Run(fmt.Sprintf("it needs %s, and has %d bytes", name, room), func(t *testing.T) {
				s := newStory(t, func(s *Setup) { s.CompactBytes = compactBytes })
				full, started := s.followers()[0], s.followers()[1]
				started.Kill()
				started.FillDisk(room)
				op := catalog.Operation{Kind: catalog.Create}
				for i := range ids.TenantID(6000) {
					op.Tenants = append(op.Tenants, 1<<32+i<<16)
				}
				s.do(op)
				s.Run(time.Minute)
				full.HangDisk()
				s.Run(5 * time.Second)
				started.Start()
				s.Run(recoveryLimit)
				s.expectServed(s.Clients[0], 2)
				if room < 1<<20 {
					started.RepairDisk()
				}
				s.recovers()
			})
		}
	}
}

// A restart that is put off for long has the disks tested again and again.
func TestRepeatedTestsDoNotFillADisk(t *testing.T) {
	s := newStory(t)
	leader, followers := s.Leader(), s.followers()
	each([]*Machine{leader, followers[0]}, (*Machine).HangDisk)
	followers[1].Kill()
	followers[1].Start()
	s.Run(recoveryLimit)
	size := len(followers[1].Backup())
	s.Run(time.Minute)
	grown := len(followers[1].Backup()) - size
	s.expect(grown < 4096, "the log grew by %d bytes", grown)
}

// The first restart has used up the room that the test before it had shown.
func TestSecondRestartWaitsForANewTestOfTheDisks(t *testing.T) {
	s := newStory(t)
	followers := s.followers()
	followers[0].HangDisk()
	s.startInTurn(followers[0])
	followers[1].Kill()
	followers[1].Start()
	s.until("the store has restarted", func() bool { return followers[1].member().Serving() })
	s.Run(3 * time.Second)
	followers[2].HangDisk()
	s.startInTurn(followers[1])
	s.get(s.Clients[0], 2)
}
