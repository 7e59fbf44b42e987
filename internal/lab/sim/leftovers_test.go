package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// These scenarios show the cases that the fixes of other bugs have left open.

// A server must wait for new ceilings, though a save takes most of a second. In the control saves are quick.
func TestTimestampsAreNearRealTimeAfterACutThoughSavesAreSlow(t *testing.T) {
	withAndWithout(t, func(t *testing.T, fault bool) {
		s := newScenario(t)
		each(s.Servers, func(m *Machine) { m.BiasTime(0) })
		s.Run(maxLead)
		heal := s.Cut(s.Servers, s.Members)
		s.Run(13 * time.Second)
		each(s.Members, func(m *Machine) { m.SlowDisk(map[bool]time.Duration{true: 700 * ms, false: 50 * ms}[fault]) })
		heal()
		before := len(s.judge.calls)
		s.served()
		s.Run(time.Second)
		for _, call := range s.judge.calls[before:] {
			lag := call.Received - stamp.Timestamp(call.First).Time().Sub(origin)
			s.expect(call.Outcome != history.Issued || lag < 2*time.Second, "a timestamp is %v behind real time: %v", lag, call)
		}
	})
}

// The store restarts from A and the pair under fast clocks, and then from C and old disks of the pair under right ones. The only
// server that is left has run since the first restart. In the control it is restarted.
func TestServerThatRanInALostEraServesInTheNext(t *testing.T) {
	withAndWithout(t, func(t *testing.T, fault bool) { newStory(t).serveAfterALostEra(fault) })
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

// A lease of 3 s should let a primary stall for 2 s. In the control the last failure is long past.
func TestLongLeaseOutlastsAStallSoonAfterAFailover(t *testing.T) {
	withAndWithout(t, func(t *testing.T, fault bool) {
		if fault && knownbug.Expect(t, `was replaced after a stall`) {
			return
		}
		s := newScenario(t, withLease(3*time.Second))
		dead := s.Primary(2)
		dead.Kill()
		s.failOver(2, dead)
		s.Run(map[bool]time.Duration{true: 4 * time.Second, false: 20 * time.Second}[fault])
		successor := s.Primary(2)
		successor.Pause()
		s.Run(1800 * ms)
		successor.Resume()
		s.expect(s.Primary(2) == successor, "%v was replaced after a stall of 1.8 s", successor)
	})
}

// This is TestTwoRestartsInOneEraLeaveNoMemberWithACatalogOfItsOwn with a lead of minutes, after which an era's random step is small.
// Only one disk is old, so no luck may be needed.
func TestTwoRestartsAfterAShortLeadLeaveNoMemberWithACatalogOfItsOwn(t *testing.T) {
	if testing.Short() {
		t.Skip("few seeds would show the bug, so this runs many")
	}
	for seed := range uint64(400) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newStory(t, func(s *Setup) { s.Seed += seed })
			each(s.machines, func(m *Machine) { m.SetWall(2 * time.Minute) })
			s.restartStore()
			each(s.machines, func(m *Machine) { m.SetWall(0) })
			s.Run(5 * time.Second)
			s.blackout()
			disk := s.b.Backup()
			s.powerOn(s.pair.and(s.a)...)
			s.Run(5 * time.Second)

			heal := s.cutOff(s.a)
			each(s.Servers, (*Machine).Kill)
			s.pair.PowerOff()
			s.b.SwapDisk(disk)
			s.Run(time.Second)
			s.powerOn(s.pair.and(s.c)...)
			s.unjudged(recoveryLimit, s.c.member().Serving)
			s.expect(s.c.member().Serving(), "the store has not restarted, so this test proves nothing")
			s.begin(create(99))
			s.unjudged(5*time.Second, nil)
			if s.a.member().Catalog().Era != s.c.member().Catalog().Era {
				return
			}
			t.Errorf("both restarts took era %d", s.c.member().Catalog().Era)
			heal()
			s.unjudged(5*time.Minute, nil)

			outcomes := map[history.Outcome]int{}
			for _, m := range s.Members {
				client := s.addMachine(fmt.Sprint("client of ", m), startClient)
				client.storeFlag = []ids.Address{m.Address}
				client.Start()
				call := client.Call(99, 1, recoveryLimit)
				s.unjudged(2*recoveryLimit, func() bool { return call.Ended })
				outcomes[call.Outcome]++
			}
			if outcomes[history.Issued] > 0 && outcomes[history.Unknown] > 0 {
				t.Errorf("four clients, which each ask another member first, get %v for tenant 99", outcomes)
			}
		})
	}
}

// This is why no lease can ride out every stall that is shorter than itself. The primary wakes only for long enough to renew.
func TestPrimaryThatKeepsStallingWithinItsLongLeaseIsReplacedInTime(t *testing.T) {
	s := newScenario(t, withLease(3*time.Second))
	s.Run(2 * recoveryLimit)
	primary := s.Primary(2)
	var stall func()
	stall = func() {
		primary.Pause()
		s.After(2400*ms, func() {
			primary.Resume()
			s.After(s.setup.Latency/2, stall)
		})
	}
	stall()
	s.get(s.NewClient(), 2)
	s.expect(s.Primary(2) != primary, "the primary has served, so the scenario has missed its point")
}
