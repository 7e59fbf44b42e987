package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/base/address"
	"github.com/ledgerline/tso/internal/base/quorum"
	"github.com/ledgerline/tso/internal/core/report"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// oldCopies is the one hazard of a change of members that the store cannot guard against; see docs/guarantees.md.
const oldCopies = `Destroy every copy or snapshot of a store disk that was made before this change. If a majority of the
earlier members started from such disks, cut off from the rest, they would run as a second store.`

// keepItEven is the advice of every command that can leave a vacant seat.
const keepItEven = `End with 4 or 6 members. An odd number leaves a vacant seat, which counts as a dead member.
To swap one member for another, use "tso member replace".`

// memberChange is a change that a command plans, and says the effect of.
type memberChange struct {
	admin.MemberChange
	warn func(string)
}

// changeMembers makes cmd a command that changes the store's members, in the steps that plan returns. Each is safe to repeat.
func changeMembers(cmd *cobra.Command, plan func(memberChange) (steps []*tsov1.ChangeRequest, effect string, _ error)) *cobra.Command {
	// --destroyed lets a change of members finish while one is dead; the gain was not measured. It is off because a
	// disk that is named falsely can help to start a second store. Give it only after you have destroyed that disk.
	// See journal/bugs/removal-assumed-a-disk-destroyed.md.
	var destroyed []string
	addressesFlag(cmd.Flags(), &destroyed, "destroyed", address.NoPort, "do not wait for these members to save the last change: they are down, and you have destroyed their disks")
	return change(cmd, func(req *draft, args []string) (string, error) {
		args, err := address.ParseList(address.NoPort, args...)
		if err != nil {
			return "", err
		}
		if err := cmd.ValidateArgs(args); err != nil {
			return "", err
		}
		prepared, before, err := req.store.PrepareMemberChange(req.ctx, args, destroyed)
		if err != nil {
			return "", err
		}
		warnIfUnconfirmed(cmd, before)
		steps, effect, err := plan(memberChange{prepared, func(text string) { fmt.Fprintln(cmd.ErrOrStderr(), text) }})
		if err != nil {
			return "", err
		}
		_, err = req.store.ChangeInSteps(req.ctx, steps...)
		return effect, err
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
	steps, err := c.Addition()
	return steps, fmt.Sprintf("added %s to the store\n%s", strings.Join(c.Addresses, " and "), oldCopies), err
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
	steps, err := c.Removal()
	if err != nil {
		return nil, "", err
	}
	if left, shrinks := c.Left(); shrinks && quorum.Of(left).HasVacantSeat() {
		c.warn("This will leave the store with " + report.CostOfAVacantSeat(left))
	}
	var said []string
	advice := ""
	for _, address := range c.Addresses {
		switch {
		case !c.Known:
			said, advice = append(said, address+" is not a member of the store now\nIf it was one, stop it and destroy its data directory."), "\n"+oldCopies
		case c.Member(address).Address != "":
			said, advice = append(said, "removed "+address+" from the store\nStop it and destroy its data directory."), "\n"+oldCopies
		default:
			said = append(said, "nothing was removed: "+c.NotAMember(address))
		}
	}
	return steps, strings.Join(said, "\n") + advice, nil
}

func memberReplace() *cobra.Command {
	return changeMembers(&cobra.Command{
		Use:   "replace OLD NEW",
		Short: "Replace a member of the store by one at a new address",
		Long: `Replace swaps one member, running or dead, for a newcomer. Start NEW first, on an empty directory,
with --peers naming the present members and itself. Nothing changes until it has caught up.

A healthy member of four is removed once NEW counts. A dead member, or one of six, is removed first.
If the command is interrupted once it is half done, the store finishes it. It is safe to repeat.
It does not wait for a dead OLD to save its removal, so afterwards stop OLD and destroy its data
directory.

A machine that takes over a dead member's address needs no command, and that is the safest way.

` + oldCopies,
		Example: `  tso member replace 127.0.0.1:7001 127.0.0.1:7005`,
	}, planReplacement)
}

func planReplacement(c memberChange) ([]*tsov1.ChangeRequest, string, error) {
	old, newcomer := c.Addresses[0], c.Addresses[1]
	steps := c.Replacement()
	if !c.Known {
		return steps, fmt.Sprintf("%s is a member of the store now, and %s is not\nIf it was one, stop it and destroy its data directory.\n%s", newcomer, old, oldCopies), nil
	}
	if c.Member(old).Address == "" {
		added := "added " + newcomer
		if c.Counts(newcomer) {
			added = newcomer + " is a member already"
		}
		const advice = "If an earlier command removed it, stop it and destroy its data directory.\n" + oldCopies
		return steps, fmt.Sprintf("%s, and nothing was removed: %s was not a member\n%s", added, old, advice), nil
	}
	return steps, fmt.Sprintf("replaced %s by %s\nStop the old member and destroy its data directory.\n%s", old, newcomer, oldCopies), nil
}
