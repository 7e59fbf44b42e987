package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
)

// A failover needs a leader. The members elect one while the dead server's lease runs out, in one round of votes.
func TestFailoverDoesNotWaitOutAnElectionTimeoutWhenTheLeaderFailsToo(t *testing.T) {
	for name, fail := range map[string]func(s scenario, m *Machine){
		"killed":  func(_ scenario, m *Machine) { m.PowerOff() },
		"paused":  func(_ scenario, m *Machine) { m.Pause() },
		"cut off": func(s scenario, m *Machine) { s.Cut([]*Machine{m}, s.Others(m)) },
	} {
		for lost := 1; lost <= 2; lost++ {
			t.Run(fmt.Sprintf("%d members %s", lost, name), func(t *testing.T) {
				s := newScenario(t, withLease(100*ms), withMembers(6))
				s.Run(2 * time.Second)
				primary, term, began := s.Primary(1), s.Catalog().Applied.Term, s.now
				for _, m := range append(s.followers()[:lost-1], s.Leader(), primary) {
					fail(s, m)
				}
				s.failOver(1, primary)
				s.expect(s.now-began < 200*ms, "the failover took %v", s.now-began)
				s.expect(s.Catalog().Applied.Term == term+1, "the election took %d terms", s.Catalog().Applied.Term-term)
				s.served()
			})
		}
	}
}

func TestLeaderThatStallsWhileNoFailoverWaitsKeepsItsPlace(t *testing.T) {
	s := newScenario(t)
	leader, term := s.Leader(), s.Catalog().Applied.Term
	for range 10 {
		leader.Pause()
		s.Run(120 * ms)
		leader.Resume()
		s.undisturbed(2*time.Second, 100*ms)
	}
	s.expect(s.Catalog().Applied.Term == term, "there has been an election")
}

// restartStore restarts every member, and waits until every server has registered again.
func (s scenario) restartStore() {
	s.t.Helper()
	era := s.Catalog().Era
	each(s.Members, (*Machine).PowerOff)
	each(s.Members, (*Machine).Start)
	s.until("the store has restarted", func() bool { return s.Catalog().Era != era })
	s.allRegister(s.Catalog().Applied.Revision)
}

// A restart once sent every server every group twice over, and every member the leader's whole log.
func TestRestartSendsServersFewBytesAGroupAndMembersNoLog(t *testing.T) {
	s, toServer, toMember := beforeInit(t), 0, 0
	s.do(s.initOperation())
	s.Run(2 * time.Second)
	count := func(total *int) Noise {
		return Noise{Only: func(m *msg.Message) bool {
			if m != nil && !m.Urgent() && m.Raised == nil && m.Forward == nil {
				*total += len(m.Encode())
			}
			return false
		}}
	}
	s.Disturb(s.Members, s.Servers[:1], count(&toServer))
	s.Disturb(s.Members, s.Members, count(&toMember))
	saved := s.Members[0].Backup()
	s.restartStore()
	s.Run(10 * ms)
	s.expect(bytes.HasPrefix(s.Members[0].Backup(), saved), "a member wrote its whole log again")
	groups := len(s.Catalog().Groups)
	s.expect(toServer < 45*groups, "a server was sent %d bytes for %d groups", toServer, groups)
	s.expect(toMember < s.Catalog().ApproximateBytes()/2, "the members sent each other %d bytes", toMember)
}

// Floors are beyond the horizon for a second after a restart. Groups once had only 1,024 values for that second.
func TestGroupHasMillionsOfValuesStraightAfterARestart(t *testing.T) {
	t.Parallel()
	size := Size{Servers: 3, Groups: 1, Tenants: 1, Clients: 1}
	s := scenario{NewWorld(Setup{Size: size, Seed: *scenarioSeed, Members: 4, Lease: 250 * ms, Latency: ms / 4, Sync: ms}), t}
	s.Form()
	s.served()
	s.restartStore()
	s.Run(100 * ms)
	for range 100 {
		call := s.Clients[0].Call(ids.TenantID(1), stamp.MaxCount, recoveryLimit)
		s.until("the call is answered", func() bool { return call.Ended })
		s.expect(call.Received-call.Sent < 100*ms, "a call waited %v", call.Received-call.Sent)
	}
	s.expect(s.Verdict() == nil, "%v", s.Verdict())
}

// Each waiting tenant once asked three servers five times a second. In a large fleet those requests share no datagrams.
func TestQuietClientsOfALargeFleetSendLessInAnOutageOfTheStoreThanBefore(t *testing.T) {
	t.Parallel()
	size := Size{Servers: 60, Groups: 60, Tenants: 60, Clients: 4}
	s := scenario{NewWorld(Setup{Size: size, Seed: *scenarioSeed, Members: 4, Zones: 3, Lease: 250 * ms, Latency: ms / 4, Sync: ms}), t}
	s.Form()
	s.served()
	sent := 0
	s.Disturb(s.Clients, s.Servers, Noise{Only: func(*msg.Message) bool { sent++; return false }})
	var calls []*Call
	askForTwoSeconds := func() (datagrams int) {
		sent = 0
		for range 80 {
			for _, client := range s.Clients {
				calls = append(calls, client.Call(ids.TenantID(1+s.rand.IntN(size.Tenants)), 1, recoveryLimit))
			}
			s.Run(25 * ms)
		}
		return sent
	}
	before := askForTwoSeconds()
	each(s.Members, (*Machine).PowerOff)
	askForTwoSeconds()
	during := askForTwoSeconds()
	s.expect(during < before, "the clients sent %d datagrams in the outage, and %d before", during, before)

	s.restartStore()
	s.Run(500 * ms)
	for _, call := range calls {
		s.expect(call.Outcome == history.Issued, "not served: %v", call.Call)
	}
	s.expect(s.Verdict() == nil, "%v", s.Verdict())
}

// newFleet returns a formed cluster of 60 servers with one group each, and no clients' calls.
func newFleet(t *testing.T) scenario {
	t.Parallel()
	size := Size{Servers: 60, Groups: 60, Tenants: 60, Clients: 1}
	s := scenario{NewWorld(Setup{Size: size, Seed: *scenarioSeed, Members: 4, Zones: 3, Lease: 250 * ms, Latency: ms / 4, Sync: ms}), t}
	s.Form()
	s.served()
	return s
}

// Every server was once sent each registration in a message of its own, which is the square of the fleet's size in all.
func TestRestartSendsAServerFarFewerMessagesThanThereAreServers(t *testing.T) {
	s, messages := newFleet(t), 0
	s.Disturb(s.Members, s.Servers, Noise{Only: func(m *msg.Message) bool {
		if m != nil && m.Deltas != nil {
			messages++
		}
		return false
	}})
	s.restartStore()
	s.served()
	perServer := messages / len(s.Servers)
	s.expect(perServer < len(s.Servers)/4, "each of %d servers was sent %d messages of deltas", len(s.Servers), perServer)
}

func TestServersThatMissedTheLastChangeBeforeARestartAreNotSentTheWholeView(t *testing.T) {
	s, wholeViews := newFleet(t), 0
	heal := s.Disturb(s.Members, s.Servers, Noise{Loss: 1, Only: func(m *msg.Message) bool { return m != nil && m.Deltas != nil }})
	primary := s.Primary(1)
	primary.PowerOff()
	s.failOver(1, primary)
	s.Run(200 * ms) // Later entries carry the news that the failover is committed to the members' disks.
	each(s.Members, (*Machine).PowerOff)
	heal()
	s.Disturb(s.Members, s.Servers, Noise{Only: func(m *msg.Message) bool {
		if m != nil && m.Deltas != nil && m.Deltas[0].Whole {
			wholeViews++
		}
		return false
	}})
	each(s.Members, (*Machine).Start)
	s.served()
	s.expect(wholeViews == 0, "the members sent %d whole views", wholeViews)
}
