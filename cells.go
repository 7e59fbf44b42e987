package tso

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerline/tso/internal/base/address"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/convert"
)

// WithCell gives the client a further cell, by the addresses of its store's members. The client then finds each tenant's
// cell, and follows the tenant when it is transferred. Give every cell that your tenants may move to.
//
// An ID that two cells have gets [ErrNamesakes]. So a tenant's first call waits for a cell that is down, unless `tso cell add` has linked
// that to the tenant's own.
//
// The cell has the client's other options, except WithCluster. Those given here replace them for this cell: WithCertificates,
// WithTLS, WithCluster, WithZone and WithStreamsOnly.
//
// It is off because most programs have one cluster. With it, a tenant's first call asks every cell. See docs/cells.md, and
// journal/decisions/callers-follow.md for the cost.
func WithCell(store []string, options ...Option) Option {
	return func(s *settings) { s.cells = append(s.cells, otherCell{store, options}) }
}

type otherCell struct {
	store   []string
	options []Option
}

// forEachCell returns the settings of each of a client's cells, given the first one's addresses.
func (s settings) forEachCell(store []string) (each []settings, _ error) {
	for i, cell := range slices.Concat([]otherCell{{store: store}}, s.cells) {
		own := s
		own.cells = nil
		if i > 0 {
			own.core.Cluster = 0
		}
		own.apply(cell.options)
		members, err := address.ParseList(address.StorePort, cell.store...)
		own.core.Store = convert.Strings[ids.Address](members)
		switch {
		case err != nil:
			return nil, fmt.Errorf("tso: the store's address %w", err)
		case len(members) == 0 && i == 0:
			return nil, errors.New("tso: Dial needs the addresses of the store's members")
		case len(members) == 0:
			return nil, errors.New("tso: WithCell needs the addresses of that cell's members")
		case own.cells != nil:
			return nil, errors.New("tso: give each WithCell to Dial, and not to another WithCell")
		}
		each = append(each, own)
	}
	return each, nil
}

// MovedError says which cell a tenant has left for. It matches [ErrMoved]. The tenant may have moved on since.
type MovedError struct {
	Tenant TenantID
	Cell   string // The name that `tso cell add` gave it.

	to *wire.MovedTo
}

func (e *MovedError) Error() string {
	return fmt.Sprintf("tso: tenant %d has moved to cell %s, which this client was not given", e.Tenant, e.Cell)
}

// Unwrap lets errors.Is find ErrMoved.
func (e *MovedError) Unwrap() []error {
	if e.to == nil {
		return []error{ErrMoved}
	}
	return []error{ErrMoved, e.to}
}

// publicError gives the error of a call the type that programs can test for.
func publicError(tenant ids.TenantID, err error) error {
	if to, moved := err.(*wire.MovedTo); moved {
		return &MovedError{TenantID(tenant), to.Name, to}
	}
	return err
}
