// Package apitest opens real doors on a real port, for tests that script what stands behind them.
package apitest

import (
	"cmp"
	"log/slog"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/transport"
)

// AnyPort is an address to Serve at.
const AnyPort = "127.0.0.1:0"

// Serve returns the address that it bound. The doors close at stop, or else when the test ends.
func Serve(t *testing.T, listen string, c api.Config) (address string, stop func()) {
	t.Helper()
	c.Metrics, c.Log = prometheus.NewRegistry(), cmp.Or(c.Log, slog.New(slog.DiscardHandler))
	endpoint, err := transport.Listen(transport.Config{Listen: listen, Receive: func(transport.Sender, []byte) {}, Log: c.Log})
	if err != nil {
		t.Fatal(err)
	}
	endpoint.Start()
	doors := api.Serve(endpoint.HTTP(), endpoint.GRPC(), c)
	stop = sync.OnceFunc(func() {
		doors.Close()
		endpoint.Close()
	})
	t.Cleanup(stop)
	return endpoint.Address(), stop
}

// Oracle hands every request to the test, which answers when and how it likes.
type Oracle chan Asked

// Asked is a request that waits for its reply.
type Asked struct {
	wire.Request
	reply func(wire.Reply)
}

// NewOracle returns an Oracle with room for more requests than any test sends.
func NewOracle() Oracle { return make(Oracle, 1<<12) }

// Ask implements api.Oracle.
func (o Oracle) Ask(req wire.Request, reply func(wire.Reply)) { o <- Asked{req, reply} }

// Ready implements api.Oracle.
func (Oracle) Ready() error { return nil }

// Answer sends reply, with the request's ID.
func (a Asked) Answer(reply wire.Reply) {
	reply.ID = a.ID
	a.reply(reply)
}
