package clones

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// In each story here, a member's memory is recorded while it saves a catalog that another has sent. The original goes on to
// apply entries to that catalog. The copy must end the save with the catalog as it was, and apply each entry once.

// Each way leaves a member without so much of the log that it is about to be sent a whole catalog.
var waysToFallBehind = map[string]func(s scene.Scenario, m *sim.Machine){
	"a snapshot from the leader": func(s scene.Scenario, m *sim.Machine) {
		defer s.Disturb(s.Members, []*sim.Machine{m}, sim.Noise{Loss: 1, Only: consensus})()
		for tenant := range ids.TenantID(400) { // More entries than the leader keeps behind its snapshot.
			s.Perform(scene.Creation(300 + tenant))
		}
	},
	"the log that it joins with": func(_ scene.Scenario, m *sim.Machine) {
		m.SwapDisk(nil)
		m.Start()
	},
}

// restoreIntoSave restores a follower to the moment at which it was saving a catalog, and lets that save end.
func restoreIntoSave(s scene.Scenario, fallBehind func(scene.Scenario, *sim.Machine)) (restored *sim.Machine) {
	m := s.Follower()
	fallBehind(s, m)
	s.Until("the member saves another's catalog", func() bool { return m.Drive.Saving != nil && m.Drive.Saving.Last.Revision > m.Drive.Last.Revision+1 })
	snapshot := m.Snapshot()
	s.Perform(scene.Creation(100))
	s.Until("the original has the command", func() bool { return m.Member().Catalog().GroupOf(100) != nil })

	heal := s.AddNoise(m, sim.Noise{Loss: 1})
	snapshot.Restore(true)
	s.Until("the copy has saved the catalog", func() bool { return m.Drive.Saving == nil })
	heal()
	return m
}

func TestMemberRestoredIntoASaveAppliesEachEntryOnce(t *testing.T) {
	t.Parallel()
	for name, fallBehind := range waysToFallBehind {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t)
			m := restoreIntoSave(s, fallBehind)
			s.Expect(m.Member().Catalog().GroupOf(100) == nil, "the copy has a command that only its original was sent")
			s.Recovers(100)
		})
	}
}

func TestMemberRestoredIntoASaveHelpsToRestartTheStore(t *testing.T) {
	t.Parallel()
	for name, fallBehind := range waysToFallBehind {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t)
			m := restoreIntoSave(s, fallBehind)
			others := sim.Where(s.Members, func(other *sim.Machine) bool { return other != m })
			s.Run(50 * sim.Milli)
			scene.Each(others, (*sim.Machine).Kill)
			scene.Each(others[1:], (*sim.Machine).Start)
			s.Run(time.Second)
			s.Recovers(100)
		})
	}
}
