package leaders

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// withSlowFollower slows one disk of four. Once any other member is dead, every majority needs that disk.
func withSlowFollower(t *testing.T, sync time.Duration) (s scene.Scenario, quick []*sim.Machine) {
	s = scene.NewScenario(t, scene.WithLease(scene.Adaptive))
	followers := s.Followers()
	followers[0].SlowDisk(sync)
	s.Run(5 * time.Second)
	return s, followers[1:]
}

func TestLeaderIsElectedThoughOneVoteIsSlowToSave(t *testing.T) {
	for failure, fail := range map[string]func(s scene.Scenario, quick []*sim.Machine){
		"the leader dies": func(s scene.Scenario, _ []*sim.Machine) { s.Leader().Kill() },
		"a member dies and another restarts": func(s scene.Scenario, quick []*sim.Machine) {
			quick[0].Kill()
			s.Run(2 * time.Second)
			quick[1].Kill()
			quick[1].Start()
		},
	} {
		t.Run(failure, func(t *testing.T) {
			s, quick := withSlowFollower(t, 1100*sim.Milli)
			term := s.Catalog().Applied.Term
			fail(s, quick)
			s.Until("a new leader has committed an entry", func() bool { return s.Catalog().Applied.Term > term })
		})
	}
}

func TestFailoverIsInTimeThoughItNeedsAnElectionAndOneSlowDisk(t *testing.T) {
	for wait := time.Duration(0); wait < 2*time.Second; wait += 250 * sim.Milli { // Each is another moment of a save.
		t.Run(wait.String(), func(t *testing.T) {
			s, _ := withSlowFollower(t, 1900*sim.Milli)
			s.Run(wait)
			s.Primary(2).Kill()
			s.Leader().Kill()
			s.Get(s.Clients[0], 2)
		})
	}
}

func TestTimestampsStayNearRealTimeThoughAnElectionNeedsOneSlowDisk(t *testing.T) {
	s, _ := withSlowFollower(t, 1900*sim.Milli)
	s.Run(sim.MaxLead)
	s.Leader().Kill()
	for range 15 {
		s.Run(time.Second)
		call := s.Get(s.Clients[0], 2)
		lag := s.Now() - call.Time().Sub(sim.Origin)
		s.Expect(lag < time.Second, "a timestamp is %v behind real time", lag)
	}
}

// One member of four is dead, so every majority needs the one that stalls. It is never in reach for two seconds on end.
func TestRestartBeginsThoughAMemberKeepsStalling(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
	followers := s.Followers()
	dead, stalling, restarted := followers[0], followers[1], followers[2]
	dead.Kill()
	var stall func()
	stall = func() {
		stalling.Pause()
		s.After(600*sim.Milli, stalling.Resume)
		s.After(1800*sim.Milli, stall)
	}
	stall()
	s.Run(3 * time.Second)
	restarted.Kill()
	restarted.Start()
	s.Run(300 * sim.Milli)
	s.Get(s.Clients[0], 2)
}
