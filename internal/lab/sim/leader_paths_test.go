package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
)

func TestLeaderOutsideTheReachableMajorityIsCutOffFromPartOfIt(t *testing.T) {
	s := newScenario(t)
	leader, follower := s.Leader(), s.follower()
	s.Cut([]*Machine{leader}, append(slices.Concat(s.Servers, s.Clients), follower))
	each(s.Servers, (*Machine).Kill) // Their new incarnations need a grant from the follower.
	each(s.Servers, (*Machine).Start)
	s.served()
}

func TestFirewallStopsOneKindOfMessageBetweenTheLeaderAndOneMember(t *testing.T) {
	for name, only := range map[string]func(*msg.Message) bool{"connections": connections, "datagrams": datagrams} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			leader := s.Leader()
			s.disturbBoth([]*Machine{leader}, []*Machine{s.follower()}, Noise{Loss: 1, Only: only})
			s.Cut([]*Machine{leader}, slices.Concat(s.Servers, s.Clients))
			each(s.Servers, (*Machine).Kill)
			each(s.Servers, (*Machine).Start)
			s.served()
		})
	}
}

func TestLeaderThatLosesMostMessagesMakesWay(t *testing.T) {
	s := newScenario(t)
	leader := s.Leader()
	s.disturb(leader, Noise{Loss: 0.5})
	s.Run(3 * time.Second)
	s.expect(!leader.member().Leading(), "it still leads")
	s.Primary(1).PowerOff()
	s.served()
}

func TestDetourAvoidsAMemberWhoseConnectionsAreStuck(t *testing.T) {
	s := newScenario(t, withMembers(6))
	leader := s.Leader()
	followers := s.followers()
	s.disturb(followers[0], Noise{Loss: 1, Only: connections})
	s.Cut([]*Machine{leader}, followers[1:2])
	s.Run(time.Second)
	s.do(move(2, 1))
	moved := s.Catalog().Changed
	s.until("the member that is cut off has followed", func() bool { return followers[1].member().Catalog().Changed == moved })
}

// Each direction between two members is a connection of its own. With nothing in the log to
// acknowledge, a follower whose own has failed still seems to have a working leader.
func TestServerRegistersThoughItsUpstreamCannotReachTheLeader(t *testing.T) {
	s := newScenario(t)
	for _, m := range s.Servers {
		m.Terminate()
	}
	s.Run(5 * time.Second)
	s.Disturb([]*Machine{s.follower()}, []*Machine{s.Leader()}, Noise{Loss: 1, Only: connections})
	server := s.Servers[0]
	heal := s.Cut([]*Machine{server}, s.Others(s.follower())) // So that it takes that one as its source.
	server.Start()
	s.Run(time.Second)
	heal()
	s.served()
}

func TestLeaderWhoseDiskHangsGivesWayThoughItsSuccessorCannotStand(t *testing.T) {
	s := newScenario(t, withMembers(6))
	leader, successor := s.Leader(), s.follower()
	leader.HangDisk()
	s.begin(move(2, 1))
	s.Run(10 * ms) // All the followers have the entry, so the first is as good a successor as any.
	s.Disturb([]*Machine{successor}, s.Members, Noise{Loss: 1, Only: connections})
	s.Disturb(s.Servers, s.Members, Noise{Loss: 1, Only: proposals}) // No later entry shows it up.
	s.until("another leads", func() bool { return !leader.member().Leading() })
	s.HealNetwork()
	s.served()
}

// Seed 76018053 at f8d728e: one lost message cost a read 500 ms and a refusal, and the client then tried dead members.
func TestReadSurvivesALostMessage(t *testing.T) {
	s := newScenario(t, func(setup *Setup) { setup.StreamsOnly = true })
	follower, asker := s.follower(), s.NewClient()
	asker.storeFlag = []ids.Address{follower.Address}
	asker.Kill()
	asker.Start()
	s.After(20*ms, s.Disturb([]*Machine{follower}, s.Members, Noise{Loss: 1}))
	call := asker.Call(99, 1, recoveryLimit)
	s.until("the call ends", func() bool { return call.Ended })
	s.expect(call.Outcome == history.Unknown && call.Wait() < 200*ms, "the first read did not succeed: %v", call.Call)
}

func (s story) serveAfterALostEra(keepsRunning bool) {
	s.blackout()
	disk := s.pair.Backup()
	each(s.machines, func(m *Machine) { m.SetWall(time.Minute) })
	s.powerOn(s.pair.and(s.a)...)
	s.Run(5 * time.Second)
	survivor := s.Primary(2)
	heal := s.cutOff(survivor)
	each(append(where(s.Servers, func(m *Machine) bool { return m != survivor || !keepsRunning }), s.pair.and(s.a)...), (*Machine).PowerOff)
	s.Run(time.Second)
	each(s.machines, func(m *Machine) { m.SetWall(0) })
	s.pair.SwapDisk(disk)
	each(s.pair.and(s.c), (*Machine).Start)
	s.unjudged(10*time.Second, nil) // The judge would take the lost era for the real one.
	s.a.Start()
	s.unjudged(10*time.Second, nil)
	heal()
	survivor.Start()

	call := s.Clients[0].Call(2, 1, 2*time.Minute)
	s.unjudged(3*time.Minute, func() bool { return call.Ended })
	s.expect(call.Outcome == history.Issued && call.Wait() <= recoveryLimit, "not served in time: %v", call.Call)
}

// Two members of six return from a long absence just as a third dies. The leader's snapshots are lost, though any other
// member's would arrive. In the control the leader dies too, which leaves a bare majority.
func TestLeaderWhoseSnapshotsNeverArriveIsReplaced(t *testing.T) {
	withAndWithout(t, func(t *testing.T, fault bool) {
		s := newScenario(t, withMembers(6))
		each(s.Clients, (*Machine).Kill)
		leader, followers := s.Leader(), s.followers()
		heal := s.Disturb(s.Members, followers[:2], Noise{Loss: 1})
		for compacted := s.Catalog().Applied.Revision + 500; s.Catalog().Applied.Revision < compacted; {
			s.Run(time.Second)
		}
		s.Disturb([]*Machine{leader}, s.Members, Noise{Loss: 1, Only: snapshots})
		followers[2].Kill()
		s.Primary(2).Kill()
		if !fault {
			leader.Kill()
		}
		heal()
		s.get(s.NewClient(), 2)
	})
}
