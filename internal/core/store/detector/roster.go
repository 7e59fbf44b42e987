package detector

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/view"
)

// renewingWindow is how long after its last renewal a server still counts as renewing, however short its lease.
const renewingWindow = 2 * time.Second

// ServersHeard counts the live servers whose renewals reach this member.
func (j Judge) ServersHeard() (n int) {
	for _, c := range j.all {
		if s := j.Record(c); s != nil && s.State == view.Live && c.Round != 0 && j.renewsOnTime(c, s) {
			n++
		}
	}
	return n
}

// ServersToCover returns how many servers another member must hear, to show that it hears all to which this one grants. The other
// counts those that have registered since this member's disk filled, so this member must count them too.
func (j Judge) ServersToCover() int {
	heard, grants := map[ids.Address]bool{}, false
	for _, c := range j.all {
		s := j.Record(c)
		renewing := c.Round != 0 && (c.Heard.Within(renewingWindow, j.now) || j.renewsOnTime(c, s))
		known := renewing && s != nil && s.State == view.Live
		if known || j.renewsUnknownTo(j.catalog, c) {
			heard[c.Address], grants = true, grants || known
		}
	}
	if !grants {
		return 0
	}
	return len(heard)
}

// HearsServerMissingFrom reports whether a server renews that has registered since a catalog's last change.
func (j Judge) HearsServerMissingFrom(known *catalog.Catalog) bool {
	return slices.ContainsFunc(j.all, func(c *Server) bool { return j.renewsUnknownTo(known, c) })
}

// renewsUnknownTo reports whether a server renews, and has seen a registration of its own that a catalog lacks.
func (j Judge) renewsUnknownTo(known *catalog.Catalog, c *Server) bool {
	renewing := c.Round != 0 && c.Heard.Within(renewingWindow, j.now)
	return renewing && known.Changed.Before(c.View) && known.Incarnation(c.Address, c.Incarnation) == nil
}

// FailoverPending reports whether a primary has fallen silent, within the time in which its tenants must be served. A round's
// entries and deltas would then go ahead of the failover's, and a short-handed store has no time for both.
func (j Judge) FailoverPending() bool {
	return slices.ContainsFunc(j.all, func(c *Server) bool {
		silent := !c.Awake().Within(lease.Timeout(lease.TroubleCap), j.now) && c.Heard.Within(lease.TroublePeriod, j.now)
		s := j.Record(c)
		return silent && s != nil && s.State != view.Dismissed && j.catalog.Leads(s.Address) > 0
	})
}

// SeveralAreReturning reports whether two or more dismissed servers, whose groups are vacant, are running and hear the store.
// They will register as soon as their messages get through.
func (j Judge) SeveralAreReturning() bool {
	returning := map[ids.Address]bool{}
	for _, c := range j.all {
		s := j.catalog.Servers[c.Address]
		absent := s != nil && s.State == view.Dismissed && j.catalog.Leads(c.Address) > 0
		if absent && !c.isolated && j.renewsOnTime(c, nil) {
			returning[c.Address] = true
		}
	}
	return len(returning) > 1
}

// IsReady reports whether an incarnation renews on time, and says that it can serve.
func (j Judge) IsReady(incarnation ids.Incarnation) bool {
	c := j.byIncarnation[incarnation]
	return c != nil && c.Ready && j.renewsOnTime(c, j.Record(c))
}

// Idle reports whether every server has chosen the longest lease, serves nothing and lacks no delta.
func (j Judge) Idle() bool {
	return !slices.ContainsFunc(j.all, func(c *Server) bool {
		return c.Length < lease.AdaptiveCap || c.CurrentRate(j.now) > 0 || c.View.Before(j.catalog.Changed)
	})
}
