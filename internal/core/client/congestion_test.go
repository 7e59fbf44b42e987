package client

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// beginAfterLosses returns a client that has lately lost half its datagrams to "primary", and has seen no delay.
func beginAfterLosses(t *testing.T) *fixture {
	s := begin(t)
	for range lossWindow {
		call := s.call(1)
		s.take()
		s.pass(minTimeout)
		s.reply(s.sentTo("primary"), s.values(200))
		s.expect(call, 200)
	}
	return s
}

// congested returns a client that has met losses, and then had one late reply from "primary". Tenant 2 has two other servers.
func congested(t *testing.T) *fixture {
	s := beginAfterLosses(t)
	s.know(2, "other", "standby")
	s.serveAfter(40*ms, false)
	return s
}

func TestQueueAtOneServerHoldsBackRetriesAndCopiesAtAll(t *testing.T) {
	s := congested(t)
	s.call(2)
	if sent := s.live(400*ms, silence); sent.datagrams != 1 {
		t.Errorf("sent %d datagrams for one call; want 1", sent.datagrams)
	}
	s.pass(time.Second)
	s.sentTo("standby")
}

func TestDelayWithoutLossHoldsBackNoCopy(t *testing.T) {
	s := begin(t)
	s.know(2, "other", "standby")
	s.serveAfter(40*ms, false)
	s.call(2)
	s.pass(100 * ms)
	s.sentTo("standby")
}

func TestCopyRidesWithAnotherCallUnderCongestion(t *testing.T) {
	s := congested(t)
	s.call(2)
	s.live(100*ms, silence)
	s.know(3, "standby")
	s.call(3)
	if len(s.sent) != 1 || !slices.ContainsFunc(s.sent[0].Requests, func(r wire.Request) bool { return r.Tenant == 2 }) {
		t.Errorf("sent %+v; want one datagram, with the copy in it", s.sent)
	}
}

func TestCongestionIsForgottenAfterPromptRepliesOrAnIdleSecond(t *testing.T) {
	for name, calm := range map[string]func(*fixture){
		"idle": func(s *fixture) { s.pass(time.Second + ms) },
		"prompt replies": func(s *fixture) {
			for range 40 {
				s.serveAfter(0, false)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := congested(t)
			calm(s)
			s.call(2)
			s.pass(100 * ms)
			s.sentTo("standby")
		})
	}
}

// A primary that is cut off from the store has no lease either, and then the standbys are needed at once.
func TestLapsedLeaseIsCongestionOnlyTogetherWithLoss(t *testing.T) {
	for _, lossy := range []bool{false, true} {
		s := beginAfterLosses(t)
		s.call(1)
		if lossy {
			s.pass(20 * ms)
		}
		s.park(s.sentTo("primary"), wire.NoLease)
		copied := false
		s.live(100*ms, func(to ids.Address, _ wire.Request) { copied = copied || to == "standby" })
		if copied == lossy {
			t.Errorf("a datagram was lost: %v; the standby was asked: %v", lossy, copied)
		}
	}
}
