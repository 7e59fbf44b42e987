package grant

import (
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
)

// A value leaves a server only once a majority has granted a renewal that covers it: see msg.Renew.Taken. So the members that
// have stopped granting to a server can tell how far it got, and its successors need not start at its running ceilings.
//
// Those who tell must be a majority too, so that they include two that granted, of which one has not been restored from a
// snapshot. Each must also be sure that it has missed nothing: see knowsTaken. spec/taken.pml models these rules.

// takenRecord is what the renewals that a member has granted to one incarnation say about its values.
type takenRecord struct {
	all catalog.Taken

	// Of the last of them. Both are zero if it is no longer trusted. One that does not say what was taken vouches for nothing.
	fenced  ids.Position
	vouched ids.Nonce
}

// note must be called for each renewal that is granted, before the grant leaves.
func (t *takenRecord) note(renew *msg.Renew) {
	//plant:first-layout-taken after if !renew.AsksLanes { return }
	t.all.Merge(renew.Taken)
	t.fenced, t.vouched = renew.Fenced, renew.Vouched
}

func (t *takenRecord) distrust() { *t = takenRecord{all: t.all} }

// knowsTaken reports whether an incarnation's record can count toward its closing ceilings. The caller holds the lock.
func (g *Path) knowsTaken(h *holder) bool {
	stopped := h.server != nil && h.server.State != view.Live
	// A member that has restarted has forgotten its grants. A later renewal makes up for them only if it comes from the clone
	// that the others have gone on with, since any other has forgotten values too.
	//plant:taken-from-any drop term1.term1
	remembers := h.fromNew && h.vouchesFor(0) || h.vouchesFor(g.standing.Start)
	// Earlier members have left with what they granted. A renewal makes up for that once a round has been exclusive without them.
	present := !h.taken.fenced.Before(g.standing.MembersSince)
	//plant:taken-while-granting drop term1
	//plant:taken-before-joining term3 = ($ || h.taken.fenced.Term != 0)
	//plant:ungranted-took-nothing value = $ || stopped && h.link == 0
	return stopped && remembers && present
}

// vouchesFor reports whether the last renewal that was granted came from the incarnation itself, and named a start of this member.
func (h *holder) vouchesFor(start ids.Nonce) bool {
	secret := ids.Secret(h.taken.vouched ^ start)
	return h.server != nil && secret.Incarnation() == h.server.Incarnation
}

// Taken returns what some released incarnations have taken. It leaves out those of which this member cannot be sure.
func (g *Path) Taken(released []ids.Incarnation) map[ids.Incarnation]catalog.Taken {
	if len(released) == 0 {
		return nil
	}
	known := map[ids.Incarnation]catalog.Taken{}
	g.lock.Lock()
	defer g.lock.Unlock()
	for _, incarnation := range released {
		if h := g.holders[incarnation]; h != nil && g.knowsTaken(h) {
			known[incarnation] = h.taken.all
		}
	}
	return known
}

// DistrustRenewals makes the member unsure of what each server has taken, until that server renews again. The shell calls it
// once it refuses a further key, which may have sent any of the renewals so far.
func (g *Path) DistrustRenewals() {
	g.lock.Lock()
	defer g.lock.Unlock()
	for _, h := range g.holders {
		h.taken.distrust()
	}
}
