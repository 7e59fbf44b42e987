package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dgraph-io/badger/v4"

	"github.com/ledgerline/tso"
)

const (
	accountCount   = 20
	openingBalance = 100
	keptHistory    = time.Second
)

// ledger keeps accounts in Badger's managed mode, in which Badger has no clock of its own: the caller gives each
// transaction a start timestamp and a commit timestamp. Badger keeps the versions and detects conflicts. The ledger adds
// what docs/transactions.md says that a database must do itself.
type ledger struct {
	db        *badger.DB
	transfers atomic.Int64 // The transfers that have been confirmed to a teller.

	// An account's latch is held from before a commit timestamp is requested until the commit is visible.
	latches [accountCount]sync.RWMutex

	// open is held for reading by every transaction, so that forgetHistory can wait until there is none.
	open      sync.RWMutex
	forgotten tso.Timestamp // Snapshots below this may lack versions. It is guarded by open.
}

type account struct {
	Balance int
	Entries int64 // The transfers in which the account has taken part.
}

var errForgotten = errors.New("the timestamp is older than the history that is kept")

func openLedger() (*ledger, error) {
	db, err := badger.OpenManaged(badger.DefaultOptions("").WithInMemory(true).WithLogger(nil))
	return &ledger{db: db}, err
}

// inSnapshot calls work with a transaction that reads the snapshot at the clock's timestamp.
func (l *ledger) inSnapshot(ctx context.Context, now clock, work func(*badger.Txn) error) error {
	l.open.RLock()
	defer l.open.RUnlock()
	start, err := now(ctx)
	if err != nil {
		return err
	}
	if start < l.forgotten {
		return errForgotten
	}
	txn := l.db.NewTransactionAt(uint64(start), true)
	defer txn.Discard()
	return work(txn)
}

// read waits for a commit of the account that is in flight, since its timestamp may be below the snapshot's. A commit that
// takes the latch later also asks for its timestamp later, so the oracle gives it a larger one, and it stays out of the snapshot.
func (l *ledger) read(txn *badger.Txn, id int) (account, error) {
	l.latches[id].RLock()
	defer l.latches[id].RUnlock()
	return load(txn, id)
}

// commit returns badger.ErrConflict if another transaction has changed an account since txn's snapshot.
func (l *ledger) commit(ctx context.Context, now clock, txn *badger.Txn, written ...int) error {
	for _, id := range slices.Sorted(slices.Values(written)) { // In one order, so that no two commits wait for each other.
		l.latches[id].Lock()
		defer l.latches[id].Unlock()
	}
	ts, err := now(ctx)
	if err != nil {
		return err
	}
	return txn.CommitAt(uint64(ts), nil)
}

// transfer moves money between two different accounts.
func (l *ledger) transfer(ctx context.Context, now clock, from, to, amount int) error {
	err := l.inSnapshot(ctx, now, func(txn *badger.Txn) error {
		if err := errors.Join(l.add(txn, from, -amount), l.add(txn, to, amount)); err != nil {
			return err
		}
		return l.commit(ctx, now, txn, from, to)
	})
	if err == nil {
		l.transfers.Add(1)
	}
	return err
}

func (l *ledger) add(txn *badger.Txn, id, amount int) error {
	a, err := l.read(txn, id)
	if err != nil {
		return err
	}
	return save(txn, id, account{Balance: a.Balance + amount, Entries: a.Entries + 1})
}

// count adds up one snapshot while transfers go on, and returns how many it holds. It fails unless it holds all the money.
func (l *ledger) count(ctx context.Context, now clock) (transfers int64, _ error) {
	var sum account
	err := l.inSnapshot(ctx, now, func(txn *badger.Txn) error {
		for id := range accountCount {
			a, err := l.read(txn, id)
			if err != nil {
				return err
			}
			sum.Balance += a.Balance
			sum.Entries += a.Entries
		}
		return nil
	})
	if err == nil && sum.Balance != accountCount*openingBalance {
		err = fmt.Errorf("the accounts hold %d, not %d", sum.Balance, accountCount*openingBalance)
	}
	return sum.Entries / 2, err
}

// audit also demands every transfer that was confirmed before the audit began: a snapshot from the past would balance too.
func (l *ledger) audit(ctx context.Context, now clock) error {
	confirmed := l.transfers.Load()
	held, err := l.count(ctx, now)
	if err == nil && held < confirmed {
		return fmt.Errorf("the snapshot lacks %d of %d confirmed transfers", confirmed-held, confirmed)
	}
	return err
}

// forgetHistory lets Badger drop the versions that only snapshots from before keptHistory could read.
func (l *ledger) forgetHistory(ctx context.Context, now clock) error {
	l.open.Lock()
	defer l.open.Unlock()
	ts, err := now(ctx)
	if err == nil {
		l.forgotten = ts - tso.Timestamp(keptHistory.Milliseconds()<<18)
		l.db.SetDiscardTs(uint64(l.forgotten))
	}
	return err
}

func key(id int) []byte { return fmt.Append(nil, "account ", id) }

func load(txn *badger.Txn, id int) (a account, _ error) {
	item, err := txn.Get(key(id))
	if errors.Is(err, badger.ErrKeyNotFound) {
		return account{Balance: openingBalance}, nil
	} else if err != nil {
		return a, err
	}
	err = item.Value(func(value []byte) error { return json.Unmarshal(value, &a) })
	return a, err
}

func save(txn *badger.Txn, id int, a account) error {
	value, err := json.Marshal(a)
	if err != nil {
		return err
	}
	return txn.Set(key(id), value)
}
