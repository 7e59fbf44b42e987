package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/store"
	"github.com/ledgerline/tso/internal/lab/history"
)

// expectHalted demands that no client be served, and that every running member give a reason with some words in it.
func (s story) expectHalted(reason string) {
	s.t.Helper()
	for _, client := range []*Machine{s.Clients[0], s.NewClient()} {
		call := s.ask(client, 2)
		s.expect(call.Outcome == history.GaveUp, "a halted store has answered: %v", call.Call)
	}
	for _, m := range where(s.Members, (*Machine).running) {
		why := m.member().Ready()
		s.expect(strings.Contains(fmt.Sprint(why), reason), "%v says %q, and should say %q", m, fmt.Sprint(why), reason)
	}
}

func (s scenario) overruleAtEveryMember(witnesses ...ids.Address) {
	each(s.Members, func(m *Machine) { m.do(func(now clock.Instant) { m.member().Overrule(now, witnesses) }) })
}

func TestHaltedStoreWaitsForAnOperatorThoughItsWitnessIsSilent(t *testing.T) {
	s := newStory(t)
	before := s.get(s.Clients[0], 2)
	witness := store.Witness{Address: "elsewhere:1", Remembers: "a later life"}
	each(s.Members, func(m *Machine) { m.do(func(clock.Instant) { m.member().HaltFor(witness) }) })
	s.Run(time.Millisecond)
	s.expectHalted(witness.String())
	s.overruleAtEveryMember(witness.Address)
	s.expectStillAbove(before, s.Clients[0])
}
