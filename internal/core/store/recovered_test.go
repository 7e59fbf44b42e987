package store

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
)

func TestRecoveryCountsFromTheLastBadRenewal(t *testing.T) {
	m, s := &Member{now: clock.Instant(time.Hour)}, &catalog.Server{Lease: lease.AdaptiveCap}
	health := serverHealth{ready: true, heard: m.now, lastBad: m.now.Add(-time.Second), worseAt: m.now.Add(-time.Millisecond)}
	m.contacts.byIncarnation = map[ids.Incarnation]*contact{s.Incarnation: {serverHealth: health}}
	if got := m.readyFor(s); got != time.Second {
		t.Errorf("a server whose renewals have been good for a second has been ready for %v", got)
	}
}
