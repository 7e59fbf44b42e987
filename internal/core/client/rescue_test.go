package client

import (
	"cmp"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// These tests are about the most that rescues add, since a client may take an overload for a lossy path.

// isRescue tells a rescue on the stream from all other sends, which go in a datagram.
func isRescue(send Send) bool { return send.Stream && !send.Datagram }

// rescuesDuring makes 1,000 calls a second, and returns the rescues. Each of those is handed to stream, and
// each other send to the fleet.
func (f *overloadedFleet) rescuesDuring(d time.Duration, stream func(wire.Request)) (rescues []Send) {
	for range d / ms {
		f.call(ids.TenantID(1000 + f.rand.IntN(f.tenants)))
		f.pass(ms)
		for _, send := range f.take() {
			if !isRescue(send) {
				f.carry(send)
				continue
			}
			rescues = append(rescues, send)
			for _, request := range send.Requests {
				stream(request)
			}
		}
		for _, do := range f.due[f.at] {
			do()
		}
		delete(f.due, f.at)
	}
	return rescues
}

func newLossyFleet(t *testing.T, loss float64) *overloadedFleet {
	f := newOverloadedFleet(t, 24)
	f.delay, f.loss, f.tenants = func() time.Duration { return ms }, loss, 500
	return f
}

func TestOnlyStarvedTenantsAreRescuedOnOneStreamAndOnlyWhileTheLossLasts(t *testing.T) {
	f, last := newLossyFleet(t, 0.7), map[ids.TenantID]clock.Instant{}
	began := f.at
	serve := func(r wire.Request) {
		if since := f.at.Sub(max(began, last[r.Tenant])); since < 3*time.Second {
			t.Fatalf("tenant %d was rescued after only %v", r.Tenant, since)
		}
		last[r.Tenant] = f.at
		f.forward(r, 200)
	}
	servers := map[ids.Address]bool{}
	for _, send := range f.rescuesDuring(20*time.Second, serve) {
		servers[send.To] = true
	}
	if len(servers) != 1 {
		t.Errorf("rescues went to %v; want one server", servers)
	}
	f.loss = 0
	f.rescuesDuring(4*time.Second, serve)
	if n := len(f.rescuesDuring(5*time.Second, serve)); n > 0 {
		t.Errorf("%d rescues came long after the loss had ended", n)
	}
}

func TestRescuesThatBringNothingAreATrickle(t *testing.T) {
	for name, answer := range map[string]func(*overloadedFleet, wire.Request){
		"silent":   func(*overloadedFleet, wire.Request) {},
		"parking":  func(f *overloadedFleet, r wire.Request) { f.park(r, wire.Forwarding) },
		"refusing": func(f *overloadedFleet, r wire.Request) { f.refuse(r, wire.Overloaded) },
	} {
		f := newLossyFleet(t, 0.7)
		if n := len(f.rescuesDuring(23*time.Second, func(r wire.Request) { answer(f, r) })); n == 0 || n > 10*8 {
			t.Errorf("%s streams got %d batches of requests in 20 s; want some, and eight in 2 s at most", name, n)
		}
	}
}

// Every client of the fleet would dial at once.
func TestNobodyIsRescuedFromAnOutageOrItsBacklog(t *testing.T) {
	f := newLossyFleet(t, 0.01)
	silent := func(wire.Request) {}
	rescues := f.rescuesDuring(5*time.Second, silent)
	f.loss = 1
	f.rescuesDuring(5*time.Second, silent) // A client cannot tell at once that the losses have become an outage.
	rescues = append(rescues, f.rescuesDuring(15*time.Second, silent)...)
	f.loss = 0.01
	if rescues = append(rescues, f.rescuesDuring(10*time.Second, silent)...); len(rescues) > 0 {
		t.Errorf("sent %d rescues", len(rescues))
	}
}

func TestNobodyIsRescuedWhileServersAreSlow(t *testing.T) {
	f := newLossyFleet(t, 0.3)
	f.delay = func() time.Duration { return time.Duration(300+f.rand.IntN(900)) * ms }
	if n := len(f.rescuesDuring(20*time.Second, func(wire.Request) {})); n > 0 {
		t.Errorf("sent %d rescues", n)
	}
}

// Half of all packets are lost each way. TCP then delivers next to nothing, and here it delivers nothing at all.
func TestBusyClientIsServedThoughItsPathIsAsBadForStreams(t *testing.T) {
	serveWithoutStreams(t, 50, 400)
}

func TestThousandsOfCallersAreServedThoughTheirPathIsAsBadForStreams(t *testing.T) {
	serveWithoutStreams(t, 3000)
}

// Few callers earn few datagrams, so a run of bad luck can outlast them.
func TestFewCallersAreAlwaysServedThoughTheirPathIsAsBadForStreams(t *testing.T) {
	if knownbug.Expect(t, `want 10 s at most`) {
		return
	}
	for seed := uint64(0); seed < 500 && !t.Failed(); seed++ {
		f := newLossyFleet(t, 0.75)
		f.rand = rand.New(rand.NewPCG(seed, 0))
		serveCrowdWithoutStreams(t, f, 10)
	}
}

func serveWithoutStreams(t *testing.T, crowds ...int) {
	for _, callers := range crowds {
		serveCrowdWithoutStreams(t, newLossyFleet(t, 0.75), callers)
	}
}

func serveCrowdWithoutStreams(t *testing.T, f *overloadedFleet, callers int) {
	f.answer = func(r wire.Request) { f.issue(r, 200) }
	calls, began := make([]*Call, callers), make([]clock.Instant, callers)
	var longest time.Duration
	starved, rescues := 0, 0
	for range 30_000 {
		for i, call := range calls {
			longest = max(longest, f.at.Sub(cmp.Or(began[i], f.at)))
			if call != nil && call.First == 0 {
				continue
			}
			if call != nil && f.at.Sub(began[i]) >= 3*time.Second {
				starved++
			}
			calls[i], began[i] = f.call(ids.TenantID(1000+f.rand.IntN(2000))), f.at
		}
		f.pass(ms)
		for _, send := range f.take() {
			if f.core.datagrams[send.Requests[0].ID].rescue == inDatagram {
				rescues++
			}
			if send.Datagram {
				f.carry(send)
			}
		}
		for _, do := range f.due[f.at] {
			do()
		}
		delete(f.due, f.at)
	}
	t.Logf("%d callers: the longest wait was %v, and %d calls that starved brought %d datagrams", callers, longest, starved, rescues)
	if longest > 10*time.Second {
		t.Errorf("a call waited %v; want 10 s at most", longest)
	}
	if rescues > starved {
		t.Errorf("%d calls that starved brought %d datagrams; want one each at most", starved, rescues)
	}
}
