package pdclient

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/oracle/oracles"
	"github.com/tikv/client-go/v2/testutils"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/txnkv/transaction"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

const (
	accounts       = 20
	openingBalance = 100
	tellers        = 4
)

// errBadAudit marks an audit that read a whole snapshot, and found it wrong.
var errBadAudit = errors.New("bad audit")

// bank runs client-go's two-phase commit on two database nodes, each with its own PD client of tenant 1. The keys and
// regions are in client-go's in-process TiKV, because a real TiKV needs a whole PD. Every timestamp is the oracle's.
type bank struct {
	nodes             [2]*tikv.KVStore
	transfers, audits atomic.Int64 // Those that have succeeded.
}

func (r *rig) openBank() *bank {
	storage, regions, placement, err := testutils.NewMockTiKV("", nil)
	r.must(err)
	testutils.BootstrapWithMultiRegions(regions, key(accounts/2))
	b := new(bank)
	for i := range b.nodes {
		node, err := tikv.NewTestTiKVStore(storage, placement, nil, nil, 0)
		r.must(err)
		r.becomeOracleOf(node)
		b.nodes[i] = node
	}
	return b
}

// becomeOracleOf makes a database node take the timestamps of tenant 1.
func (r *rig) becomeOracleOf(node *tikv.KVStore) {
	timestamps, err := oracles.NewPdOracle(r.dial(1), &oracles.PDOracleOptions{UpdateInterval: 2 * time.Second})
	r.must(err)
	node.GetOracle().Close()
	node.SetOracle(timestamps)
	r.t.Cleanup(timestamps.Close)
}

func key(account int) []byte { return fmt.Appendf(nil, "account %02d", account) }

// read returns an account's balance, and the number of transfers in which it has taken part.
func read(ctx context.Context, txn *transaction.KVTxn, account int) (balance, entries int64, _ error) {
	entry, err := txn.Get(ctx, key(account))
	if tikverr.IsErrNotFound(err) {
		return openingBalance, 0, nil
	} else if err != nil {
		return 0, 0, err
	}
	_, err = fmt.Sscan(string(entry.Value), &balance, &entries)
	return balance, entries, err
}

func (b *bank) transfer(ctx context.Context, node *tikv.KVStore) error {
	txn, err := node.Begin()
	if err != nil {
		return err
	}
	pick, amount := rand.Perm(accounts), 1+rand.Int64N(openingBalance)
	for account, change := range map[int]int64{pick[0]: -amount, pick[1]: amount} {
		balance, entries, err := read(ctx, txn, account)
		if err == nil {
			err = txn.Set(key(account), fmt.Append(nil, balance+change, entries+1))
		}
		if err != nil {
			return errors.Join(err, txn.Rollback())
		}
	}
	if err := txn.Commit(ctx); err != nil {
		return err
	}
	b.transfers.Add(1)
	return nil
}

// audit demands that a snapshot holds all the money, and every transfer that was confirmed before the audit began.
func (b *bank) audit(ctx context.Context, node *tikv.KVStore, options ...tikv.TxnOption) error {
	confirmed := b.transfers.Load()
	txn, err := node.Begin(options...)
	if err != nil {
		return err
	}
	defer txn.Rollback()
	var money, allEntries int64
	for account := range accounts {
		balance, entries, err := read(ctx, txn, account)
		if err != nil {
			return err
		}
		money, allEntries = money+balance, allEntries+entries
	}
	if money != accounts*openingBalance || allEntries < 2*confirmed {
		return fmt.Errorf("%w: the accounts hold %d, and %d of %d confirmed transfers", errBadAudit, money, allEntries/2, confirmed)
	}
	b.audits.Add(1)
	return nil
}

func TestABankOnClientGoBalancesThroughKillsPausesMovesAndMerges(t *testing.T) {
	r := startIdle(t, cluster.Config{})
	b := r.openBank()
	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	// A transaction may fail, on a conflict or during a failover. It is then simply tried again.
	repeat := func(work func() error) {
		load.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(callPause) {
				if err := work(); errors.Is(err, errBadAudit) {
					t.Error(err)
					return
				}
			}
		})
	}
	for i := range tellers {
		repeat(func() error { return b.transfer(ctx, b.nodes[i%len(b.nodes)]) })
	}
	for _, node := range b.nodes {
		repeat(func() error { return b.audit(ctx, node) })
	}

	// More must finish than can have been under way, so some began after the step.
	goesOn := func(after string) {
		began, transfers, audits := time.Now(), b.transfers.Load(), b.audits.Load()
		for b.transfers.Load() <= transfers+tellers || b.audits.Load() <= audits+int64(len(b.nodes)) {
			if time.Since(began) > promise {
				t.Fatalf("%v after %s, the bank still stands still", promise, after)
			}
			time.Sleep(callPause)
		}
		t.Logf("after %s: the bank went on in %v", after, time.Since(began).Round(time.Millisecond))
	}
	goesOn("the start")
	r.must(r.Disturb(r.within(4*patience), goesOn))
	t.Logf("%d transfers, %d audits", b.transfers.Load(), b.audits.Load())
}

func TestAnAuditOnClientGoFailsIfItsTimestampIsFetchedAhead(t *testing.T) {
	r := startIdle(t, cluster.Config{})
	b, ctx := r.openBank(), r.within(patience)
	ahead, err := b.nodes[0].GetOracle().GetTimestamp(ctx, &oracle.Option{TxnScope: oracle.GlobalTxnScope})
	r.must(err)
	r.must(b.transfer(ctx, b.nodes[1]))

	r.must(b.audit(ctx, b.nodes[0]))
	if err := b.audit(ctx, b.nodes[0], tikv.WithStartTS(ahead)); err == nil || !strings.Contains(err.Error(), "0 of 1 confirmed transfers") {
		t.Errorf("the audit returned %v; want it to miss the transfer", err)
	}
}
