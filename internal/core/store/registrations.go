package store

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/budget"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// After a restart of the store the whole fleet registers, and each entry is a delta to every server. So a large fleet's
// registrations share entries, which are spaced by the budget. The first after a lull does not wait.

// maxRegistrations keeps such an entry to a few milliseconds.
const maxRegistrations = 64

// registrations holds those that wait for the next entry.
type registrations struct {
	waiting  []catalog.Proposal
	proposed clock.Instant
}

// register proposes a registration, if the catalog would accept it.
func (m *Member) register(p *catalog.Proposal) {
	//plant:unadmitted-server drop term2
	if !m.catalog.CanRegister(p.Server, p.Incarnation, p.Register) || p.Register.Mark != nil && !m.catalog.Admits(*p.Register.Mark) {
		return
	}
	register := *p.Register
	register.Mark = nil
	register.Lease, register.Adaptive = m.config.leaseCap(), m.config.Lease == 0
	r := &m.duties.registrations
	r.waiting = append(r.waiting, catalog.Proposal{Server: p.Server, Incarnation: p.Incarnation, Register: &register})
	m.duties.noteRepeatable(&catalog.Command{Proposal: p})
	m.proposeRegistrations()
}

// proposeRegistrations proposes those that wait, if that is due. If it cannot, their servers repeat them.
func (m *Member) proposeRegistrations() {
	r, spacing := &m.duties.registrations, m.spacingOf(budget.Entry)
	//plant:registrations-alone value = false
	mayWait := m.catalog.Version >= version.SharedRegistrations && len(r.waiting) < maxRegistrations
	if len(r.waiting) == 0 || mayWait && r.proposed.Within(spacing, m.now) {
		return
	}
	command := &catalog.Command{Proposal: &r.waiting[0], Sharers: slices.Clip(r.waiting[1:])}
	*r = registrations{proposed: m.now}
	if !m.propose(command) {
		m.duties.forgetRepeatable(command)
	}
}
