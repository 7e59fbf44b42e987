package leaders

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// A leader applies only what it has saved itself, so every step of a command waits for its disk.
func TestOneSlowDiskDelaysNoCommandForLongThoughItIsTheLeaders(t *testing.T) {
	for _, slow := range []time.Duration{120 * sim.Milli, 140 * sim.Milli} {
		t.Run(fmt.Sprint(slow), func(t *testing.T) {
			s := scene.NewScenario(t)
			s.Leader().SlowDisk(slow)
			s.Undisturbed(10*time.Second, 100*sim.Milli)
			s.Expect(s.Try(40*sim.Milli, scene.Create(500)), "a command still waits for the slow disk")
		})
	}
}

func TestLeaderStaysIfItsDiskIsSlowOnlyBrieflyOrAllAre(t *testing.T) {
	s := scene.NewScenario(t)
	leader := s.Leader()
	leader.SlowDisk(120 * sim.Milli)
	s.Run(3 * time.Second)
	scene.Each(s.Members, func(m *sim.Machine) { m.SlowDisk(120 * sim.Milli) })
	for range 60 {
		s.Run(time.Second)
		s.Expect(s.Leader() == leader, "the leader has changed")
	}
}

func TestMemberIsRemovedThoughTwoOthersDisksAreSomewhatSlow(t *testing.T) {
	s := scene.NewScenario(t, scene.WithMembers(6))
	followers := s.Followers()
	scene.Each(followers[:2], func(m *sim.Machine) { m.SlowDisk(120 * sim.Milli) })
	s.Run(10 * time.Second)
	s.Expect(s.Try(5*time.Second, scene.RemoveMember(followers[2])), "the member was not removed")
}
