package sickness

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/sim"
)

// Each stall of the members delays every server's rounds. A quiet server then has 3 s to recover, but only once.
func TestPrimaryBehindASlowLinkLosesItsGroupsThoughTheMembersStallNowAndThen(t *testing.T) {
	for name, c := range map[string]struct {
		load   float64
		within time.Duration
	}{"busy": {0.25, time.Second}, "quiet": {light, 5 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 4, c.load)
			f.Stutter(60*sim.Milli, 900*sim.Milli, f.Members...)
			f.Run(f.Between(3*time.Second, 6*time.Second))
			slow := f.Primary(1)
			f.Disturb([]*sim.Machine{slow}, slices.Concat(f.Members, f.Servers, f.Clients), sim.Noise{Lag: 80 * sim.Milli})
			leads := func() bool { return f.Catalog().Leads(slow.Address) > 0 }
			f.Expect(f.Await(c.within, func() bool { return !leads() }), "%v has kept its groups for %v", slow, c.within)
			f.Expect(!f.Await(8*time.Second, leads), "%v has been given a group", slow)
		})
	}
}
