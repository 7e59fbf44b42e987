package clocks

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// In these scenarios a store member is missing, so one wrong wall clock leaves the median in doubt;
// see journal/decisions/store-time.md. The judge fails any scenario in which one clock puts timestamps 7.5 s ahead.

// withOneWrongClockAndTwo tells a story of three running members. If the servers' clocks were ignored, the members' middle
// clock would still outvote one wrong clock, but not two.
func withOneWrongClockAndTwo(t *testing.T, tell func(t *testing.T, wrong int)) {
	t.Run("one wrong clock", func(t *testing.T) { tell(t, 1) })
	t.Run("two wrong clocks", func(t *testing.T) { tell(t, 2) })
}

func TestMachineRevertedWithItsDiskAndItsClockSendsNoTimestampBack(t *testing.T) {
	for _, members := range []int{4, 6} {
		t.Run(fmt.Sprint(members, " members"), func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithMembers(members))
			followers := s.Followers()
			down, reverted := followers[:s.Majority()-2], scene.Together(followers[s.Majority()-2:s.Majority()])
			snapshot, taken := reverted.Backup(), s.Now()
			scene.Each(down, (*sim.Machine).PowerOff)
			s.Run(time.Minute)

			scene.Each(slices.Concat(s.Members, s.Servers), (*sim.Machine).PowerOff)
			s.Run(time.Second)
			reverted.SwapDisk(snapshot)
			reverted[0].SetWall(taken - s.Now())
			scene.Each(reverted.And(down...), (*sim.Machine).Start)
			s.Run(5 * time.Second) // No server is up to say which clock is right.
			scene.Each(s.Servers, (*sim.Machine).Start)
			s.Served()
		})
	}
}

func TestRestartOfABareMajorityWithOneWrongClockKeepsToRealTime(t *testing.T) {
	for _, wrongBy := range []time.Duration{sim.Day, -sim.Day} {
		t.Run(wrongBy.String(), func(t *testing.T) {
			s := scene.NewScenario(t)
			s.Members[0].SetWall(wrongBy)
			s.RestartWith(s.Members[:3]...)
			s.Served()
			s.Run(20 * time.Second)
			if s.Primary(2).TimeBias == 0 {
				lag := sim.Origin.Add(s.Now()).Sub(s.Get(s.Clients[0], 2).Time())
				s.Expect(lag < time.Second, "timestamps are %v behind real time", lag)
			}
		})
	}
}

func TestSlowClocksPutRightAtARebootDragNothingAndKeepTheBackupsBound(t *testing.T) {
	for name, slowOnes := range map[string]int{"one of three": 1, "two": 2, "all": 3} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t)
			backup, _ := s.Catalog().Backup()
			leader, followers := s.Leader(), s.Followers()
			followers[0].PowerOff()
			slow := []*sim.Machine{followers[1], leader, followers[2]}[:slowOnes]
			scene.Each(slow, func(m *sim.Machine) { m.SetWall(-time.Hour) })
			s.Run(8 * time.Second)
			s.Served()
			scene.Each(slow, (*sim.Machine).PowerOff)
			s.Run(20 * time.Second)
			scene.Each(slow, func(m *sim.Machine) { m.SetWall(0); m.Start() })
			s.Run(5 * time.Second)

			issued := s.Get(s.Clients[0], 2)
			floor := backup.Floor(stamp.At(sim.Origin.Add(s.Now()))) - catalog.RestoreSlack
			s.Expect(floor > issued, "a restore would start %v too low", issued.Time().Sub(floor.Time()))
		})
	}
}

func TestServerOnTheMachineOfAFastMemberDoesNotVouchForIt(t *testing.T) {
	withOneWrongClockAndTwo(t, func(t *testing.T, wrong int) {
		s := scene.NewScenario(t)
		neighbour := s.AddMachine(string(s.Members[0].Address)+":2", sim.StartServer)
		s.Servers = append(s.Servers, neighbour)
		scene.Together(s.Members[:wrong]).SetWall(sim.Day)
		neighbour.WallError = sim.Day // One clock with the member's, so the judge must allow nothing for it.
		s.RestartWith(s.Members[:3]...)
		s.Served()
		s.ExpectRealTime()
	})
}

// One virtual machine, which runs a member and a server, is reverted. Only one wall clock is wrong.
// The other servers take 8 s longer to boot after the blackout.
func TestServerOnTheRevertedMachineDoesNotVouchForItsSlowClock(t *testing.T) {
	s := scene.NewScenario(t)
	followers := s.Followers()
	down, reverted := followers[0], scene.Together{followers[1], followers[2]}
	others := slices.Clone(s.Servers)
	neighbour := s.AddMachine(string(reverted[0].Address)+":2", sim.StartServer)
	s.Servers = append(s.Servers, neighbour)
	snapshot, taken := reverted.Backup(), s.Now()
	down.PowerOff()
	s.Run(time.Minute)
	s.Served()

	scene.Each(slices.Concat(s.Members, s.Servers), (*sim.Machine).PowerOff)
	s.Run(time.Second)
	reverted.SwapDisk(snapshot)
	reverted[0].SetWall(taken - s.Now())
	neighbour.SetWall(taken - s.Now())
	scene.Each(reverted.And(down, neighbour), (*sim.Machine).Start)
	s.Run(8 * time.Second)
	scene.Each(others, (*sim.Machine).Start)
	s.Served()
}

// In the remaining scenarios, nothing tells the store which servers share a member's clock.

func TestServersThatShareAFastMembersClockDragNothingAlong(t *testing.T) {
	withOneWrongClockAndTwo(t, func(t *testing.T, wrong int) {
		for sharers := 1; sharers <= 2; sharers++ {
			t.Run(fmt.Sprint(sharers, " of 5 servers"), func(t *testing.T) {
				s := scene.NewScenario(t, func(s *sim.Setup) { s.Servers = 5 })
				down, fast := s.Followers()[0], scene.Together(s.Followers()[1:1+wrong])
				scene.Each(s.Servers[:sharers], func(m *sim.Machine) { m.ShareWall(fast[0]) })
				fast.SetWall(sim.Day)
				down.PowerOff()
				s.Run(10 * time.Second) // Its last clock reading is forgotten.
				fast[0].Kill()
				fast[0].Start()
				s.Run(5 * time.Second)
				s.ExpectRealTime()
			})
		}
	})
}

// The machine is reverted, disk and clock, in a blackout. Its servers are up before the others.
func TestServersThatShareARevertedMembersClockSendNothingBack(t *testing.T) {
	for _, c := range []struct {
		sharers int
		alone   time.Duration
	}{{1, 3 * time.Second}, {2, 3 * time.Second}, {2, time.Minute}} {
		t.Run(fmt.Sprint(c.sharers, " of 4 servers, for ", c.alone), func(t *testing.T) {
			s := scene.NewScenario(t)
			down, reverted, sharers := s.Followers()[0], scene.Together{s.Followers()[1], s.Followers()[2]}, s.Servers[4-c.sharers:]
			scene.Each(sharers, func(m *sim.Machine) { m.ShareWall(reverted[0]) })
			snapshot, taken := reverted.Backup(), s.Now()
			down.PowerOff()
			s.Run(2 * time.Minute)
			s.Served()

			scene.Each(slices.Concat(s.Members, s.Servers), (*sim.Machine).PowerOff)
			s.Run(time.Second)
			reverted.SwapDisk(snapshot)
			reverted[0].SetWall(taken - s.Now())
			scene.Each(append(reverted.And(down), sharers...), (*sim.Machine).Start)
			s.Run(c.alone)
			scene.Each(s.Servers, (*sim.Machine).Start)
			s.Served()
		})
	}
}

// The sharers are most of the servers that the old disks list, but few of those that run.
func TestServersThatOldDisksDoNotListOutvoteThoseThatShareAFastClock(t *testing.T) {
	withOneWrongClockAndTwo(t, func(t *testing.T, wrong int) {
		s := scene.NewScenario(t, func(s *sim.Setup) { s.Servers = 3 })
		down, reverted := s.Followers()[0], scene.Together{s.Followers()[1], s.Followers()[2]}
		scene.Each(s.Servers[1:], func(m *sim.Machine) { m.ShareWall(reverted[0]) })
		snapshot := reverted.Backup()
		down.PowerOff()
		for i := range 3 {
			s.Servers = append(s.Servers, s.AddMachine(fmt.Sprint("added", i), sim.StartServer))
		}
		s.Run(time.Second)
		s.Served()

		scene.Each(slices.Concat(s.Members, s.Servers), (*sim.Machine).PowerOff)
		s.Run(time.Second)
		reverted.SwapDisk(snapshot)
		reverted[:wrong].SetWall(sim.Day)
		scene.Each(append(reverted.And(down), s.Servers...), (*sim.Machine).Start)
		s.Served()
		s.Run(5 * time.Second)
		s.ExpectRealTime()
	})
}

// The sharers are most of the listed servers, but one unlisted server that answers ties the vote until the rest are up.
func TestServersThatOldDisksDoNotListOutvoteThoseThatShareASlowClock(t *testing.T) {
	s := scene.NewScenario(t, func(s *sim.Setup) { s.Servers = 3 })
	down, reverted := s.Followers()[0], scene.Together{s.Followers()[1], s.Followers()[2]}
	scene.Each(s.Servers[1:], func(m *sim.Machine) { m.ShareWall(reverted[0]) })
	snapshot, taken := reverted.Backup(), s.Now()
	down.PowerOff()
	for i := range 3 {
		s.Servers = append(s.Servers, s.AddMachine(fmt.Sprint("added", i), sim.StartServer))
	}
	s.Run(time.Minute)
	s.Served()

	scene.Each(slices.Concat(s.Members, s.Servers), (*sim.Machine).PowerOff)
	s.Run(time.Second)
	reverted.SwapDisk(snapshot)
	reverted[0].SetWall(taken - s.Now())
	scene.Each(reverted.And(down, s.Servers[3]), (*sim.Machine).Start)
	s.Run(time.Second)
	scene.Each(s.Servers[1:3], (*sim.Machine).Start)
	s.Run(8 * time.Second)
	scene.Each(s.Servers, (*sim.Machine).Start)
	s.Served()
}

// A new leader asks for every clock anew, and the sharers answer first. See journal/bugs/first-clocks-decide.md.
func TestServersThatOldDisksDoNotListCountBeforeTheirClocksAreRead(t *testing.T) {
	s := scene.NewScenario(t, func(s *sim.Setup) { s.Servers = 3 })
	down, reverted := s.Followers()[0], scene.Together{s.Followers()[1], s.Followers()[2]}
	sharers := slices.Clone(s.Servers[1:])
	scene.Each(sharers, func(m *sim.Machine) { m.ShareWall(reverted[0]) })
	snapshot, taken := reverted.Backup(), s.Now()
	down.PowerOff()
	for i := range 3 {
		s.Servers = append(s.Servers, s.AddMachine(fmt.Sprint("added", i), sim.StartServer))
	}
	s.Run(time.Minute)
	s.Served()

	scene.Each(slices.Concat(s.Members, s.Servers), (*sim.Machine).PowerOff)
	s.Run(time.Second)
	reverted.SwapDisk(snapshot)
	reverted[0].SetWall(taken - s.Now())
	others := sim.Where(s.Servers, func(m *sim.Machine) bool { return !slices.Contains(sharers, m) })
	s.Disturb(others, s.Members, sim.Noise{Lag: 200 * sim.Milli, Only: func(m *msg.Message) bool { return m != nil && m.ClockAnswer != nil }})
	scene.Each(reverted.And(down, s.Servers[3]), (*sim.Machine).Start)
	s.Run(time.Second)
	scene.Each(sharers, (*sim.Machine).Start)
	s.Run(8 * time.Second)
	scene.Each(s.Servers, (*sim.Machine).Start)
	s.Served()
}

// A thief with a server's key can claim any time, answer first, and do so as any number of incarnations.
func TestOneServerCannotMoveTheTimeUnderManyIncarnations(t *testing.T) {
	for _, wrongBy := range []time.Duration{sim.Day, -sim.Day} {
		t.Run(wrongBy.String(), func(t *testing.T) {
			s := scene.NewScenario(t)
			thief := s.Servers[3]
			thief.ShareWall(s.Members[0])
			s.Members[0].SetWall(wrongBy)
			scene.Each(slices.Concat(s.Members, s.Servers), (*sim.Machine).PowerOff)
			scene.Each(s.Members[:3], (*sim.Machine).Start)
			for range 6 {
				thief.Kill()
				thief.Start()
				s.Run(500 * sim.Milli)
			}
			s.Until("the store has restarted", s.Members[1].Member().Serving)
			s.Expect((s.Catalog().Time.Time().Sub(sim.Origin)-s.Now()).Abs() < sim.MaxLead, "one server has decided the time of a restart")
			scene.Each(s.Servers, (*sim.Machine).Start)
			s.Served()
			s.ExpectRealTime()
		})
	}
}

func TestOneServerIsEnoughForServiceThoughTheMembersClocksAreSecondsApart(t *testing.T) {
	for _, wrongBy := range []time.Duration{5 * time.Second, -5 * time.Second} {
		t.Run(wrongBy.String(), func(t *testing.T) {
			s := scene.NewScenario(t)
			survivor := s.Standby(2)
			s.Members[0].SetWall(wrongBy)
			scene.Each(slices.Concat(s.Members, s.Servers), (*sim.Machine).PowerOff)
			scene.Each([]*sim.Machine{s.Members[0], s.Members[1], s.Members[2], survivor}, (*sim.Machine).Start)
			s.Get(s.Clients[0], 2)
		})
	}
}

func TestRestartBesideASurvivorDoesNotWaitForAWrongClock(t *testing.T) {
	for _, wrongBy := range []time.Duration{20 * time.Second, -20 * time.Second} {
		t.Run(wrongBy.String(), func(t *testing.T) {
			s := scene.NewScenario(t)
			starter, lost, server := s.Followers()[0], s.Followers()[1], s.Standby(2)
			scene.Each(append(sim.Where(s.Servers, func(m *sim.Machine) bool { return m != server }), lost, starter), (*sim.Machine).PowerOff)
			s.Run(10 * time.Second) // The lost member's clock is forgotten.
			starter.SetWall(wrongBy)
			starter.Start()
			s.Get(s.Clients[0], 2)
		})
	}
}

// A restore bounds what was issued since the backup by the clock, so it must not go by one that may be slow.
func TestRestoreWaitsUntilTheTimeIsCertain(t *testing.T) {
	t.Parallel()
	s := scene.Scenario{World: sim.NewWorld(sim.Setup{
		Size: sim.Size{Servers: 3, Groups: 1, Tenants: 1},
		Seed: *scene.ScenarioSeed, Members: 4, Zones: 3, Lease: 250 * sim.Milli, Latency: sim.Milli / 4, Sync: sim.Milli, Restored: time.Second,
	}), T: t}
	s.Until("the servers register", func() bool { return len(s.Catalog().Servers) == len(s.Servers) })
	scene.Each(append([]*sim.Machine{s.Members[2]}, s.Servers[1:]...), (*sim.Machine).PowerOff)
	s.Members[0].SetWall(sim.Day)
	s.Run(10 * time.Second) // The dead member's clock is forgotten.
	_, done := s.Do(sim.RecoveryLimit, s.InitOperation())
	s.Expect(!done, "a backup was restored while the clocks disagreed")
	scene.Each(s.Servers[1:], (*sim.Machine).Start)
	s.Perform(s.InitOperation())
}

// Had the first restart followed the fast clock, the second, which knows nothing of it, would send timestamps back a day.
func TestRestartFollowsNoFastClockThatALaterOneCouldForget(t *testing.T) {
	s := scene.NewScenario(t)
	fast, reverted, absent := s.Members[0], scene.Together{s.Members[1], s.Members[3]}, s.Members[2]
	snapshot := reverted.Backup()
	fast.SetWall(sim.Day)
	scene.Each(slices.Concat(s.Members, s.Servers), (*sim.Machine).PowerOff)
	scene.Each(reverted.And(fast, s.Servers[1]), (*sim.Machine).Start)
	s.Run(20 * time.Second)

	scene.Each(slices.Concat(s.Members, s.Servers), (*sim.Machine).PowerOff)
	reverted.SwapDisk(snapshot)
	scene.Each(append(reverted.And(absent), s.Servers...), (*sim.Machine).Start)
	s.Served()
}

// The member that starts has never heard the lost one. Another, which is to lead, still has that clock, and forgets it during
// the restart. If it then waited for the clocks that are left to agree, service would take over 10 s.
func TestMemberThatForgetsAThirdClockDuringARestartDoesNotWaitAnew(t *testing.T) {
	s := scene.NewScenario(t)
	leader, starter, lost, survivor := s.Leader(), s.Followers()[0], s.Followers()[1], s.Standby(2)
	starter.SetWall(-3 * time.Second)
	starter.PowerOff()
	s.Run(10 * time.Second)
	scene.Each(append(sim.Where(s.Servers, func(m *sim.Machine) bool { return m != survivor }), lost), (*sim.Machine).PowerOff)
	scene.Each([]*sim.Machine{leader, starter}, func(m *sim.Machine) { m.SlowDisk(2 * sim.TolerableSync) })
	starter.Start()
	s.Get(s.Clients[0], 2)
}

// One member's clock is slow by just ClockSkew, so with the delay of a heartbeat the other sees a disagreement and it sees
// none. The only server reaches the slow member alone, as one whose command line names no other does.
func TestRestartGoesAheadThoughOnlyAMemberThatSeesNoDisagreementHearsAServer(t *testing.T) {
	s := scene.NewScenario(t, func(s *sim.Setup) { s.Latency = 20 * sim.Milli })
	slow, other := s.Members[0], s.Members[1]
	slow.SetWall(-time.Second)
	scene.Each(slices.Concat(s.Members, s.Servers), (*sim.Machine).PowerOff)
	s.Cut(s.Servers, s.Members[1:])
	scene.Each([]*sim.Machine{slow, other, s.Members[2], s.Servers[0]}, (*sim.Machine).Start)
	s.Until("both members serve", func() bool { return slow.Member().Serving() && other.Member().Serving() })
}

// Late copies of a dead member's grants make the server believe that it hears a majority, so it asks the survivor for more.
func TestSurvivorsGrantsDoNotMakeARestartWaitOutItsDoubtTwice(t *testing.T) {
	s := scene.NewScenario(t)
	dead, restarted, server := s.Followers()[0], s.Followers()[1], s.Primary(2)
	s.ReplayLate(dead)
	scene.Each(sim.Where(s.Servers, func(m *sim.Machine) bool { return m != server }), (*sim.Machine).PowerOff)
	scene.Each([]*sim.Machine{dead, restarted}, (*sim.Machine).PowerOff)
	restarted.SetWall(6 * time.Second)
	s.Run(time.Second)
	restarted.Start()
	s.Get(s.Clients[0], 2)
}

// The clocks agree when the members enter the restart.
func TestClockThatStepsBackDuringARestartSendsNothingBack(t *testing.T) {
	s := scene.NewScenario(t)
	down, reverted := s.Followers()[0], scene.Together{s.Followers()[1], s.Followers()[2]}
	snapshot := reverted.Backup()
	down.PowerOff()
	s.Run(time.Minute)
	s.Served()
	scene.Each(slices.Concat(s.Members, s.Servers), (*sim.Machine).PowerOff)
	reverted.SwapDisk(snapshot)
	scene.Each(reverted.And(down, s.Servers[1]), (*sim.Machine).Start)
	s.Until("the restart has a leader", func() bool {
		return slices.ContainsFunc(reverted.And(down), func(m *sim.Machine) bool { return m.Member().Leading() })
	})
	reverted[0].SetWall(-30 * time.Second)
	s.Get(s.Clients[0], 2)
}

// Eras are numbered by the clock. With a lower number, the later era's entries would lose to the lost era's in the next restart.
func TestRestartByASlowClockBeginsAnEraAboveALostOne(t *testing.T) {
	s := scene.NewScenario(t)
	first, reverted, absent := s.Members[0], scene.Together{s.Members[1], s.Members[3]}, s.Members[2]
	snapshot := reverted.Backup()
	s.RestartWith(reverted.And(first)...)
	s.Served()
	lost := s.Catalog().Era

	scene.Each(slices.Concat(s.Members, s.Servers), (*sim.Machine).PowerOff)
	reverted.SwapDisk(snapshot)
	reverted[0].SetWall(-20 * time.Second)
	scene.Each(reverted.And(absent, s.Servers[1]), (*sim.Machine).Start)
	s.Until("the store serves", absent.Member().Serving)
	era := absent.Member().Catalog().Era
	s.Expect(era > lost, "era %d follows era %d", era, lost)
}

func TestLateGrantsDoNotSetTimestampsBehindRealTime(t *testing.T) {
	s := scene.NewGreedScenario(t, 2) // No client asks unless the scenario does.
	s.Disturb(s.Members[:1], s.Servers, sim.Noise{Lag: 1500 * sim.Milli, Only: func(m *msg.Message) bool { return m.Grant != nil }})
	s.Run(15 * time.Second)
	for range 20 {
		s.Run(1210 * sim.Milli)
		lag := sim.Origin.Add(s.Now()).Sub(s.Get(s.Clients[0], scene.Neighbour).Time())
		s.Expect(lag < time.Second, "a timestamp is %v behind real time", lag)
	}
}

// Seed 63170007000578. A member that was cut off missed a jump of the clocks, and later restarted the store by what it
// had read before the jump: a silent member's clock, or the servers'.
func TestRestartDoesNotGoByClockReadingsFromBeforeTheLostEntries(t *testing.T) {
	for name, wrongEarly := range map[string]bool{"a member's": false, "the servers'": true} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t)
			forgetful, absent, survivor := scene.Together{s.Leader(), s.Followers()[2]}, s.Followers()[0], s.Followers()[1]
			if wrongEarly {
				survivor.SetWall(-sim.Day)
				s.Run(2 * time.Second)
			}
			backup := forgetful.Backup()
			s.Perform(catalog.Operation{Kind: catalog.Pause}) // So that the survivor has the later log, and will lead.
			s.Run(10 * sim.Milli)
			heal := s.CutOff(survivor)
			s.Run(10 * sim.Milli)
			scene.Each(s.Others(survivor), func(m *sim.Machine) { m.SetWall(time.Minute) })
			s.Until("timestamps have followed the clocks", func() bool { return s.Group(2).Ceiling.Time().After(sim.Origin.Add(time.Minute)) })
			s.Run(20 * sim.Milli)
			s.Served()

			scene.Each(append(forgetful.And(absent), s.Servers...), (*sim.Machine).PowerOff)
			forgetful.SwapDisk(backup)
			survivor.SetWall(-sim.Day)
			scene.Each(append(forgetful.And(), s.Servers...), (*sim.Machine).Start)
			heal()
			if wrongEarly {
				s.After(4*time.Second, s.Cut([]*sim.Machine{survivor}, s.Servers))
			}
			s.Served()
		})
	}
}

// Seed 71234500010883. The member ignored every server, and so waited for a day.
func TestMemberWhoseDiskIsFromBeforeTheClusterFormedTakesTheServersTime(t *testing.T) {
	withOneWrongClockAndTwo(t, func(t *testing.T, wrong int) {
		t.Parallel()
		s := scene.Scenario{World: sim.NewWorld(sim.Setup{Size: sim.Size{Servers: 3, Groups: 1, Tenants: 1, Clients: 1}, Seed: *scene.ScenarioSeed, Members: 4, Latency: sim.Milli / 4, Sync: sim.Milli}), T: t}
		early, other := s.Members[0], s.Members[1]
		s.Until("it has saved an entry", func() bool { return ids.EraOf(early.Drive.Last.Term) != 0 })
		backup := early.Backup()
		s.Form()
		s.Served()
		s.Run(time.Second)
		scene.Each(s.Members, (*sim.Machine).PowerOff)
		s.Run(100 * sim.Milli) // No heartbeat is still on its way with the fourth clock.
		early.SwapDisk(backup)
		scene.Together{early, other}[:wrong].SetWall(sim.Day)
		scene.Each([]*sim.Machine{early, other, s.Members[2]}, (*sim.Machine).Start)
		s.Served()
		lead := s.Get(s.Clients[0], 1).Time().Sub(sim.Origin) - s.Now()
		s.Expect(lead < sim.MaxLead, "a timestamp is %v ahead of real time", lead)
		s.Expect(s.Verdict() == nil, "%v", s.Verdict())
	})
}

// A frozen member's readings of other clocks do not age, however long the restart has waited on the other member.
func TestRestartDoesNotGoByClockReadingsFromBeforeItsLeaderFroze(t *testing.T) {
	for name, ofServers := range map[string]bool{"a member's": false, "the servers'": true} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t)
			forgetful, absent, survivor := scene.Together{s.Leader(), s.Followers()[2]}, s.Followers()[0], s.Followers()[1]
			s.Run(4 * time.Second)
			if ofServers {
				survivor.SetWall(-sim.Day)
				s.Run(2 * time.Second)
			}
			backup := forgetful.Backup()
			s.Perform(catalog.Operation{Kind: catalog.Pause}) // So that the survivor has the later log, and will lead.
			s.Run(10 * sim.Milli)
			heal := s.CutOff(survivor)
			s.Run(5 * sim.Milli)
			survivor.Freeze()
			s.Run(40 * time.Second)
			s.Served()

			scene.Each(append(forgetful.And(), s.Servers...), (*sim.Machine).PowerOff)
			forgetful.SwapDisk(backup)
			if ofServers {
				absent.PowerOff()
				forgetful.Start()
				s.Run(4 * time.Second)
			} else { // The old disk is in its restart already, so the survivor leads as soon as it wakes.
				absent.HangDisk()
				forgetful.Start()
				s.Run(2400 * sim.Milli)
				absent.PowerOff()
				s.Run(1600 * sim.Milli)
				survivor.SetWall(-44 * time.Second) // Its wall clock stopped with it.
				logs := func(m *msg.Message) bool { return m != nil && m.JoinReply != nil }
				s.After(time.Second, s.Disturb([]*sim.Machine{survivor}, forgetful.And(), sim.Noise{Loss: 1, Only: logs}))
			}
			heal()
			survivor.Resume()
			s.After(4*time.Second, s.Cut([]*sim.Machine{survivor}, s.Servers))
			scene.Each(s.Servers, (*sim.Machine).Start)
			s.Served()
		})
	}
}

// As above, but one heartbeat from before the freeze arrives just after the election.
func TestRestartDoesNotGoByAClockReadingThatArrivesAfterItsLeadersFreeze(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := scene.NewScenario(t, func(setup *sim.Setup) { setup.Seed += seed })
			forgetful, absent, survivor := scene.Together{s.Leader(), s.Followers()[2]}, s.Followers()[0], s.Followers()[1]
			s.Run(4 * time.Second)
			backup := forgetful.Backup()
			s.Perform(catalog.Operation{Kind: catalog.Pause})
			s.Run(10 * sim.Milli)
			held := 0
			release := s.Disturb([]*sim.Machine{absent}, []*sim.Machine{survivor}, sim.Noise{Stall: true, Only: func(m *msg.Message) bool {
				if m == nil || m.Heartbeat == nil || held > 0 {
					return false
				}
				held++
				return true
			}})
			for held == 0 {
				s.Run(sim.Milli)
			}
			heal := s.CutOff(survivor)
			s.Run(5 * sim.Milli)
			survivor.Freeze()
			s.Run(40 * time.Second)
			s.Served()

			scene.Each(append(forgetful.And(), s.Servers...), (*sim.Machine).PowerOff)
			forgetful.SwapDisk(backup)
			absent.HangDisk()
			forgetful.Start()
			s.Run(2400 * sim.Milli)
			absent.PowerOff()
			s.Run(1600 * sim.Milli)
			survivor.SetWall(-44 * time.Second)
			logs := func(m *msg.Message) bool { return m != nil && m.JoinReply != nil }
			s.After(time.Second, s.Disturb([]*sim.Machine{survivor}, forgetful.And(), sim.Noise{Loss: 1, Only: logs}))
			heal()
			survivor.Resume()
			s.After(4*time.Second, s.Cut([]*sim.Machine{survivor}, s.Servers))
			scene.Each(s.Servers, (*sim.Machine).Start)
			for n := 0; n < 5000 && !survivor.Member().Leading(); n++ {
				s.Run(sim.Milli)
			}
			release()
			s.Served()
			s.Run(2 * time.Second)
		})
	}
}
