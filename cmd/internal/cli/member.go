package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/node"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// oldCopies is the one hazard of a change of members that the store cannot guard against; see docs/guarantees.md.
const oldCopies = `Destroy every copy or snapshot of a store disk that was made before this change. If a majority of the
earlier members started from such disks, cut off from the rest, they would run as a second store.`

// keepItEven is the advice of every command that makes an even store odd.
const keepItEven = `End with 4 or 6 members; "tso status" says what an odd number costs. A machine that takes over a
dead member's address needs no change of members, and that is the safest way to replace one.`

func init() {
	var destroyed []string
	add := change(&cobra.Command{
		Use:   "add ADDRESS",
		Short: "Add a member to the store",
		Long: `Add makes a running store process a member, once it has caught up. Start it first, on an empty
directory, with --peers naming the present members and itself. Clients, servers and the other
members learn of it by themselves, and keep their command lines.

` + keepItEven + "\n\n" + oldCopies,
		Example: `  tso store --listen 127.0.0.1:7005 --peers "$TSO_STORE,127.0.0.1:7005" --data /var/lib/tso &
  tso member add 127.0.0.1:7005`,
	}, func(req *draft, args []string) (string, error) {
		req.Operation = &tsov1.ChangeRequest_AddMember{AddMember: &tsov1.AddMember{Address: args[0], Destroyed: destroyed}}
		return fmt.Sprintf("added %s to the store\n%s", args[0], oldCopies), node.CheckAddress(args[0])
	})
	overrule := operate(&cobra.Command{
		Use:   "overrule ADDRESS...",
		Short: "Let the store restart though a process remembers what its disks lack",
		Long: `A witness is a running member or server that remembers a cluster, a membership or a log entry which the
store's disks lack. The store does not restart while it hears one, and tso status lists them.

Overrule a witness only if it is lying, as a stolen server might, or if what it remembers is gone for
good. Commands that only the witness remembers are then undone, and if one was an advance, that
tenant's timestamps go back. Each member disregards the witness for ten minutes. The command names
any member that it could not tell.

After a blackout, a member with an empty disk waits if only half of the disks are left. Overrule that
member to restart from those, if the others are gone for good and none of those left is an old copy.`,
		Example: `  tso member overrule 127.0.0.1:7101
  tso member overrule $(tso status --json | jq -r '.store.witnesses | keys[]')     # all of them`,
	}, func(ctx context.Context, store admin.Client, args []string) (result, error) {
		missed, err := store.Overrule(ctx, args)
		text := "overruled " + strings.Join(args, ", ")
		if errors.Is(err, admin.ErrOthersUnknown) {
			text += fmt.Sprintf(", but %v\nif there are others, repeat the command with exactly the present members in --store", err)
			return result{text, map[string]any{"overruled": args, "missed": nil}}, nil
		}
		if len(missed) > 0 {
			text += ", but not at these members, which could not be told: " + strings.Join(missed, ", ") +
				"\nif one of them is to run, repeat the command once it does, with that member in --store"
		}
		return result{text, map[string]any{"overruled": args, "missed": report.OrEmpty(missed)}}, err
	})
	remove := change(&cobra.Command{
		Use:   "remove ADDRESS",
		Short: "Remove a member from the store",
		Long: `Remove takes a member out of the store, whether it is running or dead. Afterwards stop it, and
destroy its data directory.

A member that is running saves its own removal, so that its disk can never act as a member's again.
One that is down or failing cannot, so the command waits for it. To go on without it, first destroy
its disk, and then name it with --destroyed.

` + keepItEven + "\n\n" + oldCopies,
		Example: `  tso member remove 127.0.0.1:7001
  tso member remove 127.0.0.1:7001 --destroyed 127.0.0.1:7001     # it is dead, and its disk is gone`,
	}, func(req *draft, args []string) (string, error) {
		req.Operation = &tsov1.ChangeRequest_RemoveMember{RemoveMember: &tsov1.RemoveMember{Address: args[0], Destroyed: destroyed}}
		if err := node.CheckAddress(args[0]); err != nil {
			return "", err
		}
		before, err := req.before()
		if before.Unconfirmed {
			return fmt.Sprintf("%s is not a member of the store now\nIf it was one, stop it and destroy its data directory.\n%s", args[0], oldCopies), err
		}
		return describeRemoval(before.Store, args[0]), err
	})
	for _, cmd := range []*cobra.Command{add, remove} {
		// --destroyed lets a change of members finish while one is dead; the gain was not measured. It is off because a
		// disk that is named falsely can help to start a second store. Give it only after you have destroyed that disk.
		// See journal/bugs/removal-assumed-a-disk-destroyed.md.
		cmd.Flags().StringSliceVar(&destroyed, "destroyed", nil, "do not wait for these members to save the last change: they are down, and you have destroyed their disks")
	}
	root.AddCommand(family("member", "List, add and remove members of the store", memberList(), add, remove, overrule))
}

// describeRemoval returns what to say once an address is no member's. Removing an address that never was one succeeds,
// so that the command is safe to repeat. But the address may be another name for a member, whose disk must be kept.
func describeRemoval(before report.Store, address string) string {
	members := report.List(before.Members, func(m report.Member) string { return string(m.Address) })
	if !slices.Contains(members, address) {
		return fmt.Sprintf("nothing was removed: %s is not among the store's members, which are %s", address, strings.Join(members, ", "))
	}
	return fmt.Sprintf("removed %s from the store\nStop it and destroy its data directory.\n%s", address, oldCopies)
}
