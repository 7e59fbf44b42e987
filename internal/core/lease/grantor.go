package lease

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// Grantor is one store member's side of every lease.
type Grantor struct {
	started  clock.Instant                     // It may have promised anything before, and forgotten.
	promised map[ids.Incarnation]clock.Instant // When it last did.
	latest   clock.Instant                     // The latest of all these.
}

// NewGrantor returns the grantor of a member that starts now.
func NewGrantor(now clock.Instant) *Grantor {
	return &Grantor{started: now, latest: now, promised: map[ids.Incarnation]clock.Instant{}}
}

// Promise promises not to release s for a lease and its margin, if s is live.
// Read now after the renewal arrives.
func (g *Grantor) Promise(now clock.Instant, s *catalog.Server) bool {
	if s == nil || s.State != catalog.Live {
		return false
	}
	g.promised[s.Incarnation] = max(g.promised[s.Incarnation], now)
	g.latest = max(g.latest, now)
	return true
}

// Unpromised is how long this member is sure to have promised nothing to anyone.
func (g *Grantor) Unpromised(now clock.Instant) time.Duration { return now.Sub(g.latest) }

// Release returns when this member may report that it has released s for good.
func (g *Grantor) Release(s *catalog.Server) clock.Instant {
	if s.State == catalog.Live {
		return clock.Never
	}
	return max(g.promised[s.Incarnation], g.started).Add(Outlast(s.Lease))
}

// Sweep drops the promises that have run out, whatever their length.
func (g *Grantor) Sweep(now clock.Instant) {
	for incarnation, at := range g.promised {
		if now.Sub(at) > Outlast(Max) {
			delete(g.promised, incarnation)
		}
	}
}
