// Package apitest serves the real HTTP and gRPC endpoints on a real port, for tests that script the oracle or the
// store behind the endpoints. Start reading at Serve.
package apitest

import (
	"cmp"
	"log/slog"
	"runtime"
	"sync"
	"testing"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/transport"
)

// AnyPort makes Serve pick a free loopback port.
const AnyPort = "127.0.0.1:0"

// Serve starts a server and returns its address. The server runs until stop is called or the test ends.
func Serve(t *testing.T, listen string, c api.Config) (address string, stop func()) {
	t.Helper()
	c.Log = cmp.Or(c.Log, slog.New(slog.DiscardHandler))
	endpoint, err := transport.Listen(transport.Config{Listen: listen, Receive: func([]transport.Arrival) {}, Log: c.Log})
	if err != nil {
		t.Fatal(err)
	}
	addProcessors(readers)
	endpoint.Start()
	server := api.Serve(endpoint.Listeners, c)
	stop = sync.OnceFunc(func() {
		server.Close()
		endpoint.Close()
		addProcessors(-readers)
	})
	t.Cleanup(stop)
	return endpoint.Address(), stop
}

// readers is how many of the scheduler's processors an endpoint keeps: see udp.Socket. A real process adds as many. Without them, a
// test with four servers on two cores takes over a second to connect.
const readers = transport.PeerSockets + 1

var processors sync.Mutex

func addProcessors(count int) {
	processors.Lock()
	defer processors.Unlock()
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + count)
}

// Oracle passes every request to the test, which chooses the reply and when to send it.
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
