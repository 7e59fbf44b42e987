package leaders

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// linkEnds tells a member of the large messages that are on their way, as a real transport does.
type linkEnds struct {
	now           func() time.Duration
	sendsUntil    map[ids.Address]time.Duration
	receivesUntil time.Duration
}

func (l *linkEnds) Sending(to ids.Address) bool { return l.now() < l.sendsUntil[to] }
func (l *linkEnds) Receiving() bool             { return l.now() < l.receivesUntil }

// receive notes a large message only from its first bytes on. If its sender dies, the receiver goes on expecting it for 2 s.
func (l *linkEnds) receive(s scene.Scenario, from *sim.Machine, begins, ends time.Duration) {
	sender := from.Process
	for at := begins; at < ends; at += 50 * sim.Milli {
		s.After(at-s.Now(), func() {
			if from.Process == sender {
				l.receivesUntil = s.Now() + 2*time.Second
			}
		})
	}
	s.After(ends-s.Now(), func() {
		if from.Process == sender {
			l.receivesUntil = 0
		}
	})
}

// narrowLinks makes each connection between members carry so many bytes a second. A message waits for those before it, to the
// nearest 16 ms and for 16 s at most. It is lost if its sender dies meanwhile.
func narrowLinks(s scene.Scenario, rate time.Duration) { narrowLinksFrom(s, s.Members, rate) }

func narrowLinksFrom(s scene.Scenario, senders []*sim.Machine, rate time.Duration) {
	const least, most = 16 * sim.Milli, 8192 * sim.Milli
	ends := map[*sim.Machine]*linkEnds{}
	for _, m := range s.Members {
		ends[m] = &linkEnds{now: s.Now, sendsUntil: map[ids.Address]time.Duration{}}
		m.Member().Outbox.Links = ends[m]
	}
	for _, from := range senders {
		for _, to := range s.Members {
			var idleAt, wait time.Duration
			for lag := least; lag <= most; lag *= 2 { // Each lag is one binary digit of the wait.
				s.Disturb([]*sim.Machine{from}, []*sim.Machine{to}, sim.Noise{Lag: lag, AtSender: true, Only: func(m *msg.Message) bool {
					if lag == least && onALink(m) {
						bytes := len(m.Encode())
						begins := max(idleAt, s.Now())
						idleAt = begins + time.Duration(bytes)*time.Second/rate
						ends[from].sendsUntil[to.Address] = idleAt - 8<<10*time.Second/rate
						if bytes > 16<<10 {
							ends[to].receive(s, from, begins+sim.TolerableDelay, idleAt)
						}
						wait = min(idleAt-s.Now(), 2*most-least)
					}
					return onALink(m) && wait/lag%2 == 1
				}})
			}
		}
	}
}

// lossyRate is about what TCP CUBIC carries at round trips of 50 ms and a loss of 2%, in bytes a second.
const lossyRate = 250_000

func createRandom(s scene.Scenario, count int) catalog.Operation {
	tenants := make([]ids.TenantID, count)
	for i := range tenants {
		tenants[i] = ids.TenantID(s.Rand.Int64())
	}
	slices.Sort(tenants)
	return scene.Create(tenants...)
}

func TestFailoverIsInTimeThoughALargeCommandCrossesThinLinks(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, large bool) {
		count := 100
		if large {
			count = 100_000
		}
		s := scene.NewScenario(t, scene.WithMembers(6), scene.WithLease(scene.Adaptive), func(s *sim.Setup) { s.CompactBytes = 0 })
		narrowLinks(s, lossyRate)
		s.Disturb(s.Machines, s.Machines, sim.Noise{Lag: sim.TolerableDelay})
		s.Run(5 * time.Second)
		leader, call := s.Leader(), new(sim.Call)
		s.After(2*time.Second, func() {
			leader.PowerOff()
			s.Primary(2).PowerOff()
			call = s.Clients[0].Call(2, 1, sim.RecoveryLimit)
		})
		s.Try(12*time.Second, createRandom(s, count))
		s.Run(13 * time.Second)
		s.Expect(call.Outcome == history.Issued, "not served: %v", call.Call)
	})
}

// One member of four is down, so the restart needs the one whose disk is empty.
func TestRestartIsInTimeThoughALargeLogCrossesThinLinks(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, large bool) {
		count := 100
		if large {
			knownbug.OnlyOnRequest(t) // It is slow.
			count = 100_000
		}
		s := scene.NewScenario(t, func(s *sim.Setup) { s.CompactBytes = 0 })
		for range 5 {
			s.Perform(createRandom(s, count))
		}
		s.Run(time.Second)
		narrowLinks(s, lossyRate)
		followers := s.Followers()
		followers[0].PowerOff()
		followers[1].SwapDisk(nil)
		followers[1].Start()
		s.Run(time.Second)
		s.Served()
	})
}

func TestLargeCommandEndsThoughItTakesSevenSecondsToCrossTheLinks(t *testing.T) {
	s := scene.NewScenario(t, func(s *sim.Setup) { s.CompactBytes = 0 })
	narrowLinks(s, lossyRate/10)
	s.Run(time.Second)
	s.Expect(s.Try(20*time.Second, createRandom(s, 20_000)), "the command did not end")
}

// One member's link swallows large packets, so that member has much to deliver for as long as the fault lasts.
func TestMemberRejoinsThoughOneLinkToItIsStuck(t *testing.T) {
	s := scene.NewScenario(t)
	followers := s.Followers()
	stuck, joiner := followers[0], followers[1]
	stuck.Member().Outbox.Links = &linkEnds{now: s.Now, sendsUntil: map[ids.Address]time.Duration{joiner.Address: s.Now() + time.Hour}}
	s.Disturb([]*sim.Machine{stuck}, []*sim.Machine{joiner}, sim.Noise{Stall: true, Only: onALink})
	joiner.Kill()
	joiner.Start()
	s.Run(2 * time.Second)
	s.Expect(joiner.Member().Serving(), "the member has not rejoined")
}
