package detector

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/view"
)

// overloadedServer has lost half its grants for some time. It served a high rate until its latest report.
func overloadedServer(j Judge, lasted time.Duration) *Server {
	c := &Server{bad: 0.5, worseSince: j.now.Add(-lasted), lastBad: j.now}
	c.NoteRate(j.now.Add(-2*time.Second), 3*harmlessRate)
	c.NoteRate(j.now.Add(-time.Second), 3*harmlessRate)
	c.NoteRate(j.now, harmlessRate/2)
	return c
}

func TestServerWhoseRateHasCollapsedUnderLoadIsSparedForATime(t *testing.T) {
	j := New(0).At(clock.Instant(time.Hour), catalog.New())
	c, fleet := overloadedServer(j, 2*sharedPatience), j.surveyFleet()
	fleet.best, fleet.secondWorst = 0, c.bad
	if j.failing(c, &view.Server{}, fleet) {
		t.Error("an overloaded server was suspected, as if its load were light")
	}
	j.now = j.now.Add(reliefTime)
	if !j.failing(c, &view.Server{}, fleet) {
		t.Error("a lossy server was kept for a load that it no longer has")
	}
}

// The server serves no more than the best one, but that one loses grants too.
func TestBusyServerIsLeftToTheBalancerForATimeWhileAllServersLoseGrants(t *testing.T) {
	j := New(0).At(clock.Instant(time.Hour), catalog.New())
	for lasted, want := range map[time.Duration]bool{2 * sharedPatience: false, 3 * sharedPatience: true} {
		c := overloadedServer(j, lasted)
		c.bad = 0.9
		fleet := fleetHealth{best: 1.5 * degradedMargin, secondWorst: c.bad, bearableRate: 3 * harmlessRate}
		if got := j.failing(c, &view.Server{}, fleet); got != want {
			t.Errorf("after %v of overload, the server is suspected: %v", lasted, got)
		}
	}
}

func TestClaimsAgainstAnOverloadedPrimaryWaitOnlyForATime(t *testing.T) {
	j, s := New(0).At(clock.Instant(time.Hour), catalog.New()), &view.Server{}
	for lasted, want := range map[time.Duration]bool{time.Second: true, reliefTime + time.Second: false} {
		j.byIncarnation = map[ids.Incarnation]*Server{s.Incarnation: overloadedServer(j, lasted)}
		if got := j.newlyOverloaded(s); got != want {
			t.Errorf("after %v of overload, claims are held back: %v", lasted, got)
		}
	}
}

// The server serves no more than a healthy one, so it is only beyond the allowance that its load counts as the cause.
func TestPatientMemberLeavesABusyServerAloneForATime(t *testing.T) {
	j := New(0).At(clock.Instant(time.Hour), catalog.New())
	for lasted, want := range map[time.Duration]bool{2 * sharedPatience: false, sharedMemory: true} {
		fleet := fleetHealth{bearableRate: 3 * harmlessRate, patient: true}
		if got := j.failing(overloadedServer(j, lasted), &view.Server{}, fleet); got != want {
			t.Errorf("after %v of overload, the server is suspected: %v", lasted, got)
		}
	}
}

func TestClaimsAgainstABusyAndLossyPrimaryMustGoOnForASecond(t *testing.T) {
	j, s := New(0).At(clock.Instant(time.Hour), catalog.New()), &view.Server{}
	c := overloadedServer(j, time.Minute)
	j.byIncarnation = map[ids.Incarnation]*Server{s.Incarnation: c}
	if !j.noteClaim(s) {
		t.Error("the first claim was believed")
	}
	j.now = j.now.Add(confirmClaim)
	if j.noteClaim(s) {
		t.Error("claims that have gone on are still held back")
	}
	c.bad, c.lastClaimed = 0, 0
	if j.noteClaim(s) {
		t.Error("a claim was held back though the primary loses no grants")
	}
}
