package leaders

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
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// The leader's Raft heartbeats and probes pass, and its entries do not. The other members are a healthy majority.
func TestLeaderThatGetsNoEntryAcrossMakesWay(t *testing.T) {
	for name, loss := range map[string]float64{"control: it gets nothing across": 1, "it loses only entries": 0, "it also loses 5% of the rest": 0.05} {
		t.Run(name, func(t *testing.T) {
			const heartbeatBytes = 64
			s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
			leader := s.Leader()
			s.AddNoise(leader, sim.Noise{Loss: loss})
			s.Disturb([]*sim.Machine{leader}, s.Members, sim.Noise{Loss: 1, Only: func(m *msg.Message) bool { return m.Raft != nil && len(m.Raft.Data) > heartbeatBytes }})
			s.Primary(2).Kill()
			s.Get(s.NewClient(), 2)
		})
	}
}

// A bare majority of the members, one standby and the client reach one another throughout, on links and disks that the guarantees call tested.
// The group's other two servers are hidden from the client and that standby. The first dies, and the second loses TCP.
func TestRestartAndTwoFailingPrimariesLeaveTimeForTheThirdServer(t *testing.T) {
	restartAndFailTwoPrimaries(t, 10, 900*sim.Milli)
}

// The first primary dies before the standby can claim from it, so the group does go to the second.
func TestRestartAndAPrimaryThatDiesAtOnceLeaveTimeForAnotherToFail(t *testing.T) {
	restartAndFailTwoPrimaries(t, 10, 0)
}

func TestRestartAndTwoFailingPrimariesAlwaysLeaveTime(t *testing.T) {
	if !*scene.Thorough {
		t.Skip("takes minutes; -sim.thorough runs it")
	}
	restartAndFailTwoPrimaries(t, 5000, 900*sim.Milli)
}

func restartAndFailTwoPrimaries(t *testing.T, seeds uint64, firstLasts time.Duration) {
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithLease(lease.Max), func(setup *sim.Setup) { setup.Servers, setup.Seed = 3, setup.Seed+seed })
			scene.Each(s.Clients, (*sim.Machine).Kill)
			client, spared := s.NewClient(), s.At[s.Group(2).Members[2]]
			s.Disturb(s.Machines, s.Machines, sim.Noise{Loss: sim.TolerableLoss, Late: 1, Delay: sim.TolerableDelay})
			scene.Each(s.Members, func(m *sim.Machine) { m.SlowDisk(sim.TolerableSync) })
			s.Cut(sim.Where(s.Servers, func(m *sim.Machine) bool { return m != spared }), []*sim.Machine{client, spared})
			var struck []*sim.Machine
			s.OnMoment = func(what sim.Moment, m *sim.Machine) {
				if what != sim.Promoted || m == spared || m != s.Primary(2) || slices.Contains(struck, m) {
					return
				}
				struck = append(struck, m)
				if len(struck) == 1 {
					s.After(firstLasts, m.Kill)
				} else {
					s.After(900*sim.Milli, func() { s.AddNoise(m, sim.Noise{Loss: 1, Only: sim.Connections}) })
				}
			}
			scene.Each(s.Members, (*sim.Machine).PowerOff)
			s.Run(100 * sim.Milli)
			scene.Each(s.Members[:quorum.Of(len(s.Members)).Size()], (*sim.Machine).Start)
			s.Get(client, 2)
		})
	}
}

// A client that asks the store though it has the right route is not served by that route's servers.
func TestLastResortIsAServerOutsideTheRoute(t *testing.T) {
	s := scene.NewScenario(t)
	leader, g := s.Leader(), s.Group(2)
	member, named := leader.Member(), 0
	for range 100 {
		member.Ask(leader.Clock(), wire.Request{Tenant: 2, Count: 1, Group: g.ID, Seen: s.Catalog().Changed}, nil)
		forwarder := member.Outbox.Answers[0].Reply.Forwarder
		member.Outbox.Answers = nil
		s.Expect(!slices.Contains(g.Members, forwarder), "the store named %s, which is one of the route's own servers", forwarder)
		if forwarder != "" {
			named++
		}
	}
	s.Expect(named > 0, "the store named no server")
}

// Seed 77310016001786. The judge took the second confirmation for that of another advance, which was still under way.
func TestJudgeCountsAnAdvanceOnceThoughTwoAttemptsAreConfirmed(t *testing.T) {
	s := scene.NewScenario(t)
	first, second := s.Advance(2, 0), s.Advance(2, sim.Milli)
	first.ID, second.ID = 1, 2
	for _, op := range []catalog.Operation{first, second} {
		s.NoteBegun(op)
	}
	s.NoteConfirmed(1, first)
	s.NoteConfirmed(2, first)
	s.Expect(s.Judge.Advances[2].Unconfirmed(), "the second advance counts as confirmed")
	delete(s.Judge.Advances, 2) // Neither was submitted.
}

// Found on real processes. The members' machines are busy, and each stalls now and then for longer than an election's timeout.
func TestServiceReturnsThoughSyncsAreSlowAndMembersStallBriefly(t *testing.T) {
	for failure, fail := range map[string]func(s scene.Scenario){
		"the leader dies": func(s scene.Scenario) { s.Leader().Kill() },
		"a blackout": func(s scene.Scenario) {
			scene.Each(s.Members, (*sim.Machine).Kill)
			scene.Each(s.Members, (*sim.Machine).Start)
		},
	} {
		t.Run(failure, func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithLease(lease.Max), func(setup *sim.Setup) { setup.Members, setup.Seed = 6, setup.Seed+374 })
			asker := s.NewClient()
			scene.Each(s.Members, func(m *sim.Machine) { m.SlowDisk(400 * sim.Milli) })
			s.Run(5 * time.Second)
			s.Until("the cluster has settled", func() bool { return s.Leader() != nil && s.Primary(2) != nil })
			s.Primary(2).Kill()
			fail(s)
			scene.Each(sim.Where(s.Members, (*sim.Machine).Running), s.KeepStalling)
			began := s.Now()
			s.Get(asker, 2)
			t.Logf("served after %v", s.Now()-began)
		})
	}
}

// One member has a later log than the rest. They must not leave Raft to copy it while they are saving their votes for it.
func TestRestartOnSlowDisksTakesOneElection(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithMembers(6), func(setup *sim.Setup) { setup.Seed += seed })
			scene.Each(s.Followers(), (*sim.Machine).HangDisk)
			s.Run(1200 * sim.Milli)
			scene.Each(s.Members, func(m *sim.Machine) { m.Kill(); m.RepairDisk(); m.SlowDisk(400 * sim.Milli) })
			s.Disturb(s.Members, s.Members, sim.Noise{Late: 1, Delay: time.Second, Only: func(m *msg.Message) bool { return m.JoinReply != nil }})
			scene.Each(s.Members, (*sim.Machine).Start)
			s.Get(s.Clients[0], 2)
			term := s.Catalog().Applied.Term
			elections := term - ids.EraOf(term).FirstTerm()
			s.Expect(elections == 1, "the restart took %d elections", elections)
		})
	}
}

// The candidate wakes to find that the others would vote for it, and so calls for their votes before it sends a heartbeat.
func TestCandidateOnSlowDisksWinsThoughItStallsBriefly(t *testing.T) {
	s := scene.NewScenario(t, scene.WithMembers(6))
	scene.Each(s.Members, func(m *sim.Machine) { m.SlowDisk(400 * sim.Milli) })
	s.Run(5 * time.Second)
	var candidate *sim.Machine
	scene.Each(s.Members, func(m *sim.Machine) {
		s.Disturb([]*sim.Machine{m}, s.Members, sim.Noise{Loss: 1, Only: func(sent *msg.Message) bool {
			var message pb.Message
			campaigns := sent.Raft != nil && proto.Unmarshal(sent.Raft.Data, &message) == nil && message.GetType() == pb.MsgPreVote
			if campaigns && candidate == nil {
				candidate = m
				s.After(0, m.Pause)
				s.After(230*sim.Milli, m.Resume)
			}
			return campaigns && m != candidate // The first has no rivals.
		}})
	})
	term := s.Catalog().Applied.Term
	s.Leader().Kill()
	s.Until("a new leader has committed an entry", func() bool { return s.Catalog().Applied.Term > term })
	s.Expect(s.Catalog().Applied.Term == term+1, "the stall has cost an election")
}

// A member campaigns only while its disk is idle, so the stall is tried at several phases of the servers' raises.
func TestLeaderOnSlowDisksOutlastsABriefStallDuringAFailover(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += 100 * sim.Milli {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			s := scene.NewScenario(t, func(setup *sim.Setup) { setup.Servers = 2 })
			scene.Each(s.Members, func(m *sim.Machine) { m.SlowDisk(400 * sim.Milli) })
			s.Run(5*time.Second + phase)
			leader, primary, term := s.Leader(), s.Primary(2), s.Catalog().Applied.Term
			primary.Kill()
			s.Run(s.Setup.Lease - 100*sim.Milli)
			leader.Pause()
			s.Run(130 * sim.Milli)
			leader.Resume()
			s.FailOver(2, primary)
			s.Expect(s.Catalog().Applied.Term == term, "the stall has cost an election")
		})
	}
}

// Every sync takes 400 ms, so an election takes over a second. The leader and a primary die. The machines are busy: each
// leader stops for a fifth of a second now and then, which must not cost a new leader its place.
func TestBriefStallsDeposeNoLeaderWhileDisksAreSlow(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithMembers(6), func(setup *sim.Setup) { setup.Seed += seed })
			scene.Each(s.Members, func(m *sim.Machine) { m.SlowDisk(400 * sim.Milli) })
			s.Run(5 * time.Second)
			s.Until("the cluster has settled", func() bool { return s.Leader() != nil && s.Primary(2) != nil })
			s.Leader().PowerOff()
			s.Primary(2).PowerOff()
			var stall func()
			stall = func() {
				if leader := s.Leader(); leader != nil {
					leader.Pause()
					s.After(190*sim.Milli, leader.Resume)
				}
				s.After(s.About(800*sim.Milli), stall)
			}
			stall()
			s.Get(s.Clients[0], 2)
		})
	}
}

// A member does not count its own stalls as a server's silence. Under a long lease they once added up to seconds.
func TestMembersThatKeepStallingFindADeadPrimaryInAboutALease(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(lease.Max), func(setup *sim.Setup) { setup.Members = 6 })
	s.Run(2 * sim.RecoveryLimit)
	scene.Each(sim.Where(s.Members, func(m *sim.Machine) bool { return m != s.Leader() }), func(m *sim.Machine) {
		var stall func()
		stall = func() {
			m.Pause()
			s.After(100*sim.Milli, m.Resume)
			s.After(200*sim.Milli, stall)
		}
		stall()
	})
	dead := s.Primary(2)
	dead.Kill()
	s.Expect(s.Await(lease.GrantLength(lease.Max)+time.Second, func() bool { return s.Primary(2) != dead }), "the failover is late")
}
