package tso

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/async"
	"github.com/ledgerline/tso/internal/net/clientconn"
)

func init() {
	async.Of = func(c any) async.Client { return c.(*Client).calls }
	async.CellsOf = func(c any) []async.Cell { return asyncCells(c.(*Client).all) }
}

func asyncCells(all []*cell) (cells []async.Cell) {
	for _, c := range all {
		cells = append(cells, asyncClient{c})
	}
	return cells
}

// asyncClient implements async.Cell. It is a type of its own to keep these methods out of the public API.
type asyncClient struct{ *cell }

func (c asyncClient) Begin(calls ...*async.Call) { c.submit(calls...) }

func (c asyncClient) Cancel(why error, calls ...*async.Call) {
	type cancelled struct {
		*async.Call
		refused wire.Reason
	}
	var all []cancelled
	now := c.beginEvent()
	for _, call := range calls {
		if waiting, refused := c.core.Cancel(&call.Call); waiting {
			c.noteIfSlow(now, &call.Call, why != async.ErrNeedless)
			call.Cluster = c.core.Cluster()
			all = append(all, cancelled{call, refused})
		}
	}
	c.endEvent(now)
	var ended async.Flushers
	timeout := c.explain(why)
	for _, call := range all {
		call.First, call.Err = 0, timeout.of(call.Tenant, call.refused)
		ended.End(call.Owner.(async.Receiver))
	}
	ended.Flush()
}

func (c asyncClient) NoteCallerLeft(call *async.Call) {
	if reason := c.heldBack(TenantID(call.Tenant)); reason.Throttling() {
		c.Cancel(reason, call)
	} else {
		c.noteCallerLeft(call)
	}
}

func (c asyncClient) Identity() *async.Identity { return c.identity.Load() }

func (c asyncClient) Store() (ids.ClusterID, []ids.Address) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.core.Cluster(), slices.Sorted(slices.Values(c.core.Store()))
}

func (c asyncClient) Explain(tenant ids.TenantID, cause error, refused wire.Reason) error {
	return c.explain(cause).of(tenant, refused)
}

func (c asyncClient) Serverless() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.core.Serverless()
}

// concludeFor stands in for the goroutine that an asynchronous call lacks, when its outcome is not final.
func (c *cell) concludeFor(owner async.Receiver, from clientconn.Source, known bool) {
	ctx, cancel := owner.Context()
	defer cancel()
	call, w := owner.Call(), waiters.Get().(*waiter)
	defer waiters.Put(w)
	w.call, w.from, w.known, w.final = *call, from, known, false
	w.call.Owner = w
	first, err := c.conclude(ctx, w)
	call.First, call.Err, call.Cluster = stamp.Timestamp(first), err, c.identity.Load().Cluster
	if err == nil {
		call.Cluster, call.Max = w.call.Cluster, w.call.Max
	}
	if call.Probe {
		call.Via = w.call.Via
	}
	var ended async.Flushers
	ended.End(owner)
	ended.Flush()
}
