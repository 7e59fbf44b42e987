package server

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/wire"
)

// The server is so short of CPU that it reads its grants only every 400 ms, which is longer than any adaptive lease.
func TestOverloadedServerSendsOneReplyForEachRequest(t *testing.T) {
	s := beginWithLease(t, 0)
	for round := range 10 {
		for range 40 {
			s.pass(10 * time.Millisecond)
			s.ask(wire.Request{Tenant: 1, Mode: wire.Direct, Acknowledge: true})
		}
		s.grant(members...)
		replies := s.takeAnswers()
		if round < 2 { // The lease is still growing.
			continue
		}
		for _, reply := range replies {
			if reply.Verdict != wire.Issued {
				t.Fatalf("sent %+v", reply)
			}
		}
		if len(replies) == 0 {
			t.Fatal("served nobody")
		}
	}
}

// copiesForwarded sends a standby a copy every millisecond for a second, and returns how many it forwards.
func (s *fixture) copiesForwarded(eachMillisecond func(int)) uint64 {
	before := s.Forwarded()
	for i := range 1000 {
		s.pass(time.Millisecond)
		s.ask(s.overdue(2))
		eachMillisecond(i)
	}
	return s.Forwarded() - before
}

// Late rounds were once taken for an overload, and most copies were then refused.
func TestStandbyWhosePathToTheStoreGrowsLongerForwardsEveryCopy(t *testing.T) {
	s := begin(t)
	s.run(time.Second, nil)
	if n := s.copiesForwarded(func(int) { s.grant(members...) }); n != 1000 {
		t.Errorf("with prompt rounds, forwarded %d copies of 1000", n)
	}
	late := func(i int) {
		if i%100 == 0 {
			renewal := s.renewal
			s.noteRenewal()
			s.Outbox.Messages, s.renewal, renewal = nil, renewal, s.renewal
			s.grant(members...)
			s.renewal = renewal
		}
	}
	s.copiesForwarded(late)
	if n := s.copiesForwarded(late); n != 1000 {
		t.Errorf("with late rounds, forwarded %d copies of 1000", n)
	}
}

func TestStandbyWithoutALeaseForwardsOnlyATrickleOfCopiesUnlessTheyAreServed(t *testing.T) {
	s := begin(t)
	s.pass(2 * leaseLength)
	if n := s.copiesForwarded(func(int) {}); n == 0 || n > 50 {
		t.Errorf("in an outage, forwarded %d copies of 1000", n)
	}
	primaryServes := func(int) {
		for _, request := range s.allForwarded() {
			s.reply("other", request, values(200))
		}
	}
	s.copiesForwarded(primaryServes)
	if n := s.copiesForwarded(primaryServes); n != 1000 {
		t.Errorf("cut off from the store alone, forwarded %d copies of 1000", n)
	}
}

// A client's window stays shut until it hears from the server, so it got only eight datagrams through in each round.
func TestClientWithABacklogIsAcknowledgedWhileRoundsAreSlow(t *testing.T) {
	s := beginWithLease(t, 0)
	for range 5 {
		s.pass(time.Millisecond)
		s.at = s.at.Add(200 * time.Millisecond)
		s.grant(members...)
	}
	s.takeAnswers()
	s.ask(wire.Request{Tenant: 1, Mode: wire.Direct, Acknowledge: true, Client: 7})
	s.ask(wire.Request{Tenant: 3, Mode: wire.Direct, Acknowledge: true, Client: 7})
	s.expect(wire.Parked)
}
