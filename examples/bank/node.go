package main

import (
	"context"
	"errors"
	"time"

	"github.com/ledgerline/tso"
)

// clock gives the timestamp of a snapshot or of a commit.
type clock func(context.Context) (tso.Timestamp, error)

// node is one of the database's machines. Its clocks are the only use that the bank makes of the oracle.
type node struct {
	client *tso.Client
	tenant tso.TenantID
}

var errFuture = errors.New("the timestamp is in the future, so a commit could still change its snapshot")

// now is the only clock for commits, and for reads that must see every confirmed one.
func (n node) now(ctx context.Context) (tso.Timestamp, error) { return n.client.Next(ctx, n.tenant) }

// recent returns a clock for reads that may miss the latest commits. Most of them then need no round trip.
func (n node) recent(maxAge time.Duration) clock {
	return func(ctx context.Context) (tso.Timestamp, error) {
		stale, err := n.client.Recent(ctx, n.tenant, maxAge)
		return tso.Timestamp(stale), err
	}
}

// asOf returns a clock for reads at a timestamp that a user has given.
func (n node) asOf(given tso.Timestamp) clock {
	return func(ctx context.Context) (tso.Timestamp, error) {
		safe, err := n.client.Validate(ctx, n.tenant, given)
		if err == nil && !safe {
			err = errFuture
		}
		return given, err
	}
}
