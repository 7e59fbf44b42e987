package test

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

// awaitLease gives a server some seconds to get a lease of the wanted kind. A busy machine may never let a lease shrink,
// and the promises must hold then too, so the wait is no assertion.
func (r *faultyRig) awaitLease(p *cluster.Process, wanted func(time.Duration) bool) {
	var length time.Duration
	for end := time.Now().Add(8 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		length = time.Duration(scrape(r.t, p)["tso_server_lease_seconds"] * float64(time.Second))
		if wanted(length) {
			break
		}
	}
	r.t.Logf("the lease of %v is %v", p, length)
}

// The client has last heard of a lease of another length than the one under which the primary stops.
func TestPrimaryThatStopsAsItsLeaseGrowsOrShrinksAnswersNothingFromItsOldWindow(t *testing.T) {
	longTest(t)
	short := func(length time.Duration) bool { return length > 0 && length < lease.AdaptiveCap/2 }
	grow := func(r *faultyRig, old *cluster.Process) {
		for _, p := range r.Members() {
			p.Pause()
		}
		time.Sleep(40 * time.Millisecond)
		for _, p := range r.Members() {
			p.Resume()
		}
		r.awaitLease(old, func(length time.Duration) bool { return !short(length) })
	}
	for name, c := range map[string]struct{ shrinks, freezes bool }{
		"grows and stalls": {false, false}, "grows and freezes": {false, true},
		"shrinks and stalls": {true, false}, "shrinks and freezes": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			r, members := startOneGroup(t, 2, 0)
			old, standby := members[0], members[1]
			probes := map[string]probe{"the library": r.byLibrary(newMachine(t))}
			r.awaitLease(old, short)
			r.warmUp(probes)
			grow(r, old)
			if c.shrinks {
				r.warmUp(probes)
				r.awaitLease(old, short)
			}

			if c.freezes {
				r.machines[old].SetClockRate(0)
			}
			probes["a datagram"] = byDatagram(old, direct)
			probes["HTTP"] = byHTTP(old)
			old.Pause()
			stalled := time.After(stall)
			heal := r.cutFromStore(old)
			floor := r.awaitSuccessor(standby)

			reconnect := r.Network().Cut([]string{cluster.Clients}, append(r.Store(), standby.Address))
			<-stalled
			old.Resume()
			answered := r.askAll(probes, floor)
			time.Sleep(500 * time.Millisecond) // Every request arrives while the clock is still frozen.
			r.machines[old].SetClockRate(1)
			reconnect()
			heal()
			answered()
		})
	}
}
