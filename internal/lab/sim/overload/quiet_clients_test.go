package overload

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// quietFleet is a cluster whose many clients each ask each server twice a second, so that calls have little to share.
// Each server's port is over 80% busy.
type quietFleet struct {
	scene.Scenario
	tenants []ids.TenantID // Each client's in turn.
	queue   time.Duration  // The wait in a port's queue when it is full.
	calls   []*sim.Call
	rounds  time.Duration // If set, a call's whole wait counts, less this allowance for its confirmation.
}

func newQuietFleet(t *testing.T) *quietFleet {
	size := sim.Size{Servers: 6, Groups: 120, Tenants: 2400, Clients: 300}
	setup := sim.Setup{Size: size, Seed: *scene.ScenarioSeed, Members: 4, Zones: 3, Lease: 250 * sim.Milli, Latency: sim.Milli / 10, Sync: sim.Milli}
	f := &quietFleet{Scenario: scene.Scenario{World: sim.NewWorld(setup), T: t}}
	f.Form()
	for range size.Clients * scene.QuietTenantsPerClient {
		f.tenants = append(f.tenants, ids.TenantID(1+f.Rand.IntN(size.Tenants)))
	}
	f.offer(6*time.Second, 1) // The clients learn their routes.
	return f
}

// withQuietFleets runs a story twice. A port with the shorter queue shows loss, but hardly any delay.
func withQuietFleets(t *testing.T, story func(*quietFleet)) {
	t.Parallel()
	for _, queuedPackets := range []time.Duration{8, 42} {
		t.Run(fmt.Sprintf("a queue of %d packets", queuedPackets), func(t *testing.T) {
			t.Parallel()
			f := newQuietFleet(t)
			f.queue = queuedPackets * time.Second / scene.QuietPacketsPerServer
			f.limitPorts(f.Members[3]) // The ports are sized for three members' grants, of which a round needs two.
			story(f)
		})
	}
}

// limitPorts puts each server behind a port that carries all packets but one member's grants, or all if bypass is nil.
func (f *quietFleet) limitPorts(bypass *sim.Machine) {
	for _, m := range f.Servers {
		m.Limit(sim.Capacity{Messages: scene.QuietPacketsPerServer, Queue: f.queue, Arrivals: true, Bypass: bypass})
	}
}

// offer makes calls at a multiple of the usual rate, and returns them.
func (f *quietFleet) offer(d time.Duration, multiple int) []*sim.Call {
	began, gap := len(f.calls), float64(time.Second)/float64(multiple*scene.QuietCallsPerClient*len(f.Clients))
	for end := f.Now() + d; f.Now() < end; f.Run(time.Duration(f.Rand.ExpFloat64() * gap)) {
		i := f.Rand.IntN(len(f.tenants))
		f.calls = append(f.calls, f.Clients[i/scene.QuietTenantsPerClient].Call(f.tenants[i], 1, sim.RecoveryLimit))
	}
	return f.calls[began:]
}

// waitOf returns the part of a call's wait that is compared with a full queue's. That is all of it, unless the queue is too short
// for any design to confirm calls within it. A call needs two grants that arrive after it, and the port has room for 125 such
// pairs a second. So even with no queue at all, a quarter of the calls would take about 9.5 ms, as long as a full queue of 8 packets.
func (f *quietFleet) waitOf(call *sim.Call) time.Duration {
	if f.queue < 10*sim.Milli && f.rounds == 0 {
		return call.Wait() - call.Held
	}
	return call.Wait() - f.rounds
}

// recovers demands that the queues drain under the usual load, and that every call so far be served.
func (f *quietFleet) recovers() {
	f.offer(sim.RecoveryLimit, 1)
	last := f.offer(2*time.Second, 1)
	f.Run(sim.RecoveryLimit)
	for _, call := range f.calls {
		f.Expect(call.Outcome == history.Issued, "not served within the promise: %v", call.Call)
	}
	held := sim.Where(last, func(call *sim.Call) bool { return f.waitOf(call) >= f.queue })
	f.T.Logf("%d of %d calls meet a full queue", len(held), len(last))
	f.Expect(len(held) < len(last)/4, "%d of %d calls still meet a full queue", len(held), len(last))
	f.Expect(f.Verdict() == nil, "%v", f.Verdict())
}

// A doubled load once left the ports full for good: retries and copies crowded out the grants, servers without
// leases answered nobody, and that brought more retries.
func TestOverloadOfManyQuietClientsEndsWithItsCause(t *testing.T) {
	withQuietFleets(t, (*quietFleet).doubleLoad)
}

func (f *quietFleet) doubleLoad() {
	f.offer(10*time.Second, 2)
	f.recovers()
}

// The survivors lose grants, and so look far worse than the servers that return. They must be relieved, and not dismissed in turn.
func TestOverloadOfManyQuietClientsEndsWhenALostZoneReturns(t *testing.T) {
	withQuietFleets(t, (*quietFleet).loseZone)
}

func (f *quietFleet) loseZone() {
	zone := sim.Where(f.Servers, func(m *sim.Machine) bool { return m.Index%f.Setup.Zones == 0 })
	scene.Each(zone, (*sim.Machine).PowerOff)
	f.offer(15*time.Second, 1)
	scene.Each(zone, (*sim.Machine).Start)
	f.recovers()
}

// Ports of 8 packets drain only because rounds pause. With that pause, half of the calls take a full queue's wait and 10 ms more.
func TestShortQueuesDrainAfterAnOverloadOfManyQuietClients(t *testing.T) {
	knownbug.OnlyOnRequest(t)
	withBothOverloads(t, func(f *quietFleet) { f.rounds = 10 * sim.Milli }) // The round that is on its way, and then the call's own.
}

// The fourth member's grants make each port about 90% busy, and in about one run of 25 an overload then returns.
func TestOverloadOfManyQuietClientsEndsThoughPortsCarryEveryMembersGrants(t *testing.T) {
	knownbug.OnlyOnRequest(t)
	withBothOverloads(t, func(f *quietFleet) { f.limitPorts(nil) })
}

// Requests leave room for 250 packets a second. Once the losses of an overload were forgotten, grants took all of that.
func TestGrantsLeaveRoomInASlowPortAfterAnOverload(t *testing.T) {
	t.Parallel()
	f := newQuietFleet(t)
	f.queue = 42 * time.Second / scene.QuietPacketsPerServer
	f.limitPorts(nil)
	f.offer(2*time.Second, 2)
	f.offer(8*time.Second, 1)
	grants := 0
	f.Disturb(f.Members, f.Servers, sim.Noise{Only: func(m *msg.Message) bool {
		if m.Grant != nil {
			grants++
		}
		return false
	}})
	f.offer(2*time.Second, 1)
	each := grants / 2 / len(f.Servers)
	t.Logf("each port carries %d grants a second", each)
	f.Expect(each < 220, "each port carries %d grants a second", each)
}

// withBothOverloads runs the stories of a doubled load and of a lost zone, each after prepare.
func withBothOverloads(t *testing.T, prepare func(*quietFleet)) {
	for name, story := range map[string]func(*quietFleet){"doubled load": (*quietFleet).doubleLoad, "lost zone": (*quietFleet).loseZone} {
		t.Run(name, func(t *testing.T) {
			withQuietFleets(t, func(f *quietFleet) {
				prepare(f)
				story(f)
			})
		})
	}
}

// Jitter once passed for congestion, and each rare loss then cost its call many round trips.
func TestJitterWithRareLossIsNotTakenForOverload(t *testing.T) {
	t.Parallel()
	const jitter = 20 * sim.Milli
	f := newQuietFleet(t)
	f.Disturb(f.Others(), f.Others(), sim.Noise{Loss: 0.01, Late: 1, Delay: jitter})
	calls := f.offer(5*time.Second, 1)
	f.Run(sim.RecoveryLimit)
	slow := sim.Where(calls, func(call *sim.Call) bool { return call.Wait() > 10*jitter })
	f.Expect(len(slow) < len(calls)/500, "%d of %d calls waited for five of the longest round trips", len(slow), len(calls))
}
