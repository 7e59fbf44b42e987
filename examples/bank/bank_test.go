package main

import (
	"bufio"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/dgraph-io/badger/v4"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/lab/built"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

const (
	promise  = 10 * time.Second
	patience = 3 * time.Minute // Bounds a whole test, so that none can hang.
)

func TestEveryAuditBalancesThroughKillsPausesMovesAndMerges(t *testing.T) {
	ctx, c := startCluster(t)
	b := bank{ledger: newLedger(t), store: c.Store(), tenant: 1}
	running, stop := context.WithCancelCause(ctx)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		stop(b.run(running))
	}()
	defer func() {
		stop(nil)
		<-ended
	}()

	// More must finish than can have been under way, so some began after the step.
	goesOn := func(after string) {
		began, transfers, audits := time.Now(), b.transfers.Load(), b.audits.Load()
		for b.transfers.Load() <= transfers+tellers || b.audits.Load() <= audits+1 {
			if running.Err() != nil {
				t.Fatalf("after %s: %v", after, context.Cause(running))
			}
			if time.Since(began) > promise {
				t.Fatalf("%v after %s, the bank still stands still", promise, after)
			}
			time.Sleep(pause)
		}
	}
	goesOn("the start")
	must(t, c.Disturb(ctx, goesOn))
	goesOn("the last step")
	t.Logf("%d transfers, %d audits", b.transfers.Load(), b.audits.Load())
}

func TestTheProgramReportsUntilItIsInterrupted(t *testing.T) {
	ctx, c := startCluster(t)
	program := filepath.Join(t.TempDir(), "bank")
	if out, err := exec.Command("go", "build", "-o", program, ".").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	bank := exec.CommandContext(ctx, program, "-store", strings.Join(c.Store(), ","))
	bank.Stderr = os.Stderr
	stdout, err := bank.StdoutPipe()
	must(t, err)
	must(t, bank.Start())
	reports := bufio.NewScanner(stdout)
	for !strings.Contains(reports.Text(), " transfers") || strings.HasPrefix(reports.Text(), "0 ") {
		if !reports.Scan() {
			t.Fatalf("the bank ended with %v before it reported a transfer", bank.Wait())
		}
	}
	must(t, bank.Process.Signal(os.Interrupt))
	must(t, bank.Wait())
}

// The bank is worth running only if bad timestamps would show in it. Timestamps that are fetched ahead are unique, and
// rise on each node, but are out of order between nodes. Both cases run in one goroutine, so no luck is involved.
func TestAnAuditFailsIfTimestampsAreFetchedAhead(t *testing.T) {
	ctx, c := startCluster(t)
	client, err := tso.Dial(ctx, c.Store())
	must(t, err)
	defer client.Close()
	fresh := func(ctx context.Context) (tso.Timestamp, error) { return client.Next(ctx, 1) }
	fetchAhead := func() clock {
		next, err := client.Reserve(ctx, 1, 100)
		must(t, err)
		return func(context.Context) (tso.Timestamp, error) {
			next++
			return next - 1, nil
		}
	}

	auditAfterATransfer := func(auditor clock) error {
		l := newLedger(t)
		must(t, l.transfer(ctx, fresh, 0, 1, 30))
		return l.audit(ctx, auditor)
	}
	must(t, auditAfterATransfer(fresh))
	wantError(t, auditAfterATransfer(fetchAhead()), "lacks 1 of 1 confirmed transfers")

	// The first transfer reads its accounts. A second then commits, from the same account, and the first tries to.
	auditAfterTwoThatOverlap := func(second clock) error {
		l := newLedger(t)
		err := l.inSnapshot(ctx, fresh, func(first *badger.Txn) error {
			must(t, errors.Join(add(first, 0, -30), add(first, 1, 30)))
			must(t, l.transfer(ctx, second, 0, 2, 50))
			return l.commit(ctx, fresh, first)
		})
		if !errors.Is(err, badger.ErrConflict) {
			must(t, err)
		}
		return l.audit(ctx, fresh)
	}
	must(t, auditAfterTwoThatOverlap(fresh))
	// The second commit seems older than the first's snapshot, so Badger sees no conflict, and a withdrawal is lost.
	wantError(t, auditAfterTwoThatOverlap(fetchAhead()), "the accounts hold 2050, not 2000")
}

func startCluster(t *testing.T) (context.Context, *cluster.Cluster) {
	binary, err := built.TSO(t.TempDir(), false)
	must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	c, err := cluster.Start(ctx, cluster.Config{Binary: binary})
	must(t, err)
	t.Cleanup(func() { c.Close() })
	must(t, c.InitAhead(ctx, 3, 6))
	return ctx, c
}

func newLedger(t *testing.T) *ledger {
	l, err := openLedger()
	must(t, err)
	t.Cleanup(func() { l.db.Close() })
	return l
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err error, mention string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), mention) {
		t.Errorf("the audit returned %v; want an error that says %q", err, mention)
	}
}
