package sim

import (
	"errors"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/client"
	"github.com/ledgerline/tso/internal/lab/history"
)

// clientShell runs the client library's core on a simulated machine.
type clientShell struct {
	*client.Core
	machine *Machine
	waiting int
}

// Call is one call of the client library. The embedded record is complete once Ended is true.
type Call struct {
	history.Call
	Ended bool

	core client.Call
	then func(*Call)
}

func startClient(m *Machine) process {
	w := m.world
	return &clientShell{machine: m, Core: client.New(client.Config{Store: w.store, Confirmed: w.setup.Confirmed, Rand: w.newRand()})}
}

// Call makes a client ask for a tenant's timestamps, and give up after timeout.
func (m *Machine) Call(tenant ids.TenantID, count uint32, timeout time.Duration) *Call {
	call := &Call{core: client.Call{Tenant: tenant, Count: count}}
	call.core.Owner = call
	call.Call = history.Call{Tenant: uint64(tenant), Count: count, Client: uint32(m.index), Due: m.world.now, Outcome: history.GaveUp}
	m.do(func(now clock.Instant) {
		p := m.process.(*clientShell)
		p.waiting++
		call.Sent = m.world.now
		p.Begin(now, &call.core)
	})
	m.doAfter(timeout, func(now clock.Instant) {
		p := m.process.(*clientShell)
		if waiting, _ := p.Cancel(now, &call.core); waiting {
			p.end(call)
		}
	})
	return call
}

func (p *clientShell) tick(now clock.Instant) { p.Tick(now) }

func (p *clientShell) terminate() { p.machine.exitWhen(func() bool { return true }, 0, 0) }

func (p *clientShell) flush(clock.Instant) {
	m, w := p.machine, p.machine.world
	for _, send := range p.Sends {
		to, request := w.at[send.To], send.Request
		if to.process == nil && !to.off {
			w.transmit(to, m, nil, func(now clock.Instant) { m.process.(*clientShell).Unreachable(now, to.Address) })
			continue
		}
		w.transmit(m, to, nil, func(now clock.Instant) { to.process.(core).Ask(now, request, m) })
	}
	for _, done := range p.Done {
		call := done.Owner.(*Call)
		switch {
		case done.Err == nil:
			call.Outcome, call.First = history.Issued, uint64(done.First)
		case errors.Is(done.Err, client.ErrUnknownTenant):
			call.Outcome = history.Unknown
		default:
			call.Outcome = history.Failed
			w.failf("permanent error: %v: %v", m, done.Err)
		}
		p.end(call)
	}
	p.Sends, p.Done = p.Sends[:0], p.Done[:0]
}

func (p *clientShell) end(call *Call) {
	p.waiting--
	call.Received, call.Ended = p.machine.world.now, true
	p.machine.world.record(call.Call)
	if call.then != nil {
		call.then(call)
	}
}
