package clocks

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/quorum"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/server"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
)

// A failover at just the wrong moment of a freeze is rare, so a storm of freezes is judged by a stricter rule than order: when a
// value is issued, a majority must have granted its server a round since the call began. Otherwise, given other clocks, the
// store could have named a successor, and that successor could have answered, before the call.

var (
	stormFirst = flag.Uint64("storm.first", 1, "the first seed of the storms of freezes")
	stormSeeds = flag.Uint64("storm.seeds", 40, "how many storms of freezes to run")
)

// ledger is what the members have granted, in true time.
type ledger struct {
	granted map[ids.Incarnation][]time.Duration // When each member last did.
	safe    map[uint64]time.Duration            // For each value: the latest that its call may have begun.
}

// audited is a server whose replies are entered in the ledger.
type audited struct {
	*sim.TimestampServer
	ledger      *ledger
	incarnation ids.Incarnation // Of its latest renewal before this event.
}

func (p *audited) OnFlush(now clock.Instant) {
	note := func(r *wire.Reply) {
		if r.Verdict == wire.Issued && !r.Forwarded {
			granted := slices.Sorted(slices.Values(p.ledger.granted[p.incarnation]))
			p.ledger.safe[uint64(r.First)] = granted[len(granted)-quorum.Of(len(granted)).Size()]
		}
	}
	for i := range p.Outbox.Answers {
		note(&p.Outbox.Answers[i].Reply)
	}
	for _, m := range p.Outbox.Messages {
		if renew := m.Message.Renew; renew != nil {
			defer func() { p.incarnation = renew.Incarnation }()
		}
		for i := range m.Message.Replies {
			note(&m.Message.Replies[i])
		}
	}
	p.TimestampServer.OnFlush(now)
}

// storm is one group's cluster, in which freezes, pauses and delays come several times a second.
type storm struct {
	*sim.World
	ledger *ledger
}

func newStorm(seed uint64) storm {
	setup := sim.Setup{
		Size: sim.Size{Servers: []int{1, 1, 1, 3}[seed%4], Groups: 1, Tenants: 1, Clients: 10}, Seed: seed, Members: 4, Skew: sim.OrdinarySkew,
		Latency: []time.Duration{50 * sim.Us, 250 * sim.Us, sim.Milli}[seed%3], Sync: 200 * sim.Us,
	}
	if seed%7 == 0 {
		setup.StreamsOnly = true
	}
	if seed%8 == 3 {
		setup.Busy = server.Busy{Rate: 4, Clients: 1}
	}
	s := storm{sim.NewWorld(setup), &ledger{map[ids.Incarnation][]time.Duration{}, map[uint64]time.Duration{}}}
	for _, m := range s.Servers {
		m.Process = &audited{TimestampServer: m.Process.(*sim.TimestampServer), ledger: s.ledger}
	}
	for i, m := range s.Members {
		s.Disturb([]*sim.Machine{m}, s.Servers, sim.Noise{Only: func(sent *msg.Message) bool {
			if sent != nil && sent.Grant != nil && sent.Grant.Round != 0 {
				s.noteGrant(i, sent.Grant)
			}
			return false
		}})
	}
	return s
}

func (s storm) noteGrant(member int, g *msg.Grant) {
	if s.ledger.granted[g.Incarnation] == nil {
		s.ledger.granted[g.Incarnation] = make([]time.Duration, len(s.Members))
	}
	s.ledger.granted[g.Incarnation][member] = s.Now()
}

// repeat does something at random moments, which are a gap apart on average.
func (s storm) repeat(gap time.Duration, do func()) {
	s.After(time.Duration(s.Rand.ExpFloat64()*float64(gap)), func() {
		do()
		s.repeat(gap, do)
	})
}

func (s storm) stop(m *sim.Machine, how func(*sim.Machine), d time.Duration) {
	if m.Running() {
		how(m)
		s.After(d, m.Resume)
	}
}

func (s storm) disturb(from, to []*sim.Machine, longest time.Duration) {
	d := s.Between(sim.Milli, longest)
	noise := sim.Pick(s.Rand, sim.Noise{Stall: true}, sim.Noise{Loss: 1}, sim.Noise{Lag: d}, sim.Noise{Late: 0.5, Repeat: 0.3, Delay: d})
	s.After(s.Between(sim.Milli, longest), s.Disturb(from, to, noise))
}

func (s storm) rage() {
	s.Form()
	s.Run(1200 * sim.Milli)
	for _, m := range s.Clients {
		s.repeat(s.Between(3*sim.Milli, 200*sim.Milli), func() { m.Call(1, 1, s.Between(sim.Milli, 3*time.Second)) })
	}
	long := sim.Pick(s.Rand, 20*sim.Milli, 60*sim.Milli, 300*sim.Milli)
	s.repeat(s.Between(30*sim.Milli, 400*sim.Milli), func() {
		s.stop(sim.Pick(s.Rand, s.Servers...), (*sim.Machine).Freeze, s.Between(sim.Milli, 300*sim.Milli))
	})
	// A pause of over 250 ms makes one round long, and is then forgotten.
	s.repeat(s.Between(300*sim.Milli, 2*time.Second), func() {
		s.stop(sim.Pick(s.Rand, s.Servers...), (*sim.Machine).Pause, s.Between(270*sim.Milli, 400*sim.Milli))
	})
	s.repeat(s.Between(10*sim.Milli, 200*sim.Milli), func() { s.disturb(s.Servers, sim.Some(s.Rand, s.Clients), long) })
	s.repeat(s.Between(10*sim.Milli, 200*sim.Milli), func() { s.disturb(sim.Some(s.Rand, s.Clients), s.Servers, long) })
	s.repeat(s.Between(100*sim.Milli, 5*time.Second), func() { s.disturb(sim.Some(s.Rand, s.Members), s.Servers, 8*sim.Milli) })
	s.repeat(s.Between(100*sim.Milli, 5*time.Second), func() { s.disturb(s.Servers, sim.Some(s.Rand, s.Members), 8*sim.Milli) })
	s.repeat(30*sim.Milli, func() {
		s.stop(sim.Pick(s.Rand, s.Clients...), (*sim.Machine).Freeze, s.Between(sim.Milli, 300*sim.Milli))
	})
	s.OnMoment = s.freezeAsALeaseChanges
	s.Run(8 * time.Second)
}

func (s storm) freezeAsALeaseChanges(at sim.Moment, m *sim.Machine) {
	if at != sim.Resized || !s.Chance(0.7) {
		return
	}
	s.After(s.Between(10*sim.Us, 5*sim.Milli), func() {
		if s.Chance(0.5) {
			s.After(s.Between(sim.Milli, 300*sim.Milli), s.Disturb(s.Members, s.Servers, sim.Noise{Stall: true}))
		}
		s.stop(m, (*sim.Machine).Freeze, s.Between(20*sim.Milli, 300*sim.Milli))
	})
}

// audit checks every call against the ledger, and returns how many had values.
func (s storm) audit() (issued int, _ error) {
	values := slices.Sorted(maps.Keys(s.ledger.safe))
	for _, call := range s.Judge.Calls {
		if call.Outcome != history.Issued {
			continue
		}
		issued++
		at, found := slices.BinarySearch(values, call.First)
		if !found {
			at-- // The call shared a request, whose first value comes before its own.
		}
		if limit := s.ledger.safe[values[at]]; call.Sent > limit {
			return issued, fmt.Errorf("a majority had last granted %v before this call began: %v", call.Sent-limit, call)
		}
	}
	return issued, nil
}

func TestFreezeStormIssuesNothingThatTheGrantsDoNotCover(t *testing.T) {
	for seed := *stormFirst; seed < *stormFirst+*stormSeeds; seed++ {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			s := newStorm(seed)
			s.Guard(s.rage)
			if err := s.Verdict(); err != nil {
				t.Fatal(err)
			}
			issued, err := s.audit()
			if err != nil {
				t.Fatal(err)
			}
			t.Logf("%d values judged", issued)
		})
	}
}
