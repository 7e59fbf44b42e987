package commands

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestCreateAboveTakesAValueThatItsTenantHasJustPassed(t *testing.T) {
	s := scene.NewStory(t)
	s.Run(2 * sim.MaxLead)
	for range 10 { // At each age of the log's last entry.
		s.Run(300 * sim.Milli)
		var outcome *catalog.Outcome
		op := catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{2}, To: s.Get(s.Clients[0], 2)}
		s.Submit(op, func(o catalog.Outcome) { outcome = &o })
		s.Until("the command is answered", func() bool { return outcome != nil })
		s.Expect(outcome.Err == nil, "%v", outcome.Err)
	}
}
