package leaders

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestLeaderOutsideTheReachableMajorityIsCutOffFromPartOfIt(t *testing.T) {
	s := scene.NewScenario(t)
	leader, follower := s.Leader(), s.Follower()
	s.Cut([]*sim.Machine{leader}, append(slices.Concat(s.Servers, s.Clients), follower))
	scene.Each(s.Servers, (*sim.Machine).Kill) // Their new incarnations need a grant from the follower.
	scene.Each(s.Servers, (*sim.Machine).Start)
	s.Served()
}

func TestFirewallStopsOneKindOfMessageBetweenTheLeaderAndOneMember(t *testing.T) {
	for name, only := range map[string]func(*msg.Message) bool{"connections": sim.Connections, "datagrams": sim.Datagrams} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t)
			leader := s.Leader()
			s.DisturbBoth([]*sim.Machine{leader}, []*sim.Machine{s.Follower()}, sim.Noise{Loss: 1, Only: only})
			s.Cut([]*sim.Machine{leader}, slices.Concat(s.Servers, s.Clients))
			scene.Each(s.Servers, (*sim.Machine).Kill)
			scene.Each(s.Servers, (*sim.Machine).Start)
			s.Served()
		})
	}
}

func TestLeaderThatLosesMostMessagesMakesWay(t *testing.T) {
	s := scene.NewScenario(t)
	leader := s.Leader()
	s.AddNoise(leader, sim.Noise{Loss: 0.5})
	s.Run(3 * time.Second)
	s.Expect(!leader.Member().Leading(), "it still leads")
	s.Primary(1).PowerOff()
	s.Served()
}

func TestDetourAvoidsAMemberWhoseConnectionsAreStuck(t *testing.T) {
	s := scene.NewScenario(t, scene.WithMembers(6))
	leader := s.Leader()
	followers := s.Followers()
	s.AddNoise(followers[0], sim.Noise{Loss: 1, Only: sim.Connections})
	s.Cut([]*sim.Machine{leader}, followers[1:2])
	s.Run(time.Second)
	s.Perform(scene.Move(2, 1))
	moved := s.Catalog().Changed
	s.Until("the member that is cut off has followed", func() bool { return followers[1].Member().Catalog().Changed == moved })
}

// Each direction between two members is a connection of its own. With nothing in the log to
// acknowledge, a follower whose own has failed still seems to have a working leader.
func TestServerRegistersThoughItsUpstreamCannotReachTheLeader(t *testing.T) {
	s := scene.NewScenario(t)
	for _, m := range s.Servers {
		m.Terminate()
	}
	s.Run(5 * time.Second)
	s.Disturb([]*sim.Machine{s.Follower()}, []*sim.Machine{s.Leader()}, sim.Noise{Loss: 1, Only: sim.Connections})
	server := s.Servers[0]
	heal := s.Cut([]*sim.Machine{server}, s.Others(s.Follower())) // So that it takes that one as its source.
	server.Start()
	s.Run(time.Second)
	heal()
	s.Served()
}

func TestLeaderWhoseDiskHangsGivesWayThoughItsSuccessorCannotStand(t *testing.T) {
	s := scene.NewScenario(t, scene.WithMembers(6))
	leader, successor := s.Leader(), s.Follower()
	leader.HangDisk()
	s.Begin(scene.Move(2, 1))
	s.Run(10 * sim.Milli) // All the followers have the entry, so the first is as good a successor as any.
	s.Disturb([]*sim.Machine{successor}, s.Members, sim.Noise{Loss: 1, Only: sim.Connections})
	s.Disturb(s.Servers, s.Members, sim.Noise{Loss: 1, Only: scene.Proposals}) // No later entry shows it up.
	s.Until("another leads", func() bool { return !leader.Member().Leading() })
	s.HealNetwork()
	s.Served()
}

// Seed 76018053 at f8d728e: one lost message cost a read 500 ms and a refusal, and the client then tried dead members.
func TestReadSurvivesALostMessage(t *testing.T) {
	s := scene.NewScenario(t, func(setup *sim.Setup) { setup.StreamsOnly = true })
	follower, asker := s.Follower(), s.NewClient()
	asker.StoreFlag = []ids.Address{follower.Address}
	asker.Kill()
	asker.Start()
	s.After(20*sim.Milli, s.Disturb([]*sim.Machine{follower}, s.Members, sim.Noise{Loss: 1}))
	call := asker.Call(99, 1, sim.RecoveryLimit)
	s.Until("the call ends", func() bool { return call.Ended })
	s.Expect(call.Outcome == history.Unknown && call.Wait() < 200*sim.Milli, "the first read did not succeed: %v", call.Call)
}

// Two members of six return from a long absence just as a third dies. The leader's snapshots are lost, though any other
// member's would arrive. In the control the leader dies too, which leaves a bare majority.
func TestLeaderWhoseSnapshotsNeverArriveIsReplaced(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, fault bool) {
		s := scene.NewScenario(t, scene.WithMembers(6))
		scene.Each(s.Clients, (*sim.Machine).Kill)
		leader, followers := s.Leader(), s.Followers()
		heal := s.Disturb(s.Members, followers[:2], sim.Noise{Loss: 1})
		for compacted := s.Catalog().Applied.Revision + 500; s.Catalog().Applied.Revision < compacted; {
			s.Run(time.Second)
		}
		s.Disturb([]*sim.Machine{leader}, s.Members, sim.Noise{Loss: 1, Only: snapshots})
		followers[2].Kill()
		s.Primary(2).Kill()
		if !fault {
			leader.Kill()
		}
		heal()
		s.Get(s.NewClient(), 2)
	})
}
