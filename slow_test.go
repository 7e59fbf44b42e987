package tso

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/client"
	"github.com/ledgerline/tso/internal/core/wire"
)

func TestAThousandSlowCallsAreAllCountedInAFewLines(t *testing.T) {
	const calls = 1000
	var log bytes.Buffer
	c, _ := dialSilentStore(t, WithLogger(slog.New(slog.NewTextHandler(&log, nil))))
	began := time.Now()
	ctx, cancel := context.WithCancel(t.Context())
	var pending []*Pending
	for tenant := range TenantID(calls) {
		pending = append(pending, c.NextAsync(ctx, tenant+1))
	}
	c.endEvent(c.beginEvent()) // All have now begun.
	time.Sleep(wire.SlowWait)
	cancel()
	for _, p := range pending {
		p.Wait()
	}
	c.Close()
	lines, counted := 0, 0
	for line := range strings.Lines(log.String()) {
		if _, counts, found := strings.Cut(line, " calls="); found && strings.Contains(line, " tenant=") && strings.Contains(line, "no member of the store") {
			var n int
			fmt.Sscan(counts, &n)
			lines, counted = lines+1, counted+n
		}
	}
	if allowed := 1 + int(time.Since(began)/slowInterval); counted != calls || lines > allowed {
		t.Errorf("%d lines count %d calls; want %d at most, and %d:\n%s", lines, counted, allowed, calls, &log)
	}
}

func TestOneObstacleHidesNoOtherAndLinesAreBounded(t *testing.T) {
	var s slowCalls
	for tenant := range ids.TenantID(1000) {
		s.add(client.Obstacle{Server: "a", Reason: wire.OverLimit}, 100+tenant, time.Second, false)
	}
	s.add(client.Obstacle{Server: "a", Reason: wire.NoLease}, 42, wire.SlowWait, false)
	for i := range 100 {
		s.add(client.Obstacle{Server: ids.Address(fmt.Sprint(i))}, 1, time.Second, true)
	}
	if len(s.lines) != maxSlowLines || s.lines[1].tenant != 42 || len(s.lines[0].tenants) != maxSlowTenants || s.unlisted != 102-maxSlowLines {
		t.Errorf("the lines are %+v, and %d calls are on none", s.lines, s.unlisted)
	}
}

// BenchmarkQuickCall makes calls in batches, so that the client's work for each counts for more than the round trip.
func BenchmarkQuickCall(b *testing.B) {
	for _, handler := range []slog.Handler{slog.DiscardHandler, slog.NewTextHandler(io.Discard, nil)} {
		b.Run(fmt.Sprint("logging=", handler != slog.DiscardHandler), func(b *testing.B) {
			server := assert.Must(net.ListenPacket("udp", "127.0.0.1:0"))
			defer server.Close()
			address, served := server.LocalAddr().String(), new(atomic.Uint64)
			go answerRequests(server, func(r wire.Request) wire.Reply {
				if r.Group == 0 {
					return wire.Reply{Verdict: wire.Redirected, Route: wire.Route{Group: 1, Seen: ids.Position{Term: 1, Revision: 1}, Members: []ids.Address{ids.Address(address)}}}
				}
				return wire.Reply{Verdict: wire.Issued, First: stamp.Timestamp(served.Add(stamp.MaxCount))}
			})
			c := assert.Must(Dial(b.Context(), []string{address}, WithLogger(slog.New(handler))))
			defer c.Close()
			b.ReportAllocs()
			pending := make([]*Pending, 1024)
			for n := 0; n < b.N; n += len(pending) {
				for i := range pending {
					pending[i] = c.NextAsync(context.Background(), 1)
				}
				for _, p := range pending {
					assert.Must(p.Wait())
				}
			}
		})
	}
}
