package cells

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/api/apitest"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/cells"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// innerCell is an empty cell whose members advertise an address at which no other cell reaches them.
type innerCell struct {
	api.Store
	api.Cells
	advertised atomic.Value
}

const innerCellID = 7

func (*innerCell) Identify(addresses []ids.Address) (ids.ClusterID, []ids.Address) {
	return innerCellID, addresses
}

func (*innerCell) Position() (ids.Position, bool) { return ids.Position{Term: 1, Revision: 1}, true }

func (c *innerCell) Answer(context.Context, *cells.Call, func([]cells.Authority) error) (*cells.Answer, error) {
	self := cells.Contact{ID: innerCellID, Cluster: innerCellID, Members: []ids.Address{c.advertised.Load().(ids.Address)}}
	return &cells.Answer{Header: cells.Header{{Contact: self}}}, nil
}

func TestCellIsCalledAtTheGivenAddressesAfterItsMembersChange(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	a := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{Servers: 2}), T: t}
	a.Operate("init --groups 1 --tenants 0")
	inner := new(innerCell)
	inner.advertised.Store(ids.Address("127.0.0.1:1"))
	given, _ := apitest.Serve(t, apitest.AnyPort, api.Config{Oracle: apitest.NewOracle(), Store: inner, Cells: inner})
	a.Operate("cell add b %s", given)

	inner.advertised.Store(ids.Address("127.0.0.1:2"))
	rig.Eventually(t, "the cell has heard of the change", func() bool { return cellsOf(a)[0].Members[0] == "127.0.0.1:2" })
	rig.Eventually(t, "a tenant is created", func() bool {
		_, err := a.Run(rig.Deadline(t, rig.Patience), "tenant", "create", "1")
		return err == nil
	})
}
