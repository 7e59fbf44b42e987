package ticket

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// connectionTimes starts a client that wants a ticket from three members, which treat its connections as handle says.
// It returns when each of the client's first few connections came, counted from the start.
func connectionTimes(t *testing.T, count int, handle func(net.Conn)) (times []time.Duration) {
	t.Parallel()
	start, connected := time.Now(), make(chan time.Duration, 100)
	var members []ids.Address
	for range 3 {
		listener := assert.Must(net.Listen("tcp", "127.0.0.1:0"))
		defer listener.Close()
		members = append(members, ids.Address(listener.Addr().String()))
		go func() {
			for {
				conn, err := listener.Accept()
				if err != nil {
					return
				}
				defer conn.Close()
				connected <- time.Since(start)
				handle(conn)
			}
		}()
	}
	authority := assert.Must(trust.OpenAuthority(t.TempDir()))
	dir := assert.Must(authority.Issue(trust.Identity{Role: trust.Client, Name: "app", Expires: start.Add(time.Hour)}))
	cache := NewCache(assert.Must(trust.Load(dir, slog.New(slog.DiscardHandler))))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	go cache.Keep(ctx, func() []ids.Address { return members }, func() {}, func(ids.Address, error) {})
	for len(times) < count {
		cache.FetchIfDue()
		select {
		case at := <-connected:
			times = append(times, at)
		case <-time.After(time.Millisecond):
		case <-ctx.Done():
			t.Fatalf("connected only at %v", times)
		}
	}
	return times
}

func TestNewClientWaitsOnOneMemberAndThenTriesAnother(t *testing.T) {
	times := connectionTimes(t, 2, func(net.Conn) {}) // The members are paused: they never read.
	if times[1] < time.Second {
		t.Errorf("it connected at %v; a crowd of such clients would swamp every member", times)
	}
}

func TestMembersThatHangUpAreDialledLessAndLess(t *testing.T) {
	times := connectionTimes(t, 18, func(conn net.Conn) { conn.Close() })
	if times[17] < 600*time.Millisecond {
		t.Errorf("it connected at %v; a fleet of such clients would swamp a store as it restarts", times)
	}
}

func TestOverheadIsWhatSealAdds(t *testing.T) {
	client := newFixture().client
	if added := len(client.Seal(nil, request, false)) - len(request); added != client.Overhead() {
		t.Errorf("Seal added %d bytes, but Overhead is %d", added, client.Overhead())
	}
}

func TestLargestTicketLeavesRoomForTheLongestRoute(t *testing.T) {
	if wire.RequestsThatFit(wire.MaxDatagramBytes-MaxOverhead, wire.FullRoom) == 0 {
		t.Error("a client with the largest ticket could not ask for the longest route")
	}
}
