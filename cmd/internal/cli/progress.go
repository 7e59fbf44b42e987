package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/api/admin"
)

const progressInterval = 2 * time.Second

// showProgress says what a slow command is waiting for, until stop. A quick one prints nothing.
func showProgress(ctx context.Context, out io.Writer, store admin.Client) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		for began, ticks := time.Now(), time.Tick(progressInterval); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
			if news := holdUp(ctx, store); ctx.Err() == nil {
				fmt.Fprintf(out, "waiting for %v. %s\n", time.Since(began).Round(time.Second), news)
			}
		}
	})
	return func() {
		cancel()
		watching.Wait()
	}
}

func holdUp(ctx context.Context, store admin.Client) string {
	ctx, cancel := context.WithTimeout(ctx, progressInterval/2)
	defer cancel()
	report, err := store.Report(ctx)
	if err != nil {
		return "No store member answers."
	}
	news := report.Problems[:min(len(report.Problems), 1)]
	if len(report.Transfers) > 0 {
		news = append(news, admin.Count(len(report.Transfers), "transfer")+" to go.")
	}
	return strings.Join(news, " ")
}
