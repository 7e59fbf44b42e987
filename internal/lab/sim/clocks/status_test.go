package clocks

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestStatusTellsOfClocksThatTheStoreDoesNotFollow(t *testing.T) {
	s := scene.NewStory(t, scene.WithMembers(4))
	s.Run(sim.MaxLead)
	for _, wrongBy := range []time.Duration{time.Hour, 0} {
		scene.Together(s.Members[:3]).SetWall(wrongBy)
		s.Run(5 * time.Second)
		said := strings.Join(s.Leader().Member().Status(s.Leader().Perform).Problems, " ")
		s.Expect(strings.Contains(said, "Clock differs") == (wrongBy != 0), "most clocks are %v ahead, and the problems are %q", wrongBy, said)
	}
}
