package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/catalog"
	"github.com/ledgerline/tso/internal/history"
	"github.com/ledgerline/tso/internal/stamp"
	"github.com/ledgerline/tso/internal/wire"
)

// These stories try for an outage.

func TestLeadersDiskHangsWhileItsNetworkWorks(t *testing.T) {
	s := tell(t)
	s.Leader().HangDisk()
	s.undisturbed(5*time.Second, 100*ms)
	s.Primary(1).PowerOff()
	s.served()
}

func TestPrimaryThatRenewsButCannotSaveLosesItsGroups(t *testing.T) {
	s := tell(t)
	primary := s.Primary(1)
	s.disturb(primary, Noise{Loss: 1, Only: petitions})
	s.disturbBoth([]*Machine{s.follower()}, s.Members, Noise{Loss: 0.8}) // One member with no leader is no excuse.
	s.failOver(1, primary)
	s.served()
}

func TestEveryMemberIsReplacedWithoutAWord(t *testing.T) {
	s := tell(t)
	for _, m := range s.Members {
		m.PowerOff()
		m.SwapDisk(nil)
		s.undisturbed(time.Second, 100*ms)
		m.Start()
		s.until("it has rejoined", func() bool { return m.member().Ready() == nil })
	}
	s.Primary(1).PowerOff()
	s.served()
}

func TestSlowAndSilentFailuresEndWithinThePromise(t *testing.T) {
	for name, noise := range map[string]Noise{
		"lost": {Loss: 1}, "mostly lost": {Loss: 0.8}, "stalled": {Stall: true}, "slow": {Late: 1, Delay: 15 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			s := tell(t)
			s.NewClient()
			s.disturb(s.Leader(), noise)
			s.disturb(s.Primary(1), noise)
			s.served()
		})
	}
}

func TestRecoveryIsNoSlowerAfterALongOutage(t *testing.T) {
	s := tell(t)
	each(s.Members, (*Machine).PowerOff)
	each(s.Clients, (*Machine).Pause)
	s.Run(10 * time.Minute)
	each(s.Members, (*Machine).Start)
	each(s.Clients, (*Machine).Resume)
	s.served()
}

func TestClientsFindServersThatWereAllReplacedAtTheirAddresses(t *testing.T) {
	s := tell(t)
	each(s.Servers, (*Machine).PowerOff)
	each(s.Servers, (*Machine).Start)
	s.served()
	s.undisturbed(5*time.Second, 2*time.Second) // No later change is needed to set anyone right.
}

func TestEveryDiskStallsAndThenTheStoreGoesOn(t *testing.T) {
	s := tell(t)
	each(s.Members, (*Machine).HangDisk)
	s.undisturbed(time.Second, 100*ms)
	s.Run(4 * time.Second)
	each(s.Members, (*Machine).MendDisk)
	s.do(move(2, 1))
	s.served()
}

func TestConstantTransfersWearNothingOut(t *testing.T) {
	s := tell(t)
	for i := range 300 {
		s.do(handover(s.group(1).ID, s.Servers[i%4]))
		s.do(move(catalog.GroupID(1+i%3), 1))
	}
	s.undisturbed(5*time.Second, 100*ms)
}

func TestRenewalThatIsSlowButInTimeCounts(t *testing.T) {
	s := tell(t, withLease(3*time.Second))
	promises := func(m *wire.Message) bool { return m != nil && m.Promise != nil }
	s.Disturb(s.Members, s.Servers, Noise{Late: 1, Delay: 2500 * ms, Only: promises})
	s.undisturbed(20*time.Second, time.Second)
}

func TestFlappingServerLosesItsTurn(t *testing.T) {
	s := tell(t)
	s.do(catalog.Operation{Kind: catalog.Resume})
	flapper := s.Primary(1)
	for range 10 {
		flapper.Pause()
		s.Run(time.Second)
		flapper.Resume()
		s.Run(3 * time.Second)
		s.expect(s.Catalog().Primaries()[flapper.Address] == 0, "it was given a group again")
	}
}

func TestShortStallsAndSlowDisksCauseNoFailover(t *testing.T) {
	s := tell(t)
	each(s.Members, func(m *Machine) { m.SlowDisk(200 * ms) })
	for i := range 100 {
		m := pick(s.rand, slices.Concat(s.Members, s.Servers)...)
		s.After(time.Duration(i)*200*ms, m.Pause)
		s.After(time.Duration(i)*200*ms+100*ms, m.Resume)
	}
	s.undisturbed(20*time.Second, 250*ms)
}

func TestIdleStoreWritesByServersNotByGroups(t *testing.T) {
	s := tell(t, func(s *Setup) { s.Groups = 500 })
	before := s.Catalog().Applied.Revision
	s.undisturbed(10*time.Second, 100*ms)
	entries := int(s.Catalog().Applied.Revision - before)
	s.expect(entries <= 20*len(s.Servers), "%d entries in 10 s", entries)
}

func TestSplitAndMergeWithTheFirstMemberDown(t *testing.T) {
	s := tell(t)
	s.Members[0].PowerOff()
	split := s.do(catalog.Operation{Kind: catalog.Split, Groups: []catalog.GroupID{1}, Tenants: []catalog.TenantID{1}})
	s.do(catalog.Operation{Kind: catalog.Merge, Groups: []catalog.GroupID{split.Group}, Target: 2})
	s.NewClient()
	s.served()
}

func TestHandoverToItselfToTheDeadAndDuringAFailover(t *testing.T) {
	s := tell(t)
	s.begin(handover(1, s.Primary(1)))
	s.undisturbed(time.Second, 100*ms)
	for _, dies := range []func(catalog.TenantID) *Machine{s.standby, s.Primary} {
		dead, heir := dies(1), s.standby(1)
		dead.PowerOff()
		s.begin(handover(1, heir))
		s.Run(10 * ms)
		s.served()
		dead.Start()
		s.Run(time.Second)
	}
}

func TestCallEndsAtItsDeadlineWhateverIsDown(t *testing.T) {
	s := tell(t)
	s.Disturb(s.Clients, s.machines, Noise{Stall: true})
	call := s.Clients[0].Call(1, 1, time.Second)
	s.Run(time.Second + ms)
	s.expect(call.Ended && call.Outcome == history.GaveUp, "the call goes on")
	s.Mend()
	s.served()
}

// The rest retell what seeds have found; see journal/simulator.md.

// haunt lets some seconds pass, and copies of what a machine sends in them keep turning up for a minute.
func (s story) haunt(m *Machine) {
	var mends []func()
	for range 30 {
		mends = append(mends, s.Disturb([]*Machine{m}, s.Others(m), Noise{Repeat: 1, Delay: time.Minute}))
	}
	s.Run(5 * time.Second)
	for _, mend := range mends {
		mend()
	}
}

func TestLateMessagesDoNotKeepADeadLeaderOrServerAlive(t *testing.T) {
	s := tell(t)
	leader, primary := s.Leader(), s.Primary(1)
	s.haunt(leader)
	s.haunt(primary)
	leader.PowerOff()
	primary.PowerOff()
	s.Run(2 * time.Second)
	s.expect(s.Catalog().Servers[primary.Address].State == catalog.Revoked, "it has not been revoked")
	s.served()
}

func TestLateMessagesOfItsEarlierLifeDoNotKeepAMemberOut(t *testing.T) {
	s := tell(t)
	leader, follower := s.Leader(), s.follower()
	s.haunt(leader)
	follower.PowerOff()
	leader.Kill()
	leader.Start()
	s.Run(time.Second)
	s.served()
}

func TestLatePromisesOfADeadMemberDoNotPutOffARestart(t *testing.T) {
	s := tell(t, withLease(3*time.Second))
	dead, restarted := s.Members[0], s.Members[1]
	era := s.Catalog().Era
	s.haunt(dead)
	dead.PowerOff()
	restarted.Kill()
	restarted.Start()
	s.Run(4500 * ms) // Servers that hear no majority ask for no promises, so the last ones run out meanwhile.
	s.expect(s.Catalog().Era != era, "the store is still waiting")
	s.served()
}

func TestLeaderOutsideTheReachableMajorityIsCutOffFromPartOfIt(t *testing.T) {
	s := tell(t)
	leader, follower := s.Leader(), s.follower()
	s.Cut([]*Machine{leader}, append(slices.Concat(s.Servers, s.Clients), follower))
	each(s.Servers, (*Machine).Kill) // Their new incarnations need a promise from the follower.
	each(s.Servers, (*Machine).Start)
	s.served()
}

func TestFirewallStopsOneKindOfMessageBetweenTheLeaderAndOneMember(t *testing.T) {
	for name, only := range map[string]func(*wire.Message) bool{"connections": connections, "datagrams": datagrams} {
		t.Run(name, func(t *testing.T) {
			s := tell(t)
			leader := s.Leader()
			s.disturbBoth([]*Machine{leader}, []*Machine{s.follower()}, Noise{Loss: 1, Only: only})
			s.Cut([]*Machine{leader}, slices.Concat(s.Servers, s.Clients))
			each(s.Servers, (*Machine).Kill)
			each(s.Servers, (*Machine).Start)
			s.served()
		})
	}
}

func TestMemberThatCannotReachItsLeaderDoesNotSwallowAClaim(t *testing.T) {
	s := tell(t, func(s *Setup) { s.Servers, s.Groups = 2, 1 })
	primary, standby, mute := s.Primary(1), s.standby(1), s.follower()
	mend := s.Cut([]*Machine{standby}, where(s.Members, func(m *Machine) bool { return m != mute }))
	s.Run(200 * ms) // The standby now takes its deltas from the one member, and sends it its petitions.
	mend()
	s.Run(time.Second)
	s.Disturb([]*Machine{mute}, s.Members, Noise{Loss: 1, Only: connections})
	s.Cut([]*Machine{primary}, slices.Concat(s.Clients, s.Servers))
	s.served()
}

func TestLeaderThatLosesMostMessagesMakesWay(t *testing.T) {
	s := tell(t)
	leader := s.Leader()
	s.disturb(leader, Noise{Loss: 0.5})
	s.Run(3 * time.Second)
	s.expect(!leader.member().Leading(), "it still leads")
	s.Primary(1).PowerOff()
	s.served()
}

func TestFollowerThatKeepsFindingAStalledLeaderDoesNotPutOffARestart(t *testing.T) {
	s := tell(t)
	followers := where(s.Members, func(m *Machine) bool { return m != s.Leader() })
	followers[0].HangDisk()
	for i := range 50 {
		s.After(time.Duration(i)*700*ms, followers[0].Pause)
		s.After(time.Duration(i)*700*ms+350*ms, followers[0].Resume)
	}
	followers[1].Kill()
	s.Run(time.Second)
	followers[1].Start()
	s.until("it has rejoined", func() bool { return followers[1].member().Ready() == nil })
	s.served()
}

func TestDetourAvoidsAMemberWhoseConnectionsAreStuck(t *testing.T) {
	s := tell(t, func(s *Setup) { s.Members = 5 })
	leader := s.Leader()
	followers := where(s.Members, func(m *Machine) bool { return m != leader })
	s.disturb(followers[0], Noise{Loss: 1, Only: connections})
	s.Cut([]*Machine{leader}, followers[1:2])
	s.Run(time.Second)
	s.do(move(2, 1))
	moved := s.Catalog().Changed
	s.until("the member that is cut off has followed", func() bool { return followers[1].member().Catalog().Changed == moved })
}

func TestPrimaryStuckAtItsCeilingIsReplacedInTimeUnderALongLease(t *testing.T) {
	s := tell(t, withLease(3*time.Second))
	primary := s.Primary(1)
	s.disturb(primary, Noise{Loss: 1, Only: connections})
	s.failOver(1, primary)
	s.served()
}

func TestLateRelayedRepliesDoNotPutOffAClaim(t *testing.T) {
	s := tell(t, func(s *Setup) { s.Servers = 2 })
	primary := s.Primary(1)
	s.Cut([]*Machine{primary}, s.Clients)
	s.haunt(primary)
	s.Cut([]*Machine{primary}, s.Servers)
	s.Run(1500 * ms)
	s.expect(s.Primary(1) != primary, "nobody has claimed its group")
	s.served()
}

func TestRestartCountsItsWaitFromTheLastPromise(t *testing.T) {
	s := tell(t, withLease(3*time.Second))
	era := s.Catalog().Era
	each(s.Members, (*Machine).PowerOff)
	each(s.Members[:2], (*Machine).Start)
	s.Run(4 * time.Second) // The lease runs out during the wait for the third member, not after it.
	s.expect(s.Catalog().Era != era, "the store is still waiting")
	s.served()
}

func TestBalancerDoesNotHandAGroupBackToAServerThatClientsCannotReach(t *testing.T) {
	s := tell(t, withLease(3*time.Second), func(s *Setup) { s.Groups, s.Tenants = 12, 12 })
	s.do(catalog.Operation{Kind: catalog.Resume})
	s.Run(30 * time.Second)
	hidden := s.Primary(1)
	s.Cut([]*Machine{hidden}, slices.Concat(s.Clients, s.Servers))
	s.served()
	leads := func() bool { return s.Catalog().Primaries()[hidden.Address] > 0 }
	s.expect(!s.Await(8*time.Second, leads), "it leads groups again")
}

// A deaf server goes on renewing. If members went on promising until it was found out,
// each of these failovers would take two leases.
func TestPrimaryAndThenItsHeirGoDeaf(t *testing.T) {
	s := tell(t, withLease(3*time.Second))
	began := s.now
	for range 2 {
		primary := s.Primary(1)
		s.Disturb(s.Others(primary), []*Machine{primary}, Noise{Loss: 1})
		s.failOver(1, primary)
	}
	s.get(s.Clients[0], 1)
	s.expect(s.now-began <= recoveryLimit, "service took %v", s.now-began)
}

func TestRestartUnderFastClocksBeforeInitLeavesRoomToCount(t *testing.T) {
	w := NewWorld(Setup{Size: Size{Servers: 3, Groups: 1, Tenants: 1, Clients: 1}, Members: 3, Lease: 250 * ms, Latency: ms, Sync: ms})
	w.Run(2 * time.Second)
	for _, ahead := range []time.Duration{time.Hour, 0} {
		each(w.Members, (*Machine).Kill)
		each(w.Members, func(m *Machine) { m.SetWall(ahead) })
		each(w.Members, (*Machine).Start)
		w.Run(4 * time.Second)
	}
	w.Form()
	call := w.Clients[0].Call(1, stamp.MaxCount, recoveryLimit)
	w.Run(recoveryLimit + ms)
	if err := w.Verdict(); err != nil || call.First == 0 {
		t.Fatalf("not served: %v, %v", call.Call, err)
	}
}
