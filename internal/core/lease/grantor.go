package lease

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// Grantor is one store member's side of every lease.
type Grantor struct {
	started clock.Instant                     // It may have granted anything before, and forgotten.
	granted map[ids.Incarnation]clock.Instant // When it last did.
	latest  clock.Instant                     // The latest of all these.
}

// NewGrantor returns the grantor of a member that starts now.
func NewGrantor(now clock.Instant) *Grantor {
	return &Grantor{started: now, latest: now, granted: map[ids.Incarnation]clock.Instant{}}
}

// Grant grants not to release s for a lease and its margin, if s is live.
// Read now after the renewal arrives.
func (g *Grantor) Grant(now clock.Instant, s *catalog.Server) bool {
	if s == nil || s.State != catalog.Live {
		return false
	}
	g.granted[s.Incarnation] = max(g.granted[s.Incarnation], now)
	g.latest = max(g.latest, now)
	return true
}

// SinceLastGrant is how long this member is sure to have granted nothing to anyone.
func (g *Grantor) SinceLastGrant(now clock.Instant) time.Duration { return now.Sub(g.latest) }

// ReleaseTime returns when this member may report that it has released s for good.
func (g *Grantor) ReleaseTime(s *catalog.Server) clock.Instant {
	if s.State == catalog.Live {
		return clock.Never
	}
	return max(g.granted[s.Incarnation], g.started).Add(GrantLength(s.Lease))
}

// Sweep drops the grants that have run out, whatever their length.
func (g *Grantor) Sweep(now clock.Instant) {
	for incarnation, at := range g.granted {
		if now.Sub(at) > GrantLength(Max) {
			delete(g.granted, incarnation)
		}
	}
}
