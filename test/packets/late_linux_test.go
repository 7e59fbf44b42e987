package packets

import (
	"flag"
	"testing"
	"time"
)

// -lossy tests real TCP under loss, which the simulator only imitates; there is no gain to measure. It is off because
// chance would decide CI. Turn it on after a change to the transport, or to the size of messages. See
// journal/bug-large-deltas.md.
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
