package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// backlogTenants is how many tenants wait in afterOutage. Each has three servers of its own, as in a large fleet.
const backlogTenants = 40

// afterOutage returns a client that has waited through an outage of the store, and has just had its first good news.
func afterOutage(t *testing.T) *fixture {
	s := begin(t)
	for i := range ids.TenantID(backlogTenants) {
		s.know(2+i, ids.Address(fmt.Sprint("primary", i)), ids.Address(fmt.Sprint("standby", i)), ids.Address(fmt.Sprint("other", i)))
		s.call(2 + i)
	}
	s.live(2*time.Second, func(_ ids.Address, r wire.Request) { s.park(r, wire.NoLease) })
	for ended := false; !ended; {
		s.pass(ms)
		for _, send := range s.take() {
			if send.To != "store" && !ended {
				s.park(send.Requests[0], wire.NoPrimary)
				ended = true
			}
		}
	}
	return s
}

func TestBacklogOfAnOutageLeavesAtThePaceOfTheReplies(t *testing.T) {
	s := afterOutage(t)
	for range backlogTenants {
		sent := s.take()
		if len(sent) != 1 {
			t.Fatalf("%d datagrams left together", len(sent))
		}
		s.serveAll(sent[0].To, sent[0].Requests[0])
	}
	s.expectAllServed()
}

func TestLateRepliesAfterAnOutageBringNoRetriesOrCopies(t *testing.T) {
	s, datagrams := afterOutage(t), 0
	for s.waiting > 0 {
		sent := s.take()
		s.pass(150 * ms)
		for _, send := range sent {
			datagrams++
			s.serveAll(send.To, send.Requests[0])
		}
		if datagrams > backlogTenants {
			t.Fatalf("%d datagrams for %d tenants", datagrams, backlogTenants)
		}
	}
}

func TestRecoveryLastsForAsLongAsRepliesAreLate(t *testing.T) {
	s := afterOutage(t)
	s.live(100*ms, s.serveAll)
	for i := range ids.TenantID(backlogTenants) {
		s.call(2 + i)
		s.pass(150 * ms)
		sent := s.take()
		if len(sent) != 1 {
			t.Fatalf("call %d took %d datagrams", i, len(sent))
		}
		s.serveAll(sent[0].To, sent[0].Requests[0])
	}
	s.live(time.Second, s.serveAll)
	s.call(1)
	s.pass(100 * ms)
	s.sentTo("standby")
}

func TestOneLapsedLeaseBeginsNoRecovery(t *testing.T) {
	s := begin(t)
	call := s.call(1)
	s.park(s.sentTo("primary"), wire.NoLease)
	s.cancel(call)
	s.pass(time.Second)
	s.call(1)
	s.live(10*ms, s.serveAll)
	s.call(1)
	s.pass(100 * ms)
	s.sentTo("standby")
}

func TestStandbysAreAskedAfterAnOutageThoughNoPrimaryReplies(t *testing.T) {
	s := afterOutage(t)
	s.live(3*time.Second, func(to ids.Address, r wire.Request) {
		if to == ids.Address(fmt.Sprint("standby", r.Tenant-2)) {
			s.forward(r, 200)
		}
	})
	s.expectAllServed()
}
