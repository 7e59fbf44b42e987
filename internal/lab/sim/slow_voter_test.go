package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// withSlowFollower slows one disk of four. Once any other member is dead, every majority needs that disk.
func withSlowFollower(t *testing.T, sync time.Duration) (s scenario, quick []*Machine) {
	s = newScenario(t, withLease(adaptive))
	followers := s.followers()
	followers[0].SlowDisk(sync)
	s.Run(5 * time.Second)
	return s, followers[1:]
}

func TestLeaderIsElectedThoughOneVoteIsSlowToSave(t *testing.T) {
	for failure, fail := range map[string]func(s scenario, quick []*Machine){
		"the leader dies": func(s scenario, _ []*Machine) { s.Leader().Kill() },
		"a member dies and another restarts": func(s scenario, quick []*Machine) {
			quick[0].Kill()
			s.Run(2 * time.Second)
			quick[1].Kill()
			quick[1].Start()
		},
	} {
		t.Run(failure, func(t *testing.T) {
			s, quick := withSlowFollower(t, 1100*ms)
			term := s.Catalog().Applied.Term
			fail(s, quick)
			s.until("a new leader has committed an entry", func() bool { return s.Catalog().Applied.Term > term })
		})
	}
}

// An election and a failover take about ten syncs in a row.
func TestFailoverIsInTimeThoughItNeedsAnElectionAndOneSlowDisk(t *testing.T) {
	if knownbug.Expect(t, `not served`) {
		return
	}
	s, _ := withSlowFollower(t, 1900*ms)
	s.Primary(2).Kill()
	s.Leader().Kill()
	s.get(s.Clients[0], 2)
}

func TestTimestampsStayNearRealTimeThoughAnElectionNeedsOneSlowDisk(t *testing.T) {
	if knownbug.Expect(t, `behind real time`) {
		return
	}
	s, _ := withSlowFollower(t, 1900*ms)
	s.Run(maxLead)
	s.Leader().Kill()
	for range 15 {
		s.Run(time.Second)
		call := s.get(s.Clients[0], 2)
		lag := s.now - call.Time().Sub(origin)
		s.expect(lag < time.Second, "a timestamp is %v behind real time", lag)
	}
}

// One member of four is dead, so every majority needs the one that stalls. It is never in reach for two seconds on end.
func TestRestartBeginsThoughAMemberKeepsStalling(t *testing.T) {
	s := newScenario(t, withLease(adaptive))
	followers := s.followers()
	dead, stalling, restarted := followers[0], followers[1], followers[2]
	dead.Kill()
	var stall func()
	stall = func() {
		stalling.Pause()
		s.After(600*ms, stalling.Resume)
		s.After(1800*ms, stall)
	}
	stall()
	s.Run(3 * time.Second)
	restarted.Kill()
	restarted.Start()
	s.Run(300 * ms)
	s.get(s.Clients[0], 2)
}
