package client

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

var firstChange = ids.MilestoneOf(1, ids.Position{Revision: 50})

// busyAfterAChange keeps a client busy for 5 s, while the store and the servers each name a milestone. It returns the
// one that the client then sends.
func (s *fixture) busyAfterAChange(ofStore, ofServers ids.Milestone) (sent ids.Milestone) {
	for range 50 {
		s.call(1)
		s.live(100*ms, func(to ids.Address, r wire.Request) {
			reply := wire.Reply{Verdict: wire.Redirected, Cluster: 7, Membership: 1, Route: route(100, "store")}
			switch {
			case r.Mode != wire.Locate:
				sent, reply.Verdict, reply.First, reply.Route = r.Milestone, wire.Issued, 200, wire.Route{}
			case to == "store":
				reply.Route.Group = ids.GroupID(ofStore)
			default:
				reply.Route.Group = ids.GroupID(ofServers)
			}
			s.reply(r, reply)
		})
	}
	return sent
}

func TestBusyClientLearnsThatAChangeHasSettled(t *testing.T) {
	s := beginWith(t, Config{Cluster: 7})
	if sent := s.busyAfterAChange(0, 0); sent != 0 {
		t.Errorf("the client sends %x, though no change has settled", sent)
	}
	if sent := s.busyAfterAChange(firstChange, firstChange); sent != firstChange {
		t.Errorf("the client sends %x; want %x", sent, firstChange)
	}
	if sent := s.busyAfterAChange(0, 0); sent != firstChange {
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
	for milestone, accepted := range map[ids.Milestone]bool{firstChange: true, 0: false, ids.MilestoneOf(2, ids.Position{Term: 9}): false} {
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
			list := wire.Route{Group: ids.GroupID(firstChange), Seen: ids.Position{Revision: 60}, Members: []ids.Address{"real"}}
			s.reply(r, wire.Reply{Verdict: wire.Redirected, Cluster: 7, Membership: 1, Route: list})
		}
	})
	if !slices.Equal(s.core.Store(), []ids.Address{"real"}) || s.core.ReliesOnServers() {
		t.Errorf("the client looks for the store at %v, and relies on servers: %t", s.core.Store(), s.core.ReliesOnServers())
	}
}
