package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerline/tso/internal/base/address"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/quorum"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/view"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// MemberChange is the addresses that an operator has named, and the store as it was found. Addition, Removal and Replacement
// turn it into steps for ChangeInSteps, each of which is safe to repeat.
type MemberChange struct {
	Addresses, Destroyed []string
	report.Store
	// Known says that Store is the leader's word. Otherwise it may be out of date, or empty.
	Known bool
}

// PrepareMemberChange reads addresses, and spells each as the store does. It also returns the outline that it went by.
func (c Client) PrepareMemberChange(ctx context.Context, addresses, destroyed []string) (none MemberChange, before report.Status, err error) {
	var lists [2][]string
	for i, typed := range [][]string{addresses, destroyed} {
		for _, text := range typed {
			parsed, err := address.Parse(address.NoPort, text) // A change of members is no place for a guess.
			if err != nil {
				return none, before, err
			}
			lists[i] = append(lists[i], parsed)
		}
	}
	addresses, destroyed = lists[0], lists[1]
	for i, named := range addresses {
		if slices.Contains(addresses[:i], address.AsIn(addresses[:i], named)) {
			return none, before, refuse("%s is named twice; to keep a member's address, start the new machine there on an empty directory, with no command", named)
		}
	}
	before, err = c.PatientOutline(ctx, report.Focus{})
	change := MemberChange{Store: before.Store, Known: !before.Unconfirmed}
	asListed := func(typed string) string { return address.AsIn(change.listed(), typed) }
	change.Addresses, change.Destroyed = report.List(addresses, asListed), report.List(destroyed, asListed)
	return change, before, err
}

// Addition returns the steps that add the addresses.
func (c MemberChange) Addition() ([]*tsov1.ChangeRequest, error) {
	if size := c.Size() + len(c.Addresses) - c.named(); c.Known && size > view.MaxMembers {
		return nil, refuse("the store would have %d members, and %d is the most that it can have; use `tso member replace`", size, view.MaxMembers)
	}
	return report.List(c.Addresses, c.add), nil
}

// Removal returns the steps that remove the addresses. That of an address which is no member's succeeds.
func (c MemberChange) Removal() (steps []*tsov1.ChangeRequest, _ error) {
	if left, shrinks := c.Left(); shrinks && left < quorum.FewestMembers {
		return nil, refuse("the store would have %d members, and %d is the fewest that it can have; add some first", left, quorum.FewestMembers)
	}
	for _, address := range c.Addresses {
		at := len(steps)
		if !c.Member(address).Voter {
			at = 0 // The store may need the other until this one is gone.
		}
		steps = slices.Insert(steps, at, c.remove(address))
	}
	return steps, nil
}

// Left returns how many members a Removal leaves, and whether that is fewer than now.
func (c MemberChange) Left() (members int, shrinks bool) { return c.Size() - c.named(), c.named() > 0 }

// Replacement returns the steps that put the second of two addresses in place of the first. Only the leader can tell whether
// that is half done, and so it checks the addresses.
func (c MemberChange) Replacement() []*tsov1.ChangeRequest {
	old, newcomer := c.Addresses[0], c.Addresses[1]
	// The store would have a vacant seat for as long as it waited. It still waits for a member that is healthy.
	c.Destroyed = append(c.Destroyed, old)
	replace := &tsov1.RemoveMember{Address: old, Destroyed: c.Destroyed, Replacement: newcomer}
	return []*tsov1.ChangeRequest{{Operation: &tsov1.ChangeRequest_ReplaceMember{ReplaceMember: replace}}, c.add(newcomer)}
}

// NotAMember says that the store does not list an address.
func (c MemberChange) NotAMember(address string) string {
	return fmt.Sprintf("%s is not among the store's members, which are %s", address, strings.Join(c.listed(), ", "))
}

func (c MemberChange) listed() []string {
	return report.List(c.Members, func(m report.Member) string { return string(m.Address) })
}

// Counts reports whether an address is that of a member, and not of one that is joining or leaving.
func (c MemberChange) Counts(address string) bool {
	return slices.Contains(report.MemberStates, c.Member(address).State)
}

// Member returns the zero Member for an address that the store does not list.
func (c MemberChange) Member(address string) report.Member {
	for _, m := range c.Members {
		if m.Address == ids.Address(address) {
			return m
		}
	}
	return report.Member{}
}

// named returns how many of the command's addresses are members'.
func (c MemberChange) named() (members int) {
	for _, address := range c.Addresses {
		if c.Counts(address) {
			members++
		}
	}
	return members
}

func (c MemberChange) add(address string) *tsov1.ChangeRequest {
	add := &tsov1.AddMember{Address: address, Destroyed: c.Destroyed}
	return &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_AddMember{AddMember: add}}
}

func (c MemberChange) remove(address string) *tsov1.ChangeRequest {
	remove := &tsov1.RemoveMember{Address: address, Destroyed: c.Destroyed}
	return &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_RemoveMember{RemoveMember: remove}}
}
