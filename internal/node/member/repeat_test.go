package member

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/tso/internal/core/catalog"
)

// busyUntil returns an attempt that takes one log entry, of a millisecond, and succeeds from some time on.
func busyUntil(free time.Time, entries *atomic.Int64) func(context.Context) error {
	return func(context.Context) error {
		entries.Add(1)
		time.Sleep(time.Millisecond)
		if time.Now().Before(free) {
			return &catalog.Error{Busy: true}
		}
		return nil
	}
}

func TestACrowdOfWaitingCommandsMakesFewEntriesDelaysNoShortWaitAndEndsSoon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, free := newRepeater(), time.Now().Add(20*time.Second)
		var entries atomic.Int64
		var crowd sync.WaitGroup
		for range 200 {
			crowd.Go(func() {
				if err := r.whileBusy(t.Context(), busyUntil(free, &entries)); err != nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(2 * time.Second)
		entries.Store(0)
		time.Sleep(10 * time.Second)
		if made := entries.Load(); made > 410 {
			t.Errorf("200 waiting commands made %d entries in 10 s; want 40 a second", made)
		}

		soon := time.Now().Add(100 * time.Millisecond)
		if err := r.whileBusy(t.Context(), busyUntil(soon, &entries)); err != nil || time.Since(soon) > 100*time.Millisecond {
			t.Errorf("a command that had to wait 100 ms ended %v after that, with %v", time.Since(soon), err)
		}

		crowd.Wait()
		if late := time.Since(free); late > time.Second {
			t.Errorf("the crowd ended %v after it could have", late)
		}
	})
}

func TestAnAttemptThatNeverEndsKeepsNoOtherCommandWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, accepted := newRepeater(), busyUntil(time.Now().Add(time.Second), new(atomic.Int64))
		go r.whileBusy(t.Context(), func(ctx context.Context) error {
			if err := accepted(ctx); err != nil {
				return err
			}
			<-ctx.Done() // Its transfer is stuck.
			return ctx.Err()
		})
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		if err := r.whileBusy(ctx, busyUntil(time.Now().Add(3*time.Second), new(atomic.Int64))); err != nil {
			t.Error(err)
		}
	})
}
