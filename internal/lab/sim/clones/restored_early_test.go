package clones

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// The original confirms changes of its view before it can register, so no grant shows the members that it has gone back.
func TestServerRestoredBeforeItRegisteredCatchesUp(t *testing.T) {
	s := scene.NewScenario(t)
	m := s.Primary(2)
	m.Kill()
	heal := s.Disturb([]*sim.Machine{m}, s.Members, sim.Noise{Loss: 1, Only: scene.Proposals})
	m.Start()
	s.Run(time.Second)
	restore := sim.SnapshotMemory(m.Process.(*sim.TimestampServer).Server)
	s.Perform(scene.Move(s.Group(3).ID, 2))
	s.Run(time.Second)
	restore()
	heal()
	s.Until("it serves", func() bool { return m.Process.(*sim.TimestampServer).Ready(m.Clock()) == nil })
	s.Expect(s.Catalog().Servers[m.Address].State == view.Live, "it is not live")
}

// The original begins rounds and completes none, so the members take the copy's renewals for late ones. No other server
// could take its place, so the store does not dismiss it.
func TestServerRestoredBeforeRoundsThatNeverCompletedIsHeard(t *testing.T) {
	s := scene.NewScenario(t, func(setup *sim.Setup) { setup.Servers = 1 })
	m := s.Servers[0]
	heal := s.Disturb(s.Members, s.Servers, sim.Noise{Loss: 1})
	s.Run(time.Second)
	restore := sim.SnapshotMemory(m.Process.(*sim.TimestampServer).Server)
	s.Run(20 * time.Second)
	restore()
	heal()
	s.Served()
}
