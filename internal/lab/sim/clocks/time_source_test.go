package clocks

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestOneSecondOfAWrongTimeSourceLeavesNoTenantAhead(t *testing.T) {
	if knownbug.Expect(t, `ahead of real time`) {
		return
	}
	s := scene.NewStory(t, scene.WithMembers(6))
	s.Run(sim.MaxLead)
	wrong := scene.Together(s.Members[:4])
	wrong.SetWall(365 * 24 * time.Hour)
	s.Run(time.Second)
	s.Get(s.Clients[0], 2)
	wrong.SetWall(0)
	s.Run(time.Minute)
	lead := s.Get(s.Clients[0], 2).Time().Sub(sim.Origin) - s.Now()
	s.Expect(lead < sim.MaxLead, "a minute later a timestamp is %v ahead of real time", lead)
}
