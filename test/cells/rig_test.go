package cells

import (
	"os"
	"testing"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// fleet is some cells, named a, b and c. Its own Rig is the first, which begins with all the tenants, and has the one history
// that is judged when the test ends. Its Library knows every cell.
type fleet struct {
	*rig.Rig
	cells []*rig.Rig
}

// startFleet starts cells that know nothing of each other yet. Under TLS each has its own authority. There is no load until KeepCalling.
func startFleet(t *testing.T, cells int, shape rig.Shape) *fleet {
	t.Helper()
	shape.Idle = true
	if shape.Servers == 0 {
		shape.Servers = 2
	}
	f := &fleet{Rig: rig.Start(t, shape)}
	f.cells = []*rig.Rig{f.Rig}
	for range cells - 1 {
		other := &rig.Rig{Cluster: rig.StartCluster(t, shape.Config), T: t}
		other.Operate("init --groups 3 --tenants 0")
		f.cells = append(f.cells, other)
	}
	f.Library = f.dialAll()
	t.Cleanup(func() { // It comes before the cleanups that stop the other cells.
		if !t.Failed() {
			f.ServesAll()
		}
		f.Tenants = nil
	})
	return f
}

// nameOf returns the name of the cell with a number.
func nameOf(cell int) string { return string(rune('a' + cell)) }

// dialAll returns a client of every cell, which withholds no wrong value.
func (f *fleet) dialAll() *tso.Client {
	secured := func(r *rig.Rig) (options []tso.Option) {
		if r.Credentials() != nil {
			options = append(options, tso.WithCertificates(r.Credentials().Dir()))
		}
		return options
	}
	options := secured(f.Rig)
	for _, other := range f.cells[1:] {
		options = append(options, tso.WithCell(other.Store(), secured(other)...))
	}
	client := assert.Must(tso.Dial(dial.Unguarded(rig.Deadline(f.T, rig.Patience)), f.Store(), options...))
	f.T.Cleanup(func() { client.Close() })
	return client
}

// runAgent starts an agent of every cell, with operators' certificates.
func (f *fleet) runAgent(flags ...string) *cluster.Process {
	if f.Credentials() != nil {
		flags = append(flags, "--tls", f.Credentials().Dir())
	}
	for _, other := range f.cells[1:] {
		flags = append(flags, "--cell", other.StoreFlag())
		if other.Credentials() != nil {
			flags = append(flags, "--cell-tls", other.Credentials().Dir())
		}
	}
	return f.RunAgent(flags...)
}

// wipe stops a cell, and starts it again at the same addresses with empty disks.
func wipe(r *rig.Rig) {
	rig.KillAll(r.Processes())
	for _, member := range r.Members() {
		r.Must(os.RemoveAll(member.DataDir))
	}
	r.Restart(r.Processes()...)
}

// link runs `tso cell add` in each cell, for each other.
func (f *fleet) link() *fleet {
	var all []*cluster.Cluster
	for _, r := range f.cells {
		all = append(all, r.Cluster)
	}
	f.Must(cluster.Link(rig.Deadline(f.T, rig.Patience), all, nameOf))
	return f
}

// transfer moves tenants between the cells with two numbers.
func (f *fleet) transfer(from, to int, tenants ...uint64) {
	f.T.Helper()
	f.cells[from].Operate("tenant transfer %s --to %s", rig.Join(tenants, " "), nameOf(to))
}
