package recovery

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// Seed 183893724474640 at 792e9bcc: a repeated restore waited for the members' clocks, and every other command behind it.
func TestRestoreThatWaitsForClocksHoldsUpNoOtherCommand(t *testing.T) {
	s := scene.NewStory(t, func(setup *sim.Setup) { setup.Restored = time.Hour })
	s.B.PowerOff()
	scene.Each(s.Servers[:2], func(m *sim.Machine) { m.ShareWall(s.C) }) // The servers would otherwise settle the matter.
	s.C.SetWall(time.Minute)
	s.Run(5 * time.Second)
	var refusal *catalog.Error
	s.Submit(s.InitOperation(), func(o catalog.Outcome) { refusal = o.Err })
	s.Expect(s.Try(time.Second, catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{99}}), "a command waits behind the restore")
	s.Until("the restore is refused", func() bool { return refusal != nil })
	s.Expect(strings.Contains(refusal.Problem, "clocks"), "the refusal says %q", refusal)

	s.C.SetWall(0)
	s.Perform(s.InitOperation())
}
