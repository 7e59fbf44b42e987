package view

import (
	"errors"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
)

// A store forms with 4 or 6 members, and has 3 or 5 between two changes. Release 0.1.0 could leave one with 2.
const (
	MinMembers = 2
	MaxMembers = 6
)

// Membership says which processes make up the store. The store's leader decides each step of a change
// (see members.go in package store), and the catalog records it. The slices are replaced, never changed in place.
type Membership struct {
	Members []ids.Address  `cbor:"1,keyasint"`           // Sorted. Every majority is a majority of these.
	Since   ids.Position   `cbor:"2,keyasint"`           // The entry that last changed Members, or formed the cluster.
	Changes uint64         `cbor:"3,keyasint,omitempty"` // How often Members has changed.
	Earlier []ids.Position `cbor:"8,keyasint,omitempty"` // The entries that made all the changes before the last, oldest first.

	// Signature is that of the Milestone, and Digest that of the last change's. The two are of the same change from version
	// EarlyMilestones on. Before it a restart could undo a change, which was therefore signed only once it had settled.
	Signature uint64 `cbor:"9,keyasint,omitempty"`
	Digest    uint64 `cbor:"10,keyasint,omitempty"`

	// These two follow the log, but count toward no majority.
	Joining ids.Address `cbor:"4,keyasint,omitempty"` // A newcomer that is catching up.
	Leaving ids.Address `cbor:"5,keyasint,omitempty"` // The member that the last change removed, until it has saved that change.

	// Unsaved lists the members, and Leaving, that have yet to save the last change.
	Unsaved []ids.Address `cbor:"6,keyasint,omitempty"`

	// Replacing is the latest replacement to have taken a step.
	Replacing Replacement `cbor:"100,keyasint,omitzero" since:"4"`

	// Updated is the last entry that altered any field, or opened an era.
	Updated ids.Position `cbor:"7,keyasint"`
}

// Replacement is the swap of one member for a newcomer.
type Replacement struct {
	Old       ids.Address `cbor:"1,keyasint"`
	New       ids.Address `cbor:"2,keyasint"`
	CalledOff bool        `cbor:"3,keyasint,omitempty"` // A later command has asked for something else for one of the two.

	Destroyed [MaxMembers]ids.Address `cbor:"4,keyasint,omitzero"` // The members that its command declared so.
}

// Has reports whether an address is a member's.
func (m *Membership) Has(address ids.Address) bool { return slices.Contains(m.Members, address) }

// Followers returns the addresses of all who follow the log: the members first, and then Joining and Leaving.
func (m *Membership) Followers() []ids.Address {
	all := slices.Concat(m.Members, []ids.Address{m.Joining, m.Leaving})
	return slices.DeleteFunc(all, func(a ids.Address) bool { return a == "" })
}

// Follows reports whether an address is among the Followers.
func (m *Membership) Follows(address ids.Address) bool {
	return m.Has(address) || address != "" && (address == m.Joining || address == m.Leaving)
}

// Settled returns the entry that made the last change which every member has saved, or zero if there is none. A change
// begins only when the one before it has settled.
func (m *Membership) Settled() ids.Position {
	switch {
	case m.Changes > 0 && len(m.Unsaved) == 0:
		return m.Since
	//plant:never-settled cond = false
	case len(m.Earlier) > 0:
		return m.Earlier[len(m.Earlier)-1]
	}
	return ids.Position{}
}

// Includes reports whether m's history has every change that has settled in another membership of the same cluster.
func (m *Membership) Includes(other *Membership) bool {
	//plant:unsettled-change value = ids.Position{}
	change := other.Settled()
	return change == ids.Position{} || change == m.Since || slices.Contains(m.Earlier, change)
}

// Milestone returns the last change that has been signed, in the form that clients remember.
func (m *Membership) Milestone() ids.Milestone {
	if len(m.Unsaved) > 0 {
		last := ids.MilestoneOf(m.Changes, m.Since)
		last.Signature = m.Signature
		if last.Digest() == m.Digest {
			return last
		}
	}
	return m.SettledMilestone()
}

// SettledMilestone returns the last change that has settled.
func (m *Membership) SettledMilestone() (milestone ids.Milestone) {
	switch at := m.Settled(); at {
	case ids.Position{}:
		return milestone
	case m.Since:
		milestone = ids.MilestoneOf(m.Changes, at)
	default:
		milestone = ids.MilestoneOf(m.Changes-1, at)
	}
	milestone.Signature = m.Signature
	return milestone
}

// Passed reports whether m's history has the change that a milestone names, if it names one. Unless m's own milestone is
// later, the signature must be right too. A client with a false one would otherwise get values that brought it no true one.
func (m *Membership) Passed(milestone ids.Milestone) bool {
	switch own, number, listed := m.Milestone(), milestone.Number(), uint64(len(m.Earlier)); {
	case number == 0:
		return true
	case number > m.Changes || m.Changes-number > listed:
		return false
	case number == own.Number():
		return milestone == own
	case number == m.Changes:
		return milestone.Digest() == m.Digest
	default:
		return milestone.Change == ids.MilestoneOf(number, m.Earlier[listed-(m.Changes-number)]).Change
	}
}

// Passed reports whether the view's history has the change that a milestone names.
func (v *View) Passed(milestone ids.Milestone) bool { return v.Membership.Passed(milestone) }

// Supersedes reports whether m is in force rather than another membership of the same cluster. That is normally the one
// updated later. A restart from several old disks may so undo a change that has not settled, which is safe, because
// majorities one change apart share a member. But nothing undoes a settled change: a store that lacks one is a second store.
func (m *Membership) Supersedes(other *Membership) bool {
	return m.Includes(other) && (other.Updated.Before(m.Updated) || !other.Includes(m))
}

// Tag is what replies tell clients of the membership. It is zero until the members first change, and then differs after each change.
func (m *Membership) Tag() uint8 { return ids.MembershipTag(m.Changes) }

// Verify checks a membership that came from a disk or from another process.
func (m *Membership) Verify() error {
	followers := m.Followers()
	switch {
	case len(m.Members) < MinMembers || len(m.Members) > MaxMembers || !slices.IsSorted(m.Members):
		return errors.New("the store has too few or too many members, or they are out of order")
	case slices.Contains(m.Members, "") || len(slices.Compact(slices.Sorted(slices.Values(followers)))) != len(followers):
		return errors.New("a store member has no address, or is listed twice")
	case slices.ContainsFunc(append(followers, m.Replacing.Old, m.Replacing.New), func(a ids.Address) bool { return len(a) > ids.MaxNameBytes }):
		return errors.New("a store member's address is too long")
	case len(m.Unsaved) > len(followers) || len(m.Earlier) >= ids.MaxChanges:
		return errors.New("too many store members are awaited, or too many changes are listed")
	}
	return nil
}
