package sim

import (
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// opposites holds, for some kinds of operation, the kind that undoes it.
var opposites = map[catalog.Kind]catalog.Kind{catalog.Create: catalog.Delete, catalog.Delete: catalog.Create}

// Abandon sends a command that the network holds back, and whose operator gives up at once. The function that it returns
// delivers the command to whoever leads then. The judge takes the command to be earlier than any that is sent after this call.
func (w *World) Abandon(op catalog.Operation) (deliver func()) {
	op = w.Named(op)
	op.Basis = new(w.Catalog().Applied)
	w.NoteBegun(op)
	w.NoteSubmitted(0, op)
	return func() { w.Deliver(op) }
}

// Deliver gives the leader an operation for whose outcome nobody waits.
func (w *World) Deliver(op catalog.Operation) {
	if m := w.Leader(); m != nil {
		w.Requests++
		request := w.Requests
		w.Tracef("late operation %d at %v: %s with ID %d", request, m, op.Kind, op.ID)
		m.Perform(func(now clock.Instant) { _ = m.Member().Submit(now, request, op) })
	}
}

// operateUntidily sends a command as a bad network or a careless script might, and then calls then as Submit does. An
// abandoned command may precede it and arrive after it; it may bear another command's ID; or a copy of it may arrive late.
func (r *SeededRun) operateUntidily(op catalog.Operation, then func(catalog.Outcome)) {
	op = r.Named(op)
	late := func(deliver func()) { r.later(r.Between(r.Setup.Latency, r.Mix.longest), deliver) }
	switch r.Rand.IntN(3) {
	case 0:
		rival := r.drawOperation(Pick(r.Rand, r.Mix.kinds...))
		if opposite, found := opposites[op.Kind]; found {
			rival = catalog.Operation{Kind: opposite, Tenants: op.Tenants}
		}
		late(r.Abandon(rival))
		r.Submit(op, then)
	case 1:
		others := Where(r.Catalog().Accepted, func(a catalog.Accepted) bool { return a.Kind != op.Kind })
		if len(others) > 0 {
			op.ID = Pick(r.Rand, others...).ID
		}
		r.Submit(op, then)
	case 2:
		duplicate := op
		duplicate.Basis = new(r.Catalog().Applied)
		r.Submit(op, func(outcome catalog.Outcome) {
			late(func() { r.Deliver(duplicate) })
			then(outcome)
		})
	}
}
