package store

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// overloadedServer has lost half its grants for some time. It served a high rate until its latest report.
func overloadedServer(m *Member, lasted time.Duration) *contact {
	c := &contact{serverHealth: serverHealth{bad: 0.5, worseSince: m.now.Add(-lasted), lastBad: m.now}}
	c.noteRate(m.now.Add(-2*time.Second), 3*harmlessRate)
	c.noteRate(m.now.Add(-time.Second), 3*harmlessRate)
	c.load.arrived, c.load.Total.Rate = m.now, harmlessRate/2
	c.noteRate(m.now, c.load.Total.Rate)
	return c
}

func TestServerWhoseRateHasCollapsedUnderLoadIsSparedForATime(t *testing.T) {
	m := &Member{now: clock.Instant(time.Hour)}
	c, fleet := overloadedServer(m, 2*sharedPatience), m.surveyFleet()
	fleet.best, fleet.secondWorst = 0, c.bad
	if m.failing(c, &catalog.Server{}, fleet) {
		t.Error("an overloaded server was suspected, as if its load were light")
	}
	m.now = m.now.Add(reliefTime)
	if !m.failing(c, &catalog.Server{}, fleet) {
		t.Error("a lossy server was kept for a load that it no longer has")
	}
}

// The server serves no more than the best one, but that one loses grants too.
func TestBusyServerIsLeftToTheBalancerForATimeWhileAllServersLoseGrants(t *testing.T) {
	m := &Member{now: clock.Instant(time.Hour)}
	for lasted, want := range map[time.Duration]bool{2 * sharedPatience: false, 3 * sharedPatience: true} {
		c := overloadedServer(m, lasted)
		c.bad = 0.9
		fleet := fleetHealth{best: 1.5 * degradedMargin, secondWorst: c.bad, bearableRate: 3 * harmlessRate}
		if got := m.failing(c, &catalog.Server{}, fleet); got != want {
			t.Errorf("after %v of overload, the server is suspected: %v", lasted, got)
		}
	}
}

func TestClaimsAgainstAnOverloadedPrimaryWaitOnlyForATime(t *testing.T) {
	m, s := &Member{now: clock.Instant(time.Hour)}, &catalog.Server{}
	for lasted, want := range map[time.Duration]bool{time.Second: true, reliefTime + time.Second: false} {
		m.contacts.byIncarnation = map[ids.Incarnation]*contact{s.Incarnation: overloadedServer(m, lasted)}
		if got := m.newlyOverloaded(s); got != want {
			t.Errorf("after %v of overload, claims are held back: %v", lasted, got)
		}
	}
}

// The server serves no more than a healthy one, so it is only beyond the allowance that its load counts as the cause.
func TestPatientMemberLeavesABusyServerAloneForATime(t *testing.T) {
	m := &Member{now: clock.Instant(time.Hour)}
	for lasted, want := range map[time.Duration]bool{2 * sharedPatience: false, sharedMemory: true} {
		fleet := fleetHealth{bearableRate: 3 * harmlessRate, patient: true}
		if got := m.failing(overloadedServer(m, lasted), &catalog.Server{}, fleet); got != want {
			t.Errorf("after %v of overload, the server is suspected: %v", lasted, got)
		}
	}
}

func TestClaimsAgainstABusyAndLossyPrimaryMustGoOnForASecond(t *testing.T) {
	m, s := &Member{now: clock.Instant(time.Hour)}, &catalog.Server{}
	c := overloadedServer(m, time.Minute)
	m.contacts.byIncarnation = map[ids.Incarnation]*contact{s.Incarnation: c}
	if !m.noteClaim(s) {
		t.Error("the first claim was believed")
	}
	m.now = m.now.Add(confirmClaim)
	if m.noteClaim(s) {
		t.Error("claims that have gone on are still held back")
	}
	c.bad, c.lastClaimed = 0, 0
	if m.noteClaim(s) {
		t.Error("a claim was held back though the primary loses no grants")
	}
}
