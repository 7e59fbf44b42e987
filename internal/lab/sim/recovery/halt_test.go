package recovery

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/store"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// expectHalted demands that no client be served, and that every running member give a reason with some words in it.
func expectHalted(s scene.Story, reason string) {
	s.T.Helper()
	for _, client := range []*sim.Machine{s.Clients[0], s.NewClient()} {
		call := s.Ask(client, 2)
		s.Expect(call.Outcome == history.GaveUp, "a halted store has answered: %v", call.Call)
	}
	for _, m := range sim.Where(s.Members, (*sim.Machine).Running) {
		why := m.Member().Ready()
		s.Expect(strings.Contains(fmt.Sprint(why), reason), "%v says %q, and should say %q", m, fmt.Sprint(why), reason)
	}
}

func overruleAtEveryMember(s scene.Scenario, witnesses ...ids.Address) {
	scene.Each(s.Members, func(m *sim.Machine) { m.Perform(func(now clock.Instant) { m.Member().Overrule(now, witnesses) }) })
}

func TestHaltedStoreWaitsForAnOperatorThoughItsWitnessIsSilent(t *testing.T) {
	s := scene.NewStory(t)
	before := s.Get(s.Clients[0], 2)
	witness := store.Witness{Address: "elsewhere:1", Remembers: "a later life"}
	scene.Each(s.Members, func(m *sim.Machine) { m.Perform(func(clock.Instant) { m.Member().HaltFor(witness) }) })
	s.Run(time.Millisecond)
	expectHalted(s, witness.String())
	overruleAtEveryMember(s.Scenario, witness.Address)
	s.ExpectStillAbove(before, s.Clients[0])
}
