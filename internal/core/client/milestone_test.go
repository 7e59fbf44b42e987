package client

import (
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
