package failover

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// awaitLease gives a server some seconds to get a lease of the wanted kind. A busy machine may never let a lease shrink,
// and the promises must hold then too, so the wait is no assertion.
func awaitLease(r *rig.FaultyRig, p *cluster.Process, wanted func(time.Duration) bool) {
	var length time.Duration
	for end := time.Now().Add(8 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		length = time.Duration(rig.Scrape(r.T, p)["tso_server_lease_seconds"] * float64(time.Second))
		if wanted(length) {
			break
		}
	}
	r.T.Logf("the lease of %v is %v", p, length)
}

// The client has last heard of a lease of another length than the one under which the primary stops.
func TestPrimaryThatStopsAsItsLeaseGrowsOrShrinksAnswersNothingFromItsOldWindow(t *testing.T) {
	rig.LongTest(t)
	short := func(length time.Duration) bool { return length > 0 && length < lease.AdaptiveCap/2 }
	grow := func(r *rig.FaultyRig, old *cluster.Process) {
		for _, p := range r.Members() {
			p.Pause()
		}
		time.Sleep(40 * time.Millisecond)
		for _, p := range r.Members() {
			p.Resume()
		}
		awaitLease(r, old, func(length time.Duration) bool { return !short(length) })
	}
	for name, c := range map[string]struct{ shrinks, freezes bool }{
		"grows and stalls": {false, false}, "grows and freezes": {false, true},
		"shrinks and stalls": {true, false}, "shrinks and freezes": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			r, members := rig.StartOneGroup(t, 2, 0)
			old, standby := members[0], members[1]
			probes := map[string]rig.Probe{"the library": r.ByLibrary(rig.NewMachine(t))}
			awaitLease(r, old, short)
			r.WarmUp(probes)
			grow(r, old)
			if c.shrinks {
				r.WarmUp(probes)
				awaitLease(r, old, short)
			}

			if c.freezes {
				r.Machines[old].SetClockRate(0)
			}
			probes["a datagram"] = rig.ByDatagram(old, rig.Direct)
			probes["HTTP"] = rig.ByHTTP(old)
			old.Pause()
			stalled := time.After(rig.Stall)
			heal := r.CutFromStore(old)
			floor := r.AwaitSuccessor(standby)

			reconnect := r.Network().Cut([]string{cluster.Clients}, append(r.Store(), standby.Address))
			<-stalled
			old.Resume()
			answered := r.AskAll(probes, floor)
			time.Sleep(500 * time.Millisecond) // Every request arrives while the clock is still frozen.
			r.Machines[old].SetClockRate(1)
			reconnect()
			heal()
			answered()
		})
	}
}
