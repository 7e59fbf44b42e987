package client

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
)

// live lets time pass, and hands each request to network within a millisecond. It returns how many there were.
func (s *story) live(d time.Duration, network func(Send)) (sent int) {
	for range d / time.Millisecond {
		s.pass(time.Millisecond)
		sends := s.Sends
		s.Sends, sent = nil, sent+len(sends)
		for _, send := range sends {
			network(send)
		}
	}
	return sent
}

// neighbour begins a call for another tenant, which is known to be in the same group.
func (s *story) neighbour(tenant ids.TenantID) *Call {
	l, call := s.queueOf(tenant), &Call{Tenant: tenant, Count: 1}
	l.route, l.seen = s.queueOf(1).route, s.queueOf(1).seen
	s.Begin(s.at, call)
	return call
}

func (s *story) refuse(request wire.Request, reason wire.Reason) {
	s.Receive(s.at, &wire.Reply{ID: request.ID, Verdict: wire.Refused, Reason: reason})
}

// queue shows the client a primary whose replies take over a second.
func (s *story) queue() {
	for range 8 {
		s.serveAfter(1500*time.Millisecond, 0)
	}
	s.Sends = nil
}

func TestRefusedCallIsNotPutOffByLaterCallsThatSucceed(t *testing.T) {
	s := begin(t)
	refused := s.call()
	s.refuse(s.sentTo("primary"), wire.Overloaded)
	s.call()
	s.live(maxBackoff, func(send Send) {
		if len(s.queueOf(1).flights) == 1 {
			s.call()
		}
		s.issue(send.Request, 200)
	})
	s.expect(refused, 200)
}

func TestTenantsThatFindOneGroupDoNotAskAgainForEachOther(t *testing.T) {
	const tenants = 200
	s := begin(t)
	s.callForMany(tenants)
	if len(s.Sends) > 2*tenants {
		t.Errorf("%d new tenants sent %d requests; want one to ask the way, and one to follow it", tenants, len(s.Sends))
	}
}

func TestQueueOfLongAgoDoesNotHoldUpAFailover(t *testing.T) {
	s := begin(t)
	s.queue()
	s.pass(10 * time.Second)
	s.call()
	s.pass(2 * maxBackoff)
	s.sentTo("standby")
}

func TestCallsTooLargeToShareARequestDoNotGather(t *testing.T) {
	s := begin(t)
	s.queue()
	for range 2 * maxBatches {
		s.Begin(s.at, &Call{Tenant: 1, Count: stamp.MaxCount})
	}
	if len(s.Sends) != maxBatches {
		t.Errorf("sent %d requests; want %d", len(s.Sends), maxBatches)
	}
}

func TestTenantThatALossyPrimaryKeepsMissingGoesThroughAStandby(t *testing.T) {
	s := begin(t)
	unlucky := s.call()
	s.neighbour(2)
	s.live(2*lostAfter, func(send Send) {
		switch {
		case send.Request.Tenant == 2:
			s.issue(send.Request, 200)
			s.neighbour(2)
		case send.To == "standby" && send.Request.Quiet:
			s.Receive(s.at, &wire.Reply{ID: send.Request.ID, Verdict: wire.Issued, First: 300, Relayed: true})
		}
	})
	s.expect(unlucky, 300)
}

func TestPrimaryThatRefusesIsNotAskedThroughAStandbyToo(t *testing.T) {
	s := begin(t)
	s.call()
	s.live(3*time.Second, func(send Send) {
		if send.Request.Quiet {
			t.Fatal("asked for a relay to a primary that answers")
		}
		s.refuse(send.Request, wire.NoLease)
	})
}

func TestRefusedConnectionBringsInAStandbyAtOnce(t *testing.T) {
	s := begin(t)
	s.call()
	if s.Unreachable(s.at, "primary"); !s.sentTo("standby").Quiet {
		t.Error("the standby was not asked to hold the request")
	}
}

// No server answers, so only the store can tell, and it must not be asked about every tenant all the time.
func TestTenantThatLeftADeadGroupIsFoundAmongHundredsThatStayed(t *testing.T) {
	const tenants, moved = 400, 77
	s := begin(t)
	for tenant := range ids.TenantID(tenants) {
		s.neighbour(2 + tenant)
	}
	asked := 0
	network := func(send Send) {
		switch r := send.Request; {
		case send.To == "elsewhere" && r.Tenant == moved:
			s.issue(r, 200)
		case send.To != "store":
		case r.Tenant == moved:
			route := wire.Route{Group: 2, Seen: ids.Position{Revision: 11}, Members: []ids.Address{"elsewhere"}}
			s.Receive(s.at, &wire.Reply{ID: r.ID, Verdict: wire.Redirected, Route: route})
		default:
			asked++
			s.redirect(r, 11, "primary", "standby")
		}
	}
	if s.live(3*longestWithheld, network); len(s.queueOf(moved).calls) > 0 {
		t.Error("the tenant that moved still waits")
	}
	asked = 0
	if s.live(longestWithheld, network); asked > int(longestWithheld/storeInterval)+1 {
		t.Errorf("asked the store %d more times, though nothing had changed", asked)
	}
}

func TestThousandsOfTimersShareFewTicks(t *testing.T) {
	s := begin(t)
	s.queue()
	for tenant := range ids.TenantID(5000) {
		s.neighbour(2 + tenant)
		s.at = s.at.Add(10 * time.Microsecond)
	}
	ticks := 0
	for end := s.at.Add(maxGap + minTimeout); s.Core.Deadline() < end; ticks++ {
		s.at = max(s.at, s.Core.Deadline())
		s.Tick(s.at)
	}
	if ticks > 200 || !slices.ContainsFunc(s.Sends, func(send Send) bool { return send.Request.Tenant == 5001 }) {
		t.Errorf("%d ticks, each through every tenant, sent %d requests", ticks, len(s.Sends))
	}
}
