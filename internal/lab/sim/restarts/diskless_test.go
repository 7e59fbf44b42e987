package restarts

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// failedDisk is a story in which the disk of one member has hung. That member and the near ones are a bare majority.
type failedDisk struct {
	scene.Story
	diskless  *sim.Machine
	near, far []*sim.Machine // The first of the near ones leads.
}

func beforeDiskFails(t *testing.T, members int) failedDisk {
	s := scene.NewStory(t, scene.WithMembers(members))
	others := append([]*sim.Machine{s.A}, s.Followers()[1:]...)
	return failedDisk{s, s.B, slices.Clip(others[:s.Majority()-1]), others[s.Majority()-1:]}
}

func withFailedDisk(t *testing.T, tell func(failedDisk)) {
	t.Parallel()
	scene.ForEvenStores(t, func(t *testing.T, members int) {
		s := beforeDiskFails(t, members)
		s.diskless.HangDisk()
		s.Run(6 * time.Second)
		tell(s)
	})
}

func (s failedDisk) loseFarMembers() {
	scene.Each(s.far, (*sim.Machine).PowerOff)
	s.Run(4 * time.Second)
}

func (s failedDisk) expectFailover() {
	s.T.Helper()
	s.Get(s.Clients[0], 2)
	primary := s.Primary(2)
	primary.Kill()
	s.ExpectServed(s.Clients[0], 2)
	primary.Start()
}

// createWith tries to create a tenant while only the leader, the diskless member and some others reach each other.
func (s failedDisk) createWith(others []*sim.Machine) (confirmed bool) {
	s.Cut(sim.Where(s.Members, func(m *sim.Machine) bool { return m != s.A && m != s.diskless && !slices.Contains(others, m) }), s.Machines)
	outcome, ok := s.Do(100*sim.Milli, scene.Creation(200))
	return ok && outcome.Err == nil
}

// restartWithOldLeader has a blackout, after which the failed disk is mended and the leader's is old. Some others start too.
func (s failedDisk) restartWithOldLeader(old []byte, others []*sim.Machine) {
	s.Blackout()
	s.HealNetwork()
	s.diskless.RepairDisk()
	s.A.SwapDisk(old)
	s.PowerOn(slices.Concat(others, []*sim.Machine{s.A, s.diskless})...)
}

func TestZoneIsLostTogetherWithAPrimaryAfterADiskHasFailed(t *testing.T) {
	withFailedDisk(t, func(s failedDisk) {
		scene.Each(append(slices.Clone(s.near[:len(s.far)]), s.Primary(2)), (*sim.Machine).PowerOff) // With the leader.
		s.ExpectServed(s.Clients[0], 2)
		s.Perform(scene.Creation(200))
	})
}

func TestDisklessMemberSavesAllThatItHeldOnceItsDiskIsMended(t *testing.T) {
	withFailedDisk(t, func(s failedDisk) {
		s.loseFarMembers()
		s.Perform(scene.Creation(200))
		s.diskless.RepairDisk()
		s.Until("the record is withdrawn", func() bool { return s.Catalog().Diskless.Member == "" })
		s.Expect(s.diskless.Drive.Catalog().GroupOf(200) != nil, "the mended disk lacks the tenant")
	})
}

func TestDiskThatWorksOnlyForAMomentStopsNoFailover(t *testing.T) {
	withFailedDisk(t, func(s failedDisk) {
		s.loseFarMembers()
		s.diskless.RepairDisk()
		s.diskless.HangDisk()
		s.expectFailover()
	})
}

func TestMemberThatStartsOnAFailedDiskVotesFromMemory(t *testing.T) {
	withFailedDisk(t, func(s failedDisk) {
		startInTurn(s.Scenario, s.diskless, s.far[0])
		s.loseFarMembers()
		s.expectFailover()
	})
}

func TestMendedMemberRestartsWhileAZoneIsDown(t *testing.T) {
	for name, stop := range map[string]func(failedDisk){
		"it stops last":    func(s failedDisk) { s.loseFarMembers(); s.diskless.Kill() },
		"it stops first":   func(s failedDisk) { s.diskless.Kill(); s.Run(3 * time.Second); s.loseFarMembers() },
		"on an empty disk": func(s failedDisk) { s.loseFarMembers(); s.diskless.SwapDisk(nil) },
		"after a blackout": func(s failedDisk) { s.loseFarMembers(); s.Blackout() },
		"it stops with the zone, and returns on an empty disk": func(s failedDisk) {
			s.diskless.Kill()
			s.loseFarMembers()
			s.diskless.SwapDisk(nil)
		},
		"it first returns on the failed disk": func(s failedDisk) {
			s.loseFarMembers()
			s.diskless.Kill()
			s.diskless.Start()
			s.Run(15 * time.Second)
			s.diskless.Kill()
		},
	} {
		t.Run(name, func(t *testing.T) {
			withFailedDisk(t, func(s failedDisk) {
				stop(s)
				s.diskless.RepairDisk()
				s.PowerOn(append(s.near, s.diskless)...)
				s.expectFailover()
			})
		})
	}
}

// The leader cannot commit the record, and may not know yet that the zone is lost.
func TestMendedMemberRestartsThoughAZoneWasLostBeforeItsRecord(t *testing.T) {
	t.Parallel()
	for lost := 3 * time.Second; lost < 6*time.Second; lost += 300 * sim.Milli {
		t.Run(lost.String(), func(t *testing.T) {
			scene.ForEvenStores(t, func(t *testing.T, members int) {
				s := beforeDiskFails(t, members)
				s.diskless.HangDisk()
				s.Run(lost)
				s.loseFarMembers()
				s.diskless.Kill()
				s.diskless.RepairDisk()
				s.PowerOn(s.diskless)
				s.expectFailover()
			})
		})
	}
}

// The zone is lost in the 50 ms after the record is committed. Nothing more is, so the leader can name no savers.
func TestMendedMemberRestartsThoughAZoneWasLostJustAfterItsRecord(t *testing.T) {
	if knownbug.Expect(t, `not served`) {
		return
	}
	scene.ForEvenStores(t, func(t *testing.T, members int) {
		s := beforeDiskFails(t, members)
		s.diskless.HangDisk()
		s.Until("the record is committed", func() bool { return s.Catalog().Diskless.Member != "" })
		s.Run(15 * sim.Milli)
		s.loseFarMembers()
		s.diskless.Kill()
		s.diskless.RepairDisk()
		s.PowerOn(s.diskless)
		s.expectFailover()
	})
}

func TestDiskThatWasSlowBeforeItHungStopsNoFailover(t *testing.T) {
	t.Parallel()
	scene.ForEvenStores(t, func(t *testing.T, members int) {
		s := beforeDiskFails(t, members)
		s.diskless.SlowDisk(3500 * sim.Milli)
		s.Run(8 * time.Second)
		s.diskless.HangDisk()
		s.Run(7 * time.Second)
		s.loseFarMembers()
		s.expectFailover()
	})
}

// Three disks of six hold the creation. Two of them stay down, and the third is old.
func TestOneOldDiskLosesNothingThatADisklessMemberAcknowledged(t *testing.T) {
	withFailedDisk(t, func(s failedDisk) {
		old := s.A.Backup()
		s.Expect(s.createWith(s.near), "the creation was not confirmed")
		s.restartWithOldLeader(old, s.far)
		s.Expect(s.Ask(s.NewClient(), 200).Outcome != history.Unknown, "a confirmed creation is lost")
		s.PowerOn(s.near...)
		s.ExpectKnown(s.Ask(s.NewClient(), 200))
	})
}

// A restart trusts the savers to hold every entry, so the far members must not take their place before they have heard of it.
func TestOneOldDiskLosesNothingThoughTheSaversAreCutOffAsTheOthersReturn(t *testing.T) {
	withFailedDisk(t, func(s failedDisk) {
		heal := s.DisturbBoth(s.far, s.Machines, sim.Noise{Loss: 1})
		s.Run(4 * time.Second)
		old := s.A.Backup()
		s.Cut(s.near[1:], s.Machines)
		heal()
		confirmed := false
		s.Submit(scene.Creation(200), func(o catalog.Outcome) { confirmed = o.Err == nil })
		s.Run(2 * time.Second)
		s.restartWithOldLeader(old, s.near)
		call := s.Ask(s.NewClient(), 200)
		s.Expect(call.Outcome != history.GaveUp, "the store has not restarted")
		s.Expect(!confirmed || call.Outcome == history.Issued, "a confirmed creation is lost")
	})
}

// For all that the member knows, it has released the server, and the leader has been restored from a snapshot since.
func TestMemberThatWasDisklessGrantsToNoServerThatAnotherLogDismisses(t *testing.T) {
	withFailedDisk(t, func(s failedDisk) {
		scene.Each(s.far, (*sim.Machine).HangDisk)
		s.diskless.Kill()
		stallUntilDismissalIsSaved(s.Scenario, s.Servers[0], s.near[1])
		s.diskless.Start()
		s.Run(5 * time.Second)
		dismissed, live := *s.Catalog().Servers[s.Servers[0].Address], *s.Catalog().Servers[s.Servers[1].Address]
		s.Expect(grantsTo(s.Scenario, s.diskless, live), "the member is not provisional")
		s.Expect(!grantsTo(s.Scenario, s.diskless, dismissed), "the member granted to a server that it may have released")
	})
}

func (s failedDisk) blackoutFromWhichAZoneDoesNotReturn() {
	s.Blackout()
	s.diskless.RepairDisk()
	s.PowerOn(append(s.near, s.diskless)...)
}

func TestOperatorEndsTheWaitOnAWrittenOffDisk(t *testing.T) {
	withFailedDisk(t, func(s failedDisk) {
		s.blackoutFromWhichAZoneDoesNotReturn()
		s.Run(5 * time.Second)
		err := s.A.Member().Ready()
		s.Expect(err != nil && strings.Contains(err.Error(), "tso member overrule "+string(s.diskless.Address)), "the member says: %v", err)
		s.Overrule(s.diskless)
		s.ExpectServed(s.Clients[0], 2)
	})
}

func TestMajorityRestartsThoughOneOfItsDisksHadFailed(t *testing.T) {
	if knownbug.Expect(t, `tenant 2 was not served within 10 s`) {
		return
	}
	withFailedDisk(t, func(s failedDisk) {
		s.blackoutFromWhichAZoneDoesNotReturn()
		s.ExpectServed(s.Clients[0], 2)
	})
}

// An entry may be on the two lost disks and one other, so the two members that never stopped cannot stand in for the diskless one.
func TestMajorityRestartsThoughTwoOfItsDisksHadFailed(t *testing.T) {
	if knownbug.Expect(t, `tenant 2 was not served within 10 s`) {
		return
	}
	s := beforeDiskFails(t, 6)
	failed := []*sim.Machine{s.diskless, s.near[1]}
	scene.Each(failed, (*sim.Machine).HangDisk)
	s.Run(9 * time.Second)
	s.loseFarMembers()
	scene.Each(failed, (*sim.Machine).Kill)
	scene.Each(failed, (*sim.Machine).RepairDisk)
	s.PowerOn(failed...)
	s.ExpectServed(s.Clients[0], 2)
}

func TestFailoverIsInTimeThoughADiskFailsAfterAZoneIsLost(t *testing.T) {
	if knownbug.Expect(t, `tenant 2 was not served within 10 s`) {
		return
	}
	s := scene.NewStory(t, scene.WithMembers(6))
	scene.Each(s.Lagging, (*sim.Machine).PowerOff)
	s.B.HangDisk()
	s.Run(6 * time.Second)
	s.Primary(2).Kill()
	s.ExpectServed(s.Clients[0], 2)
}

func TestDisklessMemberIsRemoved(t *testing.T) {
	withFailedDisk(t, func(s failedDisk) {
		s.Perform(scene.RemoveDead(s.diskless))
		s.Expect(s.Catalog().Diskless.Member == "", "the record outlives its member")
		s.expectFailover()
	})
}

func TestDisklessMemberReportsNoChangeOfMembersAsSaved(t *testing.T) {
	s := beforeDiskFails(t, 6)
	s.diskless.HangDisk()
	s.Run(6 * time.Second)
	s.far[0].PowerOff()
	s.Run(2 * time.Second)
	s.Perform(scene.RemoveDead(s.far[0]))
	s.Run(2 * time.Second)
	unsaved := func() bool { return slices.Contains(s.Catalog().Membership.Unsaved, s.diskless.Address) }
	s.Expect(unsaved(), "a disk that saves nothing counts as having saved the change")
	s.diskless.RepairDisk()
	s.Until("the mended disk has saved the change", func() bool { return !unsaved() })
}

func TestRemovalIsRefusedIfADisklessMemberWouldHaveToSaveIt(t *testing.T) {
	s := beforeDiskFails(t, 6)
	s.diskless.HangDisk()
	s.Run(6 * time.Second)
	s.loseFarMembers()
	s.Do(5*time.Second, scene.RemoveDead(s.far[0]))
	s.Expect(s.Catalog().Membership.Has(s.far[0].Address), "a change of members took effect, though only three disks hold it")
}

// If the member were provisional, and not diskless, the second case would fail (D35).
func TestMemberThatStartsOnAFailedDiskStandsInForOneThatHearsNoServer(t *testing.T) {
	for name, fault := range map[string]func(scene.Story){
		"a primary dies":          func(s scene.Story) { s.Primary(2).Kill() },
		"the servers start again": func(s scene.Story) { startInTurn(s.Scenario, s.Servers...) },
	} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewStory(t)
			s.B.HangDisk()
			startInTurn(s.Scenario, s.Servers...)
			startInTurn(s.Scenario, s.B)
			s.Cut(s.Servers, []*sim.Machine{s.C})
			s.Run(3 * time.Second)
			s.Get(s.Clients[0], 2)
			fault(s)
			s.ExpectServed(s.Clients[0], 2)
		})
	}
}

func TestDisklessMemberVotesForAnother(t *testing.T) {
	withFailedDisk(t, func(s failedDisk) {
		s.Disturb([]*sim.Machine{s.diskless}, s.Members, sim.Noise{Loss: 1, Only: scene.RaftMessages(pb.MsgPreVote)})
		scene.Each(append(s.far[1:], s.near[0]), (*sim.Machine).PowerOff)
		s.expectFailover()
	})
}
