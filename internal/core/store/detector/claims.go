package detector

import (
	"slices"

	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/view"
)

// HoldsBackClaims records that standbys claim a primary's groups, and reports whether to drop the claims for now. The primary may be
// falling silent at this member too: it is then dead or paused, so its groups move when its lease ends. Or it may only be
// overloaded. A standby repeats its claim if the silence lasts.
func (j Judge) HoldsBackClaims(primary *view.Server) bool {
	early := j.noteClaim(primary)
	return early || j.fallingSilent(primary) || j.newlyOverloaded(primary)
}

// noteClaim records a claim against a primary, and returns whether it is too early to believe. A busy server that loses
// some of its grants loses forwarded requests too, and now and then a few in a row. A real silence outlasts confirmClaim.
func (j Judge) noteClaim(s *view.Server) (early bool) {
	c := j.byIncarnation[s.Incarnation]
	if c == nil {
		return false
	}
	if !c.lastClaimed.Within(claimMemory, j.now) {
		c.firstClaimed = j.now
	}
	c.lastClaimed = j.now
	return c.firstClaimed.Within(confirmClaim, j.now) && c.bad > degradedMargin && c.repeatedRate(j.now) > harmlessRate
}

// fallingSilent reports whether a server has stopped renewing, but so recently that claims against it are premature.
func (j Judge) fallingSilent(s *view.Server) bool {
	c := j.byIncarnation[s.Incarnation]
	if c == nil || c.Round == 0 {
		return false
	}
	length := j.leaseBorne(c, s, j.patient)
	borne := lease.GrantLength(length)
	// A primary that fails under a long lease, soon after another failure or a restart, leaves no time for a successor that
	// its clients cannot reach. So claims are let through just before its dismissal, and their standbys get the groups.
	if c.Length == lease.TroubleCap && (c.Length < s.Lease || c.Registered.Within(lease.TroublePeriod, j.now)) {
		borne = length * 3 / 4
	}
	// No claim hastens the failover of a dead process, but the claims for a whole zone's groups can delay it.
	return !j.renewsOnTime(c, s) && (c.Awake().Within(borne, j.now) || j.hasHungUp(c, s))
}

// newlyOverloaded reports whether load may be why a server has lately begun to lose its grants. Its standbys then find it
// silent too. But a claim would count as its failure, and the other servers would have to do without it.
func (j Judge) newlyOverloaded(s *view.Server) bool {
	c := j.byIncarnation[s.Incarnation]
	if c == nil || !c.worseSince.Within(reliefTime, j.now) || c.bad <= sharedMargin || c.behind() > claimedBehindLimit {
		return false
	}
	return c.recentRate(j.now) > j.surveyFleet().bearableFor(c, j.now)
}

// holdsUpClaim reports whether a server cannot confirm the seal that a standby's claim waits for, be it the claim's own or an
// earlier transfer's: its view is stuck before the seal, or it completes no round of renewals. Its clients and that standby
// have been waiting for a second already, so it is not compared with the other servers first.
func (j Judge) holdsUpClaim(c *Server) bool {
	behind := c.behind() > claimedBehindLimit
	// Load may be a busy server's trouble, and under a short lease the usual comparison is quick enough.
	quietUnderLongLease := c.Length > lease.AdaptiveCap && c.recentRate(j.now) <= harmlessRate
	unready := quietUnderLongLease && !c.Ready && c.Heard.Sub(c.readinessSince) > claimedBehindLimit
	return (behind || unready) && slices.ContainsFunc(j.catalog.Transfers, func(t *catalog.Transfer) bool {
		claim, g := t.Kind == catalog.Handover && t.Automatic && t.Force, j.catalog.Groups[t.Source]
		if !claim || g == nil || g.Primary != c.Address {
			return false
		}
		return behind && g.Seal.Revision > c.View.Revision || unready && g.Seal.Revision > c.Confirmed
	})
}

// NoteClaimant takes in a proposal that has been applied.
func (j Judge) NoteClaimant(p *catalog.Proposal) {
	if c := j.byIncarnation[p.Incarnation]; c != nil && c.onTrial && len(p.Claim) > 0 {
		c.claimedOnTrial = j.now
	}
}
