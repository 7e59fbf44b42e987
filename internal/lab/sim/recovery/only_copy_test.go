package recovery

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// In these stories the members that went back have held an election since, so their logs have the latest term.

// loseAnAdvance confirms an advance of tenant 2, cuts all power, and restarts the store from some members' earlier disks. No
// other machine runs.
func loseAnAdvance(s scene.Story, members []*sim.Machine) {
	old := scene.Together(members)
	disks := old.Backup()
	s.Confirmed(s.Advance(2, time.Hour))
	s.Run(2 * time.Second)
	scene.Each(slices.Concat(s.Members, s.Servers, s.Clients[1:]), (*sim.Machine).PowerOff)
	old.SwapDisk(disks)
	clear(s.Judge.Terms)
	clear(s.Judge.Checksums)
	clear(s.Judge.Wanted)
	old.Start()
	s.Until("the store restarts", func() bool { return members[0].Member().Serving() })
}

func diskHasTheAdvance(m *sim.Machine) bool {
	image, _, err := raftlog.Decode(m.Backup())
	assert.NoError(err)
	return assert.Must(store.BackupOf(image)).Offsets[2] > 0
}

func TestHaltedStoreOverwritesNoLogThatHasTheLostCommand(t *testing.T) {
	inFourAndSix(t, func(s scene.Story) {
		good := s.Members[0]
		loseAnAdvance(s, s.Members[1:])
		s.Expect(diskHasTheAdvance(good), "the premise is false: %v never saved the advance", good)
		scene.Each(s.Servers, (*sim.Machine).Start)
		expectHalted(s, proved)
		good.Start()
		expectHalted(s, proved)
		s.Expect(diskHasTheAdvance(good), "the only log with the advance has been overwritten")
	})
}

func TestMemberWithTheOnlyCopyOfACommandHaltsTheStoreUntilItIsOverruled(t *testing.T) {
	inFourAndSix(t, func(s scene.Story) {
		good := s.Members[len(s.Members)-1]
		loseAnAdvance(s, s.Members[:len(s.Members)-1])
		good.Start()
		s.Run(time.Second)
		expectHalted(s, proved)
		s.Expect(diskHasTheAdvance(good), "the only log with the advance has been overwritten")
		acceptLoss(s.Scenario)
		s.Judge.Lineage.Overruled = []*sim.Machine{good}
		for _, m := range s.Members {
			s.Until("every member serves", func() bool { return m.Member().Serving() })
		}
	})
}

// The member never stops, so it does not join. The leader has compacted its log, and sends it a snapshot.
func TestMemberWhoseAdvanceASnapshotReplacesHaltsTheStore(t *testing.T) {
	s := scene.NewStory(t, func(s *sim.Setup) { s.CompactBytes = 1024 })
	old := scene.Together(s.Members[1:])
	good, disks := s.Members[0], old.Backup()
	s.Confirmed(s.Advance(2, time.Hour))
	s.Run(time.Second)
	heal := s.CutOff(good)
	scene.Each(s.Others(good, s.Clients[0]), (*sim.Machine).PowerOff)
	s.Run(time.Second)
	old.SwapDisk(disks)
	clear(s.Judge.Terms)
	clear(s.Judge.Checksums)
	clear(s.Judge.Wanted)
	old.Start()
	s.Until("the store restarts", func() bool { return old[0].Member().Serving() })
	for range 2000 {
		s.Perform(catalog.Operation{Kind: catalog.Pause})
	}
	s.AddNoise(good, sim.Noise{Loss: 1, Only: func(m *msg.Message) bool { return m != nil && (m.Join != nil || m.Detour != nil) }})
	// The heartbeats of a majority would tell it to leave Raft. Without the leader's own, that would send it nothing.
	followers := sim.Where(old, func(m *sim.Machine) bool { return !m.Member().Leading() })
	s.After(2*time.Second, s.Disturb(followers, []*sim.Machine{good}, sim.Noise{Loss: 1}))
	heal()
	s.Run(3 * time.Second)
	expectHalted(s, proved)
}

func TestHaltedStoreStaysHaltedWhenItsMembersStartAgain(t *testing.T) {
	inFourAndSix(t, func(s scene.Story) {
		loseAnAdvance(s, s.Members)
		scene.Each(s.Servers, (*sim.Machine).Start)
		expectHalted(s, proved)
		era := s.A.Member().Catalog().Era
		scene.Each(s.Members, (*sim.Machine).Kill)
		scene.Each(s.Members, (*sim.Machine).Start)
		expectHalted(s, proved)
		s.Expect(s.A.Member().Catalog().Era <= era, "the store has restarted beside its witnesses")
	})
}

// Servers without files use the store for far more entries than its trail holds.
func TestLateWitnessOfALostCommandHaltsTheStore(t *testing.T) {
	for name, meanwhile := range map[string]func(scene.Story){
		"no command since": func(scene.Story) {},
		"a later command":  func(s scene.Story) { s.Perform(catalog.Operation{Kind: catalog.Pause}) },
	} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewStory(t, withFiles)
			restore := snapshotAll(s, s.Members)
			s.Confirmed(scene.Create(99))
			s.Run(2 * time.Second)
			scene.Each(s.Servers, (*sim.Machine).PowerOff)
			s.Run(sim.MaxLead)
			restore()
			scene.Each(s.Servers[1:], (*sim.Machine).LoseFile)
			scene.Each(s.Servers[1:], (*sim.Machine).Start)
			s.Run(3 * time.Minute)
			meanwhile(s)
			s.Servers[0].Start()
			s.Run(time.Second)
			expectHalted(s, proved)
		})
	}
}

// A member saves a commit index only with its next entry, so the old disks do not say that the command was committed.
func TestOldDisksThatEndWithTheLastCommandNeedNoOperator(t *testing.T) {
	s := scene.NewStory(t, withFiles)
	all := scene.Together(s.Members)
	s.Perform(catalog.Operation{Kind: catalog.Pause})
	disks := all.Backup()
	s.Run(10 * time.Second)
	before := s.Get(s.Clients[0], 2)
	s.Blackout()
	all.SwapDisk(disks)
	s.PowerOn(s.Members...)
	s.ExpectStillAbove(before, s.Clients[0])
}

// The member's new process must object before the others have elected a leader.
func TestStoreThatAMembersLogHasHaltedServesNothingWhenAllStartAgain(t *testing.T) {
	inFourAndSix(t, func(s scene.Story) {
		good := s.Members[len(s.Members)-1]
		loseAnAdvance(s, s.Members[:len(s.Members)-1])
		good.Start()
		for range 5 {
			s.Run(time.Second)
			expectHalted(s, proved)
			scene.Each(s.Members, (*sim.Machine).Kill)
			good.Start()
			s.Run(time.Second)
			scene.Each(s.Members[:len(s.Members)-1], (*sim.Machine).Start)
			served := s.Await(sim.RecoveryLimit, func() bool { return s.Members[0].Member().Serving() })
			s.Expect(!served, "the store serves again")
		}
	})
}
