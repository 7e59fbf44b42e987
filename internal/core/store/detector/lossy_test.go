package detector

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/placement"
	"github.com/ledgerline/tso/internal/core/view"
)

func TestRepeatedRequestsOfAQuietServerDoNotExcuseItsBadLink(t *testing.T) {
	j := New(0).At(clock.Instant(time.Hour), catalog.New())
	c := &Server{bad: 0.5, worseSince: j.now.Add(-2 * sharedPatience), lastBad: j.now}
	c.NoteRate(j.now, 2*placement.QuietRate)
	fleet := j.surveyFleet()
	fleet.best, fleet.secondWorst = 0, c.bad
	if !j.failing(c, &view.Server{}, fleet) {
		t.Error("a lossy server was kept, as if its load could be the cause")
	}
}
