// Command bank moves money between accounts in Badger, under snapshot isolation, and keeps
// checking that none is made or lost. Kill the oracle's servers while it runs.
//
//	go run ./cmd/tso dev
//	go run -C examples/bank .
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dgraph-io/badger/v4"
	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/tso"
)

const (
	tellers = 4

	pause          = time.Millisecond // Between one node's transactions.
	reportInterval = 500 * time.Millisecond
	statementAge   = 100 * time.Millisecond
)

type bank struct {
	*ledger
	store              []string
	tenant             tso.TenantID
	audits, statements atomic.Int64
}

func main() {
	store := flag.String("store", "127.0.0.1:7001,127.0.0.1:7002,127.0.0.1:7003,127.0.0.1:7004", "the store's addresses")
	tenant := flag.Uint64("tenant", 1, "the bank's tenant")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	ledger, err := openLedger()
	if err != nil {
		log.Fatal(err)
	}
	defer ledger.db.Close()
	b := bank{ledger: ledger, store: strings.Split(*store, ","), tenant: tso.TenantID(*tenant)}
	if err := b.run(ctx); !errors.Is(err, context.Canceled) {
		log.Fatal(err)
	}
}

// run runs the tellers and the auditors until ctx ends or an audit fails.
func (b *bank) run(ctx context.Context) error {
	nodes, ctx := errgroup.WithContext(ctx)
	for range tellers {
		nodes.Go(func() error { return b.runNode(ctx, pause, b.transferAtRandom) })
	}
	nodes.Go(func() error { return b.runNode(ctx, pause, b.auditAndCount) })
	nodes.Go(func() error { return b.runNode(ctx, pause, b.checkStatement) })
	nodes.Go(func() error { return b.runNode(ctx, reportInterval, b.reportAndTidy) })
	return nodes.Wait()
}

// runNode repeats work with a client of its own, as a separate machine would. Failovers need no code here: during a
// failover, Next simply takes longer.
func (b *bank) runNode(ctx context.Context, interval time.Duration, work func(context.Context, node) error) error {
	client, err := tso.Dial(ctx, b.store)
	if err != nil {
		return err
	}
	defer client.Close()
	for err == nil {
		time.Sleep(interval)
		err = work(ctx, node{client, b.tenant})
	}
	return err
}

func (b *bank) transferAtRandom(ctx context.Context, n node) error {
	pick := rand.Perm(accountCount)
	if err := b.transfer(ctx, n.now, pick[0], pick[1], 1+rand.IntN(openingBalance)); !errors.Is(err, badger.ErrConflict) {
		return err
	}
	return nil
}

func (b *bank) auditAndCount(ctx context.Context, n node) error {
	err := b.audit(ctx, n.now)
	if err == nil {
		b.audits.Add(1)
	}
	return err
}

// checkStatement reads a stale snapshot, and then reads it again as a user would who has its timestamp. The two must agree.
func (b *bank) checkStatement(ctx context.Context, n node) error {
	ts, err := n.recent(statementAge)(ctx)
	if err != nil {
		return err
	}
	first, firstErr := b.count(ctx, func(context.Context) (tso.Timestamp, error) { return ts, nil })
	second, secondErr := b.count(ctx, n.asOf(ts))
	switch err := cmp.Or(firstErr, secondErr); {
	case errors.Is(err, errForgotten): // The tenant's time has jumped, or this node has stalled.
		return nil
	case err != nil:
		return err
	case first != second:
		return fmt.Errorf("the snapshot at %d held %d transfers, and then %d", ts, first, second)
	}
	b.statements.Add(1)
	return nil
}

func (b *bank) reportAndTidy(ctx context.Context, n node) error {
	fmt.Printf("%d transfers, %d audits: the accounts still hold %d\n", b.transfers.Load(), b.audits.Load(), accountCount*openingBalance)
	return b.forgetHistory(ctx, n.now)
}
