package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/store"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// restoreElsewhere lets the time of a restore pass, and then has two members of the restored cluster call this one's for good.
// A call reaches only a process that has run for the whole of its handshake.
func (s story) restoreElsewhere(handshake time.Duration) {
	call := store.Succession{Replaced: s.Catalog().Cluster, Successor: 1, Stopped: stamp.At(origin.Add(s.now))}
	dial := func(m *Machine) {
		dialled := m.member()
		s.After(handshake, func() {
			for _, from := range []ids.Address{"successor:1", "successor:2"} {
				call := call
				call.From = from
				if m.member() == dialled {
					m.do(func(now clock.Instant) { dialled.Supersede(now, call) })
				}
			}
		})
	}
	var keepCalling func()
	keepCalling = func() {
		each(where(s.Members, (*Machine).running), dial)
		s.After(store.SupersedeInterval, keepCalling)
	}
	s.Run(15 * time.Second)
	keepCalling()
}

// Under TLS a call takes three round trips, each of 300 ms between the furthest regions.
func TestReplacedStoreServesNothingThoughItsSuccessorIsFar(t *testing.T) {
	for name, handshake := range map[string]time.Duration{"near": ms, "far": 900 * ms} {
		t.Run(name, func(t *testing.T) {
			inFourAndSix(t, func(s story) {
				s.blackout()
				s.restoreElsewhere(handshake)
				s.powerOn(s.Members...)
				s.expectHalted("was restored in place of this one")
			})
		})
	}
}

// Until a call arrives, the store sees just what it would after any blackout, and must then serve.
func TestReplacedStoreServesNothingThoughItsSuccessorsCallsAreLate(t *testing.T) {
	if knownbug.Expect(t, `a halted store has answered`) {
		return
	}
	s := newStory(t, withFiles)
	s.blackout()
	s.restoreElsewhere(4 * time.Second)
	s.powerOn(s.Members...)
	s.expectHalted("was restored in place of this one")
}

func TestRehearsalWithoutDrillHoldsUpNoRestart(t *testing.T) {
	t.Run("every member ran through it", func(t *testing.T) {
		inFourAndSix(t, func(s story) {
			s.restoreElsewhere(ms)
			for _, outage := range []time.Duration{ms, time.Minute} {
				s.blackout()
				s.Run(outage)
				s.powerOn(s.Members...)
				s.expectServed(s.Clients[0], 2)
			}
		})
	})
	t.Run("the restart needs a member that was down", func(t *testing.T) {
		inFourAndSix(t, func(s story) {
			s.b.PowerOff()
			s.restoreElsewhere(ms)
			s.blackout()
			s.powerOn(s.bare...)
			s.expectServed(s.Clients[0], 2)
		})
	})
}
