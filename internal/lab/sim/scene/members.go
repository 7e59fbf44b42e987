package scene

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/sim"
)

// Overrule does what `tso member overrule` does.
func (s Scenario) Overrule(witness *sim.Machine) {
	Each(sim.Where(s.Members, (*sim.Machine).Running), func(m *sim.Machine) {
		m.Perform(func(now clock.Instant) { m.Member().Overrule(now, []ids.Address{witness.Address}) })
	})
}

func AddMember(m *sim.Machine) catalog.Operation {
	return catalog.Operation{Kind: catalog.AddMember, Server: m.Address}
}

// RemoveMember waits for the member to save its removal, and removeDead declares its disk destroyed instead.
func RemoveMember(m *sim.Machine) catalog.Operation {
	return catalog.Operation{Kind: catalog.RemoveMember, Server: m.Address}
}

func RemoveDead(m *sim.Machine) catalog.Operation {
	return catalog.Operation{Kind: catalog.RemoveMember, Server: m.Address, Members: []ids.Address{m.Address}}
}

func (s Scenario) Replace(old *sim.Machine) {
	s.T.Helper()
	s.Perform(AddMember(s.NewMember()))
	s.Perform(RemoveDead(old))
	old.Retire()
}

// Try repeats an operation for some time, whether or not the store will allow it.
func (s Scenario) Try(d time.Duration, op catalog.Operation) bool {
	_, ok := s.Do(d, op)
	return ok
}

// HalfAdd begins to add a newcomer, and gives up once the newcomer has caught up.
func (s Scenario) HalfAdd() *sim.Machine {
	newcomer := s.NewMember()
	s.Run(200 * sim.Milli)
	s.Begin(AddMember(newcomer))
	s.Run(2 * time.Second)
	s.Expect(s.Catalog().Membership.Joining == newcomer.Address, "the newcomer is not joining")
	return newcomer
}

func (s Scenario) CutOff(side ...*sim.Machine) (heal func()) { return s.Cut(side, s.Others(side...)) }

// CutOffButForReservations is like cutOff, but a leader can still write entries, as if the cut came just after their places were reserved.
func (s Scenario) CutOffButForReservations(side ...*sim.Machine) (heal func()) {
	return s.DisturbBoth(side, s.Others(side...), sim.Noise{Loss: 1, Only: AllButReservations})
}

func AllButReservations(m *msg.Message) bool {
	return m == nil || m.Reserve == nil && m.Reserved == nil
}

// ExpectMoveOnlyOn checks a story's premise: that a move has begun on the disks of some members, and of no other.
func (s Scenario) ExpectMoveOnlyOn(holders ...*sim.Machine) {
	s.T.Helper()
	for _, m := range s.Members {
		holds := len(m.Drive.Catalog().Transfers) > 0
		s.Expect(holds == slices.Contains(holders, m), "whether %v has the move is %v, so this test proves nothing", m, holds)
	}
}
