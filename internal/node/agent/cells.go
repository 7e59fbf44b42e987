package agent

import (
	"context"
	"errors"
	"fmt"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/async"
)

// Cell is one of the cells that an agent serves.
type Cell struct {
	Store       []string
	Credentials *trust.Credentials // Nil for the agent's own.
}

// allCells returns the cell at Store, and then the others, each with its credentials.
func (c Config) allCells() []Cell {
	all := []Cell{{c.Store, c.Credentials}}
	for _, cell := range c.Cells {
		if cell.Credentials == nil {
			cell.Credentials = c.Credentials
		}
		all = append(all, cell)
	}
	return all
}

func (c Cell) option() tso.Option {
	if c.Credentials == nil {
		return tso.WithCell(c.Store)
	}
	return tso.WithCell(c.Store, tso.WithCertificates(c.Credentials.Dir()))
}

// probeCells is probe for an agent of several cells. It is ready while any of them works, since the others' outages must not
// take it away from that one's tenants.
func (a *agent) probeCells(cells []Cell) {
	ctx, cancel := context.WithTimeout(context.Background(), keepFor)
	defer cancel()
	troubles := make(chan error, len(cells))
	for i, cell := range cells {
		go func() { troubles <- probeCell(ctx, a.names.cells[i], tenantToProbe(cell.Credentials)) }()
	}
	var all []error
	for range cells {
		trouble := <-troubles
		if trouble == nil {
			a.noteServed()
			return
		}
		all = append(all, trouble)
	}
	if !a.servedWithin(keepFor / 2) {
		a.noteTrouble(fmt.Errorf("no cell answers: %w", errors.Join(all...)))
	}
}

func probeCell(ctx context.Context, cell async.Cell, tenant ids.TenantID) error {
	err := async.Try(ctx, cell, tenant).Err
	_, moved := errors.AsType[*wire.MovedTo](err)
	reason, _ := errors.AsType[wire.Reason](err)
	switch {
	case errors.Is(err, tso.ErrUnknownTenant) && cell.Serverless():
		return errors.New("the store hears no server")
	case moved || reason.Throttling() || errors.Is(err, tso.ErrUnknownTenant) || errors.Is(err, tso.ErrForbidden):
		return nil
	}
	return err
}
