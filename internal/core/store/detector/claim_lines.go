package detector

import (
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/view"
)

// A partition can leave several servers that each have clients waiting for one group, and cannot forward to one another. The
// group must then visit them all. The catalog takes the first claim of an epoch, which would always be from the servers
// that are nearest to the store. So the leader keeps a line of claimants for each group, and lets a claim into the log only
// when it is that claimant's turn.
//
// The lines are only in the leader's memory. Claims are repeated, so a new leader soon has lines of its own.

const (
	// claimGap is the silence after which a claimant holds up nobody. It allows for a few lost claims.
	claimGap = 400 * time.Millisecond
	// turnLimit is the longest that others wait for a slow claimant to take one step: to hear of the group's present epoch, or
	// to serve once it has the group. The claimant's distance from the store is added.
	turnLimit = 2 * behindLimit
	// maxClaimants bounds a line. A server that finds it full waits for a place.
	maxClaimants = 64
)

// ClaimLines are a leader's lines of claimants, by group. The zero value is empty.
type ClaimLines struct{ byGroup map[ids.GroupID]*claimLine }

// claimLine is the servers that have lately claimed one group.
type claimLine struct {
	epoch   ids.Epoch
	waiting []claimant    // In the order of their first claims.
	won     clock.Instant // When a claimant was found to be that epoch's primary. Zero if none is.
}

type claimant struct {
	address ids.Address
	claimed clock.Instant // When its latest claim came.
	epoch   ids.Epoch     // The latest that it has named.
	keptUp  clock.Instant // When it last named the group's present epoch, or a later one than before.

	distance time.Duration // Its server's, at its latest claim.
}

// ClaimsInTurn puts a server in line for the groups that it claims, and returns the claims that need not wait. Distance is as in Suspects.
func (j Judge) ClaimsInTurn(lines *ClaimLines, p *catalog.Proposal, distance time.Duration) (inTurn []catalog.Claim) {
	s := j.catalog.Incarnation(p.Server, p.Incarnation)
	if s == nil || s.State != view.Live {
		return nil
	}
	if lines.byGroup == nil {
		lines.byGroup = map[ids.GroupID]*claimLine{}
	}
	stillClaims := func(c claimant) bool { return c.stillClaims(j.now, distance) }
	for _, claim := range p.Claim {
		g := j.catalog.Groups[claim.Group]
		if g == nil || g.Primary == p.Server || claim.Epoch > g.Epoch {
			continue
		}
		line := lines.byGroup[g.ID]
		if line == nil {
			line = &claimLine{epoch: g.Epoch}
			lines.byGroup[g.ID] = line
		}
		line.follow(j.now, g)
		ahead := line.join(j.now, p.Server, claim.Epoch)
		if at := len(ahead); at < len(line.waiting) {
			line.waiting[at].distance = j.distanceOf(p.Server)
		}
		if !slices.ContainsFunc(ahead, stillClaims) && !j.winnerHasYetToServe(line, g) {
			inTurn = append(inTurn, claim)
		}
	}
	return inTurn
}

// follow takes a group's new primary out of the line.
func (l *claimLine) follow(now clock.Instant, g *view.Group) {
	if l.epoch == g.Epoch {
		return
	}
	l.epoch, l.won = g.Epoch, 0
	if at := l.placeOf(g.Primary); at >= 0 {
		if l.waiting[at].claimed.Within(turnLimit, now) {
			l.won = now
		}
		l.waiting = slices.Delete(l.waiting, at, at+1)
	}
}

func (l *claimLine) placeOf(address ids.Address) int {
	return slices.IndexFunc(l.waiting, func(c claimant) bool { return c.address == address })
}

// join records a claim for an epoch, and returns the claimants that stand before its server.
func (l *claimLine) join(now clock.Instant, address ids.Address, epoch ids.Epoch) (ahead []claimant) {
	at := l.placeOf(address)
	if at < 0 {
		at = len(l.waiting)
		if at == maxClaimants {
			return l.waiting
		}
		l.waiting = append(l.waiting, claimant{address: address})
	}
	c := &l.waiting[at]
	c.claimed = now
	if epoch == l.epoch || epoch > c.epoch {
		c.epoch, c.keptUp = epoch, now
	}
	return l.waiting[:at]
}

// stillClaims reports whether a claimant is worth waiting for. One whose view is stuck names an old epoch for ever, in vain.
// A claimant pauses to give each new primary a chance. A far one is waited for longer, since a turn that it misses costs seconds.
func (c claimant) stillClaims(now clock.Instant, storeDistance time.Duration) bool {
	return c.claimed.Within(claimGap+storeDistance+min(2*c.distance, behindLimit), now) && c.keptUp.Within(turnLimit+c.distance, now)
}

// winnerHasYetToServe reports whether a claimant has just got a group, and has not completed a round of renewals since. Until
// then it can answer nobody, so the next claim would waste its turn.
func (j Judge) winnerHasYetToServe(line *claimLine, g *view.Group) bool {
	if !line.won.Within(turnLimit+j.distanceOf(g.Primary), j.now) || !j.Hears(g.Primary) {
		return false
	}
	return j.byIncarnation[j.catalog.Servers[g.Primary].Incarnation].Confirmed < g.Promoted
}

// Groups returns the groups that have been claimed in about the last claimMemory.
func (lines *ClaimLines) Groups() map[ids.GroupID]bool {
	claimed := map[ids.GroupID]bool{}
	for id := range lines.byGroup {
		claimed[id] = true
	}
	return claimed
}

// Sweep forgets the claimants that have stopped. Until then one keeps its place, since its client may only have paused.
func (lines *ClaimLines) Sweep(now clock.Instant) {
	maps.DeleteFunc(lines.byGroup, func(_ ids.GroupID, line *claimLine) bool {
		line.waiting = slices.DeleteFunc(line.waiting, func(c claimant) bool { return !c.claimed.Within(claimMemory, now) })
		return len(line.waiting) == 0
	})
}
