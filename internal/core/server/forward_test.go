package server

import (
	"maps"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/owners"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/core/wire"
)

// overdue is the request of a client that knows a tenant's route, and has had no answer from the primary.
func (s *fixture) overdue(tenant ids.TenantID) wire.Request {
	return wire.Request{Tenant: tenant, Count: 1, Mode: wire.Standby, Group: s.catalog.GroupOf(tenant).ID, Seen: s.catalog.Changed}
}

// allForwarded takes the messages so far, and returns the requests in them.
func (s *fixture) allForwarded() (requests []wire.Request) {
	s.noteRenewal()
	for _, m := range s.Outbox.Messages {
		requests = append(requests, m.Message.Requests...)
	}
	s.Outbox.Messages = nil
	return requests
}

// forwarded takes the messages so far, which must hold one request.
func (s *fixture) forwarded() wire.Request {
	s.Helper()
	requests := s.allForwarded()
	if len(requests) != 1 {
		s.Fatalf("forwarded %+v; want one request", requests)
	}
	return requests[0]
}

func (s *fixture) reply(from ids.Address, request wire.Request, reply wire.Reply) {
	reply.ID = request.ID
	s.Step(s.at, from, &msg.Message{Replies: []wire.Reply{reply}})
}

// values is a primary's reply.
func values(first stamp.Timestamp) wire.Reply {
	return wire.Reply{Verdict: wire.Issued, First: first}
}

func (s *fixture) addServer(address ids.Address, zone string) {
	register := &catalog.Register{Seen: s.catalog.Changed, Lease: leaseLength, Zone: zone, Build: build}
	incarnation := ids.Incarnation(100 + 2*len(s.catalog.Servers))
	s.commit(catalog.Command{Proposal: &catalog.Proposal{Server: address, Incarnation: incarnation, Register: register}})
}

// addTenants creates tenants from 100 on in group 2.
func (s *fixture) addTenants(n int) (tenants []ids.TenantID) {
	for i := range ids.TenantID(n) {
		tenants = append(tenants, 100+i)
	}
	s.submit(catalog.Operation{Kind: catalog.Create, Tenants: tenants, Target: 2})
	return tenants
}

func TestForwardedReplySaysThatItIsForwarded(t *testing.T) {
	s := begin(t)
	for _, mode := range []wire.Mode{wire.Forward, wire.Standby} {
		request := s.overdue(2)
		request.Mode = mode
		s.ask(request)
		s.reply("other", s.forwarded(), values(5))
		if got := s.expect(wire.Issued); !got.Forwarded || got.First != 5 {
			t.Fatalf("answered %+v; want the primary's values, marked as forwarded", got)
		}
	}
}

func TestPrimaryConfirmsAPeersRequest(t *testing.T) {
	s := begin(t)
	isReply := func(m *msg.Message) bool { return m.Replies != nil }
	s.pass(time.Millisecond)
	s.Step(s.at, "other", &msg.Message{Requests: []wire.Request{{ID: 2, Tenant: 1, Count: 1}}})
	if m := s.sent(isReply); m != nil {
		t.Fatalf("answered %+v before any round", m)
	}
	s.Outbox.Reset()
	s.live(2*s.interval(), members...)
	if m := s.sent(isReply); m == nil || m.Replies[0].ID != 2 || m.Replies[0].Verdict != wire.Issued {
		t.Fatalf("answered %+v after a round", m)
	}
}

// Nobody answers here, so the server tries every process that it may.
func TestRequestIsForwardedOnlyInALaterModeSoItCannotLoop(t *testing.T) {
	for _, fromPeer := range []bool{false, true} {
		for _, mode := range []wire.Mode{wire.Forward, wire.Standby, wire.Direct} {
			s := begin(t)
			s.addServer("third", "")
			s.submit(catalog.Operation{Kind: catalog.Assign, Groups: []ids.GroupID{2}, Members: []ids.Address{"other", "me", "third"}})
			request := s.overdue(2)
			request.Mode = mode
			if fromPeer {
				s.Step(s.at, "third", &msg.Message{Requests: []wire.Request{request}})
				mode = max(mode, wire.Standby)
			} else {
				s.ask(request)
			}
			asked := map[ids.Address]bool{}
			s.run(5*time.Second, func(to ids.Address, forwarded wire.Request) {
				asked[to] = true
				if forwarded.Mode <= mode || to == "me" || mode == wire.Standby && to != "other" {
					t.Fatalf("a request in mode %d went on to %s in mode %d", mode, to, forwarded.Mode)
				}
			})
			if asked["other"] != (mode != wire.Direct) || asked["third"] != (mode == wire.Forward) {
				t.Errorf("a request in mode %d went on to %v", mode, asked)
			}
		}
	}
}

func TestWaitingRequestsShareAForwardedRequestButNoValue(t *testing.T) {
	s := begin(t)
	ask := func(id wire.RequestID, count uint32) {
		request := s.overdue(2)
		request.ID, request.Count = id, count
		s.Ask(s.at, request, nil)
	}
	ask(1, 1)
	first := s.forwarded()
	ask(2, 3)
	ask(3, 4)
	ask(4, stamp.MaxCount) // It does not fit with those two.
	s.reply("other", first, values(1))
	shared := s.allForwarded()[0]
	ask(5, 1) // Too late: the primary may have issued already.
	s.reply("other", shared, values(100))

	got := map[wire.RequestID]stamp.Timestamp{}
	for _, reply := range s.takeAnswers() {
		got[reply.ID] = reply.First
	}
	if want := (map[wire.RequestID]stamp.Timestamp{1: 1, 2: 100, 3: 103}); shared.Count != 7 || !maps.Equal(got, want) {
		t.Errorf("asked for %d values, and answered %v; want 7, and %v", shared.Count, got, want)
	}
}

func TestThousandsOfRequestsForOneTenantBecomeOne(t *testing.T) {
	const requests = 5000
	s := begin(t)
	s.ask(wire.Request{Tenant: 2})
	first := s.forwarded()
	for range requests {
		s.ask(wire.Request{Tenant: 2})
	}
	s.reply("other", first, values(1))
	s.expect(wire.Issued)
	s.reply("other", s.forwarded(), values(100))
	replies := s.takeAnswers()
	if len(replies) != requests || replies[requests-1].First != 100+requests-1 {
		t.Errorf("answered %d of %d requests", len(replies), requests)
	}
}

func TestValuesThatArriveAfterTheirRequestExpiredAreThrownAway(t *testing.T) {
	s := begin(t)
	s.ask(s.overdue(2))
	old := s.forwarded()
	s.run(1500*time.Millisecond, nil)
	s.expect(wire.Refused)
	s.reply("other", old, values(1))
	s.ask(s.overdue(2))
	s.reply("other", old, values(1))
	s.expect(0)
}

func TestOnlyTheServerThatWasAskedMayAnswerAForwardedRequest(t *testing.T) {
	s := begin(t)
	s.ask(s.overdue(2))
	forwarded := s.forwarded()
	s.reply("third", forwarded, values(1))
	s.reply("a", forwarded, values(1))
	s.reply("other", forwarded, values(2))
	if reply := s.expect(wire.Issued); reply.First != 2 {
		t.Errorf("passed on %d, which did not come from the primary", reply.First)
	}
}

// A client takes a long wait for silence, and gives up on the standby.
func TestClientHearsFromAStandbyWhosePrimaryRefuses(t *testing.T) {
	s := begin(t)
	request := s.overdue(2)
	request.Acknowledge = true
	s.ask(request)
	s.expect(wire.Parked)
	s.run(time.Second+s.interval(), func(_ ids.Address, forwarded wire.Request) {
		s.reply("other", forwarded, wire.Reply{Verdict: wire.Refused, Reason: wire.NoLease})
	})
	s.expect(wire.Refused)
}

func TestRefusalOfAForwardedRequestGivesThePrimarysReason(t *testing.T) {
	s := begin(t)
	s.ask(wire.Request{Tenant: 2})
	s.run(10*time.Second, func(to ids.Address, forwarded wire.Request) {
		if to == "other" {
			s.reply(to, forwarded, wire.Reply{Verdict: wire.Parked, Reason: wire.Suspended})
		}
	})
	if reply := s.expect(wire.Refused); reply.Reason != wire.Suspended {
		t.Errorf("the caller is told that %v", reply.Reason)
	}
}

// A forwarded request does not carry its client's cluster, so only the forwarder can check that.
func TestServerForwardsNothingUntilItKnowsItsCluster(t *testing.T) {
	s := begin(t)
	s.Server = assert.Must(New(s.config))
	s.ask(wire.Request{Cluster: 77, Tenant: 1})
	if forwarded := s.allForwarded(); len(forwarded) > 0 {
		t.Errorf("forwarded %+v, for a client that may be another cluster's", forwarded)
	}
}

func TestStalledPrimaryDoesNotHoldUpItsNeighbours(t *testing.T) {
	s := begin(t)
	s.addServer("third", "")
	// The view is edited by hand, because a handover would need the two other servers to play their parts.
	healthy := &view.Group{ID: 9, Primary: "third", Members: []ids.Address{"third"}}
	s.view.Groups[healthy.ID], s.view.Owners = healthy, s.view.Owners.With([]owners.Row{{Tenant: 50, Group: healthy.ID}})
	stalled := s.addTenants(500)
	for range 200 {
		for _, tenant := range stalled[:50] {
			s.ask(wire.Request{Tenant: tenant})
		}
		stalled = append(stalled[50:], stalled[:50]...)
		s.ask(wire.Request{ID: 1, Tenant: 50})
		s.ask(wire.Request{ID: 2, Tenant: 1})
		s.run(time.Millisecond, func(to ids.Address, forwarded wire.Request) {
			if to == "third" {
				s.reply(to, forwarded, values(1))
			}
		})
		if replies := s.takeAnswers(); len(replies) != 2 || replies[0].Verdict != wire.Issued || replies[1].Verdict != wire.Issued {
			t.Fatalf("answered %+v; want the two tenants whose primaries run", replies)
		}
	}
}

func TestSealedTenantDoesNotHoldUpOthersOfTheSamePrimary(t *testing.T) {
	s := begin(t)
	for range 500 {
		s.ask(wire.Request{Tenant: 2})
		s.ask(wire.Request{Tenant: 4})
		s.run(2*time.Millisecond, func(_ ids.Address, forwarded wire.Request) {
			if forwarded.Tenant == 2 {
				s.reply("other", forwarded, wire.Reply{Verdict: wire.Parked, Reason: wire.Sealed})
			} else {
				s.reply("other", forwarded, values(1))
			}
		})
		s.expect(wire.Issued)
	}
}

// Requests from other servers are not shed, so a standby must not pass on all that its clients send.
func TestATroubledPrimarysClientsCannotFloodItThroughAStandby(t *testing.T) {
	for trouble, verdict := range map[string]wire.Verdict{"is silent": 0, "refuses": wire.Refused, "parks": wire.Parked} {
		s := begin(t)
		tenants := s.addTenants(256)
		for range 2 {
			for _, tenant := range slices.Repeat(tenants, 20) {
				s.ask(s.overdue(tenant))
			}
			requests := 0
			messages := s.run(1300*time.Millisecond, func(_ ids.Address, forwarded wire.Request) {
				requests++
				if verdict != 0 {
					s.reply("other", forwarded, wire.Reply{Verdict: verdict, Reason: wire.NoLease})
				}
			})
			if messages == 0 || messages > 20 {
				t.Errorf("a primary that %s was sent %d requests in %d messages", trouble, requests, messages)
			}
		}
	}
}

// overfill makes as many requests to forward as the server can park, and some more. A quarter are for tenants that do
// not exist, a quarter for tenant 2, and the rest for one tenant each.
func (s *fixture) overfill(extra int) {
	tenants := s.addTenants(maxParked/2 + extra)
	for i := range ids.TenantID(maxParked / 4) {
		s.ask(wire.Request{Tenant: 1<<40 + i})
		s.ask(wire.Request{Tenant: 2})
	}
	for _, tenant := range tenants {
		s.ask(wire.Request{Tenant: tenant})
	}
}

func TestForwarderKeepsABoundedNumberOfRequestsAndThenNone(t *testing.T) {
	const extra = 1000
	s := begin(t)
	s.overfill(extra)
	refused := s.takeAnswers()
	if len(refused) != extra || refused[0].Reason != wire.Overloaded {
		t.Fatalf("refused %d requests at once; want %d", len(refused), extra)
	}
	s.run(10*time.Second, nil)
	if n := len(s.takeAnswers()); n != maxParked || len(s.parked.blocked)+len(s.parked.byTenant) > 0 {
		t.Errorf("answered %d of %d requests, and keeps %d", n, maxParked, len(s.parked.blocked))
	}
	if messages := s.run(time.Second, nil); messages > 0 {
		t.Errorf("still forwards, with no request waiting: %d messages", messages)
	}
}

func TestOneTenantsFloodLeavesAForwarderRoomForOthers(t *testing.T) {
	const flood, neighbour = 2, 4
	s := begin(t)
	for range 2 * maxParked {
		s.ask(wire.Request{Tenant: flood})
	}
	s.takeAnswers()
	for range 1000 {
		s.ask(wire.Request{Tenant: neighbour})
	}
	if refused := s.takeAnswers(); len(refused) > 0 {
		t.Errorf("%d of the neighbour's requests were answered at once, the first with %+v", len(refused), refused[0])
	}
}

func TestFloodsOfThousandsOfTenantsLeaveAForwarderRoomForOthers(t *testing.T) {
	const neighbour = 2
	s := begin(t)
	for _, flood := range s.addTenants(5000) {
		for len(s.takeAnswers()) == 0 {
			s.ask(wire.Request{Tenant: flood})
		}
	}
	s.ask(wire.Request{Tenant: neighbour})
	if refused := s.takeAnswers(); len(refused) > 0 {
		t.Errorf("the neighbour's request was answered at once, with %+v", refused[0])
	}
}

func TestFullForwarderStillServesItsOwnTenants(t *testing.T) {
	s := begin(t)
	s.pass(time.Millisecond)
	s.overfill(1)
	s.expect(wire.Refused)
	s.ask(wire.Request{Tenant: 1})
	s.live(2*s.interval(), members...)
	s.expect(wire.Issued)
}

// A request that has been answered must make room for another, however long the next tick takes to come.
func TestAnsweredRequestsDoNotCountAgainstTheBound(t *testing.T) {
	s := begin(t)
	for range 2 * maxParked {
		s.ask(wire.Request{Tenant: 2})
		s.reply("other", s.forwarded(), values(1))
		s.expect(wire.Issued)
	}
}

// A request for the most values fills a forwarded request by itself. If each of those put the rest in line
// again, one tenant could give a server quadratic work, and cost it its lease.
func TestForwardingCostsNoMoreFromALongLineThanFromAShortOne(t *testing.T) {
	bytesPerRequest := func(length int) uint64 {
		s := begin(t)
		request := s.overdue(2)
		request.Count = stamp.MaxCount
		for range length {
			s.Ask(s.at, request, nil)
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		forwarded, answered := 0, 0
		for requests := s.allForwarded(); len(requests) > 0; requests = s.allForwarded() {
			for _, request := range requests {
				s.reply("other", request, values(1))
				forwarded, answered = forwarded+1, answered+len(s.takeAnswers())
			}
		}
		runtime.ReadMemStats(&after)
		if forwarded != length || answered != length {
			t.Fatalf("of %d requests, %d were forwarded and %d answered", length, forwarded, answered)
		}
		return (after.TotalAlloc - before.TotalAlloc) / uint64(length)
	}
	const longest = maxParked / 2 // That one tenant may have.
	if short, long := bytesPerRequest(256), bytesPerRequest(longest); long > 2*short {
		t.Errorf("a request allocates %d bytes from a line of %d, and %d from one of 256", long, longest, short)
	}
}

// expectNoDelayBeside asks for one tenant again and again, during a flood of 200,000 requests a second that are too large to combine.
// The function answer gives the flood's replies.
func (s *fixture) expectNoDelayBeside(flood func() wire.Request, answer func(to ids.Address) wire.Reply) {
	s.Helper()
	const neighbour, neighboursID = 2, 7
	network := func(to ids.Address, request wire.Request) {
		reply := values(5)
		switch {
		case request.Tenant != neighbour:
			reply = answer(to)
		case to != "other":
			return // Only the primary has values.
		}
		s.after(time.Millisecond, func() { s.reply(to, request, reply) })
	}
	asked, longest := clock.Instant(0), time.Duration(0)
	for range 2000 {
		if asked == 0 {
			asked = s.at
			s.ask(wire.Request{ID: neighboursID, Tenant: neighbour})
		}
		for range 200 {
			request := flood()
			request.Count = stamp.MaxCount
			s.Ask(s.at, request, nil)
		}
		s.run(time.Millisecond, network)
		longest = max(longest, s.at.Sub(asked))
		for _, reply := range s.takeAnswers() {
			if reply.ID != neighboursID {
				continue
			}
			if reply.Verdict != wire.Issued {
				s.Fatalf("the neighbour got %+v", reply)
			}
			asked = 0
		}
	}
	if longest > 10*time.Millisecond || s.claimed {
		s.Errorf("the neighbour waited %v; its group was claimed: %t", longest, s.claimed)
	}
}

// The requests that a primary cannot route would fill the forwarder's window for that primary, which all tenants share.
func TestFloodForTenantsThatDoNotExistDelaysNoNeighbourAtAForwarder(t *testing.T) {
	for _, tenants := range []ids.TenantID{1, 1 << 20} {
		next := ids.TenantID(0)
		flood := func() wire.Request {
			next++
			return wire.Request{Tenant: 1000 + next%tenants}
		}
		begin(t).expectNoDelayBeside(flood, func(to ids.Address) wire.Reply {
			if to == "other" {
				return wire.Reply{Verdict: wire.Redirected}
			}
			return wire.Reply{Verdict: wire.UnknownTenant}
		})
	}
}

// So would the requests that a primary parks.
func TestFloodForAStalledTenantDelaysNoNeighbourAtAForwarder(t *testing.T) {
	for _, mode := range []wire.Mode{wire.Forward, wire.Standby} {
		s := begin(t)
		request := s.overdue(4)
		request.Mode = mode
		s.expectNoDelayBeside(func() wire.Request { return request }, func(ids.Address) wire.Reply {
			return wire.Reply{Verdict: wire.Parked, Reason: wire.Suspended}
		})
	}
}
