package clocks

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// No member remembers the time from before, and the servers' clocks stay slow. The jump back is then like a wrong one, but for the log.
func TestMembersThatStartedUnderLongSlowClocksFollowThemBackAndNoFurther(t *testing.T) {
	for name, wall := range map[string]time.Duration{"the clocks are put right": 0, "they jump ahead": time.Hour} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewStory(t)
			s.Run(sim.MaxLead)
			scene.Each(everyMachine(s), func(m *sim.Machine) { m.SetWall(-time.Hour) })
			for _, m := range s.Members {
				m.Kill()
				m.Start()
				s.Run(10 * time.Second)
			}
			scene.Each(s.Members, func(m *sim.Machine) { m.SetWall(wall) })
			s.Run(3 * time.Second)
			lag := s.Now() - s.Get(s.Clients[0], 2).Time().Sub(sim.Origin)
			s.Expect(lag > -sim.MaxLead && (lag < time.Second || wall != 0), "a timestamp is %v behind real time", lag)
		})
	}
}
