package sim

import (
	"time"

	"github.com/ledgerline/tso/internal/catalog"
	"github.com/ledgerline/tso/internal/clock"
)

// repeatInterval is how long an operator waits for an outcome before repeating an operation.
const repeatInterval = 250 * time.Millisecond

// Submit gives an operation to a member that believes it leads, if there is one.
// Its outcome goes to then, unless that member stops leading first.
func (w *World) Submit(op catalog.Operation, then func(catalog.Outcome)) {
	m := w.Leader()
	if m == nil {
		return
	}
	w.requests++
	request := w.requests
	w.tracef("operation %d at %v: %+v", request, m, op)
	switch op.Kind {
	case catalog.Create, catalog.Delete:
		w.watch(op.Tenants)
	case catalog.Advance:
		w.judge.ahead = max(w.judge.ahead, op.To.Time().Sub(origin))
	}
	m.do(func(now clock.Instant) {
		p := m.member()
		if err := p.Submit(now, request, op); err != nil {
			w.tracef("operation %d: %v", request, err)
			return
		}
		p.submitted[request] = func(outcome catalog.Outcome) {
			w.tracef("operation %d: error %v", request, outcome.Err)
			if outcome.Err == nil && op.Kind == catalog.Advance {
				w.judge.advances[op.Tenants[0]] = append(w.judge.advances[op.Tenants[0]], advance{w.now, op.To})
			}
			then(outcome)
		}
	})
}

// Do repeats an operation until it succeeds, and reports whether that was within limit.
func (w *World) Do(limit time.Duration, op catalog.Operation) (outcome catalog.Outcome, ok bool) {
	for end := w.now + limit; !ok && w.now < end && w.failure == nil; {
		w.After(0, func() {
			w.Submit(op, func(o catalog.Outcome) { outcome, ok = o, ok || o.Err == nil })
		})
		w.Await(repeatInterval, func() bool { return ok })
	}
	return outcome, ok
}

// Leader returns a running member that believes it leads the store, or nil.
func (w *World) Leader() *Machine {
	leaders := where(w.Members, func(m *Machine) bool { return m.running() && m.member().Leading() })
	if len(leaders) == 0 {
		return nil
	}
	return pick(w.rand, leaders...)
}

// Primary returns the primary of a tenant's group, or nil.
func (w *World) Primary(tenant catalog.TenantID) *Machine {
	if g := w.Catalog().GroupOf(tenant); g != nil {
		return w.at[g.Primary]
	}
	return nil
}

func (w *World) initOperation() catalog.Operation {
	return catalog.Operation{Kind: catalog.Init, Initial: catalog.Initial{Groups: uint64(w.setup.Groups), Tenants: uint64(w.setup.Tenants)}}
}

// Form waits for every server to register, and then makes the groups and tenants.
func (w *World) Form() {
	w.Await(recoveryLimit, func() bool { return len(w.Catalog().Servers) == len(w.Servers) })
	if _, ok := w.Do(recoveryLimit, w.initOperation()); !ok {
		w.failf("no cluster: it did not form")
	}
}
