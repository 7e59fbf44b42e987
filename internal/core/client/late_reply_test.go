package client

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// A queue keeps its order, so it is the network that has held this reply back.
func TestVeryLateReplyThatALaterOneHasOvertakenShowsNoQueue(t *testing.T) {
	s := newFixture(t, Config{})
	s.know(1, "primary", "standby")
	s.call(1)
	delayed := s.sentTo("primary")
	s.live(replyLife+time.Second, func(to ids.Address, r wire.Request) {
		if to == "primary" {
			s.reply(r, s.values(200))
		}
	})
	s.expectAllServed()
	s.reply(delayed, s.values(100))
	if patience := s.core.patience(); patience != 0 {
		t.Errorf("the client has a patience of %v", patience)
	}
}

func TestClientIsServedThoughEachRoundTripTakesOverTwoSeconds(t *testing.T) {
	expectServedAtRoundTrip(t, 2200*ms)
}

func TestClientIsServedThoughEachRoundTripTakesOverFourSeconds(t *testing.T) {
	if knownbug.Expect(t, `calls still wait`) {
		return
	}
	expectServedAtRoundTrip(t, 4200*ms)
}

func TestNewClientTakesARouteThatComesAfterOverTwoSeconds(t *testing.T) {
	if knownbug.Expect(t, `calls still wait`) {
		return
	}
	s := newFixture(t, Config{})
	s.call(1)
	request := s.sentTo("store")
	s.pass(2200 * ms)
	s.redirect(request, 10, "primary")
	s.live(time.Second, func(to ids.Address, r wire.Request) {
		if to == "primary" {
			s.issue(r, 200)
		}
	})
	s.expectAllServed()
}

func expectServedAtRoundTrip(t *testing.T, roundTrip time.Duration) {
	s := newFixture(t, Config{})
	s.know(1, "primary", "standby")
	s.call(1)
	due := map[clock.Instant][]wire.Request{}
	for range 10 * time.Second / ms {
		s.live(ms, func(to ids.Address, r wire.Request) {
			if at := s.at.Add(roundTrip); to == "primary" {
				due[at] = append(due[at], r)
			}
		})
		for _, r := range due[s.at] {
			s.reply(r, s.values(200))
		}
	}
	s.expectAllServed()
}
