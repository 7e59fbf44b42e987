package tso

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/identity"
	"github.com/ledgerline/tso/internal/core/wire"
)

// fakeCell is a store and a server at one address.
type fakeCell struct {
	address string

	mu sync.Mutex
	fakeCluster
	requests int
}

type fakeCluster struct {
	id      ids.ClusterID
	descent *wire.Descent
	drill   bool
	down    bool
	last    stamp.Timestamp
	serves  map[ids.TenantID]bool
	absent  map[ids.TenantID]wire.Reply // For the tenants that are not simply unknown.
}

func clusterOf(id ids.ClusterID, last stamp.Timestamp, tenants ...ids.TenantID) fakeCluster {
	c := fakeCluster{id: id, last: last, serves: map[ids.TenantID]bool{}, absent: map[ids.TenantID]wire.Reply{}}
	for _, tenant := range tenants {
		c.serves[tenant] = true
	}
	return c
}

func startFakeCell(t testing.TB, cluster fakeCluster) *fakeCell {
	socket := assert.Must(net.ListenPacket("udp", "127.0.0.1:0"))
	t.Cleanup(func() { socket.Close() })
	c := &fakeCell{address: socket.LocalAddr().String(), fakeCluster: cluster}
	go func() {
		for packet := make([]byte, wire.MaxDatagramBytes); ; {
			n, from, err := socket.ReadFrom(packet)
			if err != nil {
				return
			}
			requests, room, _ := wire.ParseRequests(nil, packet[:n])
			var encoder wire.ReplyEncoder
			encoder.Reset(packet)
			c.change(func() {
				for _, r := range requests {
					c.requests++
					if !c.down {
						reply := c.answer(r)
						reply.ID, reply.Cluster = r.ID, c.id
						encoder.Add(&reply, room)
					}
				}
			})
			if !encoder.Empty() {
				socket.WriteTo(encoder.Finish(), from)
			}
		}
	}()
	return c
}

func (c *fakeCell) change(do func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	do()
}

func (c *fakeCell) become(cluster fakeCluster) { c.change(func() { c.fakeCluster = cluster }) }

func (c *fakeCell) answer(r wire.Request) wire.Reply {
	absent, explained := c.absent[r.Tenant]
	reply := wire.Reply{Verdict: wire.Redirected, Descent: c.descent}
	switch {
	case identity.IsID(r.Cluster) && r.Cluster != c.id:
		reply.Verdict = wire.WrongCluster
	case r.Bounds:
		reply.Verdict, reply.First, reply.Max = wire.Bounded, c.last/2, c.last
	case r.Mode == wire.Locate || r.Group == 0 && c.serves[r.Tenant]:
		reply.Route = wire.Route{Group: 1, Seen: ids.Position{Term: 1, Revision: 1}, Members: []ids.Address{ids.Address(c.address)}}
	case c.serves[r.Tenant]:
		reply = wire.Reply{Verdict: wire.Issued, First: c.last + 1}
		c.last += stamp.Timestamp(r.Count)
	case explained:
		reply = absent
	default:
		reply.Verdict = wire.UnknownTenant
	}
	if c.drill {
		reply.Reason = wire.Drill
	}
	return reply
}

// The three steps of a move.

func (c *fakeCell) reserve(tenant ids.TenantID) {
	c.change(func() { c.absent[tenant] = wire.Reply{Verdict: wire.Refused, Reason: wire.Arriving} })
}

func (c *fakeCell) send(tenant ids.TenantID, to *fakeCell) (bound stamp.Timestamp) {
	c.change(func() {
		c.serves[tenant], bound = false, c.last
		c.absent[tenant] = new(wire.Request).TellMoved(&wire.MovedTo{Name: "at-" + to.address, Founder: to.id})
	})
	return bound
}

func (c *fakeCell) arrive(tenant ids.TenantID, above stamp.Timestamp) {
	c.change(func() {
		c.serves[tenant], c.last = true, max(c.last, above)
		delete(c.absent, tenant)
	})
}

func (c *fakeCell) move(tenant ids.TenantID, to *fakeCell) {
	to.reserve(tenant)
	to.arrive(tenant, c.send(tenant, to))
}

// dialFakeCells returns a client whose cells have told it that they have no ID in common. They take no streams, and so cannot be asked.
func dialFakeCells(t testing.TB, first *fakeCell, others ...*fakeCell) *Client {
	return vouch(dialUnlinked(t, first, others...), ids.Span{}, append([]*fakeCell{first}, others...)...)
}

// vouch has each of a client's cells say that it has no ID in common with another, outside a span.
func vouch(c *Client, doubted ids.Span, all ...*fakeCell) *Client {
	var word wire.Neighbors
	for _, cell := range all {
		cell.change(func() {
			word.Cells = append(word.Cells, wire.Neighbor{Founder: cell.id, Store: []ids.Address{ids.Address(cell.address)}, Doubted: doubted})
		})
	}
	for i, cell := range c.all {
		cell.neighbors.Store(&neighbors{word, word.Cells[i].Founder, clock.Now()})
	}
	return c
}

func dialUnlinked(t testing.TB, first *fakeCell, others ...*fakeCell) *Client {
	var options []Option
	for _, other := range others {
		options = append(options, WithCell([]string{other.address}))
	}
	c := assert.Must(Dial(t.Context(), []string{first.address}, options...))
	t.Cleanup(func() { c.Close() })
	return c
}

// promised returns a context that ends when a tenant should have been served.
func promised(t testing.TB) context.Context { return within(t, 10*time.Second) }

func within(t testing.TB, limit time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	t.Cleanup(cancel)
	return ctx
}

func mustGet(t testing.TB, c *Client, tenant TenantID) Timestamp {
	t.Helper()
	got, err := c.Next(promised(t), tenant)
	if err != nil {
		t.Fatal(err)
	}
	return got
}
