package main

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/ledgerline/tso"
)

var errConflict = errors.New("another transaction got there first")

// clock fetches a timestamp from the oracle, through one database node's client.
type clock func(context.Context) (tso.Timestamp, error)

// account keeps every balance that it has had. Accounts know nothing of each other,
// as if each lay on its own machine: only timestamps make a snapshot of them consistent.
type account struct {
	lock     sync.Mutex // Held from before a commit timestamp is requested until the new version has been appended.
	versions []version  // In order of commit.
}

type version struct {
	committed tso.Timestamp
	balance   int
}

// at returns the balance in the snapshot at ts. The lock makes the read wait for a commit in progress, whose
// timestamp may be below ts. A commit that locks the account afterwards requests its timestamp after ts was received,
// so the oracle gives that commit a larger timestamp.
func (a *account) at(ts tso.Timestamp) int {
	a.lock.Lock()
	defer a.lock.Unlock()
	for _, v := range slices.Backward(a.versions) {
		if v.committed <= ts {
			return v.balance
		}
	}
	return openingBalance
}

func (a *account) changedSince(ts tso.Timestamp) bool {
	return len(a.versions) > 0 && a.versions[len(a.versions)-1].committed > ts
}

// transfer is one transaction under snapshot isolation. Of two that overlap on an account, the first to commit wins.
func transfer(ctx context.Context, now clock, from, to *account, amount int) error {
	start, err := now(ctx)
	if err != nil {
		return err
	}
	source, target := from.at(start), to.at(start)
	amount = min(amount, source)

	for _, a := range []*account{from, to} {
		if !a.lock.TryLock() {
			return errConflict
		}
		defer a.lock.Unlock()
		if a.changedSince(start) {
			return errConflict
		}
	}
	commit, err := now(ctx)
	if err != nil {
		return err
	}
	from.versions = append(from.versions, version{commit, source - amount})
	to.versions = append(to.versions, version{commit, target + amount})
	return nil
}

// total adds up one snapshot, an account at a time, while transfers go on.
func total(ctx context.Context, now clock, accounts []account) (sum int, err error) {
	snapshot, err := now(ctx)
	for i := range accounts {
		sum += accounts[i].at(snapshot)
	}
	return sum, err
}
