package restarts

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// The member cannot join, and no disk could save a restart. Left dead, it would have done no harm.
func TestStartingAMemberWhileNoDiskSavesStopsNoService(t *testing.T) {
	s := scene.NewStory(t)
	member := s.Follower()
	scene.Each(s.Members, (*sim.Machine).HangDisk)
	member.Kill()
	s.Run(time.Second)
	member.Start()
	member.HangDisk()
	s.Run(sim.RecoveryLimit)
	s.ExpectServed(s.Clients[0], 2)
}

// Once one of the disks is mended, a majority can save, but only with the member that has started. So the restart must come then.
func TestRestartWaitsUntilAMajorityOfDisksCanSaveIt(t *testing.T) {
	t.Parallel()
	// Each case counts from the leader. The last of the members is the one that is started again.
	for name, full := range map[string][]int{
		"the leader and a follower": {0, 1}, "two followers": {1, 2}, "the leader and itself": {0, 3}, "a follower and itself": {1, 3},
		"half of six": {0, 1, 5},
	} {
		for _, lease := range []time.Duration{scene.Adaptive, 3 * time.Second} {
			t.Run(fmt.Sprintf("%s, lease %v", name, lease), func(t *testing.T) {
				s := scene.NewStory(t, scene.WithMembers(2*len(full)), scene.WithLease(lease))
				s.Run(11 * time.Second) // A long lease is cut short until then.
				members := append([]*sim.Machine{s.Leader()}, s.Followers()...)
				for _, i := range full {
					members[i].HangDisk()
				}
				s.Run(5 * time.Second)
				started := members[len(members)-1]
				started.Kill()
				started.Start()
				s.Run(25 * time.Second)
				s.Get(s.Clients[0], 2)
				_, keys, _ := s.Reads(members[2])
				s.Expect(keys, "the revoked keys were not confirmed")

				members[full[0]].RepairDisk()
				s.Primary(2).Kill()
				s.Get(s.Clients[0], 2)
			})
		}
	}
}

// With the leader's disk full and a member dead, the other two have nothing to save, and so nothing shows that a disk has filled.
func TestStartingAMemberStopsNoServiceThoughADiskFilledWhileIdle(t *testing.T) {
	s := scene.NewStory(t)
	leader, followers := s.Leader(), s.Followers()
	followers[0].Kill()
	leader.HangDisk()
	s.Run(sim.RecoveryLimit)
	followers[1].HangDisk()
	followers[0].Start()
	s.Run(sim.RecoveryLimit)
	s.Get(s.Clients[0], 2)
}

// While the pause lasts, no proven majority is in sight.
func TestPauseOfAMemberBeginsNoRestartThatCannotBeSaved(t *testing.T) {
	s := scene.NewStory(t)
	followers := s.Followers()
	scene.Each(followers[:2], (*sim.Machine).HangDisk)
	followers[2].Kill()
	followers[2].Start()
	for _, m := range s.Members {
		s.Run(5 * time.Second)
		m.Pause()
		s.Run(3 * time.Second)
		m.Resume()
	}
	s.Get(s.Clients[0], 2)
}

// Neither start can be committed, so only two members are proven.
func TestStartingTwoMembersInTurnWhileDisksAreFullStopsNoService(t *testing.T) {
	s := scene.NewStory(t)
	for _, m := range []*sim.Machine{s.B, s.C} {
		scene.Each([]*sim.Machine{s.B, s.C}, (*sim.Machine).HangDisk)
		m.Kill()
		m.Start()
		s.Run(sim.RecoveryLimit)
	}
	s.ExpectServed(s.Clients[0], 2)
}

// A disk may have room for years of entries, and none for a second copy of the catalog. A save that fails is repeated for ever.
func TestDiskIsTestedWithoutASecondCopyOfItsLog(t *testing.T) {
	s := scene.NewStory(t, func(s *sim.Setup) { s.CompactBytes = 1 << 30 })
	leader, followers := s.Leader(), s.Followers()
	scene.Each([]*sim.Machine{leader, followers[0]}, (*sim.Machine).HangDisk)
	followers[1].Kill()
	s.Run(time.Second)
	before := slices.Clone(followers[2].Backup())
	followers[1].Start()
	s.Run(5 * time.Second)
	after := followers[2].Backup()
	s.Expect(bytes.HasPrefix(after, before), "the log was written anew")
	s.Expect(len(after) > len(before)+4096, "the test took %d bytes, which may fit into the file's last block", len(after)-len(before))
}

// The member that starts has room for the test of its disk, but not for the entries that it has missed.
func TestStartingAMemberWhoseDiskFillsInTheRestartStopsNoService(t *testing.T) {
	s := scene.NewStory(t, func(s *sim.Setup) { s.CompactBytes = 1 << 30 })
	full, started := s.Followers()[0], s.Followers()[1]
	started.Kill()
	s.Run(time.Second)
	full.HangDisk()
	s.Run(5 * time.Second)
	size := len(started.Backup())
	started.Start()
	s.Until("it has tested its disk", func() bool { return len(started.Backup()) > size+4096 })
	s.Run(100 * sim.Milli)
	started.HangDisk()
	s.Run(sim.RecoveryLimit)
	s.ExpectServed(s.Clients[0], 2)
}

// The second disk has passed its test, and hangs once the restart has stopped the grants. No majority can then save the restart.
func TestRestartStopsNoServiceThoughASecondDiskHangsInTheMiddleOfIt(t *testing.T) {
	if knownbug.Expect(t, `was not served within 10 s`) {
		return
	}
	restartMemberBetweenTwoHangs(scene.NewStory(t), 0) // The first has no time to become diskless.
}

// The first member votes from memory, so the one that starts can join, and the store need not restart.
func TestMemberThatStartsBetweenTheFailuresOfTwoDisksStopsNoService(t *testing.T) {
	restartMemberBetweenTwoHangs(scene.NewStory(t), 5*time.Second)
}

func restartMemberBetweenTwoHangs(s scene.Story, afterFirst time.Duration) {
	second := s.Followers()[2]
	s.B.HangDisk()
	s.Run(afterFirst)
	s.C.Kill()
	s.C.Start()
	s.Await(sim.RecoveryLimit, func() bool { return !s.A.Member().Serving() })
	second.HangDisk()
	s.Run(time.Second)
	s.ExpectServed(s.Clients[0], 2)
}

// However little room the member that starts has, the store either restarts and commits again, or serves on without a restart.
func TestStartingAMemberThatIsFarBehindStopsNoServiceWhateverRoomItHas(t *testing.T) {
	t.Parallel()
	for name, compactBytes := range map[string]int{"entries": 1 << 30, "a snapshot": 32 << 10} {
		for _, room := range []int{0, 17 << 10, 24 << 10, 48 << 10, 96 << 10, 144 << 10, 192 << 10, 256 << 10, 1 << 20} {
			t.Run(fmt.Sprintf("it needs %s, and has %d bytes", name, room), func(t *testing.T) {
				s := scene.NewStory(t, func(s *sim.Setup) { s.CompactBytes = compactBytes })
				full, started := s.Followers()[0], s.Followers()[1]
				started.Kill()
				started.FillDisk(room)
				op := catalog.Operation{Kind: catalog.Create}
				for i := range ids.TenantID(6000) {
					op.Tenants = append(op.Tenants, 1<<32+i<<16)
				}
				s.Perform(op)
				s.Run(time.Minute)
				full.HangDisk()
				s.Run(5 * time.Second)
				started.Start()
				s.Run(sim.RecoveryLimit)
				s.ExpectServed(s.Clients[0], 2)
				if room < 1<<20 {
					started.RepairDisk()
				}
				s.Recovers()
			})
		}
	}
}

// A restart that is put off for long has the disks tested again and again.
func TestRepeatedTestsDoNotFillADisk(t *testing.T) {
	s := scene.NewStory(t)
	leader, followers := s.Leader(), s.Followers()
	scene.Each([]*sim.Machine{leader, followers[0]}, (*sim.Machine).HangDisk)
	followers[1].Kill()
	followers[1].Start()
	s.Run(sim.RecoveryLimit)
	size := len(followers[1].Backup())
	s.Run(time.Minute)
	grown := len(followers[1].Backup()) - size
	s.Expect(grown < 4096, "the log grew by %d bytes", grown)
}

// The first restart has used up the room that the test before it had shown.
func TestSecondRestartWaitsForANewTestOfTheDisks(t *testing.T) {
	s := scene.NewStory(t)
	followers := s.Followers()
	followers[0].HangDisk()
	startInTurn(s.Scenario, followers[0])
	followers[1].Kill()
	followers[1].Start()
	s.Until("the store has restarted", func() bool { return followers[1].Member().Serving() })
	s.Run(3 * time.Second)
	followers[2].HangDisk()
	startInTurn(s.Scenario, followers[1])
	s.Get(s.Clients[0], 2)
}
