package recovery

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/store"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// restoreElsewhere lets the time of a restore pass, and then has two members of the restored cluster call this one's for good.
// A call reaches only a process that has run for the whole of its handshake.
// The calls are those of release 0.2.0, which do not say that the restore is real.
func restoreElsewhere(s scene.Story, handshake time.Duration) {
	restoreAndCall(s, handshake, store.Succession{Replaced: s.Catalog().Cluster, Successor: 1, Stopped: stamp.At(sim.Origin.Add(s.Now()))})
}

func restoreAndCall(s scene.Story, handshake time.Duration, call store.Succession) {
	dial := func(m *sim.Machine) {
		dialled := m.Member()
		s.After(handshake, func() {
			for _, from := range []ids.Address{"successor:1", "successor:2"} {
				call := call
				call.From = from
				if m.Member() == dialled {
					m.Perform(func(now clock.Instant) { dialled.Supersede(now, call) })
				}
			}
		})
	}
	var keepCalling func()
	keepCalling = func() {
		scene.Each(sim.Where(s.Members, (*sim.Machine).Running), dial)
		s.After(store.SupersedeInterval, keepCalling)
	}
	s.Run(15 * time.Second)
	keepCalling()
}

// Under TLS a call takes three round trips, each of 300 ms between the furthest regions.
func TestReplacedStoreServesNothingThoughItsSuccessorIsFar(t *testing.T) {
	for name, handshake := range map[string]time.Duration{"near": sim.Milli, "far": 900 * sim.Milli} {
		t.Run(name, func(t *testing.T) {
			inFourAndSix(t, func(s scene.Story) {
				s.Blackout()
				restoreElsewhere(s, handshake)
				s.PowerOn(s.Members...)
				expectHalted(s, "was restored in place of this one")
			})
		})
	}
}

func TestReplacedStoreHaltsThoughOnlyOneMemberHearsItsSuccessor(t *testing.T) {
	inFourAndSix(t, func(s scene.Story) {
		reached := s.Follower()
		for _, from := range []ids.Address{"successor:1", "successor:2", "successor:1", "successor:2"} {
			call := store.Succession{From: from, Replaced: s.Catalog().Cluster, Successor: 1, Real: true}
			reached.Perform(func(now clock.Instant) { reached.Member().Supersede(now, call) })
			s.Run(store.SupersedeInterval / 2)
		}
		expectHalted(s, "was restored in place of this one")
	})
}

// Until a call arrives, the store sees just what it would after any blackout, and must then serve.
func TestReplacedStoreServesNothingThoughItsSuccessorsCallsAreLate(t *testing.T) {
	if knownbug.Expect(t, `a halted store has answered`) {
		return
	}
	s := scene.NewStory(t, withFiles)
	s.Blackout()
	restoreElsewhere(s, 4*time.Second)
	s.PowerOn(s.Members...)
	expectHalted(s, "was restored in place of this one")
}

func TestRehearsalWithoutDrillHoldsUpNoRestart(t *testing.T) {
	t.Run("every member ran through it", func(t *testing.T) {
		inFourAndSix(t, func(s scene.Story) {
			restoreElsewhere(s, sim.Milli)
			for _, outage := range []time.Duration{sim.Milli, time.Minute} {
				s.Blackout()
				s.Run(outage)
				s.PowerOn(s.Members...)
				s.ExpectServed(s.Clients[0], 2)
			}
		})
	})
	t.Run("the restart needs a member that was down", func(t *testing.T) {
		inFourAndSix(t, func(s scene.Story) {
			s.B.PowerOff()
			restoreElsewhere(s, sim.Milli)
			s.Blackout()
			s.PowerOn(s.Bare...)
			s.ExpectServed(s.Clients[0], 2)
		})
	})
}

// Its log shows no outage at the time that the calls name: it was only cut off, or its clocks stood still, or were wrong.
func TestReplacedStoreHaltsWhateverItsLogShowsOfTheRestore(t *testing.T) {
	inFourAndSix(t, func(s scene.Story) {
		restoreAndCall(s, sim.Milli, store.Succession{Replaced: s.Catalog().Cluster, Successor: 1, Real: true})
		s.Run(5 * time.Second)
		expectHalted(s, "was restored in place of this one")
		s.Blackout()
		s.PowerOn(s.Members...)
		expectHalted(s, "was restored in place of this one")
	})
}

// The members that kept running have heard nothing, because their site was cut off until now.
func TestReplacedStoreListensThoughHalfOfItsMembersKeptRunning(t *testing.T) {
	s := scene.NewStory(t, withFiles, scene.WithMembers(6))
	scene.Each(s.Members[3:], (*sim.Machine).PowerOff)
	s.Run(20 * time.Second)
	s.Members[3].Start()
	s.Run(1400 * sim.Milli)
	s.Expect(!s.Members[0].Member().Serving() || s.Members[0].Member().Ready() != nil, "the store serves before a successor could be heard")
}
