package cells

import (
	"cmp"
	"context"

	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/async"
)

// gatherBounds ends a call with bounds that enclose every cell's. Those hold for a tenant that moves too: a cell's minimum is
// below all that it will issue, and its maximum above all that it has issued, whatever the tenant.
func (r *Router) gatherBounds(outer *async.Call) {
	cells, owner := r.Live(), outer.Owner.(async.Receiver)
	ctx, release := owner.Context()
	defer release()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	answers := make(chan *async.Call, len(cells))
	for _, i := range cells {
		go func() { answers <- async.Wait(ctx, r.cells[i], wire.AllTenants, 1) }()
	}
	for i := range cells {
		a := <-answers
		if i == 0 {
			outer.First = a.First
		}
		//plant:bounds-of-one-cell value1 = a.First
		outer.First, outer.Max = min(outer.First, a.First), max(outer.Max, a.Max)
		outer.Err, outer.Cluster = a.Err, cmp.Or(outer.Cluster, a.Cluster)
		if a.Err != nil {
			outer.First, outer.Max = 0, 0
			break
		}
	}
	var ended async.Flushers
	ended.End(owner)
	ended.Flush()
}
