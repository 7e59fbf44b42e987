package client

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

var firstChange, noChange = ids.MilestoneOf(1, ids.Position{Revision: 50}), ids.Milestone{}

// busyAfterAChange keeps a client busy for 5 s, while the store and the servers each name a milestone. It returns the
// one that the client then sends.
func (s *fixture) busyAfterAChange(ofStore, ofServers ids.Milestone) (sent ids.Milestone) {
	for range 50 {
		s.call(1)
		s.live(100*ms, func(to ids.Address, r wire.Request) {
			reply := wire.Reply{Verdict: wire.Redirected, Cluster: 7, Membership: 1, Route: routeTo(100, "store")}
			switch {
			case r.Mode != wire.Locate:
				sent, reply.Verdict, reply.First, reply.Route = r.Milestone, wire.Issued, 200, wire.Route{}
			case to == "store":
				reply.Milestone = ofStore
			default:
				reply.Milestone = ofServers
			}
			s.reply(r, reply)
		})
	}
	return sent
}

func TestBusyClientLearnsThatAChangeHasSettled(t *testing.T) {
	s := beginWith(t, Config{Cluster: 7})
	if sent := s.busyAfterAChange(noChange, noChange); sent != noChange {
		t.Errorf("the client sends %x, though no change has settled", sent)
	}
	if sent := s.busyAfterAChange(firstChange, firstChange); sent != firstChange {
		t.Errorf("the client sends %x; want %x", sent, firstChange)
	}
	if sent := s.busyAfterAChange(noChange, noChange); sent != firstChange {
		t.Errorf("the client has gone back to %x", sent)
	}
	if asked := s.live(10*time.Second, silence); asked.datagrams > 0 {
		t.Errorf("the client has sent %d more datagrams", asked.datagrams)
	}
}

func TestClientTakesNoMilestoneFromAServer(t *testing.T) {
	s := beginWith(t, Config{Cluster: 7})
	if sent := s.busyAfterAChange(firstChange, ids.MilestoneOf(256, ids.Position{})); sent != firstChange {
		t.Errorf("the client sends %x; want %x", sent, firstChange)
	}
}

// A full datagram leaves no room for a milestone. To take the values without it would leave the client free to go back.
func TestClientAsksAgainForValuesWhoseMilestoneWasLeftOut(t *testing.T) {
	s := begin(t)
	call := s.call(1)
	s.reply(s.sentTo("primary"), wire.Reply{Verdict: wire.Issued, First: 200, MilestoneLeftOut: true, RoomNeeded: 96})
	s.expect(call, 0)
	s.live(10*ms, func(_ ids.Address, r wire.Request) {
		s.reply(r, wire.Reply{Verdict: wire.Issued, First: 201, Milestone: firstChange})
	})
	s.expect(call, 201)
	if call.Origin.Milestone != firstChange {
		t.Errorf("the values have the milestone %x; want %x", call.Origin.Milestone, firstChange)
	}
}

// Two requests leave before the client knows of a change. The real store answers the first.
func TestRequestFromBeforeAMilestoneBringsNoValuesOfAnotherHistory(t *testing.T) {
	for milestone, accepted := range map[ids.Milestone]bool{firstChange: true, noChange: false, ids.MilestoneOf(2, ids.Position{Term: 9}): false} {
		s := begin(t)
		s.know(2, "other")
		first, firstRequest := s.call(1), s.sentTo("primary")
		second, secondRequest := s.call(2), s.sentTo("other")
		s.reply(firstRequest, wire.Reply{Verdict: wire.Issued, First: 200, Milestone: firstChange})
		s.core.NoteServed(first.Origin)
		s.reply(secondRequest, wire.Reply{Verdict: wire.Issued, First: 1, Milestone: milestone})
		if got := s.core.Accepts(second.Origin); got != accepted {
			t.Errorf("values with the milestone %x: accepted is %t", milestone, got)
		}
	}
}

// The client has a list from a second store, whose position is later than any that the real one will name.
func TestClientTakesTheListOfAServerWhoseValuesHadALaterMilestone(t *testing.T) {
	s := beginWith(t, Config{Cluster: 7})
	s.idle(5*time.Second, s.membersAt("store", 7, 9, "second"))
	call := s.call(1)
	s.reply(s.sentTo("primary"), wire.Reply{Verdict: wire.Issued, First: 200, Membership: 1, Milestone: firstChange})
	s.core.NoteServed(call.Origin)
	s.live(100*ms, func(to ids.Address, r wire.Request) {
		if to == "primary" || to == "real" {
			list := wire.Route{Seen: ids.Position{Revision: 60}, Members: []ids.Address{"real"}}
			s.reply(r, wire.Reply{Verdict: wire.Redirected, Cluster: 7, Membership: 1, Route: list, Milestone: firstChange})
		}
	})
	if !slices.Equal(s.core.Store(), []ids.Address{"real"}) || s.core.ReliesOnServers() {
		t.Errorf("the client looks for the store at %v, and relies on servers: %t", s.core.Store(), s.core.ReliesOnServers())
	}
}

// A thief gives the client every milestone that it can, on top of a true one that no member has named.
func TestClientGoesBackToItsLastTrueMilestone(t *testing.T) {
	s := beginWith(t, Config{Cluster: 7})
	s.core.NoteServed(Origin{Milestone: firstChange})
	for number := uint64(2); number < 2*ids.MaxChanges; number++ {
		s.core.NoteServed(Origin{Milestone: ids.MilestoneOf(number, ids.Position{})})
	}
	if kept := len(s.core.history.kept); kept != ids.MaxChanges {
		t.Errorf("the client keeps %d milestones", kept)
	}
	call := s.call(1)
	s.live(10*time.Second, func(to ids.Address, r wire.Request) {
		reply := wire.Reply{ID: r.ID, Cluster: 7, Verdict: wire.Refused, Reason: wire.Behind}
		switch {
		case r.Milestone == firstChange && to != "store":
			reply.Verdict, reply.Reason, reply.First = wire.Issued, 0, 200
		case r.Milestone != firstChange && to == "store":
			reply.Reason = wire.FalseMilestone
			s.core.DropMilestone(s.core.now, &reply)
		}
		s.reply(r, reply)
	})
	s.expect(call, 200)
}

// A thief with a member's key names a milestone. A true member refuses it, and then names another with that number.
func TestClientDropsAFalseMilestoneThatAMemberHasNamed(t *testing.T) {
	s, madeUp := beginWith(t, Config{Cluster: 7}), ids.MilestoneOf(1, ids.Position{Term: 9})
	if sent := s.busyAfterAChange(madeUp, madeUp); sent != madeUp {
		t.Fatalf("the client sends %x; want %x", sent, madeUp)
	}
	s.idle(5*time.Second, func(_ ids.Address, r wire.Request) {
		refusal := wire.Reply{ID: r.ID, Cluster: 7, Verdict: wire.Refused, Reason: wire.FalseMilestone}
		s.core.DropMilestone(s.core.now, &refusal)
		s.reply(r, refusal)
	})
	if sent := s.busyAfterAChange(firstChange, firstChange); sent != firstChange {
		t.Errorf("the client sends %x; want %x", sent, firstChange)
	}
}

// The client has returned no value, so it does not take its cluster with it. It then finds a second store of cluster 7, or
// another cluster, whose ID a thief had hidden.
func TestClientThatChoosesItsClusterAgainGetsItsMilestoneBack(t *testing.T) {
	for cluster, want := range map[ids.ClusterID]ids.Milestone{7: firstChange, 9: noChange} {
		old, between, s := newFixture(t, Config{Cluster: 7}), newFixture(t, Config{}), newFixture(t, Config{})
		old.core.NoteServed(Origin{Milestone: firstChange})
		between.core.KeepMilestones(old.core)
		s.core.KeepMilestones(between.core)
		call := s.call(1)
		s.reply(s.sentTo("store"), wire.Reply{Verdict: wire.UnknownTenant, Cluster: cluster})
		if got := s.core.history.milestone(); got != want || (call.Err == nil) != (cluster == 7) {
			t.Errorf("in cluster %d the client has the milestone %x, and its call has the error %v", cluster, got, call.Err)
		}
	}
}

// The thief has put a true milestone among its own. The store is 200 ms away, and one answer in ten is lost.
func TestClientDropsManyFalseMilestonesInFewRoundTrips(t *testing.T) {
	const roundTrip = 200 * ms
	s, among := beginWith(t, Config{Cluster: 7}), ids.MilestoneOf(700, ids.Position{Revision: 50})
	for number := uint64(1); number <= ids.MaxChanges; number++ {
		if number == among.Number() {
			s.core.NoteServed(Origin{Milestone: among})
		}
		s.core.NoteServed(Origin{Milestone: ids.MilestoneOf(number, ids.Position{})})
	}
	call, asked := s.call(1), 0
	var replies []wire.Reply
	for range 10 * time.Second / roundTrip {
		for _, reply := range replies {
			if reply.Reason == wire.FalseMilestone {
				s.core.DropMilestone(s.core.now, &reply)
			}
			s.reply(wire.Request{ID: reply.ID}, reply)
		}
		replies = nil
		s.live(roundTrip, func(to ids.Address, r wire.Request) {
			reply := wire.Reply{ID: r.ID, Cluster: 7, Verdict: wire.Refused, Reason: wire.Behind}
			switch {
			case r.Milestone == among && to != "store":
				reply.Verdict, reply.Reason, reply.First = wire.Issued, 0, 200
			case r.Milestone != among && to == "store":
				reply.Reason = wire.FalseMilestone
			}
			if asked++; asked%10 != 0 {
				replies = append(replies, reply)
			}
		})
	}
	s.expect(call, 200)
	if got := s.core.history.milestone(); got != among || asked > 3*ids.MaxChanges {
		t.Errorf("after %d requests the client has the milestone %x; want %x", asked, got, among)
	}
}
