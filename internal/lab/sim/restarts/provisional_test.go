package restarts

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// startInTurn starts each member again, and gives it the time to become provisional.
func startInTurn(s scene.Scenario, members ...*sim.Machine) {
	for _, m := range members {
		m.Kill()
		m.Start()
		s.Run(5 * time.Second)
	}
}

// grantsTo reports whether a member grants a renewal, or has granted one since it started.
func grantsTo(s scene.Scenario, m *sim.Machine, server view.Server) (granted bool) {
	renew := &msg.Renew{Incarnation: server.Incarnation, Round: 1 << 30, Completed: 1 << 30, View: s.Catalog().Changed, Length: server.Lease}
	m.Perform(func(now clock.Instant) {
		answer := m.Member().Grants.Answer(now, server.Address, s.Catalog().Cluster, renew).Grant
		granted = answer.Round != 0 || answer.Forked // Only a member that has granted a renewal has a link for this one to lack.
	})
	return granted
}

func TestMembersStartInTurnWhicheverDisksAreFull(t *testing.T) {
	t.Parallel()
	for _, c := range []struct { // Each case counts from the leader.
		members       int
		full, started []int
	}{
		{4, []int{1, 2}, []int{1, 2}}, {4, []int{0, 1}, []int{0, 1}}, {4, []int{0, 1}, []int{2, 3}}, {4, []int{1, 2}, []int{0, 3}},
		{4, []int{1, 2}, []int{0, 1, 1, 3, 0}}, {4, []int{0, 1, 2, 3}, []int{3, 2, 1, 0}}, {6, []int{1, 2, 3}, []int{1, 0, 2, 5, 3}},
	} {
		for _, lease := range []time.Duration{scene.Adaptive, 3 * time.Second} {
			t.Run(fmt.Sprintf("%+v, lease %v", c, lease), func(t *testing.T) {
				s := scene.NewStory(t, scene.WithMembers(c.members), scene.WithLease(lease))
				s.Run(11 * time.Second) // A long lease is cut short until then.
				members := append([]*sim.Machine{s.Leader()}, s.Followers()...)
				for _, i := range c.full {
					members[i].HangDisk()
				}
				s.Run(5 * time.Second)
				for _, i := range c.started {
					startInTurn(s.Scenario, members[i])
				}
				s.Run(25 * time.Second)
				s.Served()
				for _, m := range members {
					_, current := s.RevokedKeys(m)
					s.Expect(current, "%v did not confirm its revoked keys", m)
				}
				scene.Each(members, (*sim.Machine).RepairDisk)
				s.Recovers()
			})
		}
	}
}

func TestBackupIsGivenThoughTwoMembersAreProvisional(t *testing.T) {
	s := scene.NewStory(t)
	scene.Each([]*sim.Machine{s.B, s.C}, (*sim.Machine).HangDisk)
	startInTurn(s.Scenario, s.B, s.C)
	_, _, backup := s.Reads(s.A)
	s.Expect(backup != nil, "no backup was given")
}

// The first member's start is committed, but it cannot save the log that it is sent. Its own lacks every live server.
func TestMemberThatCannotSaveItsJoinGrantsToServersThatItsDiskLacks(t *testing.T) {
	s := scene.NewStory(t)
	s.B.HangDisk()
	for _, server := range s.Servers {
		server.Kill()
		server.Start()
		s.Run(3 * time.Second)
	}
	startInTurn(s.Scenario, s.B)
	s.C.HangDisk()
	startInTurn(s.Scenario, s.C)
	s.Served()
}

// The other three can commit, so servers come and go while the first member is provisional.
func TestProvisionalMemberGrantsToServersThatRegisterLater(t *testing.T) {
	s := scene.NewStory(t)
	s.B.HangDisk()
	startInTurn(s.Scenario, s.B)
	for _, server := range s.Servers {
		server.Kill()
		server.Start()
		s.Run(3 * time.Second)
	}
	s.C.HangDisk()
	startInTurn(s.Scenario, s.C)
	s.Served()
}

// The primary stalls for a moment, and its dismissal is saved on the two good disks alone.
func TestStuckDismissalOfAServerStopsNoProvisionalMembersGrants(t *testing.T) {
	s := scene.NewStory(t)
	scene.Each([]*sim.Machine{s.B, s.C}, (*sim.Machine).HangDisk)
	stallUntilDismissalIsSaved(s.Scenario, s.Primary(2), s.A)
	if stuck := s.B.Drive.Saving; stuck != nil && !stuck.Last.Before(s.A.Drive.View().Changed) {
		s.B.Drive.Write(s.Rand.IntN(len(stuck.Record) - stuck.Padding)) // A kill may otherwise let all of it reach the disk.
	}
	startInTurn(s.Scenario, s.B, s.C)
	s.Served()
}

// The first member to start finds the dismissal in its own log, so it does not grant to the primary. The second then never counts.
func TestStuckDismissalThatReachesAHungDiskStopsNoService(t *testing.T) {
	if knownbug.Expect(t, `was not served within 10 s`) {
		return
	}
	s := scene.NewStory(t)
	scene.Each([]*sim.Machine{s.B, s.C}, (*sim.Machine).HangDisk)
	stallUntilDismissalIsSaved(s.Scenario, s.Primary(2), s.A)
	d := s.B.Drive
	for {
		s.Until("a save has begun", func() bool { return d.Saving != nil })
		if !d.Saving.Last.Before(s.A.Drive.View().Changed) {
			break
		}
		d.Finish()
	}
	d.Write(len(d.Saving.Record))
	startInTurn(s.Scenario, s.B, s.C)
	s.ExpectServed(s.Clients[0], 2)
}

func stallUntilDismissalIsSaved(s scene.Scenario, server, member *sim.Machine) {
	server.Pause()
	s.Until("the dismissal is saved", func() bool { return member.Drive.View().Servers[server.Address].State == view.Dismissing })
	server.Resume()
}

// The disks of both members are from before they released the server, and a third member has never heard of that.
func TestProvisionalMemberWithAnOldDiskGrantsToNoDismissedServer(t *testing.T) {
	s := scene.NewStory(t)
	behind, old := s.Followers()[2], map[*sim.Machine][]byte{s.B: s.B.Backup(), s.C: s.C.Backup()}
	dismissed, live := *s.Catalog().Servers[s.Servers[0].Address], *s.Catalog().Servers[s.Servers[1].Address]
	behind.HangDisk()
	s.Servers[0].PowerOff()
	s.Until("the server is dismissed", func() bool { return s.Catalog().Servers[dismissed.Address].State == view.Dismissed })
	for _, m := range []*sim.Machine{s.B, s.C} {
		m.SwapDisk(old[m])
		m.HangDisk()
		startInTurn(s.Scenario, m)
	}
	for _, m := range []*sim.Machine{s.B, s.C} {
		s.Expect(grantsTo(s.Scenario, m, live), "%v is not provisional", m)
		s.Expect(!grantsTo(s.Scenario, m, dismissed), "%v granted to a server that is dismissed", m)
	}
}

// For all that the member knows, it has released the server, and the leader has been restored from a snapshot since.
func TestProvisionalMemberGrantsToNoServerThatItsOwnLogDismisses(t *testing.T) {
	s := scene.NewStory(t)
	started := s.Followers()[2]
	scene.Each([]*sim.Machine{s.B, s.C}, (*sim.Machine).HangDisk)
	stallUntilDismissalIsSaved(s.Scenario, s.Servers[0], started)
	startInTurn(s.Scenario, started)
	s.Expect(grantsTo(s.Scenario, started, *s.Catalog().Servers[s.Servers[1].Address]), "the member is not provisional")
	s.Expect(!grantsTo(s.Scenario, started, *s.Catalog().Servers[s.Servers[0].Address]), "the member granted to a server that it may have released")
}

// The primary's rounds are granted only with the help of the member that has started, which does not count yet.
func TestServerThatCannotRegisterAnewWaitsForTheMembersThatRememberIt(t *testing.T) {
	s := scene.NewStory(t)
	scene.Each([]*sim.Machine{s.B, s.C}, (*sim.Machine).HangDisk)
	s.B.Kill()
	s.Run(3 * time.Second)
	heal := s.Cut([]*sim.Machine{s.Primary(2)}, []*sim.Machine{s.C})
	s.B.Start()
	s.Run(6 * time.Second)
	heal()
	s.Run(time.Second)
	s.Served()
}

// The two members that are left may not be enough to tell a server from a copy of it, and no server can register anew.
func TestStartingTwoMembersAtOnceWhileDisksAreFullStopsNoService(t *testing.T) {
	if knownbug.Expect(t, `was not served within 10 s`) {
		return
	}
	s := scene.NewStory(t)
	for _, step := range []func(*sim.Machine){(*sim.Machine).HangDisk, (*sim.Machine).Kill, (*sim.Machine).Start} {
		scene.Each([]*sim.Machine{s.B, s.C}, step)
	}
	s.Run(sim.RecoveryLimit)
	s.ExpectServed(s.Clients[0], 2)
}

// No member is proven in the end, and a client must still learn where the servers are.
func TestStartingEveryMemberInTurnWhileDisksAreFullStopsNoNewClient(t *testing.T) {
	s := scene.NewStory(t)
	scene.Each([]*sim.Machine{s.B, s.C}, (*sim.Machine).HangDisk)
	startInTurn(s.Scenario, s.Members...)
	s.Get(s.NewClient(), 2)
}

// besideDisklessMember begins a story in which a follower, neither B nor C, votes from memory. Only one member may, so a second
// one that starts on a failed disk stays provisional.
func besideDisklessMember(t *testing.T, changes ...func(*sim.Setup)) scene.Story {
	s := scene.NewStory(t, changes...)
	diskless := s.Followers()[2]
	diskless.HangDisk()
	s.Until("a member is diskless", func() bool { return s.Catalog().Diskless.Member == diskless.Address })
	s.Run(time.Second)
	return s
}

func TestProvisionalMemberConfirmsNoStaleListOfRevokedKeys(t *testing.T) {
	scene.ForEvenStores(t, func(t *testing.T, members int) {
		revokeAroundProvisionalMember(besideDisklessMember(t, scene.WithMembers(members)))
	})
}

// The first key is revoked before the member starts, and its disk lacks that. The others revoke the second without it.
func revokeAroundProvisionalMember(s scene.Story) {
	s.B.HangDisk()
	s.Perform(catalog.Operation{Kind: catalog.RevokeKeys, Keys: []ids.RevokedKey{{Key: 1, Until: 1 << 50}}})
	startInTurn(s.Scenario, s.B)
	keys, current := s.RevokedKeys(s.B)
	s.Expect(current && len(keys) == 1, "it confirmed its revoked keys: %v; with %v", current, keys)

	s.Perform(catalog.Operation{Kind: catalog.RevokeKeys, Keys: []ids.RevokedKey{{Key: 2, Until: 1 << 50}}})
	keys, current = s.RevokedKeys(s.B)
	s.Expect(!current || len(keys) == 2, "stale catalog: it lacks a revocation that was confirmed")
	s.Expect(!s.B.Member().Serving() && grantsTo(s.Scenario, s.B, *s.Catalog().Servers[s.Servers[0].Address]), "it is not provisional")
}

// A member becomes provisional only if the latest log holds no revocation of keys that may be stuck.
func TestStartingTwoMembersInTurnBehindAStuckCommandStopsNoService(t *testing.T) {
	if knownbug.Expect(t, `was not served within 10 s`) {
		return
	}
	s := scene.NewStory(t)
	scene.Each([]*sim.Machine{s.B, s.C}, (*sim.Machine).HangDisk)
	s.SubmitAt(s.A, catalog.Operation{Kind: catalog.RevokeKeys, Keys: []ids.RevokedKey{{Key: 1, Until: 1 << 50}}})
	s.Run(time.Second)
	startInTurn(s.Scenario, s.B, s.C)
	s.ExpectServed(s.Clients[0], 2)
}

// The same goes for a change of members.
func TestStartingTwoMembersInTurnBehindAStuckRemovalStopsNoService(t *testing.T) {
	if knownbug.Expect(t, `was not served within 10 s`) {
		return
	}
	s := scene.NewStory(t)
	removed := s.Followers()[2]
	scene.Each([]*sim.Machine{s.B, s.C}, (*sim.Machine).HangDisk)
	s.SubmitAt(s.A, scene.RemoveMember(removed))
	s.Until("the change is stuck", func() bool { return !s.A.Drive.View().Membership.Has(removed.Address) })
	s.Get(s.Clients[0], 2)
	startInTurn(s.Scenario, s.B, s.C)
	s.ExpectServed(s.Clients[0], 2)
}

// A member whose disk is empty does not become provisional, and this one cannot save a log either.
func TestStartingTwoMembersInTurnStopsNoServiceThoughAFullDiskIsEmpty(t *testing.T) {
	if knownbug.Expect(t, `was not served within 10 s`) {
		return
	}
	s := scene.NewStory(t)
	scene.Each([]*sim.Machine{s.B, s.C}, (*sim.Machine).HangDisk)
	s.B.SwapDisk(nil)
	startInTurn(s.Scenario, s.B)
	s.Get(s.Clients[0], 2)
	startInTurn(s.Scenario, s.C)
	s.ExpectServed(s.Clients[0], 2)
}

// The primary's dismissal is saved on the two good disks alone. Once they have started, neither member grants to it.
func TestStartingTheMembersWithGoodDisksInTurnStopsNoServerThatHasStalled(t *testing.T) {
	if knownbug.Expect(t, `was not served within 10 s`) {
		return
	}
	s := scene.NewStory(t)
	good := []*sim.Machine{s.Followers()[2], s.A}
	scene.Each([]*sim.Machine{s.B, s.C}, (*sim.Machine).HangDisk)
	stallUntilDismissalIsSaved(s.Scenario, s.Primary(2), good[0])
	s.Run(time.Second)
	s.Get(s.Clients[0], 2)
	startInTurn(s.Scenario, good...)
	s.ExpectServed(s.Clients[0], 2)
}

// The provisional members call no tenant unknown, and the proven ones lack the end of the latest log.
func TestTenantIsCalledUnknownThoughBothMembersWithGoodDisksAreProvisional(t *testing.T) {
	if knownbug.Expect(t, `was not called unknown within 10 s`) {
		return
	}
	s := scene.NewStory(t)
	good := []*sim.Machine{s.Followers()[2], s.A}
	scene.Each([]*sim.Machine{s.B, s.C}, (*sim.Machine).HangDisk)
	s.Run(5 * time.Second)
	s.Expect(s.Ask(s.Clients[0], 777).Outcome == history.Unknown, "there was no answer even before the starts")
	startInTurn(s.Scenario, good...)
	s.Expect(s.Ask(s.Clients[0], 777).Outcome == history.Unknown, "the tenant was not called unknown within 10 s")
}

// A member confirms its catalog only while it knows a leader, and none can be elected.
func TestTenantIsCalledUnknownThoughFullDisksLeaveNoLeader(t *testing.T) {
	s := scene.NewStory(t)
	scene.Each([]*sim.Machine{s.A, s.B}, (*sim.Machine).HangDisk)
	s.Run(20 * time.Second)
	s.Get(s.Clients[0], 2)
	s.Expect(s.Ask(s.Clients[0], 777).Outcome == history.Unknown, "the tenant was not called unknown within 10 s")
}

// The first member's own test is long over when the second is first heard, and the second has yet to see the need for one.
func TestMemberWhoseNetworkComesUpLateSetsOffNoRestartThatCannotBeSaved(t *testing.T) {
	s := scene.NewStory(t)
	scene.Each([]*sim.Machine{s.B, s.C}, (*sim.Machine).HangDisk)
	startInTurn(s.Scenario, s.Followers()[2])
	for range 4 {
		s.B.Kill()
		heal := s.CutOff(s.B)
		s.B.Start()
		s.Run(1500 * sim.Milli)
		heal()
		s.Run(7 * time.Second)
	}
	s.Served()
}

// The start of the second member restarts the store, so every server registers anew. The first cannot save that, or apply it.
func TestMemberWithAFullDiskGrantsToServersThatRegisterLater(t *testing.T) {
	s := scene.NewStory(t)
	s.B.HangDisk()
	startInTurn(s.Scenario, s.C)
	s.A.Kill()
	s.Run(time.Second)
	s.ExpectServed(s.Clients[0], 2)
}

// One disk fills, and then the servers register anew: because they start, or because a member's start restarts the store.
func TestOneFullDiskAndOneDeathStopNoServiceAfterServersRegisterAnew(t *testing.T) {
	t.Parallel()
	for full := range 4 { // Each member is counted from the leader.
		for started := range 4 {
			for dead := range 4 {
				if dead == full {
					continue
				}
				t.Run(fmt.Sprintf("full %d, started %d, dead %d", full, started, dead), func(t *testing.T) {
					s := scene.NewStory(t)
					members := append([]*sim.Machine{s.Leader()}, s.Followers()...)
					members[full].HangDisk()
					s.Run(3 * time.Second)
					if started == full {
						startInTurn(s.Scenario, s.Servers...)
					} else {
						startInTurn(s.Scenario, members[started])
					}
					members[dead].Kill()
					s.Run(time.Second)
					s.Served()
					members[full].RepairDisk()
					s.Recovers()
				})
			}
		}
	}
}

// The servers need the slow member, since they do not reach another. If it withdrew whenever one registered, it would never count.
func TestMemberWithASlowDiskStaysProvenWhenServersRegister(t *testing.T) {
	t.Parallel()
	for _, sync := range []time.Duration{3 * time.Second, 4 * time.Second, 6 * time.Second} {
		t.Run(sync.String(), func(t *testing.T) {
			s := scene.NewStory(t)
			s.B.SlowDisk(sync)
			s.Run(3 * sync)
			s.Cut(s.Servers, []*sim.Machine{s.C})
			startInTurn(s.Scenario, s.Servers...)
			s.ExpectServed(s.Clients[0], 2)
		})
	}
}

// If it withdrew, the death of another member just then would leave no round to count it in again.
// The test times each save itself, since SlowDisk may draw one that is long enough for the disk to count as full.
func TestMemberWhoseDiskHasJustTurnedSlowStaysProven(t *testing.T) {
	for _, save := range []time.Duration{1500 * sim.Milli, 3 * time.Second, 3900 * sim.Milli} {
		t.Run(save.String(), func(t *testing.T) {
			s := scene.NewStory(t)
			s.Servers[0].Kill()
			s.Servers[0].Start()
			for save, end := save, s.Now()+sim.RecoveryLimit; s.Now() < end; save = 4500 * sim.Milli { // Once one save has been slow, more is borne.
				s.B.HangDisk()
				s.Until("a save has begun", func() bool { return s.B.Drive.Saving != nil })
				s.Expect(!s.Await(save, func() bool { return !s.B.Member().Serving() }), "the member has withdrawn")
				s.B.RepairDisk()
			}
		})
	}
}

// The members could spare the full one, but the servers cannot, since they do not reach another.
func TestMemberWithAFullDiskStaysProvenWhileTheServersCannotSpareIt(t *testing.T) {
	s := scene.NewStory(t)
	startInTurn(s.Scenario, s.B)
	s.B.HangDisk()
	s.Cut(s.Servers, []*sim.Machine{s.C})
	s.Run(3 * time.Second)
	startInTurn(s.Scenario, sim.Where(s.Servers, func(m *sim.Machine) bool { return m != s.Primary(2) })[0])
	s.Run(10 * time.Second)
	s.ExpectServed(s.Clients[0], 2)
}

// A member that withdrew would grant nothing until it was provisional, and for that a majority of the others must grant.
func TestDeathOfAMemberJustAsAnotherWithdrawsForItsDiskStopsNoService(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*sim.Machine){"full": (*sim.Machine).HangDisk, "slow": func(m *sim.Machine) { m.SlowDisk(10 * time.Second) }} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewStory(t)
			fail(s.B)
			started := sim.Where(s.Servers, func(m *sim.Machine) bool { return m != s.Primary(2) })[0]
			started.Kill()
			started.Start()
			s.Await(sim.RecoveryLimit, func() bool { return !s.B.Member().Serving() })
			s.C.Kill()
			s.Run(time.Second)
			s.ExpectServed(s.Clients[0], 2)
		})
	}
}

// The member dies before the disk is taken for full. The two others are then no majority, so the full member never catches up.
func TestMemberWithAFullDiskGrantsToLaterServersThoughAnotherDiesWithinSeconds(t *testing.T) {
	s := scene.NewStory(t)
	s.B.HangDisk()
	scene.Each(s.Servers, (*sim.Machine).Kill)
	scene.Each(s.Servers, (*sim.Machine).Start)
	s.Run(2 * time.Second)
	s.Get(s.Clients[0], 2)
	s.C.Kill()
	s.Run(time.Second)
	s.ExpectServed(s.Clients[0], 2)
}

// The servers need the full member, so it does not withdraw, and never learns of them.
func TestMemberWithAFullDiskGrantsToLaterServersThatAreCutOffFromAnother(t *testing.T) {
	s := scene.NewStory(t)
	s.B.HangDisk()
	s.Cut(s.Servers, []*sim.Machine{s.C})
	startInTurn(s.Scenario, s.Servers...)
	s.ExpectServed(s.Clients[0], 2)
}

func TestMemberOfAnOddStoreWithAFullDiskGrantsToServersThatRegisterLater(t *testing.T) {
	s := scene.NewStory(t, scene.WithMembers(5))
	s.B.HangDisk()
	startInTurn(s.Scenario, s.Servers...)
	s.C.Kill()
	s.Run(time.Second)
	s.ExpectServed(s.Clients[0], 2)
}

// The member could not become provisional without the one that is cut off, and the servers that it knows need its grants.
func TestMemberWithAFullDiskStaysProvenWhileTheOthersCannotSpareIt(t *testing.T) {
	s := scene.NewStory(t)
	s.B.HangDisk()
	for _, server := range s.Servers {
		if server != s.Primary(2) {
			server.Kill()
			server.Start()
		}
	}
	s.Run(time.Second)
	s.CutOff(s.C)
	s.Run(5 * time.Second)
	s.ExpectServed(s.Clients[0], 2)
}

// The latest log ends in entries that are not committed, and that neither of the proven members holds.
func TestBackupIsGivenThoughBothMembersWithGoodDisksAreProvisional(t *testing.T) {
	s := scene.NewStory(t)
	good := []*sim.Machine{s.Followers()[2], s.A}
	scene.Each([]*sim.Machine{s.B, s.C}, (*sim.Machine).HangDisk)
	s.Run(5 * time.Second)
	startInTurn(s.Scenario, good...)
	given := false
	for _, m := range s.Members {
		_, _, backup := s.Reads(m)
		given = given || backup != nil
	}
	s.Expect(given, "no member gave a backup")
}

// The member's own log lacks a command, whether that was committed before it started or after.
func TestProvisionalMemberGivesNoBackupThatLacksACommand(t *testing.T) {
	for _, startsFirst := range []bool{false, true} {
		t.Run(fmt.Sprintf("it starts first: %v", startsFirst), func(t *testing.T) {
			s := scene.NewStory(t)
			s.B.HangDisk()
			if startsFirst {
				startInTurn(s.Scenario, s.B)
			}
			s.Perform(catalog.Operation{Kind: catalog.RevokeKeys, Keys: []ids.RevokedKey{{Key: 1, Until: 1 << 50}}})
			if !startsFirst {
				startInTurn(s.Scenario, s.B)
			}
			s.Expect(grantsTo(s.Scenario, s.B, *s.Catalog().Servers[s.Servers[0].Address]), "the member is not provisional")
			_, _, backup := s.Reads(s.B)
			s.Expect(backup == nil, "it gave a backup that lacks a confirmed command")
		})
	}
}

// A save that waited a minute for room ends at last, and the disk is full again. That minute does not show a slow disk.
func TestMemberWhoseFullDiskHadRoomForAMomentGrantsToLaterServers(t *testing.T) {
	s := scene.NewStory(t)
	s.B.HangDisk()
	s.Run(time.Minute)
	s.B.RepairDisk()
	s.B.HangDisk()
	startInTurn(s.Scenario, s.Servers...)
	s.C.Kill()
	s.Run(time.Second)
	s.ExpectServed(s.Clients[0], 2)
}

// Each save that ends at last brings the member only part of the way, so its catalog still lacks the latest servers.
func TestMomentOfRoomOnAFullDiskStopsNoService(t *testing.T) {
	s := scene.NewStory(t)
	s.B.HangDisk()
	startInTurn(s.Scenario, s.Servers...)
	s.B.RepairDisk()
	s.B.HangDisk()
	startInTurn(s.Scenario, s.Servers...)
	s.C.Kill()
	s.Run(time.Second)
	s.Get(s.Clients[0], 2)
	s.B.RepairDisk()
	s.B.HangDisk()
	s.Run(time.Second)
	s.ExpectServed(s.Clients[0], 2)
}

// The save that ends at last is of the log as it was when the member joined. The member is then proven, with an older catalog.
func TestMomentOfRoomOnAProvisionalMembersDiskStopsNoService(t *testing.T) {
	s := scene.NewStory(t)
	s.B.HangDisk()
	startInTurn(s.Scenario, s.B)
	startInTurn(s.Scenario, s.Servers...)
	s.C.Kill()
	s.Run(time.Second)
	s.Get(s.Clients[0], 2)
	s.B.RepairDisk()
	s.B.HangDisk()
	s.Run(time.Second)
	s.Expect(s.B.Member().Serving(), "the member is not proven")
	s.ExpectServed(s.Clients[0], 2)
}

// The member that hears no server suspects none, so the dismissal needs the word of the one that is provisional.
func TestDeadPrimaryIsReplacedThoughOneMemberIsProvisionalAndAnotherHearsNoServer(t *testing.T) {
	s := besideDisklessMember(t)
	s.B.HangDisk()
	startInTurn(s.Scenario, s.Servers...)
	startInTurn(s.Scenario, s.B)
	s.Expect(!s.B.Member().Serving(), "the member is proven")
	s.Cut(s.Servers, []*sim.Machine{s.C})
	s.Run(5 * time.Second)
	s.Get(s.Clients[0], 2)
	s.Primary(2).Kill()
	s.ExpectServed(s.Clients[0], 2)
}

// The member that one server does not reach hears the new server, and so as many as the full member knows.
func TestMemberWithAFullDiskStaysProvenWhileOneServerCannotSpareIt(t *testing.T) {
	s := scene.NewStory(t)
	s.B.HangDisk()
	s.Cut(s.Servers[:1], []*sim.Machine{s.C})
	s.Run(6 * time.Second)
	startInTurn(s.Scenario, s.Servers[1])
	s.Run(5 * time.Second)
	scene.Each(s.Servers[1:], (*sim.Machine).Kill)
	s.ExpectServed(s.Clients[0], 2)
	s.Expect(s.B.Member().Serving(), "the member has withdrawn")
}

// The full member grants to no server that runs, so none can lose by its withdrawal.
func TestMemberWithAFullDiskThatKnowsNoServerCatchesUpThoughOneIsCutOffFromAnother(t *testing.T) {
	s := scene.NewStory(t)
	s.B.HangDisk()
	s.Cut(s.Servers[:1], []*sim.Machine{s.C})
	startInTurn(s.Scenario, s.Servers...)
	s.C.Kill()
	s.Run(time.Second)
	s.Expect(grantsTo(s.Scenario, s.B, *s.Catalog().Servers[s.Servers[1].Address]), "the member has not caught up")
}

// TiKV's client must find a member that answers its lookups, and must leave one that is cut off.
func TestMembersGiveRoutesWhileFullDisksLeaveNoLeader(t *testing.T) {
	s := scene.NewStory(t)
	scene.Each([]*sim.Machine{s.A, s.B}, (*sim.Machine).HangDisk)
	s.Run(20 * time.Second)
	s.Expect(s.C.Member().Ready() != nil, "the store has a leader")
	for range 2 {
		for _, m := range s.Members {
			s.Expect(m.Member().Routing() == nil, "%v gives no routes: %v", m, m.Member().Routing())
		}
		startInTurn(s.Scenario, s.A)
	}
	s.CutOff(s.C)
	s.Run(time.Second)
	s.Expect(s.C.Member().Routing() != nil, "a member that is cut off keeps its clients")
}

// One server needs the full member, which so stays proven, and never learns of the primary. The member that is cut off from the
// last server hears none, and suspects none. So the dismissal needs the full member's word.
func TestDeadPrimaryIsReplacedThoughAFullMemberDoesNotKnowItAndAnotherHearsNoServer(t *testing.T) {
	s := scene.NewStory(t)
	primary := s.Primary(2)
	others := slices.DeleteFunc(slices.Clone(s.Servers), func(m *sim.Machine) bool { return m == primary })
	s.B.HangDisk()
	s.Cut(others[:1], []*sim.Machine{s.C})
	s.Run(6 * time.Second)
	startInTurn(s.Scenario, primary)
	s.Run(5 * time.Second)
	s.Perform(scene.Handover(s.Group(2).ID, primary))
	s.Until("the restarted server is primary", func() bool { return s.Primary(2) == primary })
	scene.Each(others[1:], (*sim.Machine).Kill)
	s.Run(3 * time.Second)
	s.Get(s.Clients[0], 2)
	s.Expect(s.B.Member().Serving(), "the member has withdrawn")
	s.Expect(s.Primary(2) == primary, "the restarted server has lost the group")
	primary.Kill()
	s.ExpectServed(s.Clients[0], 2)
}

// A server counts a provisional member's grants only after a round that did without them, and these servers never have one.
func TestProvisionalMembersGrantsCountForLaterServersThatAreCutOffFromAnother(t *testing.T) {
	if knownbug.Expect(t, `was not served within 10 s`) {
		return
	}
	s := besideDisklessMember(t)
	s.B.HangDisk()
	startInTurn(s.Scenario, s.Servers...)
	startInTurn(s.Scenario, s.B)
	s.Expect(!s.B.Member().Serving(), "the member is proven")
	s.Cut(s.Servers, []*sim.Machine{s.C})
	s.Run(3 * time.Second)
	s.Get(s.Clients[0], 2)
	startInTurn(s.Scenario, s.Servers...)
	s.ExpectServed(s.Clients[0], 2)
}

// TiKV's client keeps to the first member that gives routes and is not ailing. Here no healthy majority is left.
func TestMemberWhoseFullDiskLacksATenantSendsTiKVsClientToAnother(t *testing.T) {
	s := scene.NewStory(t)
	s.B.HangDisk()
	s.Perform(scene.Creation(200))
	s.C.Kill()
	s.Run(5 * time.Second)
	s.Get(s.NewClient(), 200)
	keeps := func(m *sim.Machine) bool { return m.Member().Routing() == nil && !m.Member().Ailing() }
	s.Expect(keeps(s.A), "no member gives routes")
	s.Expect(!keeps(s.B), "a member that lacks the tenant keeps its clients")
}

// The seal is committed and the rest of the move cannot be, so the tenant has no issuer.
func TestTenantIsServedThoughTheStoreStopsSavingInTheMiddleOfItsMove(t *testing.T) {
	if knownbug.Expect(t, `was not served within 10 s`) {
		return
	}
	s := scene.NewStory(t)
	s.B.HangDisk()
	s.Begin(scene.Move(s.Group(3).ID, 2))
	s.Until("the tenant is sealed", func() bool { return s.Group(2).Seal.Revision != 0 })
	s.C.Kill()
	s.Run(time.Second)
	s.Get(s.Clients[0], 3)
	s.ExpectServed(s.Clients[0], 2)
}

// The members that have the tenant are as full as the one that lacks it.
func TestMemberThatLacksATenantSendsTiKVsClientToAnotherThoughEveryDiskIsFull(t *testing.T) {
	s := scene.NewStory(t)
	s.B.HangDisk()
	s.Perform(scene.Creation(200))
	s.Run(time.Second)
	for _, m := range s.Members {
		m.HangDisk()
	}
	s.Run(10 * time.Second)
	s.C.Kill()
	s.Run(20 * time.Second)
	keeps := func(m *sim.Machine) bool { return m.Member().Routing() == nil && !m.Member().Ailing() }
	s.Expect(keeps(s.A), "no member gives routes")
	s.Expect(!keeps(s.B), "a member that lacks the tenant keeps its clients")
}
