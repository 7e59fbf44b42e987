package overload

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// taker makes a limited tenant's calls, and counts what they get.
type taker struct {
	scene.Scenario
	values  int
	longest time.Duration // Of the calls that are timed.
}

// call makes one call, and then runs a function.
func (k *taker) call(client *sim.Machine, count uint32, timeout time.Duration, timed bool, then func()) {
	began := k.Now()
	client.Call(limitedTenant, count, timeout).Then = func(call *sim.Call) {
		if call.Outcome == history.Issued {
			k.values += int(count)
		}
		if timed {
			k.longest = max(k.longest, k.Now()-began)
		}
		k.After(0, then)
	}
}

// pace has some clients make so many calls a second between them.
func (k *taker) pace(clients []*sim.Machine, perSecond int, d, timeout time.Duration, timed bool) {
	for i := range int(d.Seconds() * float64(perSecond)) {
		k.call(clients[i%len(clients)], 1, timeout, timed, func() {})
		k.Run(time.Second / time.Duration(perSecond))
	}
}

// ways names how a tenant's clients may reach it.
func ways(t *testing.T, play func(k *taker, clients []*sim.Machine)) {
	for name, way := range map[string]struct {
		clients int
		cut     bool
	}{"one client": {1, false}, "three clients": {3, false}, "through standbys": {1, true}} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t)
			createLimited(s, 100)
			s.Until("the primary has the limit", func() bool {
				return s.Primary(limitedTenant).Process.(*sim.TimestampServer).View().Limits[limitedTenant].Values != 0
			})
			var clients []*sim.Machine
			for range way.clients {
				clients = append(clients, s.NewClient())
			}
			if way.cut {
				s.Cut(clients, []*sim.Machine{s.Primary(limitedTenant)})
			}
			play(&taker{Scenario: s}, clients)
		})
	}
}

// What is left of the burst still waits in the same clients.
func TestCallsAfterABurstOverALimitAreServedWithinASecond(t *testing.T) {
	ways(t, func(k *taker, clients []*sim.Machine) {
		began := k.Now()
		k.pace(clients, 400, 15*time.Second, sim.RecoveryLimit, false)
		allowed := int(100 * (k.Now() - began).Seconds())
		k.Expect(k.values > allowed*9/10 && k.values < allowed+200, "the burst got %d values, and its limit allowed %d", k.values, allowed)
		k.pace(clients, 40, time.Second/2, sim.RecoveryLimit, false)
		k.pace(clients, 40, 15*time.Second, sim.RecoveryLimit, true)
		k.Run(sim.RecoveryLimit)
		k.Expect(k.longest < time.Second, "a call within the limit waited %v", k.longest)
	})
}

func TestBacklogThatArrivesAtOnceIsNotLentAndStopsNoOtherClient(t *testing.T) {
	ways(t, func(k *taker, clients []*sim.Machine) {
		other := k.NewClient()
		for i := range 3000 {
			k.call(clients[i%len(clients)], 1, sim.RecoveryLimit, false, func() {})
		}
		k.pace([]*sim.Machine{other}, 10, 8*time.Second, sim.RecoveryLimit, true)
		k.Expect(k.values > 700 && k.values < 1000, "%d values were served in 8 s", k.values)
		k.Run(sim.RecoveryLimit)
		k.Expect(k.longest < time.Second, "a call of the other client waited %v", k.longest)
	})
}

// Each calls again as soon as it is served, so there are always newer calls. In turn, each would wait 3 s.
func TestCallersThatShareALimitAllHaveTheirTurns(t *testing.T) {
	ways(t, func(k *taker, clients []*sim.Machine) {
		end := k.Now() + 30*time.Second
		for i := range 300 {
			var again func()
			again = func() {
				if k.Now() < end {
					k.call(clients[i%len(clients)], 1, sim.RecoveryLimit, true, again)
				}
			}
			again()
		}
		k.Run(40 * time.Second)
		k.Expect(k.longest < sim.RecoveryLimit, "a caller waited %v", k.longest)
	})
}

func TestLargeCallAmongSmallOnesIsServedWhole(t *testing.T) {
	ways(t, func(k *taker, clients []*sim.Machine) {
		k.Get(clients[0], limitedTenant)
		for _, count := range []uint32{1, 1, 1, 1, 500, 1, 1} {
			k.call(clients[0], count, sim.RecoveryLimit, false, func() {})
		}
		k.Run(sim.RecoveryLimit)
		k.Expect(k.values == 506, "%d values of 506 were served", k.values)
	})
}

func TestLargeCallWhoseValuesAreLostIsServedAgainInTime(t *testing.T) {
	for _, cut := range []time.Duration{20 * sim.Milli, 2 * time.Second} {
		t.Run(cut.String(), func(t *testing.T) {
			s := scene.NewScenario(t)
			createLimited(s, 500)
			s.Run(100 * sim.Milli) // The primary hears of the limit.
			client := s.Clients[0]
			s.Get(client, limitedTenant)
			large := client.Call(limitedTenant, 15_000, sim.RecoveryLimit)
			heal := s.Disturb(s.Servers, s.Clients[:1], sim.Noise{Loss: 1})
			s.Run(cut)
			s.Expect(!large.Ended, "the values were not lost")
			heal()
			s.Run(sim.RecoveryLimit)
			s.Expect(large.Outcome == history.Issued, "after a cut of %v, the call was not served", cut)
		})
	}
}

// A frame does not say when it was written. So an agent that resumes begins every attempt that its callers have given up meanwhile.
func TestAttemptsThatPiledUpInAPausedAgentDoNotStopTheirTenant(t *testing.T) {
	const callers, pause, attempt = 5, 12 * time.Second, 250 * sim.Milli
	ways(t, func(k *taker, clients []*sim.Machine) {
		k.Get(clients[0], limitedTenant)
		k.Run(pause)
		for range callers * pause / attempt {
			k.call(clients[0], 16, attempt, false, func() {})
		}
		k.pace(clients, 80, 5*time.Second, sim.RecoveryLimit, true)
		k.Run(sim.RecoveryLimit)
		k.Expect(k.longest < time.Second, "a call within the limit waited %v", k.longest)
	})
}

func TestCallsThatALargeCallsDebtHasStoppedKeepTheirTurns(t *testing.T) {
	ways(t, func(k *taker, clients []*sim.Machine) {
		k.Get(clients[0], limitedTenant)
		k.call(clients[0], 500, sim.RecoveryLimit, false, func() {})
		k.pace(clients, 75, 25*time.Second, sim.RecoveryLimit, true)
		k.Run(sim.RecoveryLimit)
		k.Expect(k.longest < sim.RecoveryLimit, "a debt of 4 s has cost a wait of %v", k.longest)
	})
}

// Each client gets an even share for what is left of its burst, and the later calls need more than that.
func TestCallsAfterABurstGoFirstThoughOneClientMakesThemAll(t *testing.T) {
	if knownbug.Expect(t, `a call within the limit waited`) {
		return
	}
	k := &taker{Scenario: scene.NewScenario(t)}
	createLimited(k.Scenario, 100)
	clients := []*sim.Machine{k.NewClient(), k.NewClient(), k.NewClient(), k.NewClient()}
	k.pace(clients, 1000, 3*time.Second, time.Minute, false)
	k.Run(time.Second)
	k.pace(clients[:1], 60, 10*time.Second, sim.RecoveryLimit, true)
	k.Run(sim.RecoveryLimit)
	k.Expect(k.longest < sim.RecoveryLimit, "a call within the limit waited %v", k.longest)
}

// The steady calls leave a quarter of the limit, at which the burst would take 12 s.
func TestBriefBurstBesideASteadyLoadIsServedInTime(t *testing.T) {
	ways(t, func(k *taker, clients []*sim.Machine) {
		k.pace(clients, 500, time.Second, sim.RecoveryLimit, true)
		k.pace(clients, 75, 25*time.Second, sim.RecoveryLimit, true)
		k.Run(sim.RecoveryLimit)
		k.Expect(k.longest < sim.RecoveryLimit, "a call waited %v", k.longest)
	})
}
