package agent

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/admin"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/net/async"
	"github.com/ledgerline/tso/internal/net/cells"
)

// This file finds the store to which a call of manage.go must go. The agent's Go client knows: it finds tenants among cells,
// and follows restored clusters.

// managedCell is the operator's client of one cell.
type managedCell struct {
	Cell
	followed async.Cell

	mu      sync.Mutex
	cluster ids.ClusterID // That store was made for, or zero.
	store   *admin.Client
}

func (c *managedCell) connect() (*admin.Client, error) {
	options := []admin.Option{admin.WithCluster(uint64(c.cluster))}
	if c.Credentials != nil {
		options = append(options, admin.WithCertificates(c.Credentials.Dir()))
	}
	return admin.New(c.Store, options...)
}

// current returns the client of the cluster that the Go client has followed.
func (c *managedCell) current() (*admin.Client, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	identity := c.followed.Identity()
	if c.store != nil && (len(identity.Former) == 0 || identity.Cluster == c.cluster) {
		return c.store, nil
	}
	if c.store != nil {
		c.store.Close()
		c.cluster = identity.Cluster
	}
	var err error
	c.store, err = c.connect()
	return c.store, err
}

func (c *managedCell) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.store != nil {
		c.store.Close()
	}
}

// inCellOf runs a call at its tenant's store. If that refuses because the tenant has left meanwhile, it runs the call again.
func (m *manager) inCellOf(ctx context.Context, tenant tso.TenantID, call func(*admin.Client) error) error {
	router, several := async.Of(m.client).(*cells.Router)
	if !several {
		return m.explainMove(ctx, tenant, m.cells[0].run(call))
	}
	var refusedBy *managedCell
	var refusal error
	for {
		cell, err := m.find(ctx, router, tenant)
		switch {
		case err != nil:
			return err
		case cell == refusedBy && !errors.Is(refusal, admin.ErrMoved):
			return refusal
		}
		refusedBy, refusal = cell, cell.run(call)
		if code := statusOfFailure(refusal); code != http.StatusNotFound && code != http.StatusConflict {
			return refusal
		}
	}
}

// explainMove replaces the store's word that a tenant has left by the Go client's, which says where to in a form for programs.
func (m *manager) explainMove(ctx context.Context, tenant tso.TenantID, err error) error {
	if !errors.Is(err, admin.ErrMoved) {
		return err
	}
	if _, moved := m.client.Next(ctx, tenant); errors.Is(moved, tso.ErrMoved) {
		return moved
	}
	return fmt.Errorf("%v; repeat the call", err) // It is no 404, since the tenant exists.
}

func (c *managedCell) run(call func(*admin.Client) error) error {
	store, err := c.current()
	if err != nil {
		return err
	}
	return call(store)
}

// find returns the cell that has a tenant. For one that none has, it is the cell that deleted it, which alone can give its bound,
// or create it above its past. Failing that, it is the first that the tenant has not left.
func (m *manager) find(ctx context.Context, router *cells.Router, tenant tso.TenantID) (*managedCell, error) {
	home, err := router.Find(ctx, ids.TenantID(tenant))
	if err == nil {
		return m.cells[home], nil
	}
	if !errors.Is(err, tso.ErrUnknownTenant) {
		return nil, err
	}
	var ignorant []*managedCell
	for _, i := range router.Live() {
		err = m.cells[i].run(func(store *admin.Client) error { return checkRecord(ctx, store, tenant) })
		switch {
		case err == nil:
			return m.cells[i], nil
		case errors.Is(err, admin.ErrNotFound):
			ignorant = append(ignorant, m.cells[i])
		case !errors.Is(err, admin.ErrRefused):
			return nil, err
		}
	}
	if len(ignorant) == 0 { // The tenant has been created and transferred just now.
		return nil, fmt.Errorf("%v; repeat the call", err)
	}
	return ignorant[0], nil
}

// checkRecord fails with admin.ErrNotFound if a store has no record of a tenant.
func checkRecord(ctx context.Context, store *admin.Client, tenant tso.TenantID) error {
	_, err := store.DryRun(func(dry *admin.Client) error {
		_, err := dry.DeleteTenants(ctx, admin.DeleteOptions{}, tenant)
		return err
	})
	return err
}
