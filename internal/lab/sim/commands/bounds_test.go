package commands

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// The judge holds every call in these scenarios to all the bounds that clients have got.

// getBounds has a client ask for the bounds, which it must get within 10 s.
func getBounds(s scene.Scenario, client *sim.Machine) (low, high stamp.Timestamp) {
	s.T.Helper()
	call := client.CallForBounds(sim.RecoveryLimit)
	s.Until("it has the bounds", func() bool { return call.Ended && call.Outcome == history.Issued })
	return call.Core.First, call.Core.Max
}

// clientOf returns a new client that reaches only one member.
func clientOf(s scene.Scenario, member *sim.Machine) *sim.Machine {
	client := s.NewClient()
	s.Cut([]*sim.Machine{client}, s.Others(client, member))
	getBounds(s, client)
	return client
}

func TestBoundsStayNearRealTimeThoughNobodyAsksForTimestamps(t *testing.T) {
	changes := map[string]func(scene.Scenario){"nothing": func(scene.Scenario) {}, "failover": killPrimary, "restart": scene.Scenario.RestartStore}
	for _, name := range []string{"split", "merge", "SIGTERM", "delete and create"} {
		changes[name] = plannedChanges[name]
	}
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			s := newPunctualScenario(t)
			change(s)
			var behind, ahead time.Duration
			for range 100 {
				low, high := getBounds(s, s.Clients[0])
				behind, ahead = max(behind, s.Now()-low.Time().Sub(sim.Origin)), max(ahead, high.Time().Sub(sim.Origin)-s.Now())
				s.Run(110 * sim.Milli)
			}
			t.Logf("the minimum was up to %v behind, and the maximum up to %v ahead", behind, ahead)
			s.Expect(behind <= sim.MaxLead && ahead <= sim.MaxLead, "they were too far from real time")
			s.Served()
		})
	}
}

func TestMinimumHoldsWhenTheServersTimeGoesBack(t *testing.T) {
	s := newPunctualScenario(t)
	s.Run(3 * time.Second)
	getBounds(s, s.Clients[0])
	scene.Each(s.Servers, func(m *sim.Machine) { m.BiasTime(-time.Hour) })
	s.Run(300 * sim.Milli)
	s.Served()
}

// Group 2 becomes the only one, and has a floor of which its primary has not heard.
func TestMinimumHoldsForAPrimaryWhoseViewIsStuck(t *testing.T) {
	s := newPunctualScenario(t)
	s.Get(s.Clients[0], 2)
	s.Perform(s.Advance(1, 2500*sim.Milli))
	s.Disturb(s.Members, []*sim.Machine{s.Primary(2)}, sim.Noise{Loss: 1, Only: scene.Deltas})
	mergeInto(s, 2, 1)
	mergeInto(s, 2, 3)
	getBounds(s, s.Clients[1])
	s.Expect(s.Get(s.Clients[0], 2) < s.Group(2).Floor, "the primary knows its floor, so this test proves nothing")
}

func TestStaleMemberGivesNoMaximumThatATenantHasExceeded(t *testing.T) {
	for name, try := range map[string]struct {
		member func(scene.Scenario) *sim.Machine
		harm   func(scene.Scenario, *sim.Machine)
	}{
		"a deposed leader":            {scene.Scenario.Leader, func(s scene.Scenario, m *sim.Machine) { s.Cut([]*sim.Machine{m}, s.Followers()) }},
		"a follower whose disk hangs": {scene.Scenario.Follower, func(_ scene.Scenario, m *sim.Machine) { m.HangDisk() }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newPunctualScenario(t)
			stale := try.member(s)
			client := clientOf(s, stale)
			runAheadAlone(s, 1)
			try.harm(s, stale)
			for range 100 {
				s.Get(s.Clients[0], 1)
				client.CallForBounds(time.Second)
				s.Run(30 * sim.Milli)
			}
		})
	}
}

// TiKV's client asks only one member for the minimum.
func TestMemberGivesTheBoundsThoughItReachesNoServer(t *testing.T) {
	s := newPunctualScenario(t)
	member := s.Follower()
	client := clientOf(s, member)
	s.Cut([]*sim.Machine{member}, s.Servers)
	getBounds(s, client)
}

func TestMemberCallsATenantUnknownThoughNoServerHearsIt(t *testing.T) {
	s := newPunctualScenario(t)
	member := s.Follower()
	client := clientOf(s, member)
	s.Disturb([]*sim.Machine{member}, s.Servers, sim.Noise{Loss: 1})
	s.Cut([]*sim.Machine{client}, s.Servers)
	call := client.Call(777, 1, sim.RecoveryLimit)
	s.Until("the call has ended", func() bool { return call.Ended })
	s.Expect(call.Outcome == history.Unknown, "the tenant was not called unknown: %v", call.Call)
}
