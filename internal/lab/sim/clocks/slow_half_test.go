package clocks

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// setBackHalfOfABareMajority leaves four members of six, two of them a minute behind. Every other clock is right.
func setBackHalfOfABareMajority(s scene.Scenario) {
	s.Leader().SetWall(-time.Minute)
	s.Followers()[0].SetWall(-time.Minute)
	s.Run(30 * time.Second)
}

func TestServersOutvoteTheSlowHalfOfABareMajority(t *testing.T) {
	s := scene.NewScenario(t, scene.WithMembers(6))
	s.LeaveBareMajority()
	setBackHalfOfABareMajority(s)
	s.ExpectRealTime()
}

func TestSlowHalfOfABareMajorityIsOutvotedThoughMostServersAreDown(t *testing.T) {
	if knownbug.Expect(t, `from real time`) {
		return
	}
	s := scene.NewScenario(t, scene.WithMembers(6))
	s.LeaveBareMajorityAndOneServer()
	setBackHalfOfABareMajority(s)
	s.ExpectRealTime()
}
