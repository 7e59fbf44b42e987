package restore

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// lookInterval is store.SupersedeInterval. To import that would link Raft into every program that uses package admin.
const lookInterval = 250 * time.Millisecond

// checkStopped returns an error if a member of a backup's cluster answers.
func checkStopped(ctx context.Context, client cluster, b *catalog.Backup) error {
	if survivors := client.Survivors(ctx, b); len(survivors) > 0 {
		return refusal(fmt.Errorf("the old cluster is still running, at %s; two clusters would issue the same timestamps\n"+
			"stop all of it for good, then retry; or to rehearse, give --drill in place of --old-cluster-stopped", strings.Join(survivors, ", ")))
	}
	return nil
}

// whileSafe runs a restore, and calls it off if a check fails meanwhile, as when the old cluster starts. The new members become
// witnesses against that cluster only when the restore's wait is over, and it could serve before then.
func whileSafe(ctx context.Context, check, restore func(context.Context) error) error {
	watching, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	look := func() {
		if err := check(watching); err != nil {
			cancel(err)
		}
	}
	go func() {
		for dial.Sleep(watching, lookInterval) {
			go look() // The last look may be stuck on a machine that was off.
		}
	}()
	err := restore(watching)
	if err != nil && ctx.Err() == nil && watching.Err() != nil {
		return context.Cause(watching)
	}
	return err
}
