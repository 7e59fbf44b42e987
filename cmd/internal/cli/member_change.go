package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/base/address"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/quorum"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// oldCopies is the one hazard of a change of members that the store cannot guard against; see docs/guarantees.md.
const oldCopies = `Destroy every copy or snapshot of a store disk that was made before this change. If a majority of the
earlier members started from such disks, cut off from the rest, they would run as a second store.`

// keepItEven is the advice of every command that can leave a vacant seat.
const keepItEven = `End with 4 or 6 members. An odd number leaves a vacant seat, which counts as a dead member.
To swap one member for another, use "tso member replace".`

// memberChange is a command's arguments, and the store as the command found it.
type memberChange struct {
	addresses, destroyed []string
	report.Store
	// known says that Store is the leader's word. Otherwise it may be out of date, or empty.
	known bool
	warn  func(string)
}

// counts reports whether an address is that of a member, and not of one that is joining or leaving.
func (c memberChange) counts(address string) bool {
	return slices.Contains(report.MemberStates, c.member(address).State)
}

// member returns the zero Member for an address that the store does not list.
func (c memberChange) member(address string) report.Member {
	for _, m := range c.Members {
		if m.Address == ids.Address(address) {
			return m
		}
	}
	return report.Member{}
}

// named returns how many of the command's addresses are members'.
func (c memberChange) named() (members int) {
	for _, address := range c.addresses {
		if c.counts(address) {
			members++
		}
	}
	return members
}

func (c memberChange) add(address string) *tsov1.ChangeRequest {
	add := &tsov1.AddMember{Address: address, Destroyed: c.destroyed}
	return &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_AddMember{AddMember: add}}
}

func (c memberChange) remove(address, replacement string) *tsov1.ChangeRequest {
	remove := &tsov1.RemoveMember{Address: address, Destroyed: c.destroyed, Replacement: replacement}
	return &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_RemoveMember{RemoveMember: remove}}
}

// changeMembers makes cmd a command that changes the store's members, in the steps that plan returns. Each is safe to repeat.
func changeMembers(cmd *cobra.Command, plan func(memberChange) (steps []*tsov1.ChangeRequest, effect string, _ error)) *cobra.Command {
	// --destroyed lets a change of members finish while one is dead; the gain was not measured. It is off because a
	// disk that is named falsely can help to start a second store. Give it only after you have destroyed that disk.
	// See journal/bugs/removal-assumed-a-disk-destroyed.md.
	var destroyed []string
	addressesFlag(cmd.Flags(), &destroyed, "destroyed", address.NoPort, "do not wait for these members to save the last change: they are down, and you have destroyed their disks")
	return change(cmd, func(req *draft, args []string) (string, error) {
		args, err := address.ParseList(address.NoPort, args...) // A change of members is no place for a guess.
		if err != nil {
			return "", err
		}
		if err := cmd.ValidateArgs(args); err != nil {
			return "", err
		}
		for i, named := range args {
			if slices.Contains(args[:i], address.AsIn(args[:i], named)) {
				return "", fmt.Errorf("%s is named twice; to keep a member's address, start the new machine there on an empty directory, with no command", named)
			}
		}
		before, err := req.before()
		if err != nil {
			return "", err
		}
		warnIfUnconfirmed(cmd, before)
		warn := func(text string) { fmt.Fprintln(cmd.ErrOrStderr(), text) }
		listed := report.List(before.Store.Members, func(m report.Member) string { return string(m.Address) })
		asListed := func(typed string) string { return address.AsIn(listed, typed) }
		steps, effect, err := plan(memberChange{report.List(args, asListed), report.List(destroyed, asListed), before.Store, !before.Unconfirmed, warn})
		if err != nil {
			return "", err
		}
		req.Operation, req.then = steps[0].Operation, steps[1:]
		return effect, nil
	})
}

func memberAdd() *cobra.Command {
	return changeMembers(&cobra.Command{
		Use:   "add ADDRESS...",
		Short: "Add members to the store",
		Long: `Add makes running store processes members, each once it has caught up. Start each first, on an empty
directory, with --peers naming the present members and itself. Clients, servers and the other
members learn of them by themselves, and keep their command lines.

` + keepItEven + "\n\n" + oldCopies,
		Example: `  tso store --listen 127.0.0.1:7005 --peers "$TSO_STORE,127.0.0.1:7005" --data /var/lib/tso &
  tso member add 127.0.0.1:7005
  tso member add 127.0.0.1:7005 127.0.0.1:7006     # from four members to six`,
	}, planAddition)
}

func planAddition(c memberChange) ([]*tsov1.ChangeRequest, string, error) {
	if size := c.Size() + len(c.addresses) - c.named(); c.known && size > catalog.MaxMembers {
		return nil, "", fmt.Errorf("the store would have %d members, and %d is the most that it can have; use `tso member replace`", size, catalog.MaxMembers)
	}
	return report.List(c.addresses, c.add), fmt.Sprintf("added %s to the store\n%s", strings.Join(c.addresses, " and "), oldCopies), nil
}

func memberRemove() *cobra.Command {
	return changeMembers(&cobra.Command{
		Use:   "remove ADDRESS...",
		Short: "Remove members from the store",
		Long: `Remove takes members out of the store, whether they are running or dead. Afterwards stop them, and
destroy their data directories.

A member that is running saves its own removal, so that its disk can never act as a member's again.
One that is down or failing cannot, so the command waits for it. To go on without it, first destroy
its disk, and then name it with --destroyed.

` + keepItEven + "\n\n" + oldCopies,
		Example: `  tso member remove 127.0.0.1:7005 127.0.0.1:7006     # from six members to four
  tso member remove 127.0.0.1:7001 --destroyed 127.0.0.1:7001     # it is dead, and its disk is gone`,
	}, planRemoval)
}

// planRemoval lets the removal of an address that is no member's succeed, so that the command is safe to repeat. But it says
// so, since the address may be another name for a member, whose disk must be kept.
func planRemoval(c memberChange) (steps []*tsov1.ChangeRequest, effect string, _ error) {
	switch size := c.Size() - c.named(); {
	case c.named() == 0:
	case size < quorum.FewestMembers:
		return nil, "", fmt.Errorf("the store would have %d members, and %d is the fewest that it can have; add some first", size, quorum.FewestMembers)
	case quorum.Of(size).HasVacantSeat():
		c.warn("This will leave the store with " + report.CostOfAVacantSeat(size))
	}
	var said []string
	advice := ""
	for _, address := range c.addresses {
		member, at := c.member(address), len(steps)
		if !member.Voter {
			at = 0 // The store may need the other until this one is gone.
		}
		steps = slices.Insert(steps, at, c.remove(address, ""))
		switch {
		case !c.known:
			said, advice = append(said, address+" is not a member of the store now\nIf it was one, stop it and destroy its data directory."), "\n"+oldCopies
		case member.Address != "":
			said, advice = append(said, "removed "+address+" from the store\nStop it and destroy its data directory."), "\n"+oldCopies
		default:
			said = append(said, "nothing was removed: "+c.notAMember(address))
		}
	}
	return steps, strings.Join(said, "\n") + advice, nil
}

func (c memberChange) notAMember(address string) string {
	members := report.List(c.Members, func(m report.Member) string { return string(m.Address) })
	return fmt.Sprintf("%s is not among the store's members, which are %s", address, strings.Join(members, ", "))
}

func memberReplace() *cobra.Command {
	return changeMembers(&cobra.Command{
		Use:   "replace OLD NEW",
		Short: "Replace a member of the store by one at a new address",
		Long: `Replace swaps one member, running or dead, for a newcomer. Start NEW first, on an empty directory,
with --peers naming the present members and itself. Nothing changes until it has caught up.

A healthy member of four is removed once NEW counts. A dead member, or one of six, is removed first.
If the command is interrupted, repeat it. It does not wait for a dead OLD to save its removal, so
afterwards stop OLD and destroy its data directory.

A machine that takes over a dead member's address needs no command, and that is the safest way.

` + oldCopies,
		Example: `  tso member replace 127.0.0.1:7001 127.0.0.1:7005`,
	}, planReplacement)
}

func planReplacement(c memberChange) ([]*tsov1.ChangeRequest, string, error) {
	old, newcomer := c.addresses[0], c.addresses[1]
	// An earlier build, as leader, would remove the old member without waiting for the newcomer.
	if i := slices.IndexFunc(c.Members, func(m report.Member) bool { return m.Reachable && m.Newest < version.Third }); i >= 0 {
		return nil, "", fmt.Errorf("nothing was replaced: %s runs %s, which lacks this command; upgrade it, or use `tso member add` and `tso member remove`", c.Members[i].Address, c.Members[i].Name)
	}
	// Halfway through a replacement, both count or neither does, and the store is odd.
	switch checked := c.Size() > 0 && !quorum.Of(c.Size()).HasVacantSeat(); {
	case checked && c.named() == 0:
		return nil, "", fmt.Errorf("nothing was replaced: %s", c.notAMember(old))
	case checked && c.named() == 2:
		return nil, "", fmt.Errorf("nothing was replaced: %s is a member already; to do without %s, use `tso member remove`", newcomer, old)
	}
	// The store would have a vacant seat for as long as it waited. It still waits for a member that is healthy.
	c.destroyed = append(c.destroyed, old)
	steps := []*tsov1.ChangeRequest{c.remove(old, newcomer), c.add(newcomer)}
	if !c.known {
		return steps, fmt.Sprintf("%s is a member of the store now, and %s is not\nIf it was one, stop it and destroy its data directory.\n%s", newcomer, old, oldCopies), nil
	}
	if c.member(old).Address == "" {
		added := "added " + newcomer
		if c.counts(newcomer) {
			added = newcomer + " is a member already"
		}
		const advice = "If an earlier command removed it, stop it and destroy its data directory.\n" + oldCopies
		return steps, fmt.Sprintf("%s, and nothing was removed: %s was not a member\n%s", added, old, advice), nil
	}
	return steps, fmt.Sprintf("replaced %s by %s\nStop the old member and destroy its data directory.\n%s", old, newcomer, oldCopies), nil
}
