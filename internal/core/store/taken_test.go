package store

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/peers"
)

func TestLeaderTakesTheHighestThatThePresentMembersKnowOf(t *testing.T) {
	present, earlier := ids.Position{Term: 1, Revision: 9}, ids.Position{Term: 1, Revision: 2}
	says := func(under ids.Position, of ids.Incarnation, value stamp.Timestamp) *peers.Peer {
		taken := map[ids.Incarnation]catalog.Taken{of: {Furthest: 1, InFurthest: value}}
		return &peers.Peer{Heartbeat: msg.Heartbeat{Membership: msg.MembershipReport{Applied: under}, Taken: taken}}
	}
	members := []*peers.Peer{says(present, 7, 0), says(present, 7, 50), says(present, 7, 20), says(earlier, 7, 10), says(present, 8, 90)}
	if taken, know := pollTaken(members, present, 7); taken.InFurthest != 50 || know != 3 {
		t.Errorf("%d members know of %+v; want 3 and 50", know, taken)
	}
}
