package rig

import (
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/net/transport"
)

const (
	FloodFor = 3 * time.Second
	// IdlePerPort keeps the test within an ordinary limit on open files. The port's own limit has a test in package transport.
	IdlePerPort = 120
	// MaxGrowth has room for the race detector, which multiplies memory.
	MaxGrowth = 256 << 20
)

// SpeakAs returns an endpoint that has a server's key, and listens at an address. It calls receive with one message at a time.
func SpeakAs(t *testing.T, key *trust.Credentials, listen string, receive func(*transport.Endpoint, transport.Arrival)) (e *transport.Endpoint) {
	var mu sync.Mutex
	e = assert.Must(transport.Listen(transport.Config{
		Listen: listen, Advertise: assert.Must(key.Self()).Name, Credentials: key, Log: slog.New(slog.DiscardHandler),
		Keyring: ticket.NewKeyring(trust.Server, 0, &key.Revoked),
		Receive: func(arrivals []transport.Arrival) {
			mu.Lock()
			defer mu.Unlock()
			for _, a := range arrivals {
				receive(e, a)
			}
		},
	}))
	e.Start()
	t.Cleanup(func() { e.Close() })
	return e
}
