package routing

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// doubled is a server, and a second process that has started at its address. The routes differ: all clients, and the
// machines in diverted, exchange packets only with the second.
type doubled struct {
	*sim.TimestampServer
	second   *sim.TimestampServer
	diverted []ids.Address
}

func (p *doubled) Deadline() clock.Instant {
	return min(p.TimestampServer.Deadline(), p.second.Deadline())
}

func (p *doubled) OnTick(now clock.Instant) {
	p.TimestampServer.OnTick(now)
	p.second.OnTick(now)
}

func (p *doubled) Step(now clock.Instant, from ids.Address, message *msg.Message) {
	if slices.Contains(p.diverted, from) {
		p.second.Step(now, from, message)
	} else {
		p.TimestampServer.Step(now, from, message)
	}
}

func (p *doubled) Ask(now clock.Instant, request wire.Request, asker msg.Asker) {
	p.second.Ask(now, request, asker)
}

func (p *doubled) OnFlush(now clock.Instant) {
	diverted := func(e msg.Addressed) bool { return slices.Contains(p.diverted, e.To) }
	p.Outbox.Messages = slices.DeleteFunc(p.Outbox.Messages, diverted)
	p.second.Outbox.Messages = slices.DeleteFunc(p.second.Outbox.Messages, func(e msg.Addressed) bool { return !diverted(e) })
	p.TimestampServer.OnFlush(now)
	p.Machine.Post(&p.second.Outbox)
}

// doublePrimary starts a second process at the address of tenant 1's primary. The original keeps its lease, so the second
// cannot register. One client then asks for a hundred of that primary's tenants within a second, and all must be served in time.
func doublePrimary(s scene.Scenario, diverted ...*sim.Machine) {
	scene.Each(s.Clients, (*sim.Machine).Kill)
	var tenants []ids.TenantID
	for id := range ids.TenantID(100) {
		tenants = append(tenants, 1000+id)
	}
	s.Perform(catalog.Operation{Kind: catalog.Create, Tenants: tenants, Target: s.Group(1).ID})
	client := s.NewClient()
	for _, tenant := range tenants {
		s.Get(client, tenant)
	}

	primary := s.Primary(1)
	p := &doubled{TimestampServer: primary.Process.(*sim.TimestampServer), second: sim.StartServer(primary).(*sim.TimestampServer)}
	scene.Each(diverted, func(m *sim.Machine) { p.diverted = append(p.diverted, m.Address) })
	primary.Process = p
	s.Run(time.Second)

	var calls []*sim.Call
	for _, tenant := range tenants {
		calls = append(calls, client.Call(tenant, 1, sim.RecoveryLimit))
		s.Run(10 * sim.Milli)
	}
	s.Until("every call is served", func() bool {
		return !slices.ContainsFunc(calls, func(c *sim.Call) bool { return c.Outcome != history.Issued })
	})
}

// The second process tells the client that it has no lease, and a standby gets values from the original.
func TestClientIsServedThoughASecondProcessAnswersAtItsPrimarysAddress(t *testing.T) {
	t.Parallel()
	t.Run("it hears only clients", func(t *testing.T) {
		doublePrimary(scene.NewScenario(t, scene.WithLease(scene.Adaptive)))
	})
	t.Run("it also hears a member and a standby", func(t *testing.T) {
		s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
		doublePrimary(s, s.Follower(), s.Standby(1))
	})
	t.Run("it hears every server", func(t *testing.T) { // No standby gets values either, so the group must move.
		s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
		doublePrimary(s, s.Servers...)
	})
}
