package client

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// quietOutage has five tenants wait on fifteen servers for 30 s, and counts the datagrams and wake-ups of the last 10 s.
// The servers say after some delay that they have no lease.
func quietOutage(t *testing.T, delay time.Duration) (s *fixture, datagrams, wakeUps int) {
	s = begin(t)
	s.callFleet(15)
	s.live(10*ms, s.serveAll)
	for i := range 5 {
		s.know(ids.TenantID(1000+i), server(i), server(5+i), server(10+i))
		s.call(ids.TenantID(1000 + i))
	}
	for began := s.at; began.Within(30*time.Second, s.at); wakeUps++ {
		if began.Within(20*time.Second, s.at) {
			datagrams, wakeUps = 0, 0
		}
		if len(s.sent) == 0 {
			s.pass(s.core.Deadline().Sub(s.at))
		}
		sent := s.take()
		s.pass(delay)
		for _, send := range sent {
			datagrams++
			if !send.ToStore {
				s.park(send.Requests[0], wire.NoLease)
			}
		}
	}
	return s, datagrams, wakeUps
}

func TestQuietClientDozesInALongOutageOfBusyServers(t *testing.T) {
	s, datagrams, wakeUps := quietOutage(t, 10*ms)
	t.Logf("%d datagrams and %d wake-ups in 10 s", datagrams, wakeUps)
	if datagrams > 55 || wakeUps > 40 {
		t.Errorf("want 55 and 40 at most")
	}
	sent := s.record(time.Second, s.serveAll)
	s.expectAllServed()
	copies := slices.DeleteFunc(sent, func(send Send) bool { return send.Requests[0].Mode != wire.Standby })
	if len(copies) > 1 {
		t.Errorf("the backlog left with %d copies", len(copies))
	}
}

func TestQuietClientIsServedAtOnceAfterALongOutageOfIdleServers(t *testing.T) {
	s, datagrams, wakeUps := quietOutage(t, ms)
	t.Logf("%d datagrams and %d wake-ups in 10 s", datagrams, wakeUps)
	s.live(250*ms, s.serveAll)
	s.expectAllServed()
}

// A stalled server's last reply is 1.5 s late. Then UDP is blocked.
func TestSearchIsNotSlowedByAQueueThatGivesNoMoreReplies(t *testing.T) {
	s := begin(t)
	s.call(1)
	request := s.sentTo("primary")
	s.pass(1500 * ms)
	s.park(request, wire.NoLease)
	s.live(3*time.Second, silence)
	dials := slices.DeleteFunc(s.record(2*time.Second, silence), func(send Send) bool { return !send.Stream })
	if len(dials) < 3 {
		t.Errorf("%d dials in 2 s", len(dials))
	}
}
