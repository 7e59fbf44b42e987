package lease

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
)

const (
	length       = 3 * time.Second
	nonce  Nonce = 7
)

func at(d time.Duration) clock.Instant { return clock.Instant(time.Hour + d) }

func grant(h *Holder, r Round, members ...int) {
	for _, member := range members {
		h.CountGrant(at(time.Minute), member, r, nonce)
	}
}

func TestStalledPrimaryWakesWithoutItsLease(t *testing.T) {
	h := NewHolder(4)
	grant(h, h.Begin(at(0), nonce, length), 0, 2, 3) // However late they come, the lease is counted from the sending.
	if !h.Holds(at(length-1)) || h.Holds(at(length)) {
		t.Fatal("the lease does not end one length after its round was sent")
	}
	grant(h, h.Begin(at(4*time.Second), nonce, length), 0, 1, 3)
	if !h.Holds(at(4 * time.Second)) {
		t.Fatal("a lease that lapsed and was not dismissed did not resume")
	}
}

func TestOnlyAMajorityInOneRoundIsALease(t *testing.T) {
	h := NewHolder(6)
	first, second := h.Begin(at(0), nonce, length), h.Begin(at(1), nonce, length)
	grant(h, first, 0, 1, 5, 1, 0)
	grant(h, second, 2, 3, 5)
	grant(h, 0, 0, 1, 2, 5)
	grant(h, h.Next(), 0, 1, 2, 5)
	if h.Holds(at(2)) || h.Confirmed(first) {
		t.Fatal("repeats, separate rounds or rounds never sent added up to a lease")
	}
	if !h.CountGrant(at(2), 4, first, nonce) || !h.Holds(at(2)) {
		t.Fatal("four of six gave no lease")
	}
}

func TestLateGrantsCannotShortenTheLease(t *testing.T) {
	h := NewHolder(4)
	first, second := h.Begin(at(0), nonce, length), h.Begin(at(time.Second), nonce, length)
	grant(h, second, 0, 1, 3)
	grant(h, first, 0, 1, 3)
	if !h.Holds(at(length)) || !h.Confirmed(second) {
		t.Fatal("an earlier round undid a later one")
	}
}

func TestConfirmationNeedsARoundBegunAfterTheRequest(t *testing.T) {
	h := NewHolder(4)
	inFlight := h.Begin(at(0), nonce, length)
	needed := h.Next()
	grant(h, inFlight, 0, 1, 2)
	if h.Confirmed(needed) {
		t.Fatal("confirmed by grants that may be older than a successor")
	}
	h.Begin(at(0), nonce, length) // Lost, and the clock is frozen.
	grant(h, h.Begin(at(0), nonce, length), 1, 2, 3)
	if !h.Confirmed(needed) {
		t.Fatal("a later round did not confirm")
	}
}

func TestUnansweredRoundsDoNotPileUp(t *testing.T) {
	h := NewHolder(4)
	for d := time.Duration(0); d < time.Minute; d += Interval(length) {
		h.Begin(at(d), nonce, length)
	}
	if len(h.open) > int(length/Interval(length)) {
		t.Fatalf("%d rounds are open", len(h.open))
	}
}

func TestGrantOutlastsLeaseWithClocksTenPercentApart(t *testing.T) {
	for _, length := range []time.Duration{Min, 100 * time.Millisecond, 300 * time.Millisecond, AdaptiveCap, Max} {
		if trusted := length * 110 / 100; trusted > GrantLength(length) {
			t.Errorf("a lease of %v is trusted for %v, and granted for %v", length, trusted, GrantLength(length))
		}
	}
}

func TestLeaseIsThatOfTheLatestGrantedRoundThoughAnEarlierEndsLater(t *testing.T) {
	h := NewHolder(4)
	grant(h, h.Begin(at(0), nonce, AdaptiveCap), 0, 1, 3)
	grant(h, h.Begin(at(10*ms), nonce, Min), 0, 1, 3)
	if !h.Holds(at(10*ms+Min-1)) || h.Holds(at(10*ms+Min)) {
		t.Fatal("the lease does not end with that of the latest round")
	}
}

func TestLongerLeaseCountsOnlyOnceItIsGranted(t *testing.T) {
	h := NewHolder(4)
	short := h.Begin(at(0), nonce, Min)
	h.Begin(at(5*ms), nonce, AdaptiveCap)
	grant(h, short, 0, 1, 3)
	if h.Length() != Min || h.Holds(at(Min)) {
		t.Fatalf("holds a lease of %v, and was granted %v", h.Length(), Min)
	}
}
