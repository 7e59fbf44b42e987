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

// The last fault is a blackout, which kills every process of the oracle at once.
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
		began, transfers, audits, statements := time.Now(), b.transfers.Load(), b.audits.Load(), b.statements.Load()
		for b.transfers.Load() <= transfers+tellers || b.audits.Load() <= audits+1 || b.statements.Load() <= statements+1 {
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
	for _, p := range c.Processes() {
		p.Kill()
	}
	for _, p := range c.Processes() {
		must(t, p.Start())
	}
	goesOn("a blackout")
	t.Logf("%d transfers, %d audits, %d statements", b.transfers.Load(), b.audits.Load(), b.statements.Load())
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
	ctx, n := startNode(t)
	fresh := n.now
	fetchAhead := func() clock {
		next, err := n.client.Reserve(ctx, 1, 100)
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
			must(t, errors.Join(l.add(first, 0, -30), l.add(first, 1, 30)))
			must(t, l.transfer(ctx, second, 0, 2, 50))
			return l.commit(ctx, fresh, first, 0, 1)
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

// The first transfer has its commit timestamp, and is not yet visible, when a second begins and reads the same account.
func TestAnUpdateIsLostUnlessAReaderWaitsForACommitInFlight(t *testing.T) {
	ctx, n := startNode(t)
	auditAfter := func(read func(*ledger, *badger.Txn, int) (account, error), patienceOfFirst time.Duration) error {
		l, inFlight, hasRead, committed := newLedger(t), make(chan struct{}), make(chan struct{}), make(chan error, 1)
		slow := func(ctx context.Context) (tso.Timestamp, error) {
			ts, err := n.now(ctx)
			close(inFlight)
			select {
			case <-hasRead:
			case <-time.After(patienceOfFirst):
			}
			return ts, err
		}
		go func() {
			committed <- l.inSnapshot(ctx, n.now, func(first *badger.Txn) error {
				return errors.Join(l.add(first, 0, -30), l.add(first, 1, 30), l.commit(ctx, slow, first, 0, 1))
			})
		}()
		<-inFlight
		must(t, l.inSnapshot(ctx, n.now, func(second *badger.Txn) error {
			a, err := read(l, second, 0)
			close(hasRead)
			a.Balance -= 50
			return errors.Join(err, save(second, 0, a), l.add(second, 2, 50), l.commit(ctx, n.now, second, 0, 2))
		}))
		must(t, <-committed)
		return l.audit(ctx, n.now)
	}
	must(t, auditAfter((*ledger).read, 500*time.Millisecond))
	// The first commit is below the second's snapshot, so Badger sees no conflict.
	withoutWaiting := func(_ *ledger, txn *badger.Txn, id int) (account, error) { return load(txn, id) }
	wantError(t, auditAfter(withoutWaiting, patience), "the accounts hold 2030, not 2000")
}

func TestAUsersTimestampIsRefusedIfItsSnapshotCouldChange(t *testing.T) {
	ctx, n := startNode(t)
	l := newLedger(t)
	past, err := n.now(ctx)
	must(t, err)
	must(t, l.transfer(ctx, n.now, 0, 1, 30))
	if held, err := l.count(ctx, n.asOf(past)); held != 0 || err != nil {
		t.Errorf("the snapshot from before the transfer holds %d, %v", held, err)
	}
	const hour = 3_600_000 << 18
	must(t, l.forgetHistory(ctx, n.now))
	for given, want := range map[tso.Timestamp]error{past + hour: errFuture, past - hour: errForgotten} {
		if _, err := l.count(ctx, n.asOf(given)); err != want {
			t.Errorf("a read at %v gave %v; want %v", given.Time(), err, want)
		}
	}
}

func startNode(t *testing.T) (context.Context, node) {
	ctx, c := startCluster(t)
	client, err := tso.Dial(ctx, c.Store())
	must(t, err)
	t.Cleanup(func() { client.Close() })
	return ctx, node{client, 1}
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
