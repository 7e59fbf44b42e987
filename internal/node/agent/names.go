package agent

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/identity"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/async"
)

// names decides which cluster the agent says that it is. Its callers know of one cluster, and refuse answers from any other. But
// the agent's tenants move between cells, and its clusters are restored. So it answers to the ID of any of them, under that ID.
type names struct {
	cells []async.Cell
	// pinned says that the agent was given its cluster's ID, and so follows no restore.
	pinned bool
	// first holds the cluster of each cell's first answer, by its founder. So a restore does not change it.
	first     sync.Map
	toldPD    told
	inquiring atomic.Bool
}

// told is the cluster that a caller which names none has been told. Libraries and TiKV's client keep to the first, for life. So it is
// that of the cell which first serves them: the ID of another is forgotten if that leaves without having sent a tenant anywhere.
type told struct{ atomic.Uint64 }

// inquiryWait allows for a handshake with a far member, after one that is silent.
const inquiryWait = time.Second

// current returns the first of the agent's clusters that it has reached, or zero.
func (n *names) current() ids.ClusterID {
	for _, c := range n.cells {
		if cluster := c.Identity().Cluster; cluster != 0 {
			return cluster
		}
	}
	return 0
}

// lasting returns the cluster for a caller that names none, given the one that has just answered. That counts only if it is believed.
func (n *names) lasting(caller *told, answered ids.ClusterID, believed bool) ids.ClusterID {
	if known := caller.Load(); known != 0 {
		return ids.ClusterID(known)
	}
	var cell ids.ClusterID
	if at := slices.IndexFunc(n.cells, func(c async.Cell) bool { return c.Identity().Has(answered) }); at >= 0 {
		cell = n.cells[at].Identity().Descent.Founder
	}
	if believed && answered != 0 {
		first, _ := n.first.LoadOrStore(cell, answered)
		caller.CompareAndSwap(0, uint64(first.(ids.ClusterID)))
		return ids.ClusterID(caller.Load())
	}
	if first, known := n.first.Load(cell); known {
		return first.(ids.ClusterID)
	}
	return answered
}

// answerAs returns the cluster for a caller that may have named one, given the agent's usual. The two differ if the name is
// another cluster's. It is not sure of that until every cell's store has said whose tenants it has taken over: a library that has
// outlived an earlier agent may have the name of a cluster that this one never met.
func (n *names) answerAs(named, usual ids.ClusterID) (_ ids.ClusterID, sure bool) {
	if !wire.Foreign(named, usual) {
		return usual, true
	}
	if slices.ContainsFunc(n.cells, func(c async.Cell) bool { return c.Identity().Has(named) }) {
		return named, true
	}
	sure = true
	for _, c := range n.cells {
		accounts, heard := c.Accounts(named)
		if accounts && !heard { // An old word counts, since the store may be down. But a removed cell can be added again.
			n.inquireSoon()
		}
		if accounts {
			return named, true
		}
		sure = sure && c.Identity().Cluster != 0 && (heard || !identity.IsID(named))
	}
	if identity.IsID(named) {
		n.inquireSoon()
	}
	return usual, sure
}

func (n *names) inquireSoon() {
	if n.inquiring.CompareAndSwap(false, true) {
		go n.inquire()
	}
}

func (n *names) inquire() {
	defer n.inquiring.Store(false)
	for _, c := range n.cells {
		if c.Identity().Cluster != 0 {
			c.AskForNeighbors()
		}
	}
}

// awaitSure waits a while until answerAs is sure of a name, so that a caller's first call gets a final answer.
func (n *names) awaitSure(ctx context.Context, named ids.ClusterID) {
	for began := time.Now(); time.Since(began) < inquiryWait; {
		if _, sure := n.answerAs(named, n.current()); sure || !dial.Sleep(ctx, inquiryWait/100) {
			return
		}
	}
}
