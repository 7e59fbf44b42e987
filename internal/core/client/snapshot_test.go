package client

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestRestoredClientTakesNoRecordedReply(t *testing.T) {
	// These have the same memory, since a core is deterministic. The kernel gives the second new random numbers.
	original, restored := begin(t), begin(t)
	*restored.config.Rand = *rand.New(rand.NewPCG(3, 4))

	call := original.call()
	recorded := original.sentTo("primary")
	original.issue(recorded, 200)
	original.expect(call, 200)

	call = restored.call()
	restored.issue(recorded, 200)
	restored.expect(call, 0)
	restored.issue(restored.sentTo("primary"), 300)
	restored.expect(call, 300)
}

func TestTimeThatOurClockLostDoesNotHideALaterFreezeOfThePrimary(t *testing.T) {
	s := begin(t)
	s.frozen = -time.Minute // We were restored from a snapshot of a minute ago, so the primary's clock has gained on ours.
	s.call()
	for len(s.Sends) > 0 {
		s.issue(s.sentTo("primary"), 200)
	}

	s.pass(4 * time.Second)
	s.frozen += 4 * time.Second
	call := s.call()
	s.issue(s.sentTo("primary"), 201)
	s.expect(call, 0)
}

// repeating is a generator that gives each number twice.
type repeating struct{ drawn uint64 }

func (r *repeating) Uint64() uint64 {
	r.drawn++
	return 1 + r.drawn/2
}

func TestRequestsInFlightNeverShareAnID(t *testing.T) {
	s := begin(t)
	s.config.Rand = rand.New(new(repeating))
	for range maxBatches {
		s.call()
	}
	if len(s.flights) != maxBatches {
		t.Errorf("%d requests have %d IDs", maxBatches, len(s.flights))
	}
}
