// Package reconfig decides the next step of a change of the store's members, or says what that waits for.
//
// The leader changes the store's members one at a time, in these log entries:
//
//	to add      the newcomer becomes Joining: it joins as any starting member does, and servers begin to renew with it;
//	            once it has caught up, it becomes a member
//	to remove   the member becomes Leaving: it counts no longer, but follows the log until it has saved that
//	to replace  the newcomer catches up. It is added first if the old member is healthy and there is a seat for both, and
//	            otherwise second, so that the store never depends on the newcomer when it need not
//	after each  members are struck off Unsaved as they report that their disks hold the change
//
// Majorities of two memberships are sure to share two members only if the memberships are one change apart. Raft needs no
// more than that, but leases are not in the log, and a disk may come back from the past. So the next change waits
// until nothing can still act on the membership before the last:
//
//   - No lease. A member grants no round that a server began from an earlier membership (see package grant). So once a
//     majority has applied a change, leases from the old members can only run out. spec/members.pml models this.
//   - No disk. Every member, and one just removed, must have saved the change, unless the operator has declared its
//     disk destroyed. Otherwise that disk and old copies of others could restart a second store beside the real
//     one. spec/disks.pml models this, together with the rules in package restart.
package reconfig

import (
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/quorum"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/view"
)

// Spread is how far a leader has seen the last change spread. A new leader starts with the zero value.
type Spread struct {
	since   ids.Position  // The membership that applied is about.
	applied clock.Instant // When this leader first saw that a majority had applied that membership, or zero.

	keys     ids.Revision  // Of the revoked keys.
	keysSeen clock.Instant // When this leader first saw that revision.
}

// NoteRevokedKeys takes in the revision of the catalog's list.
func (s *Spread) NoteRevokedKeys(now clock.Instant, revision ids.Revision) {
	if s.keys != revision {
		s.keys, s.keysSeen = revision, now
	}
}

// Follow takes in the members' heartbeats. It returns the membership to propose if more of them have saved the change, or nil.
func (s *Spread) Follow(now clock.Instant, current view.Membership, members *peers.Table) *view.Membership {
	if s.since != current.Since {
		s.since, s.applied = current.Since, 0
	}
	hasApplied := func(p *peers.Peer) bool { return p.Heartbeat.Membership.Applied == current.Since }
	if s.applied == 0 && members.Count(hasApplied) >= members.Majority() {
		s.applied = now
	}
	hasSaved := func(address ids.Address) bool {
		return members.ReachableAt(address) && members.At(address).Heartbeat.Membership.Saved == current.Since
	}
	if !slices.ContainsFunc(current.Unsaved, hasSaved) {
		return nil
	}
	return new(withoutUnsaved(current, hasSaved))
}

// Leader is what a leader knows at one moment. Its catalog must have the latest membership, and no other may be on its way.
type Leader struct {
	Now     clock.Instant
	Catalog *catalog.Catalog
	Peers   *peers.Table
	Spread  Spread

	Hears        func(ids.Address) bool // Whether a process sends heartbeats, though it may be no peer yet.
	ServersHeard int                    // How many live servers renew with the leader.
	LongestLease time.Duration
	Revoking     bool // A revocation is on its way through the log.
}

// Step is what a leader should do next about an operation.
type Step struct {
	Propose  *view.Membership // Nil if the operation must wait.
	WaitsFor string           // Why it must.
	HandOver bool             // It is the leader that is to be removed, so another member must lead first.
}

const handingOver = "the leader is handing over to another member"

// Toward returns the next step of an AddMember or a RemoveMember.
func (l *Leader) Toward(op catalog.Operation) Step {
	current, latest := l.Catalog.Membership, l.Catalog.Membership.Replacing
	if op.Replacement != "" && waitsForAnother(op, &current) {
		return Step{WaitsFor: fmt.Sprintf("the replacement of %s by %s is half done. Repeat that one to see what it waits for", latest.Old, latest.New)}
	}
	current.Replacing.CalledOff = latest.CalledOff || callsOff(op, &current)
	step := l.stepFrom(current, op)
	switch {
	case step.Propose == nil && current.Replacing != latest: // Otherwise the leader might finish it while op waits.
		return Step{Propose: &current}
	case step.Propose != nil && op.Replacement != "":
		step.Propose.Replacing = recordOf(op, &current)
	case step.Propose != nil && takesItsPlace(&current, step.Propose):
		step.Propose.Replacing.CalledOff = true
	}
	return step
}

func (l *Leader) stepFrom(current view.Membership, op catalog.Operation) Step {
	waitsFor := ""
	next := withoutUnsaved(current, func(address ids.Address) bool {
		return slices.Contains(op.Members, address) && !l.Peers.HealthyVoter(address)
	})
	switch {
	case op.Kind == catalog.AddMember && current.Has(op.Server): // Only the destroyed disks are left to strike off.
	case op.Kind == catalog.AddMember:
		next, waitsFor = l.stepToAdd(next, op.Server)
	case current.Has(op.Server) && op.Replacement != "" && !current.Has(op.Replacement):
		next, waitsFor = l.stepToReplace(next, op)
	case current.Has(op.Server):
		next, waitsFor = l.stepToRemove(next, op)
	case current.Joining == op.Server:
		next.Joining = ""
	case next.Leaving == op.Server:
		waitsFor = "it has not saved its removal yet. If it is down or failing, bring it back, or destroy its disk and name it with --destroyed"
	}
	if waitsFor != "" {
		return Step{WaitsFor: waitsFor, HandOver: waitsFor == handingOver}
	}
	return Step{Propose: &next}
}

func (l *Leader) stepToAdd(next view.Membership, newcomer ids.Address) (_ view.Membership, waitsFor string) {
	if next.Joining != newcomer && next.Leaving != newcomer {
		if l.Peers.ReachableAt(next.Joining) { // Two commands that took the place from each other would never finish.
			return next, fmt.Sprintf("%s is being added. Finish that first, or call it off with `tso member remove`", next.Joining)
		}
		if !l.Hears(newcomer) {
			return next, fmt.Sprintf("the leader hears nothing from %s. Start `tso store` there, on an empty directory, with --peers naming the members and itself", newcomer)
		}
		next.Joining = newcomer
		return next, ""
	}
	if why := l.unsettled(next); why != "" {
		return next, why
	}
	if why := l.unfit(l.Peers.At(newcomer)); why != "" {
		return next, fmt.Sprintf("%s cannot count as a member yet: %s", newcomer, why)
	}
	next.Members, next.Joining = slices.Sorted(slices.Values(append(slices.Clone(next.Members), newcomer))), ""
	next.Unsaved = next.Members
	return next, l.lacksMajority(next)
}

func (l *Leader) stepToRemove(next view.Membership, op catalog.Operation) (_ view.Membership, waitsFor string) {
	if why := l.unsettled(next); why != "" {
		return next, why
	}
	next.Unsaved, next.Leaving = next.Members, op.Server
	next.Members = slices.DeleteFunc(slices.Clone(next.Members), func(a ids.Address) bool { return a == op.Server })
	//plant:unsaved-removal before next.Unsaved = next.Members
	if why := l.lacksMajority(next); why != "" {
		return next, why
	}
	if why := l.lacksDisks(next); why != "" {
		return next, why
	}
	if op.Server == l.Peers.Self.Address {
		return next, handingOver
	}
	return next, ""
}

// stepToReplace takes a removal's next step while the member's replacement does not count yet.
func (l *Leader) stepToReplace(next view.Membership, op catalog.Operation) (_ view.Membership, waitsFor string) {
	addsFirst := l.Peers.Quorum().HasVacantSeat() || len(next.Members) < view.MaxMembers && l.Peers.HealthyVoter(op.Server)
	if addsFirst || next.Joining != op.Replacement {
		return l.stepToAdd(next, op.Replacement)
	}
	if why := l.unfit(l.Peers.At(op.Replacement)); why != "" {
		return next, fmt.Sprintf("%s cannot take its place yet: %s", op.Replacement, why)
	}
	// The addition waits until every member has saved the removal, and until then the store has one healthy member fewer.
	down := slices.DeleteFunc(slices.Clone(next.Members), func(a ids.Address) bool { return l.maySave(a) || slices.Contains(op.Members, a) })
	if len(down) > 0 && l.Peers.HealthyVoter(op.Server) {
		return next, fmt.Sprintf("%v are down or cannot save, so it could not be finished. First bring them back or replace them, or destroy their disks and name them with --destroyed", down)
	}
	return l.stepToRemove(next, op)
}

// maySave reports whether a member is in reach, and its disk is not known to have failed.
func (l *Leader) maySave(address ids.Address) bool {
	p := l.Peers.At(address)
	return l.Peers.ReachableAt(address) && !p.Heartbeat.DiskInDoubt && !p.Heartbeat.SkipsSaves
}

// unsettled says why the last change does not allow another yet, or returns "".
func (l *Leader) unsettled(current view.Membership) string {
	switch {
	//plant:change-half-saved term2 = 1
	case len(current.Unsaved) > 0:
		return fmt.Sprintf("%v have yet to save the last change. Bring back any that is down, or destroy its disk and name it with --destroyed", current.Unsaved)
	case l.Spread.since != current.Since || l.Spread.applied == 0:
		return "a majority has yet to apply the last change"
	//plant:change-skips-leases arg1 = 0 * $
	case l.Spread.applied.Within(lease.GrantLength(l.LongestLease), l.Now):
		return "leases from before the last change may not have run out"
	}
	return ""
}

// unfit says why a newcomer cannot count as a member yet, or returns "".
func (l *Leader) unfit(p *peers.Peer) string {
	switch heartbeat := &p.Heartbeat; {
	case !l.Peers.Reachable(p):
		return "it and the leader do not hear each other"
	case !heartbeat.Proven || !heartbeat.CanCommit || heartbeat.Committed.Before(l.Catalog.Membership.Updated):
		return "it is catching up with the log. If this lasts, its own log says why"
	case heartbeat.Build.Newest < l.Catalog.Version:
		return fmt.Sprintf("it runs %s, which cannot run cluster version %d", heartbeat.Build.Name, l.Catalog.Version)
	case !l.Peers.Healthy(p):
		return "its disk is slow, or it has not had steady links with a majority for a second"
	case heartbeat.ServersHeard < l.ServersHeard:
		return fmt.Sprintf("only %d servers reach it, and %d reach the leader", heartbeat.ServersHeard, l.ServersHeard)
	}
	return ""
}

// lacksMajority says why the store would stop under a membership, or returns "".
func (l *Leader) lacksMajority(next view.Membership) string {
	// A member whose key is revoked counts as healthy until its last heartbeat is old, and others may pass on a few more.
	if l.Revoking || l.Spread.keys != l.Catalog.RevokedKeys.Revision || l.Spread.keysSeen.Within(peers.LateLimit, l.Now) {
		return "a key has only just been revoked, and a member may depend on it"
	}
	failing := slices.DeleteFunc(slices.Clone(next.Members), l.Peers.HealthyVoter)
	if quorum.Among(next.Members, l.Peers.HealthyVoter) {
		return ""
	}
	return fmt.Sprintf("it would leave the store without a healthy majority, since %v are down or failing", failing)
}

// lacksDisks says why the members that stay could not save a removal by themselves, or returns "". Such an entry would wait in the
// log, where nobody can call it off, and take effect whenever a disk was mended, though the others might be too few by then.
// Health does not show this: where half of the disks are full, no majority is quicker, so all count as healthy.
func (l *Leader) lacksDisks(next view.Membership) string {
	saves := func(address ids.Address) bool {
		if !l.Peers.HealthyVoter(address) || l.Peers.At(address).Heartbeat.SkipsSaves {
			return false
		}
		heartbeat := &l.Peers.At(address).Heartbeat
		return heartbeat.SyncTime < peers.SlowSync || !heartbeat.Last.Before(l.Peers.Self.Heartbeat.Last)
	}
	if quorum.Among(next.Members, saves) {
		return ""
	}
	return fmt.Sprintf("too few of the members that stay could save it, since %v are down, or their disks full or slow", slices.DeleteFunc(slices.Clone(next.Members), saves))
}

// withoutUnsaved returns a membership that no longer waits for the addresses that match.
func withoutUnsaved(membership view.Membership, match func(ids.Address) bool) view.Membership {
	membership.Unsaved = slices.DeleteFunc(slices.Clone(membership.Unsaved), match)
	if !slices.Contains(membership.Unsaved, membership.Leaving) {
		membership.Leaving = ""
	}
	return membership
}
