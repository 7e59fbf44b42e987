package members

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// Four members become three, and one of those is down for a minute. After a blackout another has an old disk, the third an empty
// one, and every clock is slow. Had the two served alone, no disk would know.
func TestOldDiskAndEmptyDiskSendNothingBackAfterARemoval(t *testing.T) {
	s := scene.NewOddStory(t, 3)
	disk, before := s.B.Backup(), s.Get(s.Clients[0], 2)
	s.C.PowerOff()
	s.Run(time.Minute)
	before = max(before, stamp.Timestamp(s.Ask(s.Clients[0], 2).First))
	s.Blackout()
	s.B.SwapDisk(disk)
	s.A.SwapDisk(nil)
	scene.Each(s.Machines, func(m *sim.Machine) { m.SetWall(-time.Minute) })
	s.PowerOn(s.Members...)
	s.ExpectAbove(before, s.Ask(s.Clients[0], 2))
	s.Overrule(s.A)
	s.ExpectStillAbove(before, s.Clients[0])
}

// A snapshot lists only the members. Each in turn is sent one, and two of them then have every chance to commit alone.
func TestMemberThatCaughtUpByASnapshotCountsTheVacantSeat(t *testing.T) {
	s := scene.NewScenario(t)
	for _, m := range s.Members {
		heal := s.CutOff(m)
		s.Run(2 * time.Second)
		for from := s.Catalog().Applied.Revision; s.Catalog().Applied.Revision < from+1000; { // More than a leader keeps.
			s.Perform(catalog.Operation{Kind: catalog.Pause})
		}
		heal()
		s.Run(3 * time.Second)
	}
	s.Perform(scene.RemoveMember(s.Follower()))
	s.Follower().HangDisk() // It still reserves places in the log.
	s.Expect(!s.Try(5*time.Second, scene.Create(99)), "two disks of three have confirmed a command")
}

// removeFor is the first of the two commands of `tso member replace`. The second adds the newcomer.
func removeFor(old, newcomer *sim.Machine) catalog.Operation {
	op := scene.RemoveDead(old)
	op.Replacement = newcomer.Address
	return op
}

// sizesDuring carries out commands, and returns the sizes that the store has meanwhile.
func sizesDuring(s scene.Scenario, ops ...catalog.Operation) (sizes []int) {
	s.OnMoment = func(at sim.Moment, _ *sim.Machine) {
		if at == sim.Reconfigured {
			sizes = append(sizes, len(s.Members))
		}
	}
	for _, op := range ops {
		s.Perform(op)
	}
	return sizes
}

func TestReplacementTakesTheOrderThatRisksLeastAndNobodyNotices(t *testing.T) {
	for name, c := range map[string]struct {
		members int
		dead    []int // Of the followers. The first is replaced.
		sizes   []int
	}{
		"a healthy member of four":           {4, nil, []int{5, 4}},
		"a dead member of four":              {4, []int{0}, []int{3, 4}},
		"a member of four beside a dead one": {4, []int{1}, []int{5, 4}},
		"a healthy member of six":            {6, nil, []int{5, 6}},
		"a dead member of six":               {6, []int{0}, []int{5, 6}},
		"a member of three":                  {3, nil, []int{4, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithMembers(c.members))
			followers, newcomer := s.Followers(), s.NewMember()
			remove := removeFor(followers[0], newcomer)
			for _, i := range c.dead {
				followers[i].Retire()
				remove.Members = append(remove.Members, followers[i].Address)
			}
			s.Run(2 * time.Second)
			calls := len(s.Judge.Calls)
			sizes := sizesDuring(s, remove, scene.AddMember(newcomer))
			s.Expect(slices.Equal(sizes, c.sizes), "the store had %v members; want %v", sizes, c.sizes)
			s.Expect(slices.Contains(s.Members, newcomer) && !slices.Contains(s.Members, followers[0]), "the store has %v", s.Members)
			longest := history.LongestWaits(s.Judge.Calls[calls:]).Longest()
			s.Expect(longest.Wait() <= 100*sim.Milli, "a caller waited %v: %v", longest.Wait(), longest)
		})
	}
}

func TestReplacementRemovesNobodyUntilTheNewcomerHasCaughtUp(t *testing.T) {
	s := scene.NewScenario(t, scene.WithMembers(6))
	newcomer := s.NewMember()
	newcomer.HangDisk()
	remove := removeFor(s.Follower(), newcomer)
	s.Expect(!s.Try(5*time.Second, remove) && len(s.Members) == 6, "the store has %v", s.Members)
	newcomer.RepairDisk()
	s.Perform(remove)
}

// The addition would wait for the dead member to save the removal, and meanwhile the store would need all four that were left.
func TestReplacementBesideADeadMemberOfSixLeavesOneToSpare(t *testing.T) {
	s := scene.NewScenario(t, scene.WithMembers(6))
	followers, newcomer := s.Followers(), s.NewMember()
	remove := removeFor(followers[0], newcomer)
	followers[1].Kill()
	s.Expect(!s.Try(5*time.Second, remove) && len(s.Members) == 6, "the store has %v", s.Members)
	followers[2].Kill()
	s.Served()
	scene.Each(followers[1:3], (*sim.Machine).Start)
	s.Perform(remove)
	s.Perform(scene.AddMember(newcomer))
}

// A member that cannot save the removal would hold up the addition, just as a dead one would.
func TestReplacementBesideAFailedDiskOfSixLeavesAZoneToSpare(t *testing.T) {
	for _, failedFor := range []time.Duration{2 * time.Second, 6 * time.Second} { // By the second, the member votes from memory.
		t.Run(failedFor.String(), func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithMembers(6))
			followers, newcomer := s.Followers(), s.NewMember()
			healthy, failed, zone := followers[0], followers[1], followers[2:4]
			failed.HangDisk()
			s.Run(failedFor)
			s.Expect(!s.Try(5*time.Second, removeFor(healthy, newcomer)) && len(s.Members) == 6, "the store has %v", s.Members)
			heal := s.CutOff(zone...)
			s.Served()
			heal()
			s.Perform(scene.RemoveMember(newcomer)) // That calls the replacement off.
			s.Perform(removeFor(failed, newcomer))
			s.Perform(scene.AddMember(newcomer))
		})
	}
}

// Had it been added first, the store would need four of five.
func TestNewcomerThatDiesAsItReplacesADeadMemberStopsNoService(t *testing.T) {
	s := scene.NewScenario(t)
	dead := s.Follower()
	dead.Retire()
	newcomer := s.NewMember()
	s.OnMoment = func(sim.Moment, *sim.Machine) {
		if slices.Contains(s.Members, newcomer) {
			s.After(0, newcomer.Retire)
		}
	}
	s.Perform(removeFor(dead, newcomer))
	s.Perform(scene.AddMember(newcomer))
	s.Expect(!newcomer.Running(), "the newcomer is running")
	s.Primary(2).Kill()
	s.Served()
}

func TestStoreOfThreeRemovesNoMember(t *testing.T) {
	s := scene.NewScenario(t, scene.WithMembers(3))
	outcome, _ := s.Do(3*time.Second, scene.RemoveMember(s.Follower()))
	s.Expect(len(s.Members) == 3 && strings.Contains(fmt.Sprint(outcome.Err), "add one first"), "the store has %v, and said: %v", s.Members, outcome.Err)
}

// Four of six would be a majority without the one that has the flag.
func TestOneMembersStrictnessBindsThoseThatHearIt(t *testing.T) {
	s := scene.NewStory(t, scene.WithMembers(6))
	s.Blackout()
	s.Setup.Strict = true
	s.Members[0].Start()
	s.Setup.Strict = false
	s.PowerOn(s.Members[1:5]...)
	s.Expect(s.Ask(s.Clients[0], 2).Outcome == history.GaveUp, "the store has restarted without a member")
	s.Members[5].Start()
	s.ExpectServed(s.Clients[0], 2)
	s.Run(time.Second)
	problems := s.Leader().Member().Status(s.Leader().Perform).Problems
	s.Expect(strings.Contains(fmt.Sprint(problems), "Without --strict"), "the problems are %q", problems)
}
