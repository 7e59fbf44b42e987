package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/dgraph-io/badger/v4"

	"github.com/ledgerline/tso"
)

const (
	accountCount   = 20
	openingBalance = 100
)

// clock fetches a timestamp from the oracle, through one database node's client.
type clock func(context.Context) (tso.Timestamp, error)

// ledger keeps accounts in Badger's managed mode, in which Badger has no clock of its own: the caller gives each
// transaction a start timestamp and a commit timestamp. Badger keeps the versions and detects conflicts.
type ledger struct {
	db        *badger.DB
	transfers atomic.Int64 // The transfers that have been confirmed to a teller.

	// committing is held from before a commit timestamp is requested until the commit is visible.
	committing sync.RWMutex
	// open is held for reading by every transaction, so that forgetHistory can wait until there is none.
	open sync.RWMutex
}

type account struct {
	Balance int
	Entries int64 // The transfers in which the account has taken part.
}

func openLedger() (*ledger, error) {
	db, err := badger.OpenManaged(badger.DefaultOptions("").WithInMemory(true).WithLogger(nil))
	return &ledger{db: db}, err
}

// inSnapshot calls work with a transaction that reads the snapshot at a new timestamp.
func (l *ledger) inSnapshot(ctx context.Context, now clock, work func(*badger.Txn) error) error {
	l.open.RLock()
	defer l.open.RUnlock()
	start, err := now(ctx)
	if err != nil {
		return err
	}
	// A commit in progress may have a timestamp below start, so wait for it. A later commit requests its timestamp
	// after start was received, so the oracle gives it a larger one, and it stays out of this snapshot.
	l.committing.RLock()
	txn := l.db.NewTransactionAt(uint64(start), true)
	l.committing.RUnlock()
	defer txn.Discard()
	return work(txn)
}

// commit returns badger.ErrConflict if another transaction has changed an account since txn's snapshot.
func (l *ledger) commit(ctx context.Context, now clock, txn *badger.Txn) error {
	l.committing.Lock()
	defer l.committing.Unlock()
	ts, err := now(ctx)
	if err != nil {
		return err
	}
	return txn.CommitAt(uint64(ts), nil)
}

func (l *ledger) transfer(ctx context.Context, now clock, from, to, amount int) error {
	err := l.inSnapshot(ctx, now, func(txn *badger.Txn) error {
		if err := errors.Join(add(txn, from, -amount), add(txn, to, amount)); err != nil {
			return err
		}
		return l.commit(ctx, now, txn)
	})
	if err == nil {
		l.transfers.Add(1)
	}
	return err
}

// audit adds up one snapshot while transfers go on. The snapshot must hold all the money, and every transfer that was
// confirmed before the audit began: a snapshot from the past would balance too.
func (l *ledger) audit(ctx context.Context, now clock) error {
	confirmed := l.transfers.Load()
	return l.inSnapshot(ctx, now, func(txn *badger.Txn) error {
		var sum account
		for id := range accountCount {
			a, err := read(txn, id)
			if err != nil {
				return err
			}
			sum.Balance += a.Balance
			sum.Entries += a.Entries
		}
		switch {
		case sum.Balance != accountCount*openingBalance:
			return fmt.Errorf("the accounts hold %d, not %d", sum.Balance, accountCount*openingBalance)
		case sum.Entries < 2*confirmed:
			return fmt.Errorf("the snapshot lacks %d of %d confirmed transfers", confirmed-sum.Entries/2, confirmed)
		}
		return nil
	})
}

// forgetHistory lets Badger drop the versions that no later snapshot can read.
func (l *ledger) forgetHistory(ctx context.Context, now clock) error {
	l.open.Lock()
	defer l.open.Unlock()
	ts, err := now(ctx)
	if err == nil {
		l.db.SetDiscardTs(uint64(ts))
	}
	return err
}

func key(id int) []byte { return fmt.Append(nil, "account ", id) }

func read(txn *badger.Txn, id int) (a account, _ error) {
	item, err := txn.Get(key(id))
	if errors.Is(err, badger.ErrKeyNotFound) {
		return account{Balance: openingBalance}, nil
	} else if err != nil {
		return a, err
	}
	err = item.Value(func(value []byte) error { return json.Unmarshal(value, &a) })
	return a, err
}

func add(txn *badger.Txn, id, amount int) error {
	a, err := read(txn, id)
	if err != nil {
		return err
	}
	value, err := json.Marshal(account{Balance: a.Balance + amount, Entries: a.Entries + 1})
	if err != nil {
		return err
	}
	return txn.Set(key(id), value)
}
