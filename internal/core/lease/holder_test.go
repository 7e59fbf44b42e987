package lease

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/clock"
)

func TestRestsMakeNoLeaseBeforeTheFirstGrantAndCannotKeepOneForEver(t *testing.T) {
	h, now := NewHolder(4), clock.Instant(1)
	h.NextRest(now, Rest)
	round := h.Begin(now, 1, AdaptiveCap)
	if h.Holds(now) {
		t.Fatal("a rest has made a lease")
	}
	for member := range 3 {
		h.CountGrant(now, member, round, 1)
	}
	for range 2 * triesPerLease {
		h.NextRest(now, Rest)
		now = now.Add(Rest / 2)
	}
	if h.Holds(now) {
		t.Errorf("the lease holds %v after its round", now.Sub(h.Sent()))
	}
}
