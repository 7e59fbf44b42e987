package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/base/address"
	"github.com/ledgerline/tso/internal/core/report"
)

func init() {
	var files bool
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
member to restart from those, if the others are gone for good and none of those left is an old copy.
Likewise, overrule one of the members whose data directories are copies, if none of those is old,
or if a member is up whose own disk served until the store stopped. That only vouches for its copy,
and is safe to repeat. And overrule a member whose disk had failed before a blackout, if none of the
other disks is old.`,
		Example: `  tso member overrule 127.0.0.1:7101
  tso member overrule $(tso status --json | jq -r '.store.witnesses | keys[]')     # all of them`,
	}, func(ctx context.Context, store admin.Client, args []string) (result, error) {
		args, err := address.ParseList(address.NoPort, args...)
		if err != nil {
			return result{}, err
		}
		tell := store.Overrule
		if files {
			tell = store.OverruleFiles
		}
		missed, err := tell(ctx, args)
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
	// --files lets a cluster be formed though servers remember another. It is off because its tenants may then go back. Turn it on
	// only if a refusal names it, and that cluster is gone. See journal/bugs/overrule-had-two-meanings.md.
	overrule.Flags().BoolVar(&files, "files", false, "set aside what these servers' files say of earlier clusters, for an init or a restore")
	root.AddCommand(family("member", "List, add, remove and replace members of the store", memberList(), memberAdd(), memberRemove(), memberReplace(), overrule, memberForgetReplaced()))
}

func memberForgetReplaced() *cobra.Command {
	return change(&cobra.Command{
		Use:   "forget-replaced",
		Short: "Stop calling the members of the clusters that this one was restored from",
		Long: `A restored cluster's members keep calling the old members' addresses, so that the old store
halts if it ever starts again. This command ends those calls, and nothing can undo it.
Run it only once the old members' disks have been destroyed.`,
		Example: `  tso member forget-replaced`,
	}, func(req *draft, _ []string) (string, error) {
		return "the members call no earlier cluster now", req.ForgetReplaced(req.ctx)
	})
}
