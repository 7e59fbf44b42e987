package lease

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// Grantor is one store member's side of every lease.
type Grantor struct {
	started clock.Instant                     // The member may have made grants until it started, and forgotten them.
	granted map[ids.Incarnation]clock.Instant // When each incarnation was last given a grant.
	latest  clock.Instant                     // The latest of started and all the times in granted.
}

// NewGrantor returns the grantor of a member that starts now.
func NewGrantor(now clock.Instant) *Grantor {
	return &Grantor{started: now, latest: now, granted: map[ids.Incarnation]clock.Instant{}}
}

// Grant undertakes not to release s for GrantLength, and returns true. If s is not live, Grant does nothing and
// returns false. The caller must read now after the renewal has arrived.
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

// Sweep forgets the grants that would have run out even under the longest lease.
func (g *Grantor) Sweep(now clock.Instant) {
	for incarnation, at := range g.granted {
		if now.Sub(at) > GrantLength(Max) {
			delete(g.granted, incarnation)
		}
	}
}
