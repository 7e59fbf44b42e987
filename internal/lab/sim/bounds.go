package sim

import (
	"math/rand/v2"
	"time"

	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/history"
)

// CallForBounds makes a client ask for the bounds of all tenants' timestamps. If the call's outcome is Issued, its Core has them.
func (m *Machine) CallForBounds(timeout time.Duration) *Call {
	return m.Call(wire.AllTenants, 1, timeout)
}

// recordBounds adds the bounds that a call has got to the history.
func (w *World) recordBounds(call *Call) {
	if call.Outcome != history.Issued || w.mayBeOfSecondStore(call.Call) {
		return
	}
	bounds := history.Bounds{Min: call.First, Max: uint64(call.Core.Max), Sent: call.Sent, Received: call.Received, Client: call.Client}
	w.Judge.Bounds = append(w.Judge.Bounds, bounds)
	w.Tracef("    %v", bounds)
}

// startBoundsCalls has the clients of half of all runs ask for bounds too.
func (r *SeededRun) startBoundsCalls() {
	if rand.New(rand.NewPCG(r.Setup.Seed, 29)).IntN(2) == 0 {
		r.every(r.Between(100*Milli, time.Second), r.callForBounds)
	}
}

func (r *SeededRun) callForBounds() {
	m := Pick(r.Rand, r.Callers...)
	if !m.Running() || m.Process.(*ClientShell).waiting >= maxWaiting {
		return
	}
	m.CallForBounds(time.Second).Then = func(call *Call) {
		if call.Outcome == history.Issued {
			r.later(0, func() { r.call(Pick(r.Rand, r.Callers...), r.DrawTenant()) })
		}
	}
}
