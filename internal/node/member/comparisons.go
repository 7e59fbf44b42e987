package member

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/cells"
	"github.com/ledgerline/tso/internal/net/convert"
)

// The leader compares its tenants' IDs with a linked cell's for as long as any are in doubt: see cells/common.go. To repeat that finds
// the namesakes that an operator has deleted since. It costs the log nothing unless the result differs.

// compareRest is how many times as long as a comparison has taken the leader rests before the next.
const compareRest = 20

func (n *Node) keepComparing(ctx context.Context, with ids.ClusterID) {
	// A creation that was submitted before the link was applied has asked no cell. It is in the log before this entry.
	for {
		_, err := n.Submit(ctx, catalog.Operation{Kind: catalog.Exchange, Cell: &catalog.CellOperands{}})
		if err == nil {
			break
		}
		if !dial.Sleep(ctx, callPause) {
			return
		}
	}
	for pause, retry := time.Duration(0), callPause; dial.Sleep(ctx, pause); {
		began := clock.Now()
		if n.compare(ctx, with) == nil {
			pause, retry = max(longestCallPause, compareRest*clock.Now().Sub(began)), callPause
		} else {
			pause, retry = retry, min(2*retry, longestCallPause)
		}
	}
}

func (n *Node) compare(ctx context.Context, with ids.ClusterID) error {
	var result *cells.Comparison
	var tenants iter.Seq[ids.TenantID]
	var cell cells.Cell
	var authority []byte
	var greeting *cells.Call
	err := n.Read(func(c *catalog.Catalog) *catalog.Error {
		at, _ := c.Cells.WithID(with)
		result, tenants = c.ToCompare(with)
		if result != nil {
			cell, authority, greeting = c.Cells.Cells[at], c.Cells.AuthorityOf(with, ""), c.Greeting(with)
		}
		return nil
	})
	if err != nil || result == nil {
		return err
	}
	client, disconnect := n.clientOf(convert.Strings[string](cell.Members), authority).Connected()
	defer disconnect()
	for tenant := range tenants {
		greeting.Probe = append(greeting.Probe, tenant)
		if len(greeting.Probe) == cells.ProbeTenants {
			if err := comparePage(ctx, client, cell.Contact, greeting, result); err != nil {
				return err
			}
		}
	}
	err = comparePage(ctx, client, cell.Contact, greeting, result)
	if err == nil && cell.Common.Compared(result) != cell.Common {
		_, err = n.Submit(ctx, catalog.Operation{Kind: catalog.Exchange, Cell: &catalog.CellOperands{Compared: result}})
	}
	return err
}

// comparePage asks about the tenants in a call's Probe, and empties that.
func comparePage(ctx context.Context, client admin.Client, cell cells.Contact, call *cells.Call, into *cells.Comparison) error {
	if len(call.Probe) == 0 {
		return nil
	}
	answer, err := probe(ctx, client, cell, &cells.Call{Header: call.Header, To: call.To, Probe: call.Probe})
	if err != nil {
		return err
	}
	if answer.Withholding {
		return errors.New("it may still have tenants that have left")
	}
	into.Add(answer.Found)
	call.Probe = nil
	return nil
}
