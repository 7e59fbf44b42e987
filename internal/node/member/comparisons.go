package member

import (
	"context"
	"iter"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/cells"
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
	peer, err := n.connectTo(with, func(c *catalog.Catalog) { result, tenants = c.ToCompare(with) })
	if err != nil {
		return err
	}
	defer peer.disconnect()
	if result == nil {
		return nil
	}
	err = peer.lookUp(ctx, cells.Call{}, tenants, func(answer *cells.Answer) error {
		result.Add(peer.header[0].ID, answer)
		return nil
	})
	if err == nil && peer.Common.Compared(result) != peer.Common {
		_, err = n.Submit(ctx, catalog.Operation{Kind: catalog.Exchange, Cell: &catalog.CellOperands{Compared: result}})
	}
	return err
}
