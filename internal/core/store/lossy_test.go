package store

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/placement"
)

func TestRepeatedRequestsOfAQuietServerDoNotExcuseItsBadLink(t *testing.T) {
	m := &Member{now: clock.Instant(time.Hour)}
	c := &contact{serverHealth: serverHealth{bad: 0.5, worseSince: m.now.Add(-2 * sharedPatience), lastBad: m.now}}
	c.load.arrived, c.load.Total.Rate = m.now, 2*placement.QuietRate
	fleet := m.surveyFleet()
	fleet.best, fleet.secondWorst = 0, c.bad
	if !m.failing(c, &catalog.Server{}, fleet) {
		t.Error("a lossy server was kept, as if its load could be the cause")
	}
}
