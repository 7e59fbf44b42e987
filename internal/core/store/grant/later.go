package grant

import (
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
)

// A member that cannot save applies nothing, so its catalog lacks the servers that register later. It grants to them all the same,
// or it would count as dead for them.
//
// A server asks for rounds only while its view has it registered, and not yet dismissed. If that view is later than a catalog which
// lacks the server, then so is the registration. The member cannot have released the server, since it does that only for an entry
// that it has applied, and a proven member has applied all that it ever did. So it acts just as if it had applied the
// registration, and had then fallen behind. spec/later.pml models this.

// Later says which of the servers that its catalog lacks a member may grant to. The zero value allows none.
type Later struct {
	// UpTo is the last entry of the member's era that it knows to exist. A view from beyond is of a history that the store has lost.
	UpTo    ids.Position
	Members ids.Position  // The entry that made the latest membership. A server with another may be a second store's.
	Lease   time.Duration // The cap that this member would give a server which registered.
}

// isLater reports whether a view is of the catalog's era, and beyond what the member has applied.
func (g *Path) isLater(view ids.Position) bool {
	applied := g.standing.Applied
	return ids.EraOf(view.Term) == ids.EraOf(applied.Term) && applied.Before(view)
}

// presumeIfLater makes up the record of a server that has registered after the last entry that the member has applied.
func (g *Path) presumeIfLater(h *holder, renew *msg.Renew) {
	later := &g.standing.Later
	if h.server != nil || renew.Round == 0 || renew.Members != later.Members {
		return
	}
	if !g.isLater(renew.View) || later.UpTo.Before(renew.View) {
		return
	}
	h.server = &view.Server{Address: h.address, Incarnation: renew.Incarnation, State: view.Live, Lease: later.Lease}
	h.fromNew = true // The registration follows the entry that proved this start.
	g.presumed[renew.Incarnation] = renew.View
}

// dropPresumed forgets the presumed servers whose views the catalog has reached, without having them. They are dismissed, or a
// restart has lost their registrations.
func (g *Path) dropPresumed() {
	for incarnation, view := range g.presumed {
		if !g.isLater(view) {
			g.dropHolder(incarnation)
		}
	}
}
