package tso

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/net/async"
)

func TestCallThatIsLeftToAWokenCallerEntersWhenThatRuns(t *testing.T) {
	c, _ := dialSilentStore(t)
	var woken async.Flushers
	for range wokenPerEvent {
		c.addWoken(&woken, new(waiter))
	}
	if c.takers.Load() == 0 {
		t.Fatal("each caller of a large batch would have an event of its own")
	}
	c.NextAsync(t.Context(), 1)
	for _, w := range woken {
		c.takeIfAsked(w.(*waiter))
	}
	if !c.arrivals.Empty() {
		t.Error("the call still waits to enter the core, though every woken caller has run")
	}
}

// A taker that never ran would leave every later call waiting for a timer.
func TestCallersThatGiveUpAsTheyAreWokenLeaveNoTakerAwaited(t *testing.T) {
	const callers = 8 * wokenPerEvent
	c, _ := dialSilentStore(t)
	for round := range uint64(20) {
		ctx, cancel := context.WithCancel(t.Context())
		var calling sync.WaitGroup
		for range callers {
			calling.Go(func() { _, _ = c.Next(ctx, 1) })
		}
		for c.Stats().Calls < (round+1)*callers {
			time.Sleep(time.Millisecond)
		}
		now := c.beginEvent()
		c.core.Fail(ErrForbidden)
		cancel()
		c.endEvent(now)
		calling.Wait()
		if left := c.takers.Load(); left != 0 {
			t.Fatalf("%d takers are awaited, though every caller has returned", left)
		}
	}
}
