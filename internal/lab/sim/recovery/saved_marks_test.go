package recovery

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestOldDisksUndoNoAdvanceThoughPowerFailsJustAsItIsConfirmed(t *testing.T) {
	inFourAndSix(t, func(s scene.Story) {
		s.Run(sim.MaxLead)
		members, servers := scene.Together(s.Members), scene.Together(s.Servers)
		disks := members.Backup()
		s.Perform(s.Advance(2, time.Hour))
		servers.PowerOff()
		members.PowerOff()
		members.SwapDisk(disks)
		servers.Start()
		members.Start()
		expectHalted(s, proved)
	})
}

func TestAdvanceIsConfirmedThoughEveryServersDiskHangs(t *testing.T) {
	s := scene.NewStory(t, withFiles)
	scene.Each(s.Servers, (*sim.Machine).HangFile)
	s.Expect(s.Confirmed(s.Advance(2, time.Hour)), "the advance was not confirmed")
}

func TestOverlappingAdvancesOfOneTenantDoNotStarveEachOther(t *testing.T) {
	s := scene.NewStory(t, withFiles)
	scene.Each(s.Servers, (*sim.Machine).HangFile) // So that each overlaps the next.
	confirmed := 0
	for i := range 30 {
		s.Submit(s.Advance(2, time.Duration(i+1)*time.Minute), func(o catalog.Outcome) {
			if o.Err == nil {
				confirmed++
			}
		})
		s.Run(100 * sim.Milli)
	}
	s.Expect(confirmed >= 15, "only %d of 30 advances were confirmed within 3 s", confirmed)
}
