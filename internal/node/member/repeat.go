package member

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/core/catalog"
)

const (
	// A command that finds the catalog busy is repeated after a pause, which doubles from firstBusyPause up to
	// longestBusyPause. The first pause is short because most waits are for a single log entry.
	firstBusyPause   = 5 * time.Millisecond
	longestBusyPause = 500 * time.Millisecond
	// repeatTurn is how long a command that has reached the longest pause keeps its turn, if it is still busy. So up to 20
	// such commands never wait for each other, and any more make no more log entries than those.
	repeatTurn = longestBusyPause / 20
)

// repeater repeats the commands that must wait. Each attempt is a log entry, which every member saves and a failover may queue
// behind. So commands that have waited long take turns.
type repeater struct{ turn chan struct{} }

func newRepeater() repeater { return repeater{make(chan struct{}, 1)} }

// whileBusy repeats an attempt at a command until the catalog no longer refuses it as busy, or ctx ends.
func (r repeater) whileBusy(ctx context.Context, attempt func(context.Context) error) error {
	for pause := firstBusyPause; ; pause = min(2*pause, longestBusyPause) {
		var err error
		if pause < longestBusyPause {
			err = attempt(ctx)
		} else {
			err = r.inTurn(ctx, attempt)
		}
		if !isBusy(err) {
			return err
		}
		if !dial.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
}

// inTurn makes an attempt after those that were waiting before it. An attempt that ends its command passes the turn on at
// once, so a crowd ends quickly when what it has waited for is done.
func (r repeater) inTurn(ctx context.Context, attempt func(context.Context) error) error {
	select {
	case r.turn <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	pass := sync.OnceFunc(func() { <-r.turn })
	time.AfterFunc(repeatTurn, pass)
	err := attempt(ctx)
	if !isBusy(err) {
		pass()
	}
	return err
}

func isBusy(err error) bool {
	refusal, ok := errors.AsType[*catalog.Error](err)
	return ok && refusal.Busy
}
