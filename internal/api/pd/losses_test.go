package pd

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
)

type fleet struct {
	atomic.Pointer[[]ids.Incarnation]
}

func (f *fleet) Serving() []ids.Incarnation { return *f.Load() }

func TestNoPollIsHeldWhileAServerHasJustBeenLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := new(fleet)
		l := &losses{fleet: f}
		// expect polls while the servers change, and returns at the time of the next poll.
		expect := func(what string, want time.Duration, serving ...ids.Incarnation) {
			began, lost := time.Now(), l.next()
			time.AfterFunc(lossInterval/2, func() { f.Store(&serving) })
			select {
			case <-lost:
			case <-time.After(pollHold):
			}
			if held := time.Since(began); held != want {
				t.Errorf("%s: the poll was held for %v; want %v", what, held, want)
			}
			time.Sleep(pollInterval - time.Since(began))
		}
		f.Store(&[]ids.Incarnation{1, 2})
		expect("a server comes", pollHold, 1, 2, 3)
		expect("a server restarts", lossInterval, 1, 3, 4)
		expect("just after", 0, 1, 3, 4)
		expect("all is well again", pollHold, 1, 3, 4)
		f.Store(&[]ids.Incarnation{1, 3})
		expect("a server died between polls", 0, 1, 3)
	})
}
