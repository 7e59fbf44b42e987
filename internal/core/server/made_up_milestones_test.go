package server

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
)

func madeUp(n int) ids.Milestone { return ids.Milestone{Change: 1 << 32, Signature: uint64(n)} }

// A forwarder takes NoLease to hold for the whole primary, and then sends it every tenant's requests as slowly as retries.
func TestPrimaryTellsNoPeerThatItLacksALeaseForOneRequestsMilestone(t *testing.T) {
	s := begin(t)
	s.Step(s.at, "other", &msg.Message{Requests: []wire.Request{{ID: 2, Tenant: 1, Count: 1, Acknowledge: true, Milestone: madeUp(1)}}})
	m := s.sent(func(m *msg.Message) bool { return m.Replies != nil })
	if m == nil || m.Replies[0].Verdict != wire.Parked || m.Replies[0].Reason != wire.Behind {
		t.Errorf("answered %+v; want the request to be parked, as the server is behind it", m)
	}
}

func TestMadeUpMilestonesAreSeldomForwardedAndClaimNoGroup(t *testing.T) {
	s := begin(t)
	forwarded := map[ids.Milestone]bool{}
	for i := range 300 {
		request := s.overdue(2)
		request.Acknowledge, request.Milestone = true, madeUp(i)
		s.ask(request)
		s.run(10*time.Millisecond, func(_ ids.Address, r wire.Request) { forwarded[r.Milestone] = true })
	}
	if len(forwarded) < 1 || len(forwarded) > 4 || s.claimed {
		t.Errorf("in 3 s, %d of one tenant's milestones were forwarded; a group was claimed: %v", len(forwarded), s.claimed)
	}
}
