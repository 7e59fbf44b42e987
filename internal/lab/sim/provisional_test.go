package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// startInTurn starts each member again, and gives it the time to become provisional.
func (s scenario) startInTurn(members ...*Machine) {
	for _, m := range members {
		m.Kill()
		m.Start()
		s.Run(5 * time.Second)
	}
}

// grantsTo reports whether a member grants a renewal, or has granted one since it started.
func (s scenario) grantsTo(m *Machine, server catalog.Server) (granted bool) {
	renew := &msg.Renew{Incarnation: server.Incarnation, Round: 1 << 30, Completed: 1 << 30, View: s.Catalog().Changed, Length: server.Lease}
	m.do(func(now clock.Instant) {
		answer := m.member().Grants.Answer(now, server.Address, s.Catalog().Cluster, renew).Grant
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
		for _, lease := range []time.Duration{adaptive, 3 * time.Second} {
			t.Run(fmt.Sprintf("%+v, lease %v", c, lease), func(t *testing.T) {
				s := newStory(t, withMembers(c.members), withLease(lease))
				s.Run(11 * time.Second) // A long lease is cut short until then.
				members := append([]*Machine{s.Leader()}, s.followers()...)
				for _, i := range c.full {
					members[i].HangDisk()
				}
				s.Run(5 * time.Second)
				for _, i := range c.started {
					s.startInTurn(members[i])
				}
				s.Run(25 * time.Second)
				s.served()
				for _, m := range members {
					_, current := s.revokedKeys(m)
					s.expect(current, "%v did not confirm its revoked keys", m)
				}
				each(members, (*Machine).RepairDisk)
				s.recovers()
			})
		}
	}
}

func TestBackupIsGivenThoughTwoMembersAreProvisional(t *testing.T) {
	s := newStory(t)
	each([]*Machine{s.b, s.c}, (*Machine).HangDisk)
	s.startInTurn(s.b, s.c)
	_, _, backup := s.reads(s.a)
	s.expect(backup != nil, "no backup was given")
}

// The first member's start is committed, but it cannot save the log that it is sent. Its own lacks every live server.
func TestMemberThatCannotSaveItsJoinGrantsToServersThatItsDiskLacks(t *testing.T) {
	s := newStory(t)
	s.b.HangDisk()
	for _, server := range s.Servers {
		server.Kill()
		server.Start()
		s.Run(3 * time.Second)
	}
	s.startInTurn(s.b)
	s.c.HangDisk()
	s.startInTurn(s.c)
	s.served()
}

// The other three can commit, so servers come and go while the first member is provisional.
func TestProvisionalMemberGrantsToServersThatRegisterLater(t *testing.T) {
	s := newStory(t)
	s.b.HangDisk()
	s.startInTurn(s.b)
	for _, server := range s.Servers {
		server.Kill()
		server.Start()
		s.Run(3 * time.Second)
	}
	s.c.HangDisk()
	s.startInTurn(s.c)
	s.served()
}

// The primary stalls for a moment, and its dismissal is saved on the two good disks alone.
func TestStuckDismissalOfAServerStopsNoProvisionalMembersGrants(t *testing.T) {
	s := newStory(t)
	each([]*Machine{s.b, s.c}, (*Machine).HangDisk)
	s.stallUntilDismissalIsSaved(s.Primary(2), s.a)
	if stuck := s.b.drive.saving; stuck != nil && !stuck.last.Before(s.a.drive.view().Changed) {
		s.b.drive.write(s.rand.IntN(len(stuck.record) - stuck.padding)) // A kill may otherwise let all of it reach the disk.
	}
	s.startInTurn(s.b, s.c)
	s.served()
}

// The first member to start finds the dismissal in its own log, so it does not grant to the primary. The second then never counts.
func TestStuckDismissalThatReachesAHungDiskStopsNoService(t *testing.T) {
	if knownbug.Expect(t, `was not served within 10 s`) {
		return
	}
	s := newStory(t)
	each([]*Machine{s.b, s.c}, (*Machine).HangDisk)
	s.stallUntilDismissalIsSaved(s.Primary(2), s.a)
	d := s.b.drive
	for {
		s.until("a save has begun", func() bool { return d.saving != nil })
		if !d.saving.last.Before(s.a.drive.view().Changed) {
			break
		}
		d.finish()
	}
	d.write(len(d.saving.record))
	s.startInTurn(s.b, s.c)
	s.expectServed(s.Clients[0], 2)
}

func (s scenario) stallUntilDismissalIsSaved(server, member *Machine) {
	server.Pause()
	s.until("the dismissal is saved", func() bool { return member.drive.view().Servers[server.Address].State == catalog.Dismissing })
	server.Resume()
}

// The disks of both members are from before they released the server, and a third member has never heard of that.
func TestProvisionalMemberWithAnOldDiskGrantsToNoDismissedServer(t *testing.T) {
	s := newStory(t)
	behind, old := s.followers()[2], map[*Machine][]byte{s.b: s.b.Backup(), s.c: s.c.Backup()}
	dismissed, live := *s.Catalog().Servers[s.Servers[0].Address], *s.Catalog().Servers[s.Servers[1].Address]
	behind.HangDisk()
	s.Servers[0].PowerOff()
	s.until("the server is dismissed", func() bool { return s.Catalog().Servers[dismissed.Address].State == catalog.Dismissed })
	for _, m := range []*Machine{s.b, s.c} {
		m.SwapDisk(old[m])
		m.HangDisk()
		s.startInTurn(m)
	}
	for _, m := range []*Machine{s.b, s.c} {
		s.expect(s.grantsTo(m, live), "%v is not provisional", m)
		s.expect(!s.grantsTo(m, dismissed), "%v granted to a server that is dismissed", m)
	}
}

// For all that the member knows, it has released the server, and the leader has been restored from a snapshot since.
func TestProvisionalMemberGrantsToNoServerThatItsOwnLogDismisses(t *testing.T) {
	s := newStory(t)
	started := s.followers()[2]
	each([]*Machine{s.b, s.c}, (*Machine).HangDisk)
	s.stallUntilDismissalIsSaved(s.Servers[0], started)
	s.startInTurn(started)
	s.expect(s.grantsTo(started, *s.Catalog().Servers[s.Servers[1].Address]), "the member is not provisional")
	s.expect(!s.grantsTo(started, *s.Catalog().Servers[s.Servers[0].Address]), "the member granted to a server that it may have released")
}

// The primary's rounds are granted only with the help of the member that has started, which does not count yet.
func TestServerThatCannotRegisterAnewWaitsForTheMembersThatRememberIt(t *testing.T) {
	s := newStory(t)
	each([]*Machine{s.b, s.c}, (*Machine).HangDisk)
	s.b.Kill()
	s.Run(3 * time.Second)
	heal := s.Cut([]*Machine{s.Primary(2)}, []*Machine{s.c})
	s.b.Start()
	s.Run(6 * time.Second)
	heal()
	s.Run(time.Second)
	s.served()
}

// The two members that are left may not be enough to tell a server from a copy of it, and no server can register anew.
func TestStartingTwoMembersAtOnceWhileDisksAreFullStopsNoService(t *testing.T) {
	if knownbug.Expect(t, `was not served within 10 s`) {
		return
	}
	s := newStory(t)
	for _, step := range []func(*Machine){(*Machine).HangDisk, (*Machine).Kill, (*Machine).Start} {
		each([]*Machine{s.b, s.c}, step)
	}
	s.Run(recoveryLimit)
	s.expectServed(s.Clients[0], 2)
}

// No member is proven in the end, and a client must still learn where the servers are.
func TestStartingEveryMemberInTurnWhileDisksAreFullStopsNoNewClient(t *testing.T) {
	s := newStory(t)
	each([]*Machine{s.b, s.c}, (*Machine).HangDisk)
	s.startInTurn(s.Members...)
	s.get(s.NewClient(), 2)
}

// The first key is revoked before the member starts, and its disk lacks that. The others revoke the second without it.
func TestProvisionalMemberConfirmsNoStaleListOfRevokedKeys(t *testing.T) {
	s := newStory(t)
	s.b.HangDisk()
	s.do(catalog.Operation{Kind: catalog.RevokeKeys, Keys: []ids.RevokedKey{{Key: 1, Until: 1 << 50}}})
	s.startInTurn(s.b)
	keys, current := s.revokedKeys(s.b)
	s.expect(current && len(keys) == 1, "it confirmed its revoked keys: %v; with %v", current, keys)

	s.do(catalog.Operation{Kind: catalog.RevokeKeys, Keys: []ids.RevokedKey{{Key: 2, Until: 1 << 50}}})
	keys, current = s.revokedKeys(s.b)
	s.expect(!current || len(keys) == 2, "stale catalog: it lacks a revocation that was confirmed")
}

// A member becomes provisional only if the latest log holds no revocation of keys that may be stuck.
func TestStartingTwoMembersInTurnBehindAStuckCommandStopsNoService(t *testing.T) {
	if knownbug.Expect(t, `was not served within 10 s`) {
		return
	}
	s := newStory(t)
	each([]*Machine{s.b, s.c}, (*Machine).HangDisk)
	s.submitAt(s.a, catalog.Operation{Kind: catalog.RevokeKeys, Keys: []ids.RevokedKey{{Key: 1, Until: 1 << 50}}})
	s.Run(time.Second)
	s.startInTurn(s.b, s.c)
	s.expectServed(s.Clients[0], 2)
}

// The same goes for a change of members.
func TestStartingTwoMembersInTurnBehindAStuckRemovalStopsNoService(t *testing.T) {
	if knownbug.Expect(t, `was not served within 10 s`) {
		return
	}
	s := newStory(t)
	removed := s.followers()[2]
	each([]*Machine{s.b, s.c}, (*Machine).HangDisk)
	s.submitAt(s.a, removeMember(removed))
	s.until("the change is stuck", func() bool { return !s.a.drive.view().Membership.Has(removed.Address) })
	s.get(s.Clients[0], 2)
	s.startInTurn(s.b, s.c)
	s.expectServed(s.Clients[0], 2)
}

// A member whose disk is empty does not become provisional, and this one cannot save a log either.
func TestStartingTwoMembersInTurnStopsNoServiceThoughAFullDiskIsEmpty(t *testing.T) {
	if knownbug.Expect(t, `was not served within 10 s`) {
		return
	}
	s := newStory(t)
	each([]*Machine{s.b, s.c}, (*Machine).HangDisk)
	s.b.SwapDisk(nil)
	s.startInTurn(s.b)
	s.get(s.Clients[0], 2)
	s.startInTurn(s.c)
	s.expectServed(s.Clients[0], 2)
}

// The primary's dismissal is saved on the two good disks alone. Once they have started, neither member grants to it.
func TestStartingTheMembersWithGoodDisksInTurnStopsNoServerThatHasStalled(t *testing.T) {
	if knownbug.Expect(t, `was not served within 10 s`) {
		return
	}
	s := newStory(t)
	good := []*Machine{s.followers()[2], s.a}
	each([]*Machine{s.b, s.c}, (*Machine).HangDisk)
	s.stallUntilDismissalIsSaved(s.Primary(2), good[0])
	s.Run(time.Second)
	s.get(s.Clients[0], 2)
	s.startInTurn(good...)
	s.expectServed(s.Clients[0], 2)
}

// The provisional members call no tenant unknown, and the proven ones lack the end of the latest log.
func TestTenantIsCalledUnknownThoughBothMembersWithGoodDisksAreProvisional(t *testing.T) {
	if knownbug.Expect(t, `was not called unknown within 10 s`) {
		return
	}
	s := newStory(t)
	good := []*Machine{s.followers()[2], s.a}
	each([]*Machine{s.b, s.c}, (*Machine).HangDisk)
	s.Run(5 * time.Second)
	s.expect(s.ask(s.Clients[0], 777).Outcome == history.Unknown, "there was no answer even before the starts")
	s.startInTurn(good...)
	s.expect(s.ask(s.Clients[0], 777).Outcome == history.Unknown, "the tenant was not called unknown within 10 s")
}

// A member confirms its catalog only while it knows a leader, and none can be elected.
func TestTenantIsCalledUnknownThoughFullDisksLeaveNoLeader(t *testing.T) {
	if knownbug.Expect(t, `was not called unknown within 10 s`) {
		return
	}
	s := newStory(t)
	each([]*Machine{s.a, s.b}, (*Machine).HangDisk)
	s.Run(20 * time.Second)
	s.get(s.Clients[0], 2)
	s.expect(s.ask(s.Clients[0], 777).Outcome == history.Unknown, "the tenant was not called unknown within 10 s")
}

// The first member's own test is long over when the second is first heard, and the second has yet to see the need for one.
func TestMemberWhoseNetworkComesUpLateSetsOffNoRestartThatCannotBeSaved(t *testing.T) {
	s := newStory(t)
	each([]*Machine{s.b, s.c}, (*Machine).HangDisk)
	s.startInTurn(s.followers()[2])
	for range 4 {
		s.b.Kill()
		heal := s.cutOff(s.b)
		s.b.Start()
		s.Run(1500 * ms)
		heal()
		s.Run(7 * time.Second)
	}
	s.served()
}

// The start of the second member restarts the store, so every server registers anew. The first cannot save that, or apply it.
func TestMemberWithAFullDiskGrantsToServersThatRegisterLater(t *testing.T) {
	s := newStory(t)
	s.b.HangDisk()
	s.startInTurn(s.c)
	s.a.Kill()
	s.Run(time.Second)
	s.expectServed(s.Clients[0], 2)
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
					s := newStory(t)
					members := append([]*Machine{s.Leader()}, s.followers()...)
					members[full].HangDisk()
					s.Run(3 * time.Second)
					if started == full {
						s.startInTurn(s.Servers...)
					} else {
						s.startInTurn(members[started])
					}
					members[dead].Kill()
					s.Run(time.Second)
					s.served()
					members[full].RepairDisk()
					s.recovers()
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
			s := newStory(t)
			s.b.SlowDisk(sync)
			s.Run(3 * sync)
			s.Cut(s.Servers, []*Machine{s.c})
			s.startInTurn(s.Servers...)
			s.expectServed(s.Clients[0], 2)
		})
	}
}

// If it withdrew, the death of another member just then would leave no round to count it in again.
// The test times each save itself, since SlowDisk may draw one that is long enough for the disk to count as full.
func TestMemberWhoseDiskHasJustTurnedSlowStaysProven(t *testing.T) {
	for _, save := range []time.Duration{1500 * ms, 3 * time.Second, 3900 * ms} {
		t.Run(save.String(), func(t *testing.T) {
			s := newStory(t)
			s.Servers[0].Kill()
			s.Servers[0].Start()
			for end := s.now + recoveryLimit; s.now < end; save = 4500 * ms { // Once one save has been slow, more is borne.
				s.b.HangDisk()
				s.until("a save has begun", func() bool { return s.b.drive.saving != nil })
				s.expect(!s.Await(save, func() bool { return !s.b.member().Serving() }), "the member has withdrawn")
				s.b.RepairDisk()
			}
		})
	}
}

// The members could spare the full one, but the servers cannot, since they do not reach another.
func TestMemberWithAFullDiskStaysProvenWhileTheServersCannotSpareIt(t *testing.T) {
	s := newStory(t)
	s.startInTurn(s.b)
	s.b.HangDisk()
	s.Cut(s.Servers, []*Machine{s.c})
	s.Run(3 * time.Second)
	s.startInTurn(where(s.Servers, func(m *Machine) bool { return m != s.Primary(2) })[0])
	s.Run(10 * time.Second)
	s.expectServed(s.Clients[0], 2)
}

// A member that has withdrawn grants nothing, and it becomes provisional only while a majority of the others grants. Even
// once a slow disk has let it join again, its grants count only after a round that did without them.
func TestDeathOfAMemberJustAsAnotherWithdrawsForItsDiskStopsNoService(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*Machine){"full": (*Machine).HangDisk, "slow": func(m *Machine) { m.SlowDisk(10 * time.Second) }} {
		t.Run(name, func(t *testing.T) {
			if knownbug.Expect(t, `was not served within 10 s`) {
				return
			}
			s := newStory(t)
			fail(s.b)
			started := where(s.Servers, func(m *Machine) bool { return m != s.Primary(2) })[0]
			started.Kill()
			started.Start()
			s.Await(recoveryLimit, func() bool { return !s.b.member().Serving() })
			s.c.Kill()
			s.Run(time.Second)
			s.expectServed(s.Clients[0], 2)
		})
	}
}

// The member dies before the disk is taken for full. The two others are then no majority, so the full member never catches up.
func TestMemberWithAFullDiskGrantsToLaterServersThoughAnotherDiesWithinSeconds(t *testing.T) {
	if knownbug.Expect(t, `was not served within 10 s`) {
		return
	}
	s := newStory(t)
	s.b.HangDisk()
	each(s.Servers, (*Machine).Kill)
	each(s.Servers, (*Machine).Start)
	s.Run(2 * time.Second)
	s.get(s.Clients[0], 2)
	s.c.Kill()
	s.Run(time.Second)
	s.expectServed(s.Clients[0], 2)
}

// The servers need the full member, so it does not withdraw, and never learns of them.
func TestMemberWithAFullDiskGrantsToLaterServersThatAreCutOffFromAnother(t *testing.T) {
	if knownbug.Expect(t, `was not served within 10 s`) {
		return
	}
	s := newStory(t)
	s.b.HangDisk()
	s.Cut(s.Servers, []*Machine{s.c})
	s.startInTurn(s.Servers...)
	s.expectServed(s.Clients[0], 2)
}

func TestMemberOfAnOddStoreWithAFullDiskGrantsToServersThatRegisterLater(t *testing.T) {
	s := newStory(t, withMembers(5))
	s.b.HangDisk()
	s.startInTurn(s.Servers...)
	s.c.Kill()
	s.Run(time.Second)
	s.expectServed(s.Clients[0], 2)
}

// The member could not become provisional without the one that is cut off, and the servers that it knows need its grants.
func TestMemberWithAFullDiskStaysProvenWhileTheOthersCannotSpareIt(t *testing.T) {
	s := newStory(t)
	s.b.HangDisk()
	for _, server := range s.Servers {
		if server != s.Primary(2) {
			server.Kill()
			server.Start()
		}
	}
	s.Run(time.Second)
	s.cutOff(s.c)
	s.Run(5 * time.Second)
	s.expectServed(s.Clients[0], 2)
}

// The latest log ends in entries that are not committed, and that neither of the proven members holds.
func TestBackupIsGivenThoughBothMembersWithGoodDisksAreProvisional(t *testing.T) {
	s := newStory(t)
	good := []*Machine{s.followers()[2], s.a}
	each([]*Machine{s.b, s.c}, (*Machine).HangDisk)
	s.Run(5 * time.Second)
	s.startInTurn(good...)
	given := false
	for _, m := range s.Members {
		_, _, backup := s.reads(m)
		given = given || backup != nil
	}
	s.expect(given, "no member gave a backup")
}

// The member's own log lacks a command, whether that was committed before it started or after.
func TestProvisionalMemberGivesNoBackupThatLacksACommand(t *testing.T) {
	for _, startsFirst := range []bool{false, true} {
		t.Run(fmt.Sprintf("it starts first: %v", startsFirst), func(t *testing.T) {
			s := newStory(t)
			s.b.HangDisk()
			if startsFirst {
				s.startInTurn(s.b)
			}
			s.do(catalog.Operation{Kind: catalog.RevokeKeys, Keys: []ids.RevokedKey{{Key: 1, Until: 1 << 50}}})
			if !startsFirst {
				s.startInTurn(s.b)
			}
			s.expect(s.grantsTo(s.b, *s.Catalog().Servers[s.Servers[0].Address]), "the member is not provisional")
			_, _, backup := s.reads(s.b)
			s.expect(backup == nil, "it gave a backup that lacks a confirmed command")
		})
	}
}

// A save that waited a minute for room ends at last, and the disk is full again. That minute does not show a slow disk.
func TestMemberWhoseFullDiskHadRoomForAMomentGrantsToLaterServers(t *testing.T) {
	s := newStory(t)
	s.b.HangDisk()
	s.Run(time.Minute)
	s.b.RepairDisk()
	s.b.HangDisk()
	s.startInTurn(s.Servers...)
	s.c.Kill()
	s.Run(time.Second)
	s.expectServed(s.Clients[0], 2)
}

// The save that ends at last is of the log as it was when the member withdrew. The member is then proven, with an older catalog.
func TestMomentOfRoomOnAProvisionalMembersDiskStopsNoService(t *testing.T) {
	if knownbug.Expect(t, `was not served within 10 s`) {
		return
	}
	s := newStory(t)
	s.b.HangDisk()
	s.startInTurn(s.Servers...)
	s.b.RepairDisk() // The save from before the withdrawal ends, and that of the log is next.
	s.b.HangDisk()
	s.startInTurn(s.Servers...)
	s.c.Kill()
	s.Run(time.Second)
	s.get(s.Clients[0], 2)
	s.b.RepairDisk()
	s.b.HangDisk()
	s.Run(time.Second)
	s.expectServed(s.Clients[0], 2)
}

// The member that hears no server suspects none, so the dismissal needs the word of the one that is provisional.
func TestDeadPrimaryIsReplacedThoughOneMemberIsProvisionalAndAnotherHearsNoServer(t *testing.T) {
	s := newStory(t)
	s.b.HangDisk()
	s.startInTurn(s.Servers...)
	s.expect(!s.b.member().Serving(), "the member has not withdrawn")
	s.Cut(s.Servers, []*Machine{s.c})
	s.Run(5 * time.Second)
	s.get(s.Clients[0], 2)
	s.Primary(2).Kill()
	s.expectServed(s.Clients[0], 2)
}

// The member that one server does not reach hears the new server, and so as many as the full member knows.
func TestMemberWithAFullDiskStaysProvenWhileOneServerCannotSpareIt(t *testing.T) {
	s := newStory(t)
	s.b.HangDisk()
	s.Cut(s.Servers[:1], []*Machine{s.c})
	s.Run(6 * time.Second)
	s.startInTurn(s.Servers[1])
	s.Run(5 * time.Second)
	each(s.Servers[1:], (*Machine).Kill)
	s.expectServed(s.Clients[0], 2)
	s.expect(s.b.member().Serving(), "the member has withdrawn")
}

// The full member grants to no server that runs, so none can lose by its withdrawal.
func TestMemberWithAFullDiskThatKnowsNoServerCatchesUpThoughOneIsCutOffFromAnother(t *testing.T) {
	s := newStory(t)
	s.b.HangDisk()
	s.Cut(s.Servers[:1], []*Machine{s.c})
	s.startInTurn(s.Servers...)
	s.c.Kill()
	s.Run(time.Second)
	s.expect(s.grantsTo(s.b, *s.Catalog().Servers[s.Servers[1].Address]), "the member has not caught up")
}

// TiKV's client must find a member that answers its lookups, and must leave one that is cut off.
func TestMembersGiveRoutesWhileFullDisksLeaveNoLeader(t *testing.T) {
	s := newStory(t)
	each([]*Machine{s.a, s.b}, (*Machine).HangDisk)
	s.Run(20 * time.Second)
	s.expect(s.c.member().Ready() != nil, "the store has a leader")
	for range 2 {
		for _, m := range s.Members {
			s.expect(m.member().Routing() == nil, "%v gives no routes: %v", m, m.member().Routing())
		}
		s.startInTurn(s.a)
	}
	s.cutOff(s.c)
	s.Run(time.Second)
	s.expect(s.c.member().Routing() != nil, "a member that is cut off keeps its clients")
}

// One server needs the full member, which so stays proven, and never learns of the primary. The member that is cut off from the
// last server hears none, and suspects none. So the dismissal needs the full member's word.
func TestDeadPrimaryIsReplacedThoughAFullMemberDoesNotKnowItAndAnotherHearsNoServer(t *testing.T) {
	s := newStory(t)
	primary := s.Primary(2)
	others := slices.DeleteFunc(slices.Clone(s.Servers), func(m *Machine) bool { return m == primary })
	s.b.HangDisk()
	s.Cut(others[:1], []*Machine{s.c})
	s.Run(6 * time.Second)
	s.startInTurn(primary)
	s.Run(5 * time.Second)
	s.do(handover(s.group(2).ID, primary))
	s.until("the restarted server is primary", func() bool { return s.Primary(2) == primary })
	each(others[1:], (*Machine).Kill)
	s.Run(3 * time.Second)
	s.get(s.Clients[0], 2)
	s.expect(s.b.member().Serving(), "the member has withdrawn")
	s.expect(s.Primary(2) == primary, "the restarted server has lost the group")
	primary.Kill()
	s.expectServed(s.Clients[0], 2)
}

// A server counts a provisional member's grants only after a round that did without them, and these servers never have one.
func TestProvisionalMembersGrantsCountForLaterServersThatAreCutOffFromAnother(t *testing.T) {
	if knownbug.Expect(t, `was not served within 10 s`) {
		return
	}
	s := newStory(t)
	s.b.HangDisk()
	s.startInTurn(s.Servers...)
	s.expect(!s.b.member().Serving(), "the member has not withdrawn")
	s.Cut(s.Servers, []*Machine{s.c})
	s.Run(3 * time.Second)
	s.get(s.Clients[0], 2)
	s.startInTurn(s.Servers...)
	s.expectServed(s.Clients[0], 2)
}

// TiKV's client keeps to the first member that gives routes and is not ailing. Here no healthy majority is left.
func TestMemberWhoseFullDiskLacksATenantSendsTiKVsClientToAnother(t *testing.T) {
	s := newStory(t)
	s.b.HangDisk()
	s.do(creation(200))
	s.c.Kill()
	s.Run(5 * time.Second)
	s.get(s.NewClient(), 200)
	keeps := func(m *Machine) bool { return m.member().Routing() == nil && !m.member().Ailing() }
	s.expect(keeps(s.a), "no member gives routes")
	s.expect(!keeps(s.b), "a member that lacks the tenant keeps its clients")
}

// The seal is committed and the rest of the move cannot be, so the tenant has no issuer.
func TestTenantIsServedThoughTheStoreStopsSavingInTheMiddleOfItsMove(t *testing.T) {
	if knownbug.Expect(t, `was not served within 10 s`) {
		return
	}
	s := newStory(t)
	s.b.HangDisk()
	s.begin(move(s.group(3).ID, 2))
	s.until("the tenant is sealed", func() bool { return s.group(2).Seal.Revision != 0 })
	s.c.Kill()
	s.Run(time.Second)
	s.get(s.Clients[0], 3)
	s.expectServed(s.Clients[0], 2)
}

// The members that have the tenant are as full as the one that lacks it.
func TestMemberThatLacksATenantSendsTiKVsClientToAnotherThoughEveryDiskIsFull(t *testing.T) {
	s := newStory(t)
	s.b.HangDisk()
	s.do(creation(200))
	s.Run(time.Second)
	for _, m := range s.Members {
		m.HangDisk()
	}
	s.Run(10 * time.Second)
	s.c.Kill()
	s.Run(20 * time.Second)
	keeps := func(m *Machine) bool { return m.member().Routing() == nil && !m.member().Ailing() }
	s.expect(keeps(s.a), "no member gives routes")
	s.expect(!keeps(s.b), "a member that lacks the tenant keeps its clients")
}
