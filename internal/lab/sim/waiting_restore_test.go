package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// Seed 183893724474640 at 792e9bcc: a repeated restore waited for the members' clocks, and every other command behind it.
func TestRestoreThatWaitsForClocksHoldsUpNoOtherCommand(t *testing.T) {
	s := newStory(t, func(setup *Setup) { setup.Restored = time.Hour })
	s.b.PowerOff()
	each(s.Servers[:2], func(m *Machine) { m.ShareWall(s.c) }) // The servers would otherwise settle the matter.
	s.c.SetWall(time.Minute)
	s.Run(5 * time.Second)
	var refusal *catalog.Error
	s.Submit(s.initOperation(), func(o catalog.Outcome) { refusal = o.Err })
	s.expect(s.try(time.Second, catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{99}}), "a command waits behind the restore")
	s.until("the restore is refused", func() bool { return refusal != nil })
	s.expect(strings.Contains(refusal.Problem, "clocks"), "the refusal says %q", refusal)

	s.c.SetWall(0)
	s.do(s.initOperation())
}
