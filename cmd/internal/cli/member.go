package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/node"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// oldCopies is the one hazard of a change of members that the store cannot guard against; see docs/guarantees.md.
const oldCopies = `Destroy every copy or snapshot of a store disk that was made before this change. If a majority
of the earlier members were ever started from such disks, they would run as a second store.`

func init() {
	var destroyed []string
	add := change(&cobra.Command{
		Use:   "add ADDRESS",
		Short: "Add a member to the store",
		Long: `Add makes a running store process a member, once it has caught up. Start it first, on an empty
directory, with --peers naming the present members and itself. Clients, servers and the other
members learn of it by themselves, and keep their command lines.

` + oldCopies,
		Example: `  tso store --listen 127.0.0.1:7004 --peers 127.0.0.1:7001,127.0.0.1:7002,127.0.0.1:7003,127.0.0.1:7004 --data /var/lib/tso &
  tso member add 127.0.0.1:7004`,
		Args: cobra.ExactArgs(1),
	}, func(req *tsov1.ChangeRequest, args []string) (string, error) {
		req.Operation = &tsov1.ChangeRequest_AddMember{AddMember: &tsov1.AddMember{Address: args[0], Destroyed: destroyed}}
		return fmt.Sprintf("added %s to the store\n%s", args[0], oldCopies), node.CheckAddress(args[0])
	})
	remove := change(&cobra.Command{
		Use:   "remove ADDRESS",
		Short: "Remove a member from the store",
		Long: `Remove takes a member out of the store, whether it is running or dead. Afterwards stop it, and
destroy its data directory.

A member that is running saves its own removal, so that its disk can never act as a member's again.
One that is down or failing cannot. To remove it is to declare that its disk has been destroyed.

` + oldCopies,
		Example: `  tso member remove 127.0.0.1:7001`,
		Args:    cobra.ExactArgs(1),
	}, func(req *tsov1.ChangeRequest, args []string) (string, error) {
		req.Operation = &tsov1.ChangeRequest_RemoveMember{RemoveMember: &tsov1.RemoveMember{Address: args[0], Destroyed: append(destroyed, args[0])}}
		return fmt.Sprintf("removed %s from the store\nStop it and destroy its data directory, above all if it was down and so has not saved its removal.\n%s", args[0], oldCopies), node.CheckAddress(args[0])
	})
	for _, cmd := range []*cobra.Command{add, remove} {
		cmd.Flags().StringSliceVar(&destroyed, "destroyed", nil, "do not wait for these members to save the last change: they are down, and you have destroyed their disks")
	}
	root.AddCommand(family("member", "Add and remove members of the store", add, remove))
}
