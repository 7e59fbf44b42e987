package member

import (
	"context"
	"errors"
	"iter"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/cells"
)

// peer is a connection to another cell, for a series of questions.
type peer struct {
	cells.Cell // As it was before the first.
	at         cells.Index
	header     cells.Header
	client     admin.Client
	disconnect func()
}

// connectTo calls read with the catalog from which it takes the cell.
func (n *Node) connectTo(cell ids.ClusterID, read func(*catalog.Catalog)) (*peer, error) {
	p := new(peer)
	var members []string
	var authority []byte
	err := n.Read(func(c *catalog.Catalog) *catalog.Error {
		at, known := c.Cells.WithID(cell)
		if !known {
			return &catalog.Error{Problem: "cell " + cell.Hex() + " is not known here", Next: "run `tso cell add`"}
		}
		p.Cell, p.at, p.header, authority = c.Cells.Cells[at], at, c.Greeting(cell).Header, c.Cells.AuthorityOf(cell, "")
		members = n.addressesOf(c, cell)
		read(c)
		return nil
	})
	if err != nil {
		return nil, err
	}
	p.client, p.disconnect = n.clientOf(members, authority).Connected()
	return p, nil
}

func (p *peer) ask(ctx context.Context, call cells.Call) (*cells.Answer, error) {
	call.Header, call.To = p.header, p.ID
	answer, err := probe(ctx, p.client, p.Contact, &call)
	if err == nil && answer.Withholding {
		return nil, cells.ErrWithholding
	}
	return answer, err
}

// lookUp asks about any number of IDs, in calls like a given one, and gives each answer to take.
func (p *peer) lookUp(ctx context.Context, call cells.Call, tenants iter.Seq[ids.TenantID], take func(*cells.Answer) error) error {
	var page []ids.TenantID
	flush := func() error {
		if len(page) == 0 {
			return nil
		}
		call.Probe, call.JustLooks = page, true
		answer, err := p.ask(ctx, call)
		if err != nil {
			return unreachedError{err}
		}
		page = nil
		return take(answer)
	}
	for tenant := range tenants {
		page = append(page, tenant)
		if len(page) < cells.ProbeTenants {
			continue
		}
		if err := flush(); err != nil {
			return err
		}
	}
	return flush()
}

func probe(ctx context.Context, client admin.Client, cell cells.Contact, call *cells.Call) (*cells.Answer, error) {
	answer, err := exchangeWith(ctx, client, call)
	if err == nil && answer.Problem != "" {
		err = errors.New(answer.Problem)
	}
	if err == nil && answer.Header[0].Generation < cell.Generation {
		err = errors.New("a cluster that a restore has replaced answers for it")
	}
	return answer, err
}
