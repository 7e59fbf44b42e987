//go:build linux

package main

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/entropy"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/client"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/net/clientconn"
)

// framedClient is the client library's core in another shell, which sends frames to servers. Store members do not
// accept frames, so the client asks them for routes as the library does.
type framedClient struct {
	store     []ids.Address
	storeConn *clientconn.Conn
	links     sync.Map // By address.

	mu       sync.Mutex
	core     *client.Core
	timer    *time.Timer
	armed    clock.Instant
	messages uint64
}

func framed(store []string) bench.Dialer {
	return func(context.Context) (_ bench.Client, err error) {
		c := &framedClient{armed: clock.Never}
		for _, member := range store {
			c.store = append(c.store, ids.Address(member))
		}
		// The core takes frames for datagrams, so that both are sent and repeated by the same timers.
		c.core = client.New(client.Config{Store: c.store, Rand: entropy.NewRand(), Transports: client.DatagramsOnly})
		c.timer = time.AfterFunc(time.Hour, func() {
			c.do(func(now clock.Instant) { c.armed = 0; c.core.Tick(now) })
		})
		c.storeConn, err = clientconn.New(clientconn.Config{Store: c.store}, c)
		return c, err
	}
}

var calls = sync.Pool{New: func() any { return &client.Call{Count: 1, Owner: make(chan struct{}, 1)} }}

func (c *framedClient) Next(ctx context.Context, tenant uint64) (uint64, history.Outcome, error) {
	call := calls.Get().(*client.Call)
	defer calls.Put(call)
	call.Tenant = ids.TenantID(tenant)
	c.do(func(now clock.Instant) { c.core.Begin(now, call) })
	select {
	case <-call.Owner.(chan struct{}):
	case <-ctx.Done():
		var waiting bool
		c.do(func(clock.Instant) { waiting, _ = c.core.Cancel(call) })
		if waiting {
			return 0, history.GaveUp, ctx.Err()
		}
		<-call.Owner.(chan struct{})
	}
	if call.Err != nil {
		return 0, history.Failed, call.Err
	}
	return uint64(call.First), history.Issued, nil
}

func (c *framedClient) receive(replies []wire.Reply) {
	c.do(func(now clock.Instant) {
		for i := range replies {
			c.core.Receive(now, &replies[i], false)
		}
	})
}

func (c *framedClient) ReceiveDatagram(_ trust.Role, replies []wire.Reply) { c.receive(replies) }

func (c *framedClient) ReceiveStreamed(_ ids.Address, reply wire.Reply) {
	c.receive([]wire.Reply{reply})
}

func (c *framedClient) Unreachable(address ids.Address) {
	c.do(func(now clock.Instant) { c.core.Unreachable(now, address) })
}

// do runs one event and carries out its effects.
func (c *framedClient) do(event func(now clock.Instant)) {
	c.mu.Lock()
	now := clock.Now()
	event(now)
	c.core.Flush(now)
	sends := append(make([]client.Send, 0, 2), c.core.Sends...)
	for i := range sends {
		sends[i].Requests = slices.Clone(sends[i].Requests) // The core reuses them at its next event.
	}
	for _, call := range c.core.Done {
		call.Owner.(chan struct{}) <- struct{}{}
	}
	c.core.Sends, c.core.Done = c.core.Sends[:0], c.core.Done[:0]
	c.messages += uint64(len(sends))
	if deadline := c.core.Deadline(); deadline != c.armed {
		c.armed = deadline
		if deadline == clock.Never {
			c.timer.Stop()
		} else {
			c.timer.Reset(deadline.Sub(now))
		}
	}
	c.mu.Unlock()
	for _, send := range sends {
		if slices.Contains(c.store, send.To) {
			c.storeConn.Send(send)
		} else {
			c.link(send.To).send(send.Requests)
		}
	}
}

func (c *framedClient) link(to ids.Address) *link {
	l, known := c.links.Load(to)
	if !known {
		l, _ = c.links.LoadOrStore(to, &link{address: framesAddress(string(to)), receive: c.receive, broken: func() { c.Unreachable(to) }})
	}
	return l.(*link)
}

func (c *framedClient) Messages() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.messages
}

func (c *framedClient) Close() error {
	c.timer.Stop()
	c.storeConn.Close()
	for _, l := range c.links.Range {
		l.(*link).close()
	}
	return nil
}
