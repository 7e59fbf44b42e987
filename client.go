package tso

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/entropy"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/client"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/clientconn"
)

// Client gets timestamps for any number of tenants, from any number of goroutines.
// It shares no socket, route or batch with another Client.
type Client struct {
	courier *clientconn.Conn

	mu     sync.Mutex
	core   *client.Core
	timer  *time.Timer
	armed  clock.Instant // The deadline that timer is set for.
	stats  Stats
	closed bool
}

// waiter is a goroutine's place in the core.
type waiter struct {
	call client.Call
	done chan struct{}
	next *waiter // To be woken by the same event.
}

var waiters = sync.Pool{New: func() any {
	w := &waiter{done: make(chan struct{}, 1)}
	w.call.Owner = w
	return w
}}

// Dial returns a client of the cluster whose store members have these addresses.
// It sends nothing until the first call, so it works while the cluster is down.
func Dial(ctx context.Context, store []string, options ...Option) (*Client, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if len(store) == 0 {
		return nil, errors.New("tso: Dial needs the addresses of the store's members")
	}
	chosen := settings{core: client.Config{Rand: entropy.NewRand()}}
	for _, address := range store {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, fmt.Errorf("tso: store address %q is not a host:port", address)
		}
		chosen.core.Store = append(chosen.core.Store, ids.Address(address))
	}
	for _, option := range options {
		option(&chosen)
	}
	if chosen.courier.Store = chosen.core.Store; chosen.err != nil {
		return nil, fmt.Errorf("tso: %w", chosen.err)
	}
	c := &Client{core: client.New(chosen.core), armed: clock.Never}
	c.timer = time.AfterFunc(time.Hour, c.expired)
	c.timer.Stop()
	var err error
	if c.courier, err = clientconn.New(chosen.courier, c.receive, c.broken); err != nil {
		return nil, fmt.Errorf("tso: %w", err)
	}
	return c, nil
}

// Next returns a timestamp larger than any that the tenant had received when the
// call began. It follows redirects and retries refusals until ctx ends.
func (c *Client) Next(ctx context.Context, tenant TenantID) (Timestamp, error) {
	return c.Reserve(ctx, tenant, 1)
}

// Reserve is like Next, but takes count consecutive timestamps and returns the first.
func (c *Client) Reserve(ctx context.Context, tenant TenantID, count int) (Timestamp, error) {
	switch {
	case count < 1 || count > MaxCount:
		return 0, ErrInvalidCount
	case tenant == 0:
		return 0, ErrUnknownTenant
	case ctx.Err() != nil:
		return 0, ctx.Err()
	}
	w := waiters.Get().(*waiter)
	defer waiters.Put(w)
	w.call.Tenant, w.call.Count = ids.TenantID(tenant), uint32(count)

	now := c.lock()
	c.stats.Calls++
	c.core.Begin(now, &w.call)
	c.unlock(now)

	select {
	case <-w.done:
	case <-ctx.Done():
		now := c.lock()
		waiting, refused := c.core.Cancel(now, &w.call)
		c.unlock(now)
		if waiting {
			return 0, c.gaveUp(ctx, tenant, refused)
		}
		<-w.done
	}
	return Timestamp(w.call.First), w.call.Err
}

func (c *Client) gaveUp(ctx context.Context, tenant TenantID, refused wire.Reason) error {
	why := "nothing answered"
	if refused != 0 {
		why = refused.String()
	} else if err := c.courier.Trouble(); err != nil {
		why = fmt.Sprintf("the store gave no ticket (%v)", err)
	}
	return fmt.Errorf("tso: no timestamp for tenant %d, as %s: %w", tenant, why, ctx.Err())
}

// Stats returns the client's counts so far.
func (c *Client) Stats() Stats {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.stats
}

// Close ends all calls with ErrClosed, and frees the client's sockets.
func (c *Client) Close() error {
	now := c.lock()
	already := c.closed
	c.closed = true
	c.unlock(now)
	if !already {
		c.courier.Close()
	}
	return nil
}

// lock begins an event. The clock is read under the lock, so that a request's send
// time is never earlier than the start of a call that it is for.
func (c *Client) lock() clock.Instant {
	c.mu.Lock()
	return clock.Now()
}

// unlock carries out an event's effects.
func (c *Client) unlock(now clock.Instant) {
	core := c.core
	if c.closed {
		core.Fail(ErrClosed)
		core.Sends = nil
	}
	c.stats.Messages += uint64(len(core.Sends))
	var few [2]client.Send
	sends := append(few[:0], core.Sends...)
	var woken *waiter
	for _, call := range slices.Backward(core.Done) {
		w := call.Owner.(*waiter)
		w.next, woken = woken, w
	}
	clear(core.Done)
	core.Sends, core.Done = core.Sends[:0], core.Done[:0]
	switch deadline := core.Deadline(); {
	case deadline == c.armed:
	case deadline == clock.Never:
		c.timer.Stop()
	default:
		c.timer.Reset(deadline.Sub(now))
	}
	c.armed = core.Deadline()
	c.mu.Unlock()

	for _, send := range sends {
		c.courier.Send(now, send.To, send.Request)
	}
	for woken != nil { // Outside the lock, which each of them is about to want.
		w := woken
		woken, w.next = w.next, nil
		w.done <- struct{}{}
	}
}

func (c *Client) expired() {
	now := c.lock()
	c.armed = clock.Never
	c.core.Tick(now)
	c.unlock(now)
}

func (c *Client) receive(reply wire.Reply, from trust.Role) {
	now := c.lock()
	if from.In(trust.Store) || !c.core.AskedStore(reply.ID) {
		c.core.Receive(now, &reply)
	}
	c.unlock(now)
}

func (c *Client) broken(address ids.Address) {
	now := c.lock()
	c.core.Unreachable(now, address)
	c.unlock(now)
}
