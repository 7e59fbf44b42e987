package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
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
			s := newScenario(t, withMembers(members))
			followers := s.followers()
			down, reverted := followers[:s.majority()-2], together(followers[s.majority()-2:s.majority()])
			snapshot, taken := reverted.Backup(), s.now
			each(down, (*Machine).PowerOff)
			s.Run(time.Minute)

			each(slices.Concat(s.Members, s.Servers), (*Machine).PowerOff)
			s.Run(time.Second)
			reverted.SwapDisk(snapshot)
			reverted[0].SetWall(taken - s.now)
			each(reverted.and(down...), (*Machine).Start)
			s.Run(5 * time.Second) // No server is up to say which clock is right.
			each(s.Servers, (*Machine).Start)
			s.served()
		})
	}
}

func TestRestartOfABareMajorityWithOneWrongClockKeepsToRealTime(t *testing.T) {
	for _, wrongBy := range []time.Duration{day, -day} {
		t.Run(wrongBy.String(), func(t *testing.T) {
			s := newScenario(t)
			s.Members[0].SetWall(wrongBy)
			s.restartWith(s.Members[:3]...)
			s.served()
			s.Run(20 * time.Second)
			if s.Primary(2).timeBias == 0 {
				lag := origin.Add(s.now).Sub(s.get(s.Clients[0], 2).Time())
				s.expect(lag < time.Second, "timestamps are %v behind real time", lag)
			}
		})
	}
}

func TestSlowClocksPutRightAtARebootDragNothingAndKeepTheBackupsBound(t *testing.T) {
	for name, slowOnes := range map[string]int{"one of three": 1, "two": 2, "all": 3} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			backup, _ := s.Catalog().Backup()
			leader, followers := s.Leader(), s.followers()
			followers[0].PowerOff()
			slow := []*Machine{followers[1], leader, followers[2]}[:slowOnes]
			each(slow, func(m *Machine) { m.SetWall(-time.Hour) })
			s.Run(8 * time.Second)
			s.served()
			each(slow, (*Machine).PowerOff)
			s.Run(20 * time.Second)
			each(slow, func(m *Machine) { m.SetWall(0); m.Start() })
			s.Run(5 * time.Second)

			issued := s.get(s.Clients[0], 2)
			floor := backup.Floor(stamp.At(origin.Add(s.now))) - catalog.RestoreSlack
			s.expect(floor > issued, "a restore would start %v too low", issued.Time().Sub(floor.Time()))
		})
	}
}

func TestServerOnTheMachineOfAFastMemberDoesNotVouchForIt(t *testing.T) {
	withOneWrongClockAndTwo(t, func(t *testing.T, wrong int) {
		s := newScenario(t)
		neighbour := s.addMachine(string(s.Members[0].Address)+":2", startServer)
		s.Servers = append(s.Servers, neighbour)
		together(s.Members[:wrong]).SetWall(day)
		neighbour.wallError = day // One clock with the member's, so the judge must allow nothing for it.
		s.restartWith(s.Members[:3]...)
		s.served()
		s.expectRealTime()
	})
}

// One virtual machine, which runs a member and a server, is reverted. Only one wall clock is wrong.
// The other servers take 8 s longer to boot after the blackout.
func TestServerOnTheRevertedMachineDoesNotVouchForItsSlowClock(t *testing.T) {
	s := newScenario(t)
	followers := s.followers()
	down, reverted := followers[0], together{followers[1], followers[2]}
	others := slices.Clone(s.Servers)
	neighbour := s.addMachine(string(reverted[0].Address)+":2", startServer)
	s.Servers = append(s.Servers, neighbour)
	snapshot, taken := reverted.Backup(), s.now
	down.PowerOff()
	s.Run(time.Minute)
	s.served()

	each(slices.Concat(s.Members, s.Servers), (*Machine).PowerOff)
	s.Run(time.Second)
	reverted.SwapDisk(snapshot)
	reverted[0].SetWall(taken - s.now)
	neighbour.SetWall(taken - s.now)
	each(reverted.and(down, neighbour), (*Machine).Start)
	s.Run(8 * time.Second)
	each(others, (*Machine).Start)
	s.served()
}

// In the remaining scenarios, nothing tells the store which servers share a member's clock.

func TestServersThatShareAFastMembersClockDragNothingAlong(t *testing.T) {
	withOneWrongClockAndTwo(t, func(t *testing.T, wrong int) {
		for sharers := 1; sharers <= 2; sharers++ {
			t.Run(fmt.Sprint(sharers, " of 5 servers"), func(t *testing.T) {
				s := newScenario(t, func(s *Setup) { s.Servers = 5 })
				down, fast := s.followers()[0], together(s.followers()[1:1+wrong])
				each(s.Servers[:sharers], func(m *Machine) { m.ShareWall(fast[0]) })
				fast.SetWall(day)
				down.PowerOff()
				s.Run(10 * time.Second) // Its last clock reading is forgotten.
				fast[0].Kill()
				fast[0].Start()
				s.Run(5 * time.Second)
				s.expectRealTime()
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
			s := newScenario(t)
			down, reverted, sharers := s.followers()[0], together{s.followers()[1], s.followers()[2]}, s.Servers[4-c.sharers:]
			each(sharers, func(m *Machine) { m.ShareWall(reverted[0]) })
			snapshot, taken := reverted.Backup(), s.now
			down.PowerOff()
			s.Run(2 * time.Minute)
			s.served()

			each(slices.Concat(s.Members, s.Servers), (*Machine).PowerOff)
			s.Run(time.Second)
			reverted.SwapDisk(snapshot)
			reverted[0].SetWall(taken - s.now)
			each(append(reverted.and(down), sharers...), (*Machine).Start)
			s.Run(c.alone)
			each(s.Servers, (*Machine).Start)
			s.served()
		})
	}
}

// The sharers are most of the servers that the old disks list, but few of those that run.
func TestServersThatOldDisksDoNotListOutvoteThoseThatShareAFastClock(t *testing.T) {
	withOneWrongClockAndTwo(t, func(t *testing.T, wrong int) {
		s := newScenario(t, func(s *Setup) { s.Servers = 3 })
		down, reverted := s.followers()[0], together{s.followers()[1], s.followers()[2]}
		each(s.Servers[1:], func(m *Machine) { m.ShareWall(reverted[0]) })
		snapshot := reverted.Backup()
		down.PowerOff()
		for i := range 3 {
			s.Servers = append(s.Servers, s.addMachine(fmt.Sprint("added", i), startServer))
		}
		s.Run(time.Second)
		s.served()

		each(slices.Concat(s.Members, s.Servers), (*Machine).PowerOff)
		s.Run(time.Second)
		reverted.SwapDisk(snapshot)
		reverted[:wrong].SetWall(day)
		each(append(reverted.and(down), s.Servers...), (*Machine).Start)
		s.served()
		s.Run(5 * time.Second)
		s.expectRealTime()
	})
}

// The sharers are most of the listed servers, but one unlisted server that answers ties the vote until the rest are up.
func TestServersThatOldDisksDoNotListOutvoteThoseThatShareASlowClock(t *testing.T) {
	s := newScenario(t, func(s *Setup) { s.Servers = 3 })
	down, reverted := s.followers()[0], together{s.followers()[1], s.followers()[2]}
	each(s.Servers[1:], func(m *Machine) { m.ShareWall(reverted[0]) })
	snapshot, taken := reverted.Backup(), s.now
	down.PowerOff()
	for i := range 3 {
		s.Servers = append(s.Servers, s.addMachine(fmt.Sprint("added", i), startServer))
	}
	s.Run(time.Minute)
	s.served()

	each(slices.Concat(s.Members, s.Servers), (*Machine).PowerOff)
	s.Run(time.Second)
	reverted.SwapDisk(snapshot)
	reverted[0].SetWall(taken - s.now)
	each(reverted.and(down, s.Servers[3]), (*Machine).Start)
	s.Run(time.Second)
	each(s.Servers[1:3], (*Machine).Start)
	s.Run(8 * time.Second)
	each(s.Servers, (*Machine).Start)
	s.served()
}

// A new leader asks for every clock anew, and the sharers answer first. See journal/bugs/first-clocks-decide.md.
func TestServersThatOldDisksDoNotListCountBeforeTheirClocksAreRead(t *testing.T) {
	s := newScenario(t, func(s *Setup) { s.Servers = 3 })
	down, reverted := s.followers()[0], together{s.followers()[1], s.followers()[2]}
	sharers := slices.Clone(s.Servers[1:])
	each(sharers, func(m *Machine) { m.ShareWall(reverted[0]) })
	snapshot, taken := reverted.Backup(), s.now
	down.PowerOff()
	for i := range 3 {
		s.Servers = append(s.Servers, s.addMachine(fmt.Sprint("added", i), startServer))
	}
	s.Run(time.Minute)
	s.served()

	each(slices.Concat(s.Members, s.Servers), (*Machine).PowerOff)
	s.Run(time.Second)
	reverted.SwapDisk(snapshot)
	reverted[0].SetWall(taken - s.now)
	others := where(s.Servers, func(m *Machine) bool { return !slices.Contains(sharers, m) })
	s.Disturb(others, s.Members, Noise{Lag: 200 * ms, Only: func(m *msg.Message) bool { return m != nil && m.ClockAnswer != nil }})
	each(reverted.and(down, s.Servers[3]), (*Machine).Start)
	s.Run(time.Second)
	each(sharers, (*Machine).Start)
	s.Run(8 * time.Second)
	each(s.Servers, (*Machine).Start)
	s.served()
}

// A thief with a server's key can claim any time, answer first, and do so as any number of incarnations.
func TestOneServerCannotMoveTheTimeUnderManyIncarnations(t *testing.T) {
	for _, wrongBy := range []time.Duration{day, -day} {
		t.Run(wrongBy.String(), func(t *testing.T) {
			s := newScenario(t)
			thief := s.Servers[3]
			thief.ShareWall(s.Members[0])
			s.Members[0].SetWall(wrongBy)
			each(slices.Concat(s.Members, s.Servers), (*Machine).PowerOff)
			each(s.Members[:3], (*Machine).Start)
			for range 6 {
				thief.Kill()
				thief.Start()
				s.Run(500 * ms)
			}
			s.until("the store has restarted", s.Members[1].member().Serving)
			s.expect((s.Catalog().Time.Time().Sub(origin)-s.now).Abs() < maxLead, "one server has decided the time of a restart")
			each(s.Servers, (*Machine).Start)
			s.served()
			s.expectRealTime()
		})
	}
}

func TestOneServerIsEnoughForServiceThoughTheMembersClocksAreSecondsApart(t *testing.T) {
	for _, wrongBy := range []time.Duration{5 * time.Second, -5 * time.Second} {
		t.Run(wrongBy.String(), func(t *testing.T) {
			s := newScenario(t)
			survivor := s.standby(2)
			s.Members[0].SetWall(wrongBy)
			each(slices.Concat(s.Members, s.Servers), (*Machine).PowerOff)
			each([]*Machine{s.Members[0], s.Members[1], s.Members[2], survivor}, (*Machine).Start)
			s.get(s.Clients[0], 2)
		})
	}
}

func TestRestartBesideASurvivorDoesNotWaitForAWrongClock(t *testing.T) {
	for _, wrongBy := range []time.Duration{20 * time.Second, -20 * time.Second} {
		t.Run(wrongBy.String(), func(t *testing.T) {
			s := newScenario(t)
			starter, lost, server := s.followers()[0], s.followers()[1], s.standby(2)
			each(append(where(s.Servers, func(m *Machine) bool { return m != server }), lost, starter), (*Machine).PowerOff)
			s.Run(10 * time.Second) // The lost member's clock is forgotten.
			starter.SetWall(wrongBy)
			starter.Start()
			s.get(s.Clients[0], 2)
		})
	}
}

// A restore bounds what was issued since the backup by the clock, so it must not go by one that may be slow.
func TestRestoreWaitsUntilTheTimeIsCertain(t *testing.T) {
	t.Parallel()
	s := scenario{NewWorld(Setup{
		Size: Size{Servers: 3, Groups: 1, Tenants: 1},
		Seed: *scenarioSeed, Members: 4, Zones: 3, Lease: 250 * ms, Latency: ms / 4, Sync: ms, Restored: time.Second,
	}), t}
	s.until("the servers register", func() bool { return len(s.Catalog().Servers) == len(s.Servers) })
	each(append([]*Machine{s.Members[2]}, s.Servers[1:]...), (*Machine).PowerOff)
	s.Members[0].SetWall(day)
	s.Run(10 * time.Second) // The dead member's clock is forgotten.
	_, done := s.Do(recoveryLimit, s.initOperation())
	s.expect(!done, "a backup was restored while the clocks disagreed")
	each(s.Servers[1:], (*Machine).Start)
	s.do(s.initOperation())
}

// Had the first restart followed the fast clock, the second, which knows nothing of it, would send timestamps back a day.
func TestRestartFollowsNoFastClockThatALaterOneCouldForget(t *testing.T) {
	s := newScenario(t)
	fast, reverted, absent := s.Members[0], together{s.Members[1], s.Members[3]}, s.Members[2]
	snapshot := reverted.Backup()
	fast.SetWall(day)
	each(slices.Concat(s.Members, s.Servers), (*Machine).PowerOff)
	each(reverted.and(fast, s.Servers[1]), (*Machine).Start)
	s.Run(20 * time.Second)

	each(slices.Concat(s.Members, s.Servers), (*Machine).PowerOff)
	reverted.SwapDisk(snapshot)
	each(append(reverted.and(absent), s.Servers...), (*Machine).Start)
	s.served()
}

// The member that starts has never heard the lost one. Another, which is to lead, still has that clock, and forgets it during
// the restart. If it then waited for the clocks that are left to agree, service would take over 10 s.
func TestMemberThatForgetsAThirdClockDuringARestartDoesNotWaitAnew(t *testing.T) {
	s := newScenario(t)
	leader, starter, lost, survivor := s.Leader(), s.followers()[0], s.followers()[1], s.standby(2)
	starter.SetWall(-3 * time.Second)
	starter.PowerOff()
	s.Run(10 * time.Second)
	each(append(where(s.Servers, func(m *Machine) bool { return m != survivor }), lost), (*Machine).PowerOff)
	each([]*Machine{leader, starter}, func(m *Machine) { m.SlowDisk(2 * tolerableSync) })
	starter.Start()
	s.get(s.Clients[0], 2)
}

func (s scenario) expectRealTime() {
	s.t.Helper()
	lead := s.get(s.Clients[0], 2).Time().Sub(origin.Add(s.now))
	s.expect(lead.Abs() < maxLead, "tenant 2 is %v from real time", lead)
}

// One member's clock is slow by just ClockSkew, so with the delay of a heartbeat the other sees a disagreement and it sees
// none. The only server reaches the slow member alone, as one whose command line names no other does.
func TestRestartGoesAheadThoughOnlyAMemberThatSeesNoDisagreementHearsAServer(t *testing.T) {
	s := newScenario(t, func(s *Setup) { s.Latency = 20 * ms })
	slow, other := s.Members[0], s.Members[1]
	slow.SetWall(-time.Second)
	each(slices.Concat(s.Members, s.Servers), (*Machine).PowerOff)
	s.Cut(s.Servers, s.Members[1:])
	each([]*Machine{slow, other, s.Members[2], s.Servers[0]}, (*Machine).Start)
	s.until("both members serve", func() bool { return slow.member().Serving() && other.member().Serving() })
}

// Late copies of a dead member's grants make the server believe that it hears a majority, so it asks the survivor for more.
func TestSurvivorsGrantsDoNotMakeARestartWaitOutItsDoubtTwice(t *testing.T) {
	s := newScenario(t)
	dead, restarted, server := s.followers()[0], s.followers()[1], s.Primary(2)
	s.replayLate(dead)
	each(where(s.Servers, func(m *Machine) bool { return m != server }), (*Machine).PowerOff)
	each([]*Machine{dead, restarted}, (*Machine).PowerOff)
	restarted.SetWall(6 * time.Second)
	s.Run(time.Second)
	restarted.Start()
	s.get(s.Clients[0], 2)
}

// The clocks agree when the members enter the restart.
func TestClockThatStepsBackDuringARestartSendsNothingBack(t *testing.T) {
	s := newScenario(t)
	down, reverted := s.followers()[0], together{s.followers()[1], s.followers()[2]}
	snapshot := reverted.Backup()
	down.PowerOff()
	s.Run(time.Minute)
	s.served()
	each(slices.Concat(s.Members, s.Servers), (*Machine).PowerOff)
	reverted.SwapDisk(snapshot)
	each(reverted.and(down, s.Servers[1]), (*Machine).Start)
	s.until("the restart has a leader", func() bool {
		return slices.ContainsFunc(reverted.and(down), func(m *Machine) bool { return m.member().Leading() })
	})
	reverted[0].SetWall(-30 * time.Second)
	s.get(s.Clients[0], 2)
}

// Eras are numbered by the clock. With a lower number, the later era's entries would lose to the lost era's in the next restart.
func TestRestartByASlowClockBeginsAnEraAboveALostOne(t *testing.T) {
	s := newScenario(t)
	first, reverted, absent := s.Members[0], together{s.Members[1], s.Members[3]}, s.Members[2]
	snapshot := reverted.Backup()
	s.restartWith(reverted.and(first)...)
	s.served()
	lost := s.Catalog().Era

	each(slices.Concat(s.Members, s.Servers), (*Machine).PowerOff)
	reverted.SwapDisk(snapshot)
	reverted[0].SetWall(-20 * time.Second)
	each(reverted.and(absent, s.Servers[1]), (*Machine).Start)
	s.until("the store serves", absent.member().Serving)
	era := absent.member().Catalog().Era
	s.expect(era > lost, "era %d follows era %d", era, lost)
}

func TestLateGrantsDoNotSetTimestampsBehindRealTime(t *testing.T) {
	s := newGreedScenario(t, 2) // No client asks unless the scenario does.
	s.Disturb(s.Members[:1], s.Servers, Noise{Lag: 1500 * ms, Only: func(m *msg.Message) bool { return m.Grant != nil }})
	s.Run(15 * time.Second)
	for range 20 {
		s.Run(1210 * ms)
		lag := origin.Add(s.now).Sub(s.get(s.Clients[0], neighbour).Time())
		s.expect(lag < time.Second, "a timestamp is %v behind real time", lag)
	}
}

// Seed 63170007000578. A member that was cut off missed a jump of the clocks, and later restarted the store by what it
// had read before the jump: a silent member's clock, or the servers'.
func TestRestartDoesNotGoByClockReadingsFromBeforeTheLostEntries(t *testing.T) {
	for name, wrongEarly := range map[string]bool{"a member's": false, "the servers'": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			forgetful, absent, survivor := together{s.Leader(), s.followers()[2]}, s.followers()[0], s.followers()[1]
			if wrongEarly {
				survivor.SetWall(-day)
				s.Run(2 * time.Second)
			}
			backup := forgetful.Backup()
			s.do(catalog.Operation{Kind: catalog.Pause}) // So that the survivor has the later log, and will lead.
			s.Run(10 * ms)
			heal := s.cutOff(survivor)
			s.Run(10 * ms)
			each(s.Others(survivor), func(m *Machine) { m.SetWall(time.Minute) })
			s.until("timestamps have followed the clocks", func() bool { return s.group(2).Ceiling.Time().After(origin.Add(time.Minute)) })
			s.Run(20 * ms)
			s.served()

			each(append(forgetful.and(absent), s.Servers...), (*Machine).PowerOff)
			forgetful.SwapDisk(backup)
			survivor.SetWall(-day)
			each(append(forgetful.and(), s.Servers...), (*Machine).Start)
			heal()
			if wrongEarly {
				s.After(4*time.Second, s.Cut([]*Machine{survivor}, s.Servers))
			}
			s.served()
		})
	}
}

// Seed 71234500010883. The member ignored every server, and so waited for a day.
func TestMemberWhoseDiskIsFromBeforeTheClusterFormedTakesTheServersTime(t *testing.T) {
	withOneWrongClockAndTwo(t, func(t *testing.T, wrong int) {
		t.Parallel()
		s := scenario{NewWorld(Setup{Size: Size{Servers: 3, Groups: 1, Tenants: 1, Clients: 1}, Seed: *scenarioSeed, Members: 4, Latency: ms / 4, Sync: ms}), t}
		early, other := s.Members[0], s.Members[1]
		s.until("it has saved an entry", func() bool { return ids.EraOf(early.drive.last.Term) != 0 })
		backup := early.Backup()
		s.Form()
		s.served()
		s.Run(time.Second)
		each(s.Members, (*Machine).PowerOff)
		s.Run(100 * ms) // No heartbeat is still on its way with the fourth clock.
		early.SwapDisk(backup)
		together{early, other}[:wrong].SetWall(day)
		each([]*Machine{early, other, s.Members[2]}, (*Machine).Start)
		s.served()
		lead := s.get(s.Clients[0], 1).Time().Sub(origin) - s.now
		s.expect(lead < maxLead, "a timestamp is %v ahead of real time", lead)
		s.expect(s.Verdict() == nil, "%v", s.Verdict())
	})
}

// A frozen member's readings of other clocks do not age, however long the restart has waited on the other member.
func TestRestartDoesNotGoByClockReadingsFromBeforeItsLeaderFroze(t *testing.T) {
	for name, ofServers := range map[string]bool{"a member's": false, "the servers'": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			forgetful, absent, survivor := together{s.Leader(), s.followers()[2]}, s.followers()[0], s.followers()[1]
			s.Run(4 * time.Second)
			if ofServers {
				survivor.SetWall(-day)
				s.Run(2 * time.Second)
			}
			backup := forgetful.Backup()
			s.do(catalog.Operation{Kind: catalog.Pause}) // So that the survivor has the later log, and will lead.
			s.Run(10 * ms)
			heal := s.cutOff(survivor)
			s.Run(5 * ms)
			survivor.Freeze()
			s.Run(40 * time.Second)
			s.served()

			each(append(forgetful.and(), s.Servers...), (*Machine).PowerOff)
			forgetful.SwapDisk(backup)
			if ofServers {
				absent.PowerOff()
				forgetful.Start()
				s.Run(4 * time.Second)
			} else { // The old disk is in its restart already, so the survivor leads as soon as it wakes.
				absent.HangDisk()
				forgetful.Start()
				s.Run(2400 * ms)
				absent.PowerOff()
				s.Run(1600 * ms)
				survivor.SetWall(-44 * time.Second) // Its wall clock stopped with it.
				logs := func(m *msg.Message) bool { return m != nil && m.JoinReply != nil }
				s.After(time.Second, s.Disturb([]*Machine{survivor}, forgetful.and(), Noise{Loss: 1, Only: logs}))
			}
			heal()
			survivor.Resume()
			s.After(4*time.Second, s.Cut([]*Machine{survivor}, s.Servers))
			each(s.Servers, (*Machine).Start)
			s.served()
		})
	}
}

// As above, but one heartbeat from before the freeze arrives just after the election.
func TestRestartDoesNotGoByAClockReadingThatArrivesAfterItsLeadersFreeze(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newScenario(t, func(setup *Setup) { setup.Seed += seed })
			forgetful, absent, survivor := together{s.Leader(), s.followers()[2]}, s.followers()[0], s.followers()[1]
			s.Run(4 * time.Second)
			backup := forgetful.Backup()
			s.do(catalog.Operation{Kind: catalog.Pause})
			s.Run(10 * ms)
			held := 0
			release := s.Disturb([]*Machine{absent}, []*Machine{survivor}, Noise{Stall: true, Only: func(m *msg.Message) bool {
				if m == nil || m.Heartbeat == nil || held > 0 {
					return false
				}
				held++
				return true
			}})
			for held == 0 {
				s.Run(ms)
			}
			heal := s.cutOff(survivor)
			s.Run(5 * ms)
			survivor.Freeze()
			s.Run(40 * time.Second)
			s.served()

			each(append(forgetful.and(), s.Servers...), (*Machine).PowerOff)
			forgetful.SwapDisk(backup)
			absent.HangDisk()
			forgetful.Start()
			s.Run(2400 * ms)
			absent.PowerOff()
			s.Run(1600 * ms)
			survivor.SetWall(-44 * time.Second)
			logs := func(m *msg.Message) bool { return m != nil && m.JoinReply != nil }
			s.After(time.Second, s.Disturb([]*Machine{survivor}, forgetful.and(), Noise{Loss: 1, Only: logs}))
			heal()
			survivor.Resume()
			s.After(4*time.Second, s.Cut([]*Machine{survivor}, s.Servers))
			each(s.Servers, (*Machine).Start)
			for n := 0; n < 5000 && !survivor.member().Leading(); n++ {
				s.Run(ms)
			}
			release()
			s.served()
			s.Run(2 * time.Second)
		})
	}
}
