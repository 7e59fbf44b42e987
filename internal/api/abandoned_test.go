package api_test

import (
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/api/apitest"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/net/transport"
)

// The kernel takes connections for a process that is paused, as it does here for one that has not begun to serve. A limited
// tenant pays for each request that the oracle serves.
func TestHTTPRequestThatWasAbandonedDuringAPauseIsNotServed(t *testing.T) {
	if testing.Short() {
		t.Skip("a long test; ./test.sh --long runs it")
	}
	t.Parallel()
	log, oracle := slog.New(slog.DiscardHandler), apitest.NewOracle()
	endpoint := assert.Must(transport.Listen(transport.Config{Listen: apitest.AnyPort, Receive: func([]transport.Arrival) {}, Log: log}))
	defer endpoint.Close()
	conn := assert.Must(net.Dial("tcp", endpoint.Address()))
	assert.Must(io.WriteString(conn, "POST /v1/tenants/42/timestamps?count=150 HTTP/1.1\r\nHost: localhost\r\n\r\n"))
	time.Sleep(time.Second) // The caller's timeout.
	conn.Close()
	time.Sleep(time.Second)

	endpoint.Start()
	server := api.Serve(endpoint.Listeners, api.Config{Oracle: oracle, Log: log})
	defer server.Close()
	select {
	case asked := <-oracle:
		t.Errorf("the oracle was asked for %d values for a caller that had left", asked.Count)
	case <-time.After(30 * time.Second):
	}
}
