package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/catalog"
)

// The original confirms changes of its view before it can register, so no grant shows the members that it has gone back.
func TestServerRestoredBeforeItRegisteredCatchesUp(t *testing.T) {
	s := newScenario(t)
	m := s.Primary(2)
	m.Kill()
	heal := s.Disturb([]*Machine{m}, s.Members, Noise{Loss: 1, Only: proposals})
	m.Start()
	s.Run(time.Second)
	restore := snapshotMemory(m.process.(*timestampServer).Server)
	s.do(move(s.group(3).ID, 2))
	s.Run(time.Second)
	restore()
	heal()
	s.until("it serves", func() bool { return m.process.(*timestampServer).Ready(m.clock()) == nil })
	s.expect(s.Catalog().Servers[m.Address].State == catalog.Live, "it is not live")
}

// The original begins rounds and completes none, so the members take the copy's renewals for late ones. No other server
// could take its place, so the store does not dismiss it.
func TestServerRestoredBeforeRoundsThatNeverCompletedIsHeard(t *testing.T) {
	s := newScenario(t, func(setup *Setup) { setup.Servers = 1 })
	m := s.Servers[0]
	heal := s.Disturb(s.Members, s.Servers, Noise{Loss: 1})
	s.Run(time.Second)
	restore := snapshotMemory(m.process.(*timestampServer).Server)
	s.Run(20 * time.Second)
	restore()
	heal()
	s.served()
}
