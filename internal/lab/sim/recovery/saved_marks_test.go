package recovery

import (
	"testing"
	"time"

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
