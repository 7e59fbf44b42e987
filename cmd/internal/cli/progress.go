package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/core/report"
)

const progressInterval = 2 * time.Second

// showProgress periodically prints what a command is waiting for, until ctx ends. A command that finishes within
// progressInterval prints nothing.
func showProgress(ctx context.Context, out io.Writer, store admin.Client, restoring bool) {
	store.LeastPause = progressInterval / 4
	for began := time.Now(); dial.Sleep(ctx, progressInterval); {
		news := describeDelay(ctx, store)
		if restoring && news == report.NoGroups { // That advises `tso init`, which would send advanced tenants back.
			news = "A restore takes 15 s, in which the clock passes the old cluster's timestamps."
		}
		if ctx.Err() == nil {
			fmt.Fprintf(out, "waiting for %v. %s\n", time.Since(began).Round(time.Second), news)
		}
	}
}

// describeDelay fetches the summary of the cluster's status, and returns the first problem and the number of unfinished transfers.
func describeDelay(ctx context.Context, store admin.Client) string {
	ctx, cancel := context.WithTimeout(ctx, progressInterval)
	defer cancel()
	status, err := store.Summary(ctx, "")
	if err != nil && ctx.Err() == nil {
		return "" // A member has refused to give the status, as it does to a client's certificate.
	} else if err != nil {
		return fmt.Sprintf("No store member has answered within %v.", progressInterval)
	}
	news := status.Problems[:min(len(status.Problems), 1)]
	if transfers := status.Totals().Transfers; transfers > 0 {
		news = append(news, report.Count(transfers, "transfer")+" to go.")
	}
	return strings.Join(news, " ")
}
