package homes

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
)

const (
	// maxListed is how many strays with one home a server keeps. The others are listed when they next ask, if there is room.
	maxListed = 512
	// strayLife is how long after its last request a tenant is still worth a move.
	strayLife = 30 * time.Second
)

// strayList holds the busiest strays that have one home. Each home has a list, so that the strays of a zone with no room
// cannot hide the others.
type strayList struct {
	zone    uint16
	records []*record
	cutoff  float32 // The least rate in the list, if it was full when it was last trimmed.
}

func (t *Tracker) straysFrom(zone uint16) *strayList {
	for _, l := range t.strays {
		if l.zone == zone {
			return l
		}
	}
	t.strays = append(t.strays, &strayList{zone: zone})
	return t.strays[len(t.strays)-1]
}

func (l *strayList) add(r *record) {
	if r.rate() <= l.cutoff {
		return
	}
	l.records, r.listed = append(l.records, r), true
	if len(l.records) == 2*maxListed {
		l.trim()
	}
}

// trim puts the busiest first, and keeps maxListed.
func (l *strayList) trim() {
	slices.SortFunc(l.records, func(a, b *record) int {
		return cmp.Or(cmp.Compare(b.rate(), a.rate()), cmp.Compare(a.tenant, b.tenant))
	})
	l.cutoff = 0
	if len(l.records) < maxListed {
		return
	}
	for _, r := range l.records[maxListed:] {
		r.listed = false
	}
	l.records, l.cutoff = l.records[:maxListed], l.records[maxListed-1].rate()
}

// TakeStrays returns the busiest strays that the balancer may move, up to this server's share of msg.MaxStrays. It drops
// the tenants that are strays no longer. The server is self, and has this view.
func (t *Tracker) TakeStrays(now clock.Instant, view *view.View, self ids.Address) (strays []msg.Stray) {
	for _, l := range t.strays {
		l.trim()
		room := max(msg.MaxStrays/max(len(view.Servers), 1)/len(t.strays), 1)
		l.records = slices.DeleteFunc(l.records, func(r *record) bool {
			g := view.GroupOf(r.tenant)
			if g == nil || g.Primary != self {
				r.doubt() // If it comes back, the move may have been a mistake.
			}
			r.listed = t.hasHome(r) && r.zone == l.zone && r.asked.Within(strayLife, now) && Regroupable(g)
			if r.listed && room > 0 {
				strays = append(strays, msg.Stray{Tenant: r.tenant, Group: g.ID, Home: r.zone, PerMinute: uint32(60 * r.rate())})
				room--
			}
			return !r.listed
		})
		if len(l.records) < maxListed {
			l.cutoff = 0
		}
	}
	t.strays = slices.DeleteFunc(t.strays, func(l *strayList) bool { return len(l.records) == 0 })
	return strays
}

// Regroupable reports whether the balancer may move tenants into and out of a group. A split sets tenants apart for good.
func Regroupable(g *view.Group) bool { return !g.Pinned && g.SplitFrom == 0 }
