package tso

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
)

// dialCounter returns a client of a cluster that issues every tenant's values from one counter, which starts at a million.
// Its answers overtake each other.
func dialCounter(ctx context.Context, t *testing.T) (*Client, *atomic.Uint64) {
	return dialAnswering(ctx, t, func(first stamp.Timestamp) { time.Sleep(time.Duration(first%3) * time.Millisecond) })
}

// dialAnswering is like dialCounter, but its server calls hold between taking values and sending them.
func dialAnswering(ctx context.Context, t *testing.T, hold func(first stamp.Timestamp)) (*Client, *atomic.Uint64) {
	member, server := assert.Must(net.ListenPacket("udp", "127.0.0.1:0")), assert.Must(net.ListenPacket("udp", "127.0.0.1:0"))
	last := new(atomic.Uint64)
	last.Store(1e6)
	route := wire.Route{Group: 1, Seen: ids.Position{Term: 1, Revision: 1}, Members: []ids.Address{ids.Address(server.LocalAddr().String())}}
	go answerRequests(member, func(r wire.Request) wire.Reply {
		if r.Bounds {
			return wire.Reply{Verdict: wire.Bounded, First: 1, Max: stamp.Timestamp(last.Load())}
		}
		return wire.Reply{Verdict: wire.Redirected, Route: route}
	})
	go answerRequests(server, func(r wire.Request) wire.Reply {
		if r.Bounds {
			return wire.Reply{Verdict: wire.Redirected}
		}
		first := last.Add(uint64(r.Count)) - uint64(r.Count) + 1
		hold(stamp.Timestamp(first))
		return wire.Reply{Verdict: wire.Issued, First: stamp.Timestamp(first)}
	})
	c := assert.Must(Dial(ctx, []string{member.LocalAddr().String()}))
	t.Cleanup(func() {
		c.Close()
		member.Close()
		server.Close()
	})
	return c, last
}

func TestClientWithholdsAValueThatIsNotAboveAllThatItHasReturned(t *testing.T) {
	for name, next := range map[string]func(*Client, context.Context, TenantID) (Timestamp, error){
		"Next": (*Client).Next,
		"NextAsync": func(c *Client, ctx context.Context, tenant TenantID) (Timestamp, error) {
			return c.NextAsync(ctx, tenant).Wait()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, last := dialCounter(t.Context(), t)
			highest := assert.Must(c.Reserve(t.Context(), 1, 100)) + 99
			last.Store(uint64(highest) - 1)
			if got, err := next(c, t.Context(), 1); got <= highest || err != nil {
				t.Errorf("after %d was repeated, the call got %d, %v", highest, got, err)
			}

			last.Store(1000)
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			if got, err := next(c, ctx, 1); got != 0 || !errors.Is(err, ErrWentBack) || !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("after %d, the call got %d, %v", highest, got, err)
			}
			if steps := c.Stats().StepsBack; steps == 0 || steps > 12 {
				t.Errorf("the client counts %d steps back in 2 s", steps)
			}
			if _, err := next(c, t.Context(), 2); err != nil {
				t.Errorf("another tenant: %v", err)
			}
		})
	}
}

func TestCallsThatOverlapAndRepeatedBoundsAreNoStepBack(t *testing.T) {
	c, _ := dialCounter(t.Context(), t)
	var calling sync.WaitGroup
	for range 16 {
		calling.Go(func() {
			for range 50 {
				assert.Must(c.Next(t.Context(), 1))
				assert.Must(c.Bounds(t.Context()))
			}
		})
	}
	calling.Wait()
	if steps := c.Stats().StepsBack; steps != 0 {
		t.Errorf("the client counts %d steps back", steps)
	}
}

func TestCheckersClientReturnsAStepBack(t *testing.T) {
	c, last := dialCounter(dial.Unguarded(t.Context()), t)
	highest := assert.Must(c.Next(t.Context(), 1))
	last.Store(1000)
	if got := assert.Must(c.Next(t.Context(), 1)); got > highest {
		t.Errorf("after %d, the call got %d; want the cluster's wrong answer", highest, got)
	}
}

func TestRevocationLiftsNoMarkThatAnAdvanceOrARestoreAccountsFor(t *testing.T) {
	for name, c := range map[string]struct {
		lost             time.Duration
		restore, earlier bool
	}{
		"old disks":                                            {lost: time.Hour},
		"old disks, after the revocation":                      {lost: time.Hour, earlier: true},
		"old disks, and a forced advance":                      {lost: 48 * time.Hour},
		"old disks and a forced advance, after the revocation": {lost: 48 * time.Hour, earlier: true},
		"a restore":                       {lost: 1e5 * time.Hour, restore: true},
		"a restore, after the revocation": {lost: 1e5 * time.Hour, restore: true, earlier: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cell := startFakeCell(t, clusterOf(1, stamp.Span(c.lost), 1))
			client := dialFakeCells(t, cell)
			revoke := func() { client.startOvers.Add(1) }
			mustGet(t, client, 1)
			if c.earlier {
				revoke()
			}
			if c.restore {
				cell.become(restored(3, 1, 50, 1))
			} else {
				cell.become(clusterOf(1, 1000, 1))
			}
			awaitStepBack(t, client)
			revoke()
			awaitStepBack(t, client)
		})
	}
}
