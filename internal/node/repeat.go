package node

import (
	"context"
	"errors"
	"time"

	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/core/catalog"
)

const (
	// A command that finds the catalog busy is repeated after a pause, which doubles from firstBusyPause up to
	// longestBusyPause. The first pause is short because most waits are for a single log entry.
	firstBusyPause   = 5 * time.Millisecond
	longestBusyPause = 500 * time.Millisecond

	// replyTime is how long before its caller's deadline a command is reported as unconfirmed, so that the report arrives.
	replyTime = 500 * time.Millisecond
)

// repeatWhileBusy repeats an attempt at a command until the catalog no longer refuses it as busy, or ctx ends. If the
// command has taken effect and only lacks its confirmation, the result is the refusal that says so.
func repeatWhileBusy(ctx context.Context, attempt func(context.Context) error) error {
	var unconfirmed error
	for pause := firstBusyPause; ; pause = min(2*pause, longestBusyPause) {
		err := attempt(ctx)
		if refusal, ok := errors.AsType[*catalog.Error](err); ok && refusal.Unconfirmed && unconfirmed == nil {
			unconfirmed = err
			if deadline, limited := ctx.Deadline(); limited {
				var cancel context.CancelFunc
				ctx, cancel = context.WithDeadline(ctx, deadline.Add(-replyTime))
				defer cancel()
			}
		}
		if isBusy(err) {
			if dial.Sleep(ctx, pause) {
				continue
			}
			err = ctx.Err()
		}
		if unconfirmed != nil && errors.Is(err, context.DeadlineExceeded) {
			return unconfirmed
		}
		return err
	}
}

func isBusy(err error) bool {
	refusal, ok := errors.AsType[*catalog.Error](err)
	return ok && refusal.Busy
}
