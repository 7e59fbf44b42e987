package recovery

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store/storage"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// doubted is what a member says while a restart waits on copies.
const doubted = "are copies"

// startOnCopies starts members that can tell that their directories are copies, and lets them hear each other.
func startOnCopies(s scene.Story, members ...*sim.Machine) {
	for _, m := range members {
		m.Start()
		m.Member().NoteCopiedDisk()
	}
	s.Run(200 * sim.Milli)
}

// oneFreshDisk is a blackout after which only one member's disk has an advance, and no server has its file.
type oneFreshDisk struct {
	scene.Story
	fresh  *sim.Machine
	old    scene.Together
	before stamp.Timestamp
}

func leaveOneFreshDisk(s scene.Story) oneFreshDisk {
	story := oneFreshDisk{Story: s, fresh: s.Members[0], old: s.Members[1:]}
	disks := story.old.Backup()
	s.Confirmed(s.Advance(2, time.Hour))
	s.Run(time.Second)
	story.before = s.Get(s.Clients[0], 2)
	s.Blackout()
	story.old.SwapDisk(disks)
	scene.Each(s.Servers, (*sim.Machine).LoseFile)
	s.PowerOn()
	return story
}

func TestRepeatedOverrulingOfAFreshCopyUndoesNoAdvance(t *testing.T) {
	for name, repeat := range map[string]func(oneFreshDisk){
		"once the others have started": func(s oneFreshDisk) {
			startOnCopies(s.Story, s.old...)
			s.Overrule(s.fresh)
		},
		"before they have heard it": func(s oneFreshDisk) {
			heal := s.CutOff(s.fresh)
			startOnCopies(s.Story, s.old[1:]...)
			s.Overrule(s.fresh)
			heal()
		},
		"after every member has restarted": func(s oneFreshDisk) {
			scene.Each(s.Members, (*sim.Machine).Kill)
			startOnCopies(s.Story, s.Members...)
			s.Overrule(s.fresh)
			s.Run(100 * sim.Milli)
			s.Overrule(s.fresh)
		},
		"just before it dies": func(s oneFreshDisk) {
			startOnCopies(s.Story, s.old[1:]...)
			s.Overrule(s.fresh)
			s.fresh.Kill()
			expectHalted(s.Story, doubted)
			s.Overrule(s.fresh)
			expectHalted(s.Story, doubted)
			startOnCopies(s.Story, s.fresh)
		},
		"once it passes for an original": func(s oneFreshDisk) {
			s.fresh.Kill()
			s.fresh.Start()
			startOnCopies(s.Story, s.old[1:]...)
			s.Overrule(s.fresh)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inFourAndSix(t, func(story scene.Story) {
				s := leaveOneFreshDisk(story)
				startOnCopies(story, s.fresh, s.old[0])
				s.Overrule(s.fresh)
				s.Run(time.Second)
				repeat(s)
				s.Run(3 * time.Second)
				s.Overrule(s.old[1]) // The status may still name it.
				s.ExpectStillAbove(s.before, s.Clients[0])
			})
		})
	}
}

func TestOverrulingMakesNoMemberOnACopyGiveUpAnAdvance(t *testing.T) {
	inFourAndSix(t, func(s scene.Story) {
		fresh := s.Members[0]
		loseAnAdvance(s, s.Members[1:])
		s.Overrule(fresh) // Nobody has heard it yet.
		startOnCopies(s, fresh)
		s.Overrule(fresh)
		s.Run(time.Second)
		expectHalted(s, proved)
		s.Expect(diskHasTheAdvance(fresh), "the only log with the advance has been overwritten")

		fresh.Kill() // As docs/recovery.md says, to accept the loss.
		fresh.SwapDisk(nil)
		fresh.Start()
		s.Run(time.Second)
		acceptLoss(s.Scenario)
		s.Until("the member serves", func() bool { return fresh.Member().Serving() })
	})
}

func TestOverrulingThatComesOnceTheStoreServesSilencesNoMemberLater(t *testing.T) {
	inFourAndSix(t, func(s scene.Story) {
		good, old := s.Members[0], scene.Together(s.Members[1:])
		s.Overrule(good)
		disks := old.Backup()
		s.Confirmed(s.Advance(2, time.Hour))
		s.Run(time.Second)
		heal := s.CutOff(good)
		scene.Each(s.Others(good, s.Clients[0]), (*sim.Machine).PowerOff)
		s.Run(100 * sim.Milli) // No server's mark is still on its way to tell of the advance.
		old.SwapDisk(disks)
		clear(s.Judge.Terms)
		clear(s.Judge.Checksums)
		clear(s.Judge.Wanted)
		old.Start()
		s.Until("the store restarts", func() bool { return old[0].Member().Serving() })
		heal()
		s.Run(3 * time.Second)
		s.Expect(diskHasTheAdvance(good), "the only log with the advance has been overwritten")
		s.Expect(!old[0].Member().Serving(), "the store serves without the advance")
	})
}

// The servers' files are as old as the copies, so only the original's last entry shows that the store went on.
func TestOriginalsUnappliedEntryCastsDoubtOnCopies(t *testing.T) {
	for _, members := range []int{4, 6} {
		t.Run(fmt.Sprint(members), func(t *testing.T) {
			s := scene.NewStory(t, withFiles, scene.WithMembers(members))
			s.Run(sim.MaxLead)
			scene.Each(s.Servers, (*sim.Machine).HangFile)
			original, copied := s.Followers()[0], scene.Together(s.Followers()[1:s.Majority()])
			s.Until("the members' logs are alike, and all applied", func() bool {
				return !slices.ContainsFunc(s.Members, func(m *sim.Machine) bool { return lastSaved(m) != s.Catalog().Applied })
			})
			disks, end := copied.Backup(), lastSaved(original)
			s.Until("the original saves an entry", func() bool { return lastSaved(original) != end })
			original.PowerOff()
			s.Confirmed(s.Advance(2, time.Hour))
			s.Blackout()
			copied.SwapDisk(disks)
			original.Start()
			s.Expect(!end.Before(original.Member().Catalog().Applied), "the premise is false: the original has applied its entry")
			startOnCopies(s, copied...)
			s.PowerOn()
			expectHalted(s, doubted)
		})
	}
}

func lastSaved(m *sim.Machine) ids.Position {
	image, _, err := raftlog.Decode(m.Backup())
	assert.NoError(err)
	return storage.LastOf(image)
}

// To the four members that are up, and to every server that was running, this looks just like two members that were moved while the store ran.
func TestCopiesUndoNoAdvanceBesideTwoMembersThatWereCutOffWithEveryServer(t *testing.T) {
	s := scene.NewStory(t, scene.WithMembers(6), func(setup *sim.Setup) { setup.Files = true })
	copied, stayed, lost := scene.Together(s.Members[:2]), s.Members[2:4], s.Members[4:]
	disks := copied.Backup()
	spare := s.Servers[0]
	spare.PowerOff()
	s.Run(15 * time.Second)
	heal := s.Cut(slices.Concat(stayed, s.Servers[1:]), slices.Concat(copied, lost, s.Servers[:1]))
	spare.Start()
	s.Run(5 * time.Second)
	s.Confirmed(s.Advance(2, time.Hour))
	before := s.Get(s.Clients[0], 2)
	scene.Each(slices.Concat(copied, lost, []*sim.Machine{spare}), (*sim.Machine).PowerOff)
	copied.SwapDisk(disks)
	heal()
	startOnCopies(s, copied...)
	expectHalted(s, doubted)
	scene.Each(lost, (*sim.Machine).Start)
	s.ExpectStillAbove(before, s.Clients[0])
}
