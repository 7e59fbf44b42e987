// Command bank moves money between accounts under snapshot isolation, and keeps
// checking that none is made or lost. Kill the oracle's servers while it runs.
//
//	go run ./cmd/tso dev
//	go run ./examples/bank
package main

import (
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

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/tso"
)

const (
	accountCount   = 20
	openingBalance = 100
	tellers        = 4

	pause          = time.Millisecond // Between one node's transactions.
	reportInterval = 500 * time.Millisecond
)

type bank struct {
	accounts  [accountCount]account
	transfers atomic.Int64

	audits   int
	reported time.Time
}

func main() {
	store := flag.String("store", "127.0.0.1:7001,127.0.0.1:7002,127.0.0.1:7003", "the store's addresses")
	tenant := flag.Uint64("tenant", 1, "the bank's tenant")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	var b bank
	nodes, running := errgroup.WithContext(ctx)
	node := func(work func(context.Context, clock) error) {
		nodes.Go(func() error { return runNode(running, strings.Split(*store, ","), tso.TenantID(*tenant), work) })
	}
	node(b.audit)
	for range tellers {
		node(b.transferAtRandom)
	}
	if err := nodes.Wait(); !errors.Is(err, context.Canceled) {
		log.Fatal(err)
	}
}

// runNode repeats work with a client of its own, as a separate machine would. Failovers need no code here: during a
// failover, Next simply takes longer.
func runNode(ctx context.Context, store []string, tenant tso.TenantID, work func(context.Context, clock) error) error {
	client, err := tso.Dial(ctx, store)
	if err != nil {
		return err
	}
	defer client.Close()
	now := func(ctx context.Context) (tso.Timestamp, error) { return client.Next(ctx, tenant) }
	for err == nil {
		err = work(ctx, now)
		time.Sleep(pause)
	}
	return err
}

func (b *bank) transferAtRandom(ctx context.Context, now clock) error {
	pick := rand.Perm(accountCount)
	err := transfer(ctx, now, &b.accounts[pick[0]], &b.accounts[pick[1]], 1+rand.IntN(openingBalance))
	if err == nil {
		b.transfers.Add(1)
	} else if !errors.Is(err, errConflict) {
		return err
	}
	return nil
}

func (b *bank) audit(ctx context.Context, now clock) error {
	sum, err := total(ctx, now, b.accounts[:])
	if err != nil {
		return err
	}
	if sum != accountCount*openingBalance {
		return fmt.Errorf("the accounts hold %d, not %d", sum, accountCount*openingBalance)
	}
	b.audits++
	if time.Since(b.reported) > reportInterval {
		b.reported = time.Now()
		fmt.Printf("%d transfers, %d audits: the accounts still hold %d\n", b.transfers.Load(), b.audits, sum)
	}
	return nil
}
