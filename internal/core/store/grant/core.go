package grant

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/view"
)

// This file is the core's side of the path.

// Release stops the grants to a server that is Dismissing. The member may then report that it has released it.
func (g *Path) Release(s *view.Server) {
	g.lock.Lock()
	defer g.lock.Unlock()
	g.setServer(s)
}

// SinceGrants copies the member's standing, and returns how long ago it started, and last granted. It may have granted until it
// started. If the member is not serving, it will grant nothing afterwards, until it serves again.
func (g *Path) SinceGrants(current Standing) (started, grantsEnded time.Duration) {
	g.lock.Lock()
	defer g.lock.Unlock()
	//plant:late-era drop
	g.standing = current
	return current.At.Sub(g.started), current.At.Sub(g.granted)
}

// UpdateServers copies the member's standing, and the servers that an entry has changed. It must do both at once: the
// entry that opens an era lets the member grant again, but also dismisses every server.
func (g *Path) UpdateServers(current Standing, changed []view.Server) {
	g.lock.Lock()
	defer g.lock.Unlock()
	g.standing = current
	for i := range changed {
		registers := g.isNew(&changed[i])
		//plant:early-release instead if changed[i].State != view.Dismissing { $ }
		g.setServer(&changed[i])
		if registers && current.Serving { // The entry follows the one that proved this start.
			g.holders[changed[i].Incarnation].fromNew = true
		}
	}
	g.dropPresumed()
}

// isNew reports whether a server is live, and the member has had no record of it. The caller holds the lock.
func (g *Path) isNew(s *view.Server) bool {
	known := g.holders[s.Incarnation]
	return s.State == view.Live && (known == nil || known.server == nil)
}

// ReplaceServers is like UpdateServers, for a new catalog, which may lack servers that the old one had.
func (g *Path) ReplaceServers(current Standing, all []*view.Server) {
	g.lock.Lock()
	defer g.lock.Unlock()
	g.replaceServers(current, all)
}

// CatchUpServers is ReplaceServers for a later catalog of the history in which the member was proven, and is serving. A server that
// the earlier one lacked has registered since the entry that proved this start, just as if the member had applied every entry.
// spec/registrations.pml models this.
func (g *Path) CatchUpServers(current Standing, all []*view.Server) {
	g.lock.Lock()
	defer g.lock.Unlock()
	registered := slices.DeleteFunc(slices.Clone(all), func(s *view.Server) bool { return !g.isNew(s) })
	g.replaceServers(current, all)
	for _, s := range registered {
		g.holders[s.Incarnation].fromNew = true
	}
}

func (g *Path) replaceServers(current Standing, all []*view.Server) {
	g.standing = current
	for _, h := range g.holders {
		//plant:kept-servers drop
		h.server = nil
	}
	for _, s := range all {
		g.setServer(s)
	}
	g.dropPresumed()
}

// setServer copies a server's record. The caller holds the lock.
func (g *Path) setServer(s *view.Server) {
	h := g.holders[s.Incarnation]
	if h == nil && s.State == view.Dismissed {
		return
	}
	if h == nil || h.address != s.Address {
		h = g.addHolder(s.Address, s.Incarnation)
	}
	if h.server == nil {
		h.server = new(view.Server)
	}
	*h.server = *s
	delete(g.presumed, s.Incarnation)
}

// addHolder makes an incarnation's record, in place of any that it had. The caller holds the lock.
func (g *Path) addHolder(address ids.Address, incarnation ids.Incarnation) *holder {
	g.dropHolder(incarnation)
	g.holders[incarnation] = &holder{address: address}
	g.holdersAt[address]++
	return g.holders[incarnation]
}

func (g *Path) dropHolder(incarnation ids.Incarnation) {
	h := g.holders[incarnation]
	if h == nil {
		return
	}
	delete(g.holders, incarnation)
	delete(g.presumed, incarnation)
	g.holdersAt[h.address]--
	if g.holdersAt[h.address] == 0 {
		delete(g.holdersAt, h.address)
	}
}

// SwapInbox replaces the inbox with an empty one, and returns the old inbox.
func (g *Path) SwapInbox(empty []Renewal) (taken []Renewal) {
	g.lock.Lock()
	defer g.lock.Unlock()
	taken, g.inbox = g.inbox, empty
	return taken
}

// SetTransit records the time to allow for the deltas that a server lacks, which its grants then tell it.
func (g *Path) SetTransit(incarnation ids.Incarnation, transit time.Duration) {
	g.lock.Lock()
	defer g.lock.Unlock()
	if h := g.holders[incarnation]; h != nil {
		h.transit = transit
	}
}

// SetBlanket records a ceiling that an applied entry has given all the groups of some servers, which their grants then tell them.
func (g *Path) SetBlanket(incarnations []ids.Incarnation, at ids.Position, blanket stamp.Timestamp, unasked bool) {
	g.lock.Lock()
	defer g.lock.Unlock()
	for _, incarnation := range incarnations {
		if h := g.holders[incarnation]; h != nil {
			h.blanket, h.blanketAt, h.unasked = blanket, at, unasked
		}
	}
}

// Forget drops an incarnation that is dismissed, or never registered. The core takes a presumed one for that too, but its link must last.
func (g *Path) Forget(incarnation ids.Incarnation) {
	g.lock.Lock()
	defer g.lock.Unlock()
	if _, presumed := g.presumed[incarnation]; !presumed {
		g.dropHolder(incarnation)
	}
}
