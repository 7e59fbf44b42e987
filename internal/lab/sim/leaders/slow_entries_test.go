package leaders

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// slowTenants is a number of tenants whose creation is a job for a member's shell.
const slowTenants = 5000

func TestEntryThatIsSlowForEveryMemberCostsNoElection(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
	for _, m := range s.Members {
		m.JobTime = peers.StallLimit
	}
	s.Leader().JobTime += 800 * sim.Milli
	term, began := s.Catalog().Applied.Term, s.Now()
	s.Perform(createRandom(s, slowTenants))
	s.Expect(s.Now()-began > peers.StallLimit, "the entry was applied in an event")
	s.Run(2 * time.Second)
	s.Expect(s.Catalog().Applied.Term == term, "there was an election")
}

func TestFailoverDoesNotWaitForEverySlowCommand(t *testing.T) {
	const jobTime = 300 * sim.Milli
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
	s.UntilLeasesAreShortest()
	for _, m := range s.Members {
		m.JobTime = jobTime
	}
	for range 12 {
		s.Begin(createRandom(s, slowTenants))
	}
	s.Run(50 * sim.Milli)
	s.Primary(2).PowerOff()
	began := s.Now()
	s.Get(s.Clients[0], 2)
	s.Expect(s.Now()-began < 6*jobTime, "the tenant waited %v", s.Now()-began)
}

func TestLeaderWhoseJobIsStuckIsReplacedAsQuicklyAsASilentOne(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, failover bool) {
		s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
		s.UntilLeasesAreShortest()
		leader, limit := s.Leader(), 700*sim.Milli
		leader.JobTime = time.Hour
		s.Begin(createRandom(s, slowTenants))
		s.Run(30 * sim.Milli)
		if failover {
			s.Primary(2).PowerOff()
			limit = 300 * sim.Milli
		}
		s.Run(limit)
		leads := false
		for _, m := range s.Members {
			leads = leads || m != leader && m.Member().Leading()
		}
		s.Expect(leads, "no other member leads after %v", limit)
		s.Served()
	})
}

// The entries that it has yet to apply could change the members, by whom it would count its votes.
func TestMemberThatLagsItsCommitsDoesNotCampaign(t *testing.T) {
	for place := range 3 {
		t.Run(fmt.Sprint(place), func(t *testing.T) {
			s := scene.NewScenario(t)
			leader, lagging := s.Leader(), s.Followers()[place]
			lagging.JobTime = time.Hour
			s.Perform(createRandom(s, slowTenants))
			s.Run(100 * sim.Milli)
			calls := scene.RaftMessages(pb.MsgPreVote, pb.MsgVote)
			s.Disturb([]*sim.Machine{lagging}, s.Members, sim.Noise{Lag: sim.Milli, Only: func(m *msg.Message) bool {
				s.Expect(!calls(m), "the member called for votes")
				return false
			}})
			leader.PowerOff()
			s.Run(2 * time.Second)
			s.Served()
		})
	}
}
