package lease

import (
	"maps"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// Grantor is one store member's side of every lease.
type Grantor struct {
	started clock.Instant                     // The member may have made grants until it started, and forgotten them.
	expiry  map[ids.Incarnation]clock.Instant // When the last of each incarnation's grants runs out.
	latest  clock.Instant                     // When the last of all those grants runs out.
}

// NewGrantor returns the grantor of a member that starts now.
func NewGrantor(now clock.Instant) *Grantor {
	return &Grantor{started: now, latest: now, expiry: map[ids.Incarnation]clock.Instant{}}
}

// Grant undertakes not to release s for GrantLength(length), and returns true. If s is not live, or asks for more than
// its cap, Grant does nothing and returns false. The caller must read now after the renewal has arrived.
func (g *Grantor) Grant(now clock.Instant, s *catalog.Server, length time.Duration) bool {
	if s == nil || s.State != catalog.Live || length <= 0 || length > s.Lease {
		return false
	}
	// A short grant must not replace a long one: the server keeps its long lease until it hears of the short one.
	g.expiry[s.Incarnation] = max(g.expiry[s.Incarnation], now.Add(GrantLength(length)))
	g.latest = max(g.latest, g.expiry[s.Incarnation])
	return true
}

// Since returns how long ago this member started, and how long ago the last grant that it has made since then ran out.
// The second is negative while that grant lasts.
func (g *Grantor) Since(now clock.Instant) (started, grantsEnded time.Duration) {
	return now.Sub(g.started), now.Sub(g.latest)
}

// ReleaseTime returns when this member may report that it has released s for good. A grant that the member has
// forgotten may have been as long as the cap.
func (g *Grantor) ReleaseTime(s *catalog.Server) clock.Instant {
	if s.State == catalog.Live {
		return clock.Never
	}
	return max(g.expiry[s.Incarnation], g.started.Add(GrantLength(s.Lease)))
}

// Sweep forgets the grants that have run out.
func (g *Grantor) Sweep(now clock.Instant) {
	maps.DeleteFunc(g.expiry, func(_ ids.Incarnation, expiry clock.Instant) bool { return now > expiry })
}
