package leaders

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// A failover needs a leader. The members elect one while the dead server's lease runs out, in one round of votes.
func TestFailoverDoesNotWaitOutAnElectionTimeoutWhenTheLeaderFailsToo(t *testing.T) {
	for name, fail := range map[string]func(s scene.Scenario, m *sim.Machine){
		"killed":  func(_ scene.Scenario, m *sim.Machine) { m.PowerOff() },
		"paused":  func(_ scene.Scenario, m *sim.Machine) { m.Pause() },
		"cut off": func(s scene.Scenario, m *sim.Machine) { s.Cut([]*sim.Machine{m}, s.Others(m)) },
	} {
		for lost := 1; lost <= 2; lost++ {
			t.Run(fmt.Sprintf("%d members %s", lost, name), func(t *testing.T) {
				s := scene.NewScenario(t, scene.WithLease(100*sim.Milli), scene.WithMembers(6))
				s.Run(2 * time.Second)
				primary, term, began := s.Primary(1), s.Catalog().Applied.Term, s.Now()
				for _, m := range append(s.Followers()[:lost-1], s.Leader(), primary) {
					fail(s, m)
				}
				s.FailOver(1, primary)
				s.Expect(s.Now()-began < 200*sim.Milli, "the failover took %v", s.Now()-began)
				s.Expect(s.Catalog().Applied.Term == term+1, "the election took %d terms", s.Catalog().Applied.Term-term)
				s.Served()
			})
		}
	}
}

func TestLeaderThatStallsWhileNoFailoverWaitsKeepsItsPlace(t *testing.T) {
	s := scene.NewScenario(t)
	leader, term := s.Leader(), s.Catalog().Applied.Term
	for range 10 {
		leader.Pause()
		s.Run(120 * sim.Milli)
		leader.Resume()
		s.Undisturbed(2*time.Second, 100*sim.Milli)
	}
	s.Expect(s.Catalog().Applied.Term == term, "there has been an election")
}

// A restart once sent every server every group twice over, and every member the leader's whole log.
func TestRestartSendsServersFewBytesAGroupAndMembersNoLog(t *testing.T) {
	s, toServer, toMember := beforeInit(t), 0, 0
	s.Perform(s.InitOperation())
	s.Run(2 * time.Second)
	count := func(total *int) sim.Noise {
		return sim.Noise{Only: func(m *msg.Message) bool {
			if m != nil && !m.Urgent() && m.Raised == nil && m.Forward == nil {
				*total += len(m.Encode())
			}
			return false
		}}
	}
	s.Disturb(s.Members, s.Servers[:1], count(&toServer))
	s.Disturb(s.Members, s.Members, count(&toMember))
	saved := s.Members[0].Backup()
	s.RestartStore()
	s.Run(10 * sim.Milli)
	s.Expect(bytes.HasPrefix(s.Members[0].Backup(), saved), "a member wrote its whole log again")
	groups := len(s.Catalog().Groups)
	s.Expect(toServer < 45*groups, "a server was sent %d bytes for %d groups", toServer, groups)
	s.Expect(toMember < s.Catalog().ApproximateBytes()/2, "the members sent each other %d bytes", toMember)
}

// Floors are beyond the horizon for a second after a restart. Groups once had only 1,024 values for that second.
func TestGroupHasMillionsOfValuesStraightAfterARestart(t *testing.T) {
	t.Parallel()
	size := sim.Size{Servers: 3, Groups: 1, Tenants: 1, Clients: 1}
	s := scene.Scenario{World: sim.NewWorld(sim.Setup{Size: size, Seed: *scene.ScenarioSeed, Members: 4, Lease: 250 * sim.Milli, Latency: sim.Milli / 4, Sync: sim.Milli}), T: t}
	s.Form()
	s.Served()
	s.RestartStore()
	s.Run(100 * sim.Milli)
	for range 100 {
		call := s.Clients[0].Call(ids.TenantID(1), stamp.MaxCount, sim.RecoveryLimit)
		s.Until("the call is answered", func() bool { return call.Ended })
		s.Expect(call.Received-call.Sent < 100*sim.Milli, "a call waited %v", call.Received-call.Sent)
	}
	s.Expect(s.Verdict() == nil, "%v", s.Verdict())
}

// Each waiting tenant once asked three servers five times a second. In a large fleet those requests share no datagrams.
func TestQuietClientsOfALargeFleetSendLessInAnOutageOfTheStoreThanBefore(t *testing.T) {
	t.Parallel()
	size := sim.Size{Servers: 60, Groups: 60, Tenants: 60, Clients: 4}
	s := scene.Scenario{World: sim.NewWorld(sim.Setup{Size: size, Seed: *scene.ScenarioSeed, Members: 4, Zones: 3, Lease: 250 * sim.Milli, Latency: sim.Milli / 4, Sync: sim.Milli}), T: t}
	s.Form()
	s.Served()
	sent := 0
	s.Disturb(s.Clients, s.Servers, sim.Noise{Only: func(*msg.Message) bool { sent++; return false }})
	var calls []*sim.Call
	askForTwoSeconds := func() (datagrams int) {
		sent = 0
		for range 80 {
			for _, client := range s.Clients {
				calls = append(calls, client.Call(ids.TenantID(1+s.Rand.IntN(size.Tenants)), 1, sim.RecoveryLimit))
			}
			s.Run(25 * sim.Milli)
		}
		return sent
	}
	before := askForTwoSeconds()
	scene.Each(s.Members, (*sim.Machine).PowerOff)
	askForTwoSeconds()
	during := askForTwoSeconds()
	s.Expect(during < before, "the clients sent %d datagrams in the outage, and %d before", during, before)

	s.RestartStore()
	s.Run(500 * sim.Milli)
	for _, call := range calls {
		s.Expect(call.Outcome == history.Issued, "not served: %v", call.Call)
	}
	s.Expect(s.Verdict() == nil, "%v", s.Verdict())
}

// newFleet returns a formed cluster of 60 servers with one group each, and no clients' calls.
func newFleet(t *testing.T) scene.Scenario {
	t.Parallel()
	size := sim.Size{Servers: 60, Groups: 60, Tenants: 60, Clients: 1}
	s := scene.Scenario{World: sim.NewWorld(sim.Setup{Size: size, Seed: *scene.ScenarioSeed, Members: 4, Zones: 3, Lease: 250 * sim.Milli, Latency: sim.Milli / 4, Sync: sim.Milli}), T: t}
	s.Form()
	s.Served()
	return s
}

// Every server was once sent each registration in a message of its own, which is the square of the fleet's size in all.
func TestRestartSendsAServerFarFewerMessagesThanThereAreServers(t *testing.T) {
	s, messages := newFleet(t), 0
	s.Disturb(s.Members, s.Servers, sim.Noise{Only: func(m *msg.Message) bool {
		if m != nil && m.Deltas != nil {
			messages++
		}
		return false
	}})
	s.RestartStore()
	s.Served()
	perServer := messages / len(s.Servers)
	s.Expect(perServer < len(s.Servers)/4, "each of %d servers was sent %d messages of deltas", len(s.Servers), perServer)
}

func TestServersThatMissedTheLastChangeBeforeARestartAreNotSentTheWholeView(t *testing.T) {
	s, wholeViews := newFleet(t), 0
	heal := s.Disturb(s.Members, s.Servers, sim.Noise{Loss: 1, Only: func(m *msg.Message) bool { return m != nil && m.Deltas != nil }})
	primary := s.Primary(1)
	primary.PowerOff()
	s.FailOver(1, primary)
	s.Run(200 * sim.Milli) // Later entries carry the news that the failover is committed to the members' disks.
	scene.Each(s.Members, (*sim.Machine).PowerOff)
	heal()
	s.Disturb(s.Members, s.Servers, sim.Noise{Only: func(m *msg.Message) bool {
		if m != nil && m.Deltas != nil && m.Deltas[0].Whole {
			wholeViews++
		}
		return false
	}})
	scene.Each(s.Members, (*sim.Machine).Start)
	s.Served()
	s.Expect(wholeViews == 0, "the members sent %d whole views", wholeViews)
}
