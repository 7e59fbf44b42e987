package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/quorum"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// The leader's Raft heartbeats and probes pass, and its entries do not. The other members are a healthy majority.
func TestLeaderThatGetsNoEntryAcrossMakesWay(t *testing.T) {
	for name, loss := range map[string]float64{"control: it gets nothing across": 1, "it loses only entries": 0, "it also loses 5% of the rest": 0.05} {
		t.Run(name, func(t *testing.T) {
			const heartbeatBytes = 64
			s := newScenario(t, withLease(adaptive))
			leader := s.Leader()
			s.disturb(leader, Noise{Loss: loss})
			s.Disturb([]*Machine{leader}, s.Members, Noise{Loss: 1, Only: func(m *msg.Message) bool { return m.Raft != nil && len(m.Raft.Data) > heartbeatBytes }})
			s.Primary(2).Kill()
			s.get(s.NewClient(), 2)
		})
	}
}

// A bare majority of the members, one standby and the client reach one another throughout, on links and disks that the guarantees call tested.
// The group's other two servers are hidden from the client and that standby. The first dies, and the second loses TCP.
func TestRestartAndTwoFailingPrimariesLeaveTimeForTheThirdServer(t *testing.T) {
	restartAndFailTwoPrimaries(t, 10, 900*ms)
}

// The first primary dies before the standby can claim from it, so the group does go to the second.
func TestRestartAndAPrimaryThatDiesAtOnceLeaveTimeForAnotherToFail(t *testing.T) {
	restartAndFailTwoPrimaries(t, 10, 0)
}

func TestRestartAndTwoFailingPrimariesAlwaysLeaveTime(t *testing.T) {
	if !*thorough {
		t.Skip("takes minutes; -sim.thorough runs it")
	}
	restartAndFailTwoPrimaries(t, 5000, 900*ms)
}

func restartAndFailTwoPrimaries(t *testing.T, seeds uint64, firstLasts time.Duration) {
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newScenario(t, withLease(lease.Max), func(setup *Setup) { setup.Servers, setup.Seed = 3, setup.Seed+seed })
			each(s.Clients, (*Machine).Kill)
			client, spared := s.NewClient(), s.at[s.group(2).Members[2]]
			s.Disturb(s.machines, s.machines, Noise{Loss: tolerableLoss, Late: 1, Delay: tolerableDelay})
			each(s.Members, func(m *Machine) { m.SlowDisk(tolerableSync) })
			s.Cut(where(s.Servers, func(m *Machine) bool { return m != spared }), []*Machine{client, spared})
			var struck []*Machine
			s.onMoment = func(what moment, m *Machine) {
				if what != promoted || m == spared || m != s.Primary(2) || slices.Contains(struck, m) {
					return
				}
				struck = append(struck, m)
				if len(struck) == 1 {
					s.After(firstLasts, m.Kill)
				} else {
					s.After(900*ms, func() { s.disturb(m, Noise{Loss: 1, Only: connections}) })
				}
			}
			each(s.Members, (*Machine).PowerOff)
			s.Run(100 * ms)
			each(s.Members[:quorum.Of(len(s.Members)).Size()], (*Machine).Start)
			s.get(client, 2)
		})
	}
}

// A client that asks the store though it has the right route is not served by that route's servers.
func TestLastResortIsAServerOutsideTheRoute(t *testing.T) {
	s := newScenario(t)
	leader, g := s.Leader(), s.group(2)
	member, named := leader.member(), 0
	for range 100 {
		member.Ask(leader.clock(), wire.Request{Tenant: 2, Count: 1, Group: g.ID, Seen: s.Catalog().Changed}, nil)
		forwarder := member.Outbox.Answers[0].Reply.Forwarder
		member.Outbox.Answers = nil
		s.expect(!slices.Contains(g.Members, forwarder), "the store named %s, which is one of the route's own servers", forwarder)
		if forwarder != "" {
			named++
		}
	}
	s.expect(named > 0, "the store named no server")
}

// Seed 77310016001786. The judge took the second confirmation for that of another advance, which was still under way.
func TestJudgeCountsAnAdvanceOnceThoughTwoAttemptsAreConfirmed(t *testing.T) {
	s := newScenario(t)
	first, second := s.advance(2, 0), s.advance(2, ms)
	first.ID, second.ID = 1, 2
	for _, op := range []catalog.Operation{first, second} {
		s.noteBegun(op)
	}
	s.noteConfirmed(1, first)
	s.noteConfirmed(2, first)
	s.expect(s.judge.advances[2].unconfirmed(), "the second advance counts as confirmed")
	delete(s.judge.advances, 2) // Neither was submitted.
}

// Found on real processes. The members' machines are busy, and each stalls now and then for longer than an election's timeout.
// It fails under at most one value of -sim.seed in 3,500. The default is one, until a change to a core sends it another way.
func TestServiceReturnsThoughSyncsAreSlowAndMembersStallBriefly(t *testing.T) {
	knownbug.OnlyOnRequest(t)
	for failure, fail := range map[string]func(s scenario){
		"the leader dies": func(s scenario) { s.Leader().Kill() },
		"a blackout":      func(s scenario) { each(s.Members, (*Machine).Kill); each(s.Members, (*Machine).Start) },
	} {
		t.Run(failure, func(t *testing.T) {
			s := newScenario(t, withLease(lease.Max), func(setup *Setup) { setup.Members, setup.Seed = 6, setup.Seed+374 })
			asker := s.NewClient()
			each(s.Members, func(m *Machine) { m.SlowDisk(400 * ms) })
			s.Run(5 * time.Second)
			s.until("the cluster has settled", func() bool { return s.Leader() != nil && s.Primary(2) != nil })
			s.Primary(2).Kill()
			fail(s)
			each(where(s.Members, (*Machine).running), s.keepStalling)
			began := s.now
			s.get(asker, 2)
			t.Logf("served after %v", s.now-began)
		})
	}
}

// One member has a later log than the rest. They must not leave Raft to copy it while they are saving their votes for it.
func TestRestartOnSlowDisksTakesOneElection(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newScenario(t, withMembers(6), func(setup *Setup) { setup.Seed += seed })
			each(s.followers(), (*Machine).HangDisk)
			s.Run(1200 * ms)
			each(s.Members, func(m *Machine) { m.Kill(); m.RepairDisk(); m.SlowDisk(400 * ms) })
			s.Disturb(s.Members, s.Members, Noise{Late: 1, Delay: time.Second, Only: func(m *msg.Message) bool { return m.JoinReply != nil }})
			each(s.Members, (*Machine).Start)
			s.get(s.Clients[0], 2)
			term := s.Catalog().Applied.Term
			elections := term - ids.EraOf(term).FirstTerm()
			s.expect(elections == 1, "the restart took %d elections", elections)
		})
	}
}

// The candidate wakes to find that the others would vote for it, and so calls for their votes before it sends a heartbeat.
func TestCandidateOnSlowDisksWinsThoughItStallsBriefly(t *testing.T) {
	s := newScenario(t, withMembers(6))
	each(s.Members, func(m *Machine) { m.SlowDisk(400 * ms) })
	s.Run(5 * time.Second)
	var candidate *Machine
	each(s.Members, func(m *Machine) {
		s.Disturb([]*Machine{m}, s.Members, Noise{Loss: 1, Only: func(sent *msg.Message) bool {
			var message pb.Message
			campaigns := sent.Raft != nil && proto.Unmarshal(sent.Raft.Data, &message) == nil && message.GetType() == pb.MsgPreVote
			if campaigns && candidate == nil {
				candidate = m
				s.After(0, m.Pause)
				s.After(230*ms, m.Resume)
			}
			return campaigns && m != candidate // The first has no rivals.
		}})
	})
	term := s.Catalog().Applied.Term
	s.Leader().Kill()
	s.until("a new leader has committed an entry", func() bool { return s.Catalog().Applied.Term > term })
	s.expect(s.Catalog().Applied.Term == term+1, "the stall has cost an election")
}

// keepStalling pauses a machine for up to 300 ms, about twice a second.
func (s scenario) keepStalling(m *Machine) {
	s.After(time.Duration(s.rand.Int64N(int64(700*ms))), func() {
		m.Pause()
		s.After(time.Duration(s.rand.Int64N(int64(300*ms))), func() {
			m.Resume()
			s.keepStalling(m)
		})
	})
}

// A member campaigns only while its disk is idle, so the stall is tried at several phases of the servers' raises.
func TestLeaderOnSlowDisksOutlastsABriefStallDuringAFailover(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += 100 * ms {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			s := newScenario(t, func(setup *Setup) { setup.Servers = 2 })
			each(s.Members, func(m *Machine) { m.SlowDisk(400 * ms) })
			s.Run(5*time.Second + phase)
			leader, primary, term := s.Leader(), s.Primary(2), s.Catalog().Applied.Term
			primary.Kill()
			s.Run(s.setup.Lease - 100*ms)
			leader.Pause()
			s.Run(130 * ms)
			leader.Resume()
			s.failOver(2, primary)
			s.expect(s.Catalog().Applied.Term == term, "the stall has cost an election")
		})
	}
}

// Every sync takes 400 ms, so an election takes over a second. The leader and a primary die. The machines are busy: each
// leader stops for a fifth of a second now and then, which must not cost a new leader its place.
func TestBriefStallsDeposeNoLeaderWhileDisksAreSlow(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newScenario(t, withMembers(6), func(setup *Setup) { setup.Seed += seed })
			each(s.Members, func(m *Machine) { m.SlowDisk(400 * ms) })
			s.Run(5 * time.Second)
			s.until("the cluster has settled", func() bool { return s.Leader() != nil && s.Primary(2) != nil })
			s.Leader().PowerOff()
			s.Primary(2).PowerOff()
			var stall func()
			stall = func() {
				if leader := s.Leader(); leader != nil {
					leader.Pause()
					s.After(190*ms, leader.Resume)
				}
				s.After(s.about(800*ms), stall)
			}
			stall()
			s.get(s.Clients[0], 2)
		})
	}
}

// A member does not count its own stalls as a server's silence. Under a long lease they once added up to seconds.
func TestMembersThatKeepStallingFindADeadPrimaryInAboutALease(t *testing.T) {
	s := newScenario(t, withLease(lease.Max), func(setup *Setup) { setup.Members = 6 })
	s.Run(2 * recoveryLimit)
	each(where(s.Members, func(m *Machine) bool { return m != s.Leader() }), func(m *Machine) {
		var stall func()
		stall = func() {
			m.Pause()
			s.After(100*ms, m.Resume)
			s.After(200*ms, stall)
		}
		stall()
	})
	dead := s.Primary(2)
	dead.Kill()
	s.expect(s.Await(lease.GrantLength(lease.Max)+time.Second, func() bool { return s.Primary(2) != dead }), "the failover is late")
}
