package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/store"
)

// checkStopped returns an error if a member of a backup's cluster answers.
func checkStopped(ctx context.Context, client admin.Client, b *catalog.Backup) error {
	if survivors := client.Survivors(ctx, b); len(survivors) > 0 {
		return fmt.Errorf("the old cluster is still running, at %s; two clusters would issue the same timestamps\n"+
			"stop all of it for good, then retry; or to rehearse, give --drill in place of --old-cluster-stopped", strings.Join(survivors, ", "))
	}
	return nil
}

// whileStopped runs a restore, and calls it off if the old cluster starts meanwhile. The new members become witnesses against
// that cluster only when the restore's wait is over, and it could serve before then.
func whileStopped(ctx context.Context, client admin.Client, b *catalog.Backup, restore func(context.Context) error) error {
	watching, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	look := func() {
		if err := checkStopped(watching, client, b); err != nil {
			cancel(err)
		}
	}
	go func() {
		for dial.Sleep(watching, store.SupersedeInterval) {
			go look() // The last look may be stuck on a machine that was off.
		}
	}()
	err := restore(watching)
	if err != nil && ctx.Err() == nil && watching.Err() != nil {
		return context.Cause(watching)
	}
	return err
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
