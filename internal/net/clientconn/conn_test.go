package clientconn

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/api/apitest"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

func newCourier(t *testing.T, receive func(wire.Reply, trust.Role)) *Conn {
	c, err := New(Config{}, receive, func(ids.Address) {})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func TestStreamTakesOverWhereDatagramsGoUnanswered(t *testing.T) {
	oracle := apitest.NewOracle()
	deaf, _ := apitest.Serve(t, apitest.AnyPort, api.Config{Oracle: oracle}) // Its port drops clients' datagrams.
	replies := make(chan wire.Reply, 1)
	c := newCourier(t, func(reply wire.Reply, _ trust.Role) { replies <- reply })

	now := clock.Now()
	for range fallbackMisses {
		c.Send(now, ids.Address(deaf), wire.Request{ID: 1, Tenant: 1, Count: 1})
	}
	c.Send(now.Add(fallbackAfter), ids.Address(deaf), wire.Request{ID: 2, Tenant: 1, Count: 1})
	(<-oracle).Answer(wire.Reply{Verdict: wire.Issued})
	if reply := <-replies; reply.ID != 2 {
		t.Fatalf("got %+v; want the reply to the last request", reply)
	}
	if _, _, stream := c.choose(now.Add(fallbackAfter), "127.0.0.1:1"); !stream {
		t.Error("a new peer was given a second's trial, though datagrams are known to be blocked")
	}
}

// The first peer stands for a dead primary, which every retry asks before its standbys.
func TestOutageMakesAClientTryOneStreamAtATimeAndEachPeerInTurn(t *testing.T) {
	c := newCourier(t, nil)
	peers := []ids.Address{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}
	var dialled []ids.Address
	var last clock.Instant
	start := clock.Now()
	for now := start; now.Sub(start) < fallbackAfter+retrialInterval; now = now.Add(100 * time.Millisecond) {
		for _, to := range peers {
			if _, _, stream := c.choose(now, to); stream {
				if dialled = append(dialled, to); !last.TryReset(time.Second/2, now) {
					t.Errorf("dialled %v only %v after another", to, now.Sub(last))
				}
			}
		}
	}
	if !slices.Equal(dialled, peers) {
		t.Errorf("dialled %v; want each once", dialled)
	}
}

func TestStreamsRefusalIsNoReasonToDialEveryoneWhereDatagramsHaveWorked(t *testing.T) {
	c := newCourier(t, func(wire.Reply, trust.Role) {})
	c.heard(netip.MustParseAddrPort("127.0.0.1:1"), wire.Redirected, false)
	for verdict, want := range []bool{wire.Refused: false, wire.Redirected: false, wire.Issued: true} {
		c.blocked = false
		c.streamed(trust.Store)("127.0.0.1:1", wire.Reply{Verdict: wire.Verdict(verdict)})
		if c.blocked != want {
			t.Errorf("after a stream's verdict %d, datagrams count as blocked: %v", verdict, c.blocked)
		}
	}
}

// Five seconds for the old primary and five more for the new would use up the promise.
func TestStreamsRedirectIsFollowedOnAStreamThatOutlastsARefusal(t *testing.T) {
	const primary = "127.0.0.1:1"
	c := newCourier(t, func(wire.Reply, trust.Role) {})
	c.choose(clock.Now(), primary)
	c.heard(netip.MustParseAddrPort(primary), wire.Redirected, false)
	c.streamed(trust.Server)("127.0.0.1:2", wire.Reply{Verdict: wire.Redirected, Route: wire.Route{Members: []ids.Address{primary}}})
	if _, _, stream := c.choose(clock.Now(), primary); !stream {
		t.Error("only a datagram went to the primary, though it took a stream to learn of it")
	}
	c.streamed(trust.Server)(primary, wire.Reply{Verdict: wire.Refused})
	if _, _, stream := c.choose(clock.Now(), primary); !stream {
		t.Error("the retry waits for another trial, though the stream is open")
	}
}

func TestOneStreamDoesNotSpreadWhileDatagramsBringTimestamps(t *testing.T) {
	c := newCourier(t, func(wire.Reply, trust.Role) {})
	c.choose(clock.Now(), "127.0.0.1:1")
	c.heard(netip.MustParseAddrPort("127.0.0.1:1"), wire.Issued, false)
	c.streamed(trust.Server)("127.0.0.1:2", wire.Reply{Verdict: wire.Issued})
	if _, _, stream := c.choose(clock.Now(), "127.0.0.1:3"); stream {
		t.Error("one peer's stream brought a stream to another")
	}
}

func TestFirstRequestToANameNeedsNoRetryAndNoStream(t *testing.T) {
	server, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	c, start := newCourier(t, nil), clock.Now()
	c.Send(start, ids.Address(fmt.Sprint("localhost:", server.LocalAddr().(*net.UDPAddr).Port)), wire.Request{ID: 1, Tenant: 1, Count: 1})
	_ = server.SetReadDeadline(time.Now().Add(10 * time.Second))
	if _, err := server.Read(make([]byte, wire.FullPadding)); err != nil {
		t.Fatalf("the request was lost while the name was looked up: %v", err)
	}
	for i := range fallbackMisses {
		if _, _, stream := c.choose(start.Add(fallbackAfter), ids.Address(fmt.Sprint("localhost:", 1+i))); stream {
			t.Error("new names were taken for a peer that has long been silent")
		}
	}
}
