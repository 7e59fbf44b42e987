package detector

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/view"
)

func TestRecoveryCountsFromTheLastBadRenewal(t *testing.T) {
	j, s := New(0).At(clock.Instant(time.Hour), catalog.New()), &view.Server{Lease: lease.AdaptiveCap}
	health := &Server{Ready: true, Heard: j.now, lastBad: j.now.Add(-time.Second), worseAt: j.now.Add(-time.Millisecond)}
	j.byIncarnation = map[ids.Incarnation]*Server{s.Incarnation: health}
	if got := j.ReadyFor(s); got != time.Second {
		t.Errorf("a server whose renewals have been good for a second has been ready for %v", got)
	}
}
