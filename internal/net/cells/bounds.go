package cells

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/async"
)

// gatherBounds ends a call with bounds that enclose every cell's. Those hold for a tenant that moves too: a cell's minimum is
// below all that it will issue, and its maximum above all that it has issued, whatever the tenant.
func (r *Router) gatherBounds(outer *async.Call) {
	owner := outer.Owner.(async.Receiver)
	ctx, release := owner.Context()
	defer release()
	for !r.gatherFrom(ctx, r.Live(), outer) {
	}
	var ended async.Flushers
	ended.End(owner)
	ended.Flush()
}

// gatherFrom gives a call its outcome, and reports whether it has. It gives up if those are no longer the live cells, since one may
// have answered before it took over another's tenants.
func (r *Router) gatherFrom(ctx context.Context, cells []int, outer *async.Call) (done bool) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	answers := make(chan *async.Call, len(cells))
	for _, i := range cells {
		go func() { answers <- async.Wait(ctx, r.cells[i], wire.AllTenants, 1) }()
	}
	slow := time.NewTicker(wire.SlowWait)
	defer slow.Stop()
	outer.First, outer.Max, outer.Cluster = 0, 0, 0
	for heard := 0; heard < len(cells); {
		select {
		case <-slow.C:
			if !slices.Equal(r.Live(), cells) {
				return false
			}
		case a := <-answers:
			if heard == 0 {
				outer.First = a.First
			}
			heard++
			//plant:bounds-of-one-cell value1 = a.First
			outer.First, outer.Max = min(outer.First, a.First), max(outer.Max, a.Max)
			outer.Err, outer.Cluster = a.Err, cmp.Or(outer.Cluster, a.Cluster)
			if a.Err != nil {
				outer.First, outer.Max = 0, 0
				return true
			}
		}
	}
	return true
}
