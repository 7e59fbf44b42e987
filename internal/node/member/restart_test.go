package member

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/server"
	"github.com/ledgerline/tso/internal/core/store"
	"github.com/ledgerline/tso/internal/net/transport"
	"github.com/ledgerline/tso/internal/node"
	"github.com/ledgerline/tso/internal/node/serve"
)

const testPatience = 10 * time.Second

var quiet = slog.New(slog.DiscardHandler)

// anyPort suits a process that only sends: nothing needs to reach it at its advertised address.
var anyPort = node.Network{Listen: "127.0.0.1:0", Advertise: "127.0.0.1:1"}

// firstMessage runs a process until it has sent a wanted message to its peer.
func firstMessage(t *testing.T, wanted func(*msg.Message) bool, run func(context.Context, ids.Address) error) *msg.Message {
	t.Helper()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	first := make(chan *msg.Message, 1)
	peer := assert.Must(transport.Listen(transport.Config{Listen: anyPort.Listen, Log: quiet, Receive: func(arrivals []transport.Arrival) {
		for _, a := range arrivals {
			if message := assert.Must(node.ReadMessage(trust.Unchecked.Role, a.Payload)); wanted(message) {
				select {
				case first <- message:
				default:
				}
				stop()
			}
		}
	}}))
	defer peer.Close()
	peer.Start()
	if err := run(ctx, ids.Address(peer.Address())); err != nil {
		t.Fatal(err)
	}
	return <-first
}

// Two runs in this one process share a host name and a process ID, as two runs in a container do.
// A run that repeated the previous run's incarnation or nonce would be mistaken for the previous run.
func TestEveryRunOfAProcessHasANewIdentity(t *testing.T) {
	incarnation := func() ids.Incarnation {
		isRenewal := func(m *msg.Message) bool { return m.Renew != nil }
		return firstMessage(t, isRenewal, func(ctx context.Context, peer ids.Address) error {
			return serve.Run(ctx, anyPort, server.Config{Store: []ids.Address{peer}, Cluster: 1, Log: quiet}, nil)
		}).Renew.Incarnation
	}
	nonce := func() ids.Nonce {
		isHeartbeat := func(m *msg.Message) bool { return m.Heartbeat != nil }
		return firstMessage(t, isHeartbeat, func(ctx context.Context, peer ids.Address) error {
			peers := []ids.Address{ids.Address(anyPort.Advertise), "127.0.0.1:2", peer}
			return Run(ctx, anyPort, t.TempDir(), store.Config{Peers: peers, Lease: lease.AdaptiveCap, Log: quiet})
		}).Heartbeat.Origin.Nonce
	}
	if first, second := incarnation(), incarnation(); first == second {
		t.Errorf("a server started twice as incarnation %d", first)
	}
	if first, second := nonce(), nonce(); first == second {
		t.Errorf("a member started twice with nonce %d", first)
	}
}
