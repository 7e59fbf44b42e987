package packets

import (
	"flag"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// -lossy tests real TCP under loss, which the simulator only imitates; there is no gain to measure. It is off because
// chance would decide CI. Turn it on after a change to the transport, or to the size of messages. See
// journal/bugs/large-deltas.md.
var lossy = flag.Bool("lossy", false, "run the tests of lossy links, which take minutes and lose packets at random")

// The store's members are far from one another, and no packet is lost. The longest lease rules the servers' leases out.
func TestLateTheStoreWorksOverSlowPaths(t *testing.T) {
	if testing.Short() {
		t.Skip("takes over a minute")
	}
	r := start(t, shape{memberFlags: []string{"--lease", "3s"}})
	if r == nil {
		return
	}
	for _, roundTrip := range []time.Duration{200 * time.Millisecond, 400 * time.Millisecond, 550 * time.Millisecond} {
		r.set(weather{})
		r.awaitReady(r.all()...)
		r.owesThroughout(r.client, 3*time.Second, "a calm spell")
		primary := r.primary()
		r.set(weather{delay: roundTrip / 2})
		r.owesThroughout(r.client, 12*time.Second, "round trips grew to "+roundTrip.String())
		r.kill(primary)
		took, err := r.wait(r.client, 3*promise)
		r.judge(took, err, "the primary died")
		r.start(primary)
	}
}

// Ceilings are raised over TCP. A server that cannot connect is served from its last ceiling, and falls behind for good.
func TestTimestampsStayNearRealTimeThoughServersAreOverASecondFromTheStore(t *testing.T) {
	if testing.Short() {
		t.Skip("takes half a minute")
	}
	r := start(t, shape{})
	if r == nil {
		return
	}
	r.set(weather{storeDelay: 600 * time.Millisecond})
	r.owesThroughout(r.client, 20*time.Second, "the round trips to the store grew to 1.2 s")
	asked := time.Now()
	ts, err := r.client.Next(r.within(promise), 1)
	if lag := asked.Sub(ts.Time()); err != nil || lag > promise/2 {
		t.Errorf("the timestamp is %v behind: %v", lag, err)
	} else {
		t.Logf("the timestamp is %v behind", lag)
	}
}

// restartsOverLossyLinks restarts every process but one member, ten times over. Every link loses 2%,
// at a round trip of 150 ms. The store must send a snapshot to a member, and a whole view to each server.
func restartsOverLossyLinks(t *testing.T, s shape) {
	if !*lossy {
		t.Skip("takes minutes, and loses packets at random; -lossy runs it")
	}
	r := start(t, s)
	if r == nil {
		return
	}
	for range 10 {
		r.set(weather{delay: 75 * time.Millisecond, loss: 0.02})
		r.kill(r.all()...)
		r.start(r.all()[1:]...)
		r.owesThroughout(r.client, 6*time.Second, "a blackout that one member did not survive")
		r.set(weather{})
		r.start(r.members[0])
		r.awaitReady(r.all()...)
		time.Sleep(2 * time.Second)
	}
}

func TestLateABlackoutOverLossyLinksWithFewTenants(t *testing.T) { restartsOverLossyLinks(t, shape{}) } // The control.
func TestLateABlackoutOverLossyLinksAtFullSize(t *testing.T) {
	restartsOverLossyLinks(t, shape{groups: 2000, tenants: 40000})
}

// loseHeavily drops 30% of all packets on a short path, and kills a primary meanwhile.
func (r *rig) loseHeavily() {
	primary := r.primary()
	r.set(weather{loss: 0.3})
	for range 3 {
		r.owesThroughout(r.client, 10*time.Second, "heavy loss")
	}
	r.kill(primary)
	r.owesThroughout(r.client, 10*time.Second, "the primary died in heavy loss")
}

func TestLateServiceGoesOnThroughHeavyLoss(t *testing.T) {
	if !*lossy {
		t.Skip("loses packets at random; -lossy runs it")
	}
	if r := start(t, shape{}); r != nil {
		r.loseHeavily()
	}
}

// A route's least timeout overrides a socket's, so this one acts out a kernel before Linux 6.15.
func TestLateServiceGoesOnThroughHeavyLossOnAnOlderKernel(t *testing.T) {
	knownbug.OnlyOnRequest(t) // It takes minutes, and loses packets at random.
	if r := start(t, shape{}); r != nil {
		r.run("ip", "route", "change", "10.1.0.0/24", "dev", "tun0", "src", "10.0.0.1", "congctl", "cubic", "rto_min", "200ms")
		r.kill(r.all()...) // Only new connections follow the route.
		r.start(r.all()...)
		r.awaitReady(r.all()...)
		r.loseHeavily()
	}
}
