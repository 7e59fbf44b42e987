package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// quietFleet is a cluster whose many clients each ask each server twice a second, so that calls have little to share.
// Each server's port is over 80% busy.
type quietFleet struct {
	scenario
	tenants     []ids.TenantID // Each client's in turn.
	queue       time.Duration  // The wait in a port's queue when it is full.
	calls       []*Call
	mayStayFull bool // See TestShortQueuesDrainAfterAnOverloadOfManyQuietClients.
}

const quietCallsPerClient, quietTenantsPerClient, quietPacketsPerServer = 12, 10, 850

// quietRounds is what a call's confirmation adds at such a port: the round that is on its way, and then its own.
const quietRounds = 10 * ms

func newQuietFleet(t *testing.T) *quietFleet {
	size := Size{Servers: 6, Groups: 120, Tenants: 2400, Clients: 300}
	setup := Setup{Size: size, Seed: *scenarioSeed, Members: 3, TrustClocks: true, Zones: 3, Lease: 250 * ms, Latency: ms / 10, Sync: ms}
	f := &quietFleet{scenario: scenario{NewWorld(setup), t}}
	f.Form()
	for range size.Clients * quietTenantsPerClient {
		f.tenants = append(f.tenants, ids.TenantID(1+f.rand.IntN(size.Tenants)))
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
			f.limitPorts(queuedPackets)
			f.mayStayFull = queuedPackets == 8
			story(f)
		})
	}
}

func (f *quietFleet) limitPorts(queuedPackets time.Duration) {
	f.queue = queuedPackets * time.Second / quietPacketsPerServer
	for _, m := range f.Servers {
		m.Limit(Capacity{Messages: quietPacketsPerServer, Queue: f.queue, Arrivals: true})
	}
}

// offer makes calls at a multiple of the usual rate, and returns them.
func (f *quietFleet) offer(d time.Duration, multiple int) []*Call {
	began, gap := len(f.calls), float64(time.Second)/float64(multiple*quietCallsPerClient*len(f.Clients))
	for end := f.now + d; f.now < end; f.Run(time.Duration(f.rand.ExpFloat64() * gap)) {
		i := f.rand.IntN(len(f.tenants))
		f.calls = append(f.calls, f.Clients[i/quietTenantsPerClient].Call(f.tenants[i], 1, recoveryLimit))
	}
	return f.calls[began:]
}

// recovers demands that the queues drain under the usual load, and that every call so far be served.
func (f *quietFleet) recovers() {
	f.offer(recoveryLimit, 1)
	last := f.offer(2*time.Second, 1)
	f.Run(recoveryLimit)
	for _, call := range f.calls {
		f.expect(call.Outcome == history.Issued, "not served within the promise: %v", call.Call)
	}
	held := where(last, func(call *Call) bool { return call.Wait() >= f.queue+quietRounds })
	f.expect(f.mayStayFull || len(held) < len(last)/4, "%d of %d calls still meet a full queue", len(held), len(last))
	f.expect(f.Verdict() == nil, "%v", f.Verdict())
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

// The survivors lose grants, and so look far worse than the servers that return. They must be relieved, and not revoked in turn.
func TestOverloadOfManyQuietClientsEndsWhenALostZoneReturns(t *testing.T) {
	withQuietFleets(t, func(f *quietFleet) {
		f.mayStayFull = true
		f.loseZone()
	})
}

func (f *quietFleet) loseZone() {
	zone := where(f.Servers, func(m *Machine) bool { return m.index%f.setup.Zones == 0 })
	each(zone, (*Machine).PowerOff)
	f.offer(15*time.Second, 1)
	each(zone, (*Machine).Start)
	f.recovers()
}

// Under most seeds, ports of 8 packets are still full 10 s after either overload, though every call is served in time.
// Under about one in ten, so are ports of 42 after the lost zone.
func TestShortQueuesDrainAfterAnOverloadOfManyQuietClients(t *testing.T) {
	knownbug.OnlyOnRequest(t)
	for name, story := range map[string]func(*quietFleet){"doubled load": (*quietFleet).doubleLoad, "lost zone": (*quietFleet).loseZone} {
		t.Run(name, func(t *testing.T) {
			withQuietFleets(t, func(f *quietFleet) {
				f.mayStayFull = false
				story(f)
			})
		})
	}
}

// Jitter once passed for congestion, and each rare loss then cost its call many round trips.
func TestJitterWithRareLossIsNotTakenForOverload(t *testing.T) {
	t.Parallel()
	const jitter = 20 * ms
	f := newQuietFleet(t)
	f.Disturb(f.Others(), f.Others(), Noise{Loss: 0.01, Late: 1, Delay: jitter})
	calls := f.offer(5*time.Second, 1)
	f.Run(recoveryLimit)
	slow := where(calls, func(call *Call) bool { return call.Wait() > 10*jitter })
	f.expect(len(slow) < len(calls)/500, "%d of %d calls waited for five of the longest round trips", len(slow), len(calls))
}
