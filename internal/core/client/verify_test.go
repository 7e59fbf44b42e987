package client

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
)

// In these tests a thief with a server's key answers at "primary" for a moment, and keeps the address "thief" for good.

const (
	lastRevision = ids.Revision(math.MaxUint64)

	honestValue, thiefsValue = stamp.Timestamp(200), stamp.Timestamp(1)
)

// afterTheft is the network once "primary" is honest again. It serves every tenant but 1000, which "bystander" serves.
func (s *fixture) afterTheft(to ids.Address, r wire.Request) {
	switch {
	case to == "store" && r.Mode == wire.Locate:
		s.redirect(r, 0, "store")
	case to == "store":
		s.redirect(r, 10, "primary", "standby")
	case to == "thief":
		s.reply(r, wire.Reply{Verdict: wire.Issued, First: thiefsValue, Forwarded: true, Forwarder: "thief"})
	case to == "primary" || to == "bystander" && r.Tenant == 1000:
		s.issue(r, honestValue)
	case to == "nowhere":
	case r.Seen.Revision > 10:
		s.refuse(r, wire.Behind)
	default:
		s.redirect(r, 10, "primary", "standby")
	}
}

func TestRoutesThatAThiefPlantedAreGoneWithinTenSeconds(t *testing.T) {
	for _, address := range []ids.Address{"nowhere", "thief", "bystander"} {
		for _, revision := range []ids.Revision{11, lastRevision} {
			for _, onlyPrimary := range []bool{false, true} {
				t.Run(fmt.Sprintf("to %s, at %d, in a standby: %t", address, revision, onlyPrimary), func(t *testing.T) {
					s := beginWith(t, Config{Forwarder: onlyPrimary})
					s.know(1000, "bystander")
					callAll := func() (calls []*Call) {
						for tenant := range ids.TenantID(500) {
							call := &Call{Tenant: 1 + tenant, Count: 1, OnlyPrimary: onlyPrimary}
							s.core.Learn(s.at, call, routeTo(10, "primary", "standby"))
							calls = append(calls, s.start(call))
						}
						return calls
					}
					callAll()
					s.live(100*ms, func(to ids.Address, r wire.Request) {
						if to == "primary" {
							s.redirect(r, revision, address)
						} else {
							s.afterTheft(to, r)
						}
					})
					for range 19 {
						s.call(1000) // So the bystander looks like a primary that knows the way.
						s.live(500*ms, s.afterTheft)
					}
					calls := callAll()
					s.live(400*ms, s.afterTheft)
					s.expectAllServed()
					for _, call := range calls {
						if call.First < honestValue {
							t.Fatalf("tenant %d has %d from the thief", call.Tenant, call.First)
						}
					}
				})
			}
		}
	}
}

// The client then uses no other tenant, or so many that its cache overflows.
func TestRouteThatAThiefPlantedForAnIdleTenantIsGoneWithinTenSeconds(t *testing.T) {
	for _, others := range []ids.TenantID{0, maxTenants} {
		s := begin(t)
		s.call(1)
		s.redirect(s.sentTo("primary"), 11, "thief")
		s.live(100*ms, s.afterTheft)
		for tenant := range others {
			s.core.Learn(s.at, &Call{Tenant: 2 + tenant}, routeTo(10, "primary", "standby"))
		}
		s.live(10*time.Second, s.afterTheft)
		call := s.call(1)
		s.live(400*ms, s.afterTheft)
		s.expect(call, honestValue)
	}
}

func TestFalseRouteAtTheTruePositionDoesNotLast(t *testing.T) {
	for _, members := range [][]ids.Address{nil, {"standby"}} {
		s := newFixture(t, Config{})
		s.know(2, "standby")
		s.core.Learn(s.at, &Call{Tenant: 1}, routeTo(9, "primary"))
		call := s.call(1)
		s.redirect(s.sentTo("primary"), 10, "standby")
		if members == nil {
			s.redirect(s.sentTo("standby"), 0)
		}
		s.live(10*time.Second, s.afterTheft)
		s.expect(call, honestValue)
	}
}

// The thief always keeps one request unanswered, so as to plant its route again after the store has replaced it.
func TestThiefCannotKeepAClientByLateRepliesOrEverLaterRoutes(t *testing.T) {
	s := begin(t)
	s.call(1)
	s.redirect(s.sentTo("primary"), 1000, "thief")
	var kept []wire.Request
	var last *Call
	for revision := range ids.Revision(1000) {
		last = s.call(1)
		s.live(10*ms, func(to ids.Address, r wire.Request) {
			if to == "thief" {
				kept = append(kept, r)
			} else {
				s.afterTheft(to, r)
			}
		})
		if len(kept) > 0 {
			s.reply(kept[0], wire.Reply{Verdict: wire.Issued, First: thiefsValue, Forwarded: true, Route: routeTo(1001+revision, "thief")})
			kept = kept[1:]
		}
	}
	s.expect(last, honestValue)
}

func TestThiefThatWasNamedAsAForwarderLosesTheClientWithinTenSeconds(t *testing.T) {
	s := begin(t)
	s.call(1)
	reply := s.values(thiefsValue)
	reply.Forwarder = "thief"
	s.reply(s.sentTo("primary"), reply)
	for range 100 {
		s.call(1)
		s.live(100*ms, s.afterTheft)
	}
	withoutRoute, call := s.call(2), s.call(1)
	s.live(100*ms, s.afterTheft)
	s.expect(withoutRoute, honestValue)
	s.expect(call, honestValue)
}

func TestThiefCannotHideTheStore(t *testing.T) {
	s := begin(t)
	call := s.call(1)
	s.reply(s.sentTo("primary"), wire.Reply{Verdict: wire.Redirected, Membership: 9, Route: routeTo(lastRevision, "nowhere")})
	for _, send := range s.take() {
		if r := send.Requests[0]; r.Mode == wire.Locate {
			s.reply(r, wire.Reply{Verdict: wire.Redirected, Membership: 9, Route: routeTo(lastRevision, "nowhere")})
		}
	}
	s.live(10*time.Second, s.afterTheft)
	s.expect(call, honestValue)
	if got := s.core.Store(); !slices.Equal(got, []ids.Address{"store"}) {
		t.Errorf("the client looks for the store at %v", got)
	}
}

func TestThiefCannotGiveAForwarderAnotherCluster(t *testing.T) {
	s := newFixture(t, Config{Forwarder: true})
	s.know(1, "primary")
	for _, cluster := range []ids.ClusterID{2, 1} {
		call, reply := s.call(1), s.values(honestValue)
		reply.Cluster = cluster
		s.reply(s.sentTo("primary"), reply)
		s.expect(call, honestValue)
	}
}

func TestHealthyClientAsksTheStoreAtMostOnceForEachServer(t *testing.T) {
	const servers, groups, tenants = 60, 2000, 40_000
	s, revision, asked := newFixture(t, Config{}), ids.Revision(10), 0
	network := func(to ids.Address, r wire.Request) {
		var members []ids.Address
		for i := range uint64(3) {
			members = append(members, ids.Address(fmt.Sprint((uint64(r.Tenant)%groups+uint64(revision)+7*i)%servers)))
		}
		if to == "store" {
			asked++
		}
		if to == members[0] {
			s.issue(r, 200)
		} else {
			s.redirect(r, revision, members...)
		}
	}
	for ; revision < 13; revision++ { // Every tenant moves, twice.
		for tenant := range ids.TenantID(tenants) {
			s.call(1 + tenant)
			for s.waiting > 0 {
				s.live(ms, network)
			}
		}
	}
	s.live(5*time.Second, network)
	t.Logf("%d requests to the store", asked)
	if asked > servers || s.core.Deadline() != clock.Never {
		t.Errorf("asked the store %d times, and has a timer for %v", asked, s.core.Deadline())
	}
}

// Seed 9000004001 of the simulator at c1d6ef6. The second store has stopped serving, but is not silent.
func TestClientLeavesASecondStoreThatOnlyRefuses(t *testing.T) {
	s := begin(t)
	members := func(tag uint8, revision ids.Revision, member ids.Address) wire.Reply {
		return wire.Reply{Verdict: wire.Redirected, Membership: tag, Route: routeTo(revision, member)}
	}
	s.call(2)
	s.reply(s.sentTo("primary"), wire.Reply{Verdict: wire.Refused, Reason: wire.NoLease, Membership: 2})
	s.live(5*time.Second, func(to ids.Address, r wire.Request) {
		if r.Mode == wire.Locate {
			s.reply(r, members(2, 900, "second"))
		}
	})
	if !slices.Equal(s.core.Store(), []ids.Address{"second"}) {
		t.Fatalf("the client looks for the store at %v, so the test has missed its point", s.core.Store())
	}

	s.live(10*time.Second, func(to ids.Address, r wire.Request) {
		switch {
		case to == "second":
			s.reply(r, wire.Reply{Verdict: wire.Refused, Reason: wire.NoStore, Membership: 2})
		case r.Mode == wire.Locate:
			s.reply(r, members(1, 20, "real"))
		default:
			s.reply(r, wire.Reply{Verdict: wire.Refused, Reason: wire.NoPrimary, Membership: 1})
		}
	})
	if !slices.Contains(s.core.Store(), "real") {
		t.Fatalf("the client still looks for the store at %v", s.core.Store())
	}
}
