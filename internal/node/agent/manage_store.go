package agent

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/admin"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/client"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/async"
	"github.com/ledgerline/tso/internal/net/convert"
)

// This file connects a call of manage.go to one cell's store. Only the agent's Go client knows which cluster that is and where its
// members are. The flags' addresses may have passed to another cluster, so nothing here reads them.

const (
	// maxManageCalls is how many calls go to one store at once. The others wait for their turn.
	maxManageCalls = 64
	// anyTenant is asked for to find out whether a store answers for its tenants. It need not exist, and hardly will.
	anyTenant = math.MaxInt64
	// firstManagePause is the first pause before a call that was put off is tried again.
	firstManagePause = 250 * time.Millisecond
)

// managedCell is the operator's client of one cell.
type managedCell struct {
	followed async.Cell
	options  []admin.Option
	turns    *semaphore.Weighted

	mu      sync.Mutex
	cluster ids.ClusterID // The last that has been seen to answer for its tenants, or zero.
	members []ids.Address // Those that store was made with.
	store   *admin.Client
}

func newManagedCell(cell Cell, followed async.Cell) *managedCell {
	c := &managedCell{followed: followed, turns: semaphore.NewWeighted(maxManageCalls)}
	if cell.Credentials != nil {
		c.options = append(c.options, admin.WithCertificates(cell.Credentials.Dir()))
	}
	return c
}

// run makes a call at the cell's store.
func (c *managedCell) run(ctx context.Context, call func(*admin.Client) error) error {
	if err := c.turns.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("%d other calls are waiting for the store: %w", maxManageCalls, err)
	}
	defer c.turns.Release(1)
	store, err := c.current(ctx)
	if err != nil {
		return err
	}
	return call(store)
}

// current returns a client of the Go client's cluster, at the members that the Go client knows.
func (c *managedCell) current(ctx context.Context) (*admin.Client, error) {
	c.mu.Lock()
	served := c.cluster
	c.mu.Unlock()
	cluster, members := c.followed.Store()
	for cluster == 0 || cluster != served {
		var err error
		served, err = c.awaitService(ctx)
		if err != nil {
			return nil, err
		}
		cluster, members = c.followed.Store()
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	if c.store != nil && c.cluster == cluster && slices.Equal(c.members, members) {
		return c.store, nil
	}
	store, err := admin.New(convert.Strings[string](members), append(slices.Clip(c.options), admin.WithCluster(uint64(cluster)))...)
	if err != nil {
		return nil, err
	}
	if c.store != nil {
		c.store.Close()
	}
	c.cluster, c.members, c.store = cluster, members, store
	return store, nil
}

// awaitService returns the Go client's cluster, once that has said whether it has some tenant. A store that awaits or is finishing
// its restore does not, and what it would tell an operator of a tenant means nothing.
func (c *managedCell) awaitService(ctx context.Context) (ids.ClusterID, error) {
	for {
		call := async.Try(ctx, c.followed, anyTenant)
		_, moved := errors.AsType[*wire.MovedTo](call.Err)
		if call.Err == nil || moved || errors.Is(call.Err, tso.ErrUnknownTenant) {
			return call.Cluster, nil
		}
		if call.Err != client.ErrArriving || !dial.Sleep(ctx, firstManagePause) {
			return 0, notServing{call.Err}
		}
	}
}

// notServing is why awaitService has failed.
type notServing struct{ why error }

func (e notServing) Unwrap() error { return e.why }

func (e notServing) Error() string {
	return "the store does not answer for its tenants: " + strings.Replace(e.why.Error(), fmt.Sprint(" for tenant ", anyTenant), "", 1)
}

func (c *managedCell) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.store != nil {
		c.store.Close()
	}
}
