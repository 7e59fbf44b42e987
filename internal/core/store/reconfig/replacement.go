package reconfig

import (
	"fmt"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/quorum"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/view"
)

// A replacement is two changes, and between them both of its addresses count, or neither does. The members alone do not show
// whose first half that was, so each step records its replacement. Otherwise two that shared an address would each take the other's
// first half for its own, and leave a seat vacant.

// is reports whether op is the replacement r, and no later command has called that off.
func is(r view.Replacement, op catalog.Operation) bool {
	return r.Old == op.Server && r.New == op.Replacement && !r.CalledOff
}

func recordOf(op catalog.Operation, current *view.Membership) view.Replacement {
	r := view.Replacement{Old: op.Server, New: op.Replacement}
	for i, member := range current.Members {
		if member != r.Old && slices.Contains(op.Members, member) {
			r.Destroyed[i] = member
		}
	}
	return r
}

// callsOff reports whether a change of members would undo a part of the latest replacement, or asks for only one half of it
// before either is done.
func callsOff(op catalog.Operation, current *view.Membership) bool {
	r := current.Replacing
	undoes := op.Newcomer() == r.Old || op.Kind == catalog.RemoveMember && op.Server == r.New
	halves := op.Replacement == "" && (op.Server == r.Old || op.Server == r.New) && current.Has(r.Old) && !current.Has(r.New)
	return r.Old != "" && (undoes || halves)
}

// takesItsPlace reports whether a change gives up the disks that the latest replacement has been stuck on, and removes a third member,
// so that an even store is left with both of its addresses. To finish it would vacate a seat, of which neither command has warned.
func takesItsPlace(current, next *view.Membership) bool {
	r := current.Replacing
	freesIt := len(current.Unsaved) > 0 && len(next.Members) < len(current.Members)
	return freesIt && next.Has(r.Old) && next.Has(r.New) && !quorum.Of(len(next.Members)).HasVacantSeat()
}

// RestOf returns the change that finishes the latest replacement, if that is half done.
func RestOf(current *view.Membership) (rest catalog.Operation, halfDone bool) {
	r := current.Replacing
	destroyed := append(slices.DeleteFunc(r.Destroyed[:], func(a ids.Address) bool { return a == "" }), r.Old)
	switch {
	case r.Old == "" || r.CalledOff:
	case current.Has(r.New) && current.Follows(r.Old):
		return catalog.Operation{Kind: catalog.RemoveMember, Server: r.Old, Members: destroyed}, true
	case current.Joining == r.New && !current.Has(r.Old):
		return catalog.Operation{Kind: catalog.AddMember, Server: r.New, Members: destroyed}, true
	}
	return rest, false
}

// waitsForAnother reports whether a replacement must wait until another has removed its old member. One that has yet to add
// its newcomer holds the place of Joining.
func waitsForAnother(op catalog.Operation, current *view.Membership) bool {
	rest, halfDone := RestOf(current)
	return halfDone && rest.Kind == catalog.RemoveMember && !is(current.Replacing, op)
}

// CheckReplacement refuses a replacement that would not leave the store at its size. It lets one finish
// what an operator has begun with an addition or a removal.
func CheckReplacement(op catalog.Operation, current *view.Membership, members *peers.Table) *catalog.Error {
	old, newcomer, latest := op.Server, op.Replacement, current.Replacing
	refuse := func(next, problem string, args ...any) *catalog.Error {
		return &catalog.Error{Problem: "nothing was replaced: " + fmt.Sprintf(problem, args...), Next: next}
	}
	vacant := quorum.Of(len(current.Members)).HasVacantSeat()
	stands := !latest.CalledOff && (current.Has(latest.New) || latest.New == current.Joining && members.ReachableAt(latest.New))
	switch {
	case !current.Has(old) && !current.Has(newcomer) && !vacant:
		return refuse("see `tso member list`", "%s is not among the store's members, which are %v", old, current.Members)
	case is(latest, op):
	case current.Has(old) && current.Has(newcomer) && (!vacant || latest.New == newcomer):
		return refuse(fmt.Sprintf("to do without %s, use `tso member remove`", old), "%s is a member already", newcomer)
	case stands && (latest.Old == old || latest.New == newcomer):
		return refuse(fmt.Sprintf("to call that off, run `tso member remove %s`", latest.New), "another command is putting, or has put, %s in the place of %s", latest.New, latest.Old)
	}
	return nil
}

// CheckAddition refuses to confirm a member that the leader is about to remove, to finish a replacement.
func CheckAddition(op catalog.Operation, current *view.Membership) *catalog.Error {
	latest := current.Replacing
	if _, halfDone := RestOf(current); !halfDone || op.Server != latest.Old || !current.Has(op.Server) {
		return nil
	}
	return &catalog.Error{
		Problem: fmt.Sprintf("%s is being replaced by %s", latest.Old, latest.New),
		Next:    fmt.Sprintf("to call that off, run `tso member remove %s`", latest.New),
	}
}
