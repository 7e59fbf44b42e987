package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/admin"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/net/async"
	"github.com/ledgerline/tso/internal/net/cells"
)

// This file finds the cells to which a call of manage.go must go. The agent's Go client knows: it finds tenants among cells, and
// it alone may say that one is unknown or has moved.

// passingRefusals are the words of the refusals that end by themselves. Stores of release 0.4.0 have no code for that.
var passingRefusals = []string{"cannot be asked whether", "serves no tenant yet", "is on its way here"}

// isPassing reports whether a call has done nothing, for a cause that may end by itself.
func isPassing(err error) bool {
	says := func(words string) bool { return strings.Contains(err.Error(), words) }
	return errors.Is(err, admin.ErrClosed) || errors.Is(err, admin.ErrNotServing) ||
		errors.Is(err, admin.ErrRefused) && slices.ContainsFunc(passingRefusals, says)
}

// keepTrying repeats inCellsOf while it fails for a passing cause, or the store is down. The pauses double, since the store logs each refusal.
func (m *manager) keepTrying(ctx context.Context, tenant tso.TenantID, how manner, call func(*admin.Client) error) error {
	var unanswered error // Of an attempt that may have taken effect.
	for pause := firstManagePause; ; pause *= 2 {
		switch err := m.inCellsOf(ctx, tenant, how, call); {
		case errors.Is(err, admin.ErrUnreachable):
			unanswered, pause = err, firstManagePause
			m.probe()
			if !dial.Sleep(ctx, pause) {
				return err
			}
		case !isPassing(err) && how.mustBeNew && errors.Is(err, admin.ErrRefused):
			return cmp.Or(unanswered, err)
		case !isPassing(err):
			return err
		case !dial.Sleep(ctx, pause):
			return fmt.Errorf("%v", err) // It must not count as a refusal.
		}
	}
}

// inCellsOf runs a call where its tenant is. If it is refused because the tenant has left meanwhile, it runs the call again.
//
// A tenant that no cell has may have been deleted in several. The call then goes to each until one accepts it, or else to all.
func (m *manager) inCellsOf(ctx context.Context, tenant tso.TenantID, how manner, call func(*admin.Client) error) error {
	router, several := async.Of(m.client).(*cells.Router)
	if !several {
		return m.inOnlyCell(ctx, tenant, call)
	}
	var refusedBy []*managedCell
	var refusal error
	for {
		found, err := m.findFor(ctx, router, tenant, how)
		switch {
		case err != nil:
			return err
		case slices.Equal(found, refusedBy) && !errors.Is(refusal, admin.ErrMoved):
			return refusal
		}
		refusedBy, refusal = found, runInEach(ctx, found, how.toAll, call)
		if code := statusOfFailure(refusal); code != http.StatusNotFound && code != http.StatusConflict || isPassing(refusal) {
			return refusal
		}
	}
}

// runInEach returns the first failure if the call is for all the cells. Otherwise it returns the first refusal, if all refuse.
func runInEach(ctx context.Context, each []*managedCell, toAll bool, call func(*admin.Client) error) (refusal error) {
	for _, cell := range each {
		err := cell.run(ctx, call)
		if isPassing(err) || toAll && err != nil || !toAll && !errors.Is(err, admin.ErrRefused) {
			return err
		}
		refusal = cmp.Or(refusal, err)
	}
	return refusal
}

func (m *manager) inOnlyCell(ctx context.Context, tenant tso.TenantID, call func(*admin.Client) error) error {
	for {
		err := m.cells[0].run(ctx, call)
		moved := errors.Is(err, admin.ErrMoved)
		if isPassing(err) || !moved && statusOfFailure(err) != http.StatusNotFound {
			return err
		}
		_, absence := m.client.Next(ctx, tenant)
		switch unknown := errors.Is(absence, tso.ErrUnknownTenant); {
		case unknown && !moved:
			return err
		case absence != nil && !unknown: // If the tenant has moved, this says where to in a form for programs.
			return absence
		}
	}
}

// forcedPatience is how long a forced create waits for every cell, as a store does.
const forcedPatience = 4 * time.Second

// findFor is find, but leaves a forced create to the first cell if some cell is silent. That store asks the others again.
func (m *manager) findFor(ctx context.Context, router *cells.Router, tenant tso.TenantID, how manner) ([]*managedCell, error) {
	if !how.forced {
		return m.find(ctx, router, tenant)
	}
	brief, cancel := context.WithTimeout(ctx, forcedPatience)
	defer cancel()
	found, err := m.find(brief, router, tenant)
	if err == nil || brief.Err() == nil {
		return found, err
	}
	if home, known := router.LastHome(ids.TenantID(tenant)); known { // The caller's word that the ID is free there is wrong.
		return m.cells[home : home+1], nil
	}
	live := router.Live()
	for _, i := range live[1:] { // The first cell may not be linked to one that answers, and has the tenant.
		if m.cells[i].showsTenant(ctx, tenant) {
			return m.cells[i : i+1], nil
		}
	}
	return []*managedCell{m.cells[live[0]]}, nil
}

// showsTenant reports whether the cell's store soon says that it has a tenant.
func (c *managedCell) showsTenant(ctx context.Context, tenant tso.TenantID) bool {
	ctx, cancel := context.WithTimeout(ctx, forcedPatience/2)
	defer cancel()
	return c.run(ctx, func(store *admin.Client) error {
		_, err := store.Tenant(ctx, tenant)
		return err
	}) == nil
}

// find returns the cell that has a tenant. For one that none has, it returns those that have deleted it, the latest first. They
// alone can give its bound, or create it above its past. Failing those, it returns the first that the tenant has not left.
func (m *manager) find(ctx context.Context, router *cells.Router, tenant tso.TenantID) ([]*managedCell, error) {
	home, err := router.Find(ctx, ids.TenantID(tenant))
	if err == nil {
		return m.cells[home : home+1], nil
	}
	if !errors.Is(err, tso.ErrUnknownTenant) {
		return nil, err
	}
	var knowing, ignorant []*managedCell
	deleted := map[*managedCell]tso.Timestamp{}
	for _, i := range router.Live() {
		cell := m.cells[i]
		err = cell.run(ctx, func(store *admin.Client) (err error) {
			deleted[cell], err = deletedAt(ctx, store, tenant)
			return err
		})
		switch {
		case err == nil:
			knowing = append(knowing, cell)
		case errors.Is(err, admin.ErrNotFound):
			ignorant = append(ignorant, cell)
		case isPassing(err) || !errors.Is(err, admin.ErrRefused):
			return nil, err
		}
	}
	slices.SortStableFunc(knowing, func(a, b *managedCell) int { return cmp.Compare(deleted[b], deleted[a]) })
	switch {
	case len(knowing) > 0:
		return knowing, nil
	case len(ignorant) > 0:
		return ignorant[:1], nil
	}
	return nil, fmt.Errorf("%v; repeat the call", err) // The tenant has been created and transferred just now.
}

// deletedAt returns when a store deleted a tenant, or stamp.Max if it has the tenant. It fails with admin.ErrNotFound if there is no record.
func deletedAt(ctx context.Context, store *admin.Client, tenant tso.TenantID) (at tso.Timestamp, _ error) {
	_, err := store.DryRun(func(dry *admin.Client) error {
		done, err := dry.DeleteTenants(ctx, admin.DeleteOptions{}, tenant)
		at = cmp.Or(done.FirstDeleted, tso.Timestamp(stamp.Max))
		return err
	})
	return at, err
}
