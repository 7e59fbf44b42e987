package limits

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	health "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/net/port"
	"github.com/ledgerline/tso/internal/net/stream"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/test/rig"
)

// hoard is what an attacker sends on each of its gRPC connections. The attacker lets no reply's message through.
type hoard struct {
	connections, calls int
	method             string
	headers            int // Beyond those that a call needs.
	messages           int // On each call. They are empty.
	finish             bool
}

func (h hoard) bytes() []byte {
	var block bytes.Buffer
	sent := bytes.NewBufferString(http2.ClientPreface)
	frames, fields := http2.NewFramer(sent, nil), hpack.NewEncoder(&block)
	frames.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
	headers := [][2]string{{":method", "POST"}, {":scheme", "http"}, {":path", h.method}, {":authority", "tso"}, {"content-type", "application/grpc"}}
	for i := range h.headers {
		headers = append(headers, [2]string{fmt.Sprint("h", i), "v"})
	}
	for call := range uint32(h.calls) {
		block.Reset()
		for _, header := range headers {
			fields.WriteField(hpack.HeaderField{Name: header[0], Value: header[1]})
		}
		frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*call + 1, BlockFragment: block.Bytes(), EndHeaders: true})
		frames.WriteData(2*call+1, h.finish, make([]byte, 5*h.messages))
	}
	return sent.Bytes()
}

// Each hoard would hold well over the 2 MiB that clients have here.
func TestACertificateThatHoardsMemoryLosesOnlyItsOwnConnections(t *testing.T) {
	config := rig.Secure
	config.ServerFlags = append(slices.Clone(config.ServerFlags), "--client-memory", "2")
	r := rig.Start(t, rig.Shape{Config: config, Idle: true})
	server := r.Servers()[0].Address
	hoarder := rig.LoadCredentials(r.Certify(trust.Identity{Role: trust.Client, Name: "hoarder", Tenants: trust.Tenants{{First: 1, Last: 1}}}))
	conn := assert.Must(stream.Connect(server, rig.LoadCredentials(r.Certify(trust.Identity{Role: trust.Client, Name: "modest"})), trust.Server))
	defer conn.Close()
	modest := assert.Must(tsov1.NewOracleClient(conn).ReserveStream(t.Context()))
	checkModest := func(after string) {
		modest.Send(&tsov1.ReserveStreamRequest{}) // Recv reports the failure of this too.
		if _, err := modest.Recv(); err != nil {
			t.Fatalf("after %s, the modest client's stream broke: %v", after, err)
		}
	}
	// These would use up the memory too, if they were never refunded.
	for range 2500 {
		checkModest("its own requests")
	}
	for range 100 {
		assert.Must(health.NewHealthClient(conn).Check(t.Context(), &health.HealthCheckRequest{}))
	}

	const unary, streaming = tsov1.Oracle_Reserve_FullMethodName, tsov1.Oracle_ReserveStream_FullMethodName
	for name, h := range map[string]hoard{
		"idle connections":               {connections: 40},
		"unfinished calls":               {connections: 1, calls: 100, method: unary},
		"calls with many headers":        {connections: 1, calls: 30, method: unary, headers: 400},
		"unread replies on one stream":   {connections: 1, calls: 1, method: streaming, messages: 3000},
		"unread replies of ended checks": {connections: 1, calls: 100, method: health.Health_Check_FullMethodName, messages: 1, finish: true},
	} {
		var conns []net.Conn
		for range h.connections {
			conn := assert.Must(tls.Dial("tcp", server, hoarder.Dialing(server, trust.Server)))
			conn.Write(h.bytes()) // The server may close the connection midway.
			conn.Read(make([]byte, 1))
			conns = append(conns, conn)
		}
		expectClosed(t, name, conns[0])
		checkModest(name)
		// The hoarder's other connections are still open, so there may be no room for this call until one gives way.
		if _, err := health.NewHealthClient(conn).Check(t.Context(), &health.HealthCheckRequest{}); err != nil {
			t.Fatalf("after %s, the modest client's new call failed: %v", name, err)
		}
		checkModest("its own new call")
		for _, conn := range conns {
			conn.Close()
		}
	}

	rig.Eventually(t, "the status names the server and the cure", func() bool {
		return strings.Contains(r.Operate("status"), "want of memory: "+server+". Raise --client-memory")
	})
}

func expectClosed(t *testing.T, what string, conn net.Conn) {
	t.Helper()
	conn.SetDeadline(time.Now().Add(rig.Patience))
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("%s: the connection was left open", what)
	}
}

func TestStrangersHealthChecksAreLimitedInMemory(t *testing.T) {
	t.Parallel()
	member := rig.StartCluster(t, rig.Secure).Members()[0]
	for count, served := range map[int]bool{90: true, 1000: false} {
		var headers []string
		for i := range count {
			headers = append(headers, fmt.Sprintf("H%d: v", i))
		}
		if code := rig.TryHTTP(t, nil, member.Address, "GET /healthz", headers...); (code == http.StatusOK) != served {
			t.Errorf("a request with %d headers got %d", count, code)
		}
	}
	checks := hoard{calls: 4, method: health.Health_Check_FullMethodName, headers: 400}.bytes()
	for range 200 { // Too few to use up the strangers' places, for which the member would log the same.
		conn := assert.Must(net.Dial("tcp", member.Address))
		t.Cleanup(func() { conn.Close() })
		conn.Write(checks)
	}
	rig.Eventually(t, "the member closes a stranger's connection for its memory", func() bool {
		return strings.Contains(member.Log(), "closing connections for want of handshake time")
	})
}

// A thousand nodes stand for the fleet, whose handshakes would take too long. The metric says what the rest would need.
func TestDefaultSettingsKeepAStreamOpenForEveryNode(t *testing.T) {
	rig.LongTest(t)
	const nodes, fleet = 1000, 8000
	r := rig.Start(t, rig.Shape{Config: rig.Secure, Idle: true})
	server, node := r.Servers()[0].Address, rig.LoadCredentials(r.Certify(trust.Identity{Role: trust.Client, Name: "fleet"}))
	var streams []tsov1.Oracle_ReserveStreamClient
	for range nodes {
		conn := assert.Must(stream.Connect(server, node, trust.Server))
		defer conn.Close()
		streams = append(streams, assert.Must(tsov1.NewOracleClient(conn).ReserveStream(t.Context())))
	}
	for i, s := range streams {
		s.Send(&tsov1.ReserveStreamRequest{}) // Recv reports the failure of this too.
		if _, err := s.Recv(); err != nil {
			t.Fatalf("the stream of node %d broke: %v", i, err)
		}
	}
	response := assert.Must((&http.Client{Transport: cluster.HTTPTransport(r.Credentials(), trust.Server)}).Get("https://" + server + "/metrics"))
	defer response.Body.Close()
	_, value, _ := strings.Cut(string(assert.Must(io.ReadAll(response.Body))), `tso_connection_memory_bytes{of="client"}`)
	var charged float64
	if _, err := fmt.Sscan(value, &charged); err != nil || charged == 0 || charged*fleet/nodes > port.DefaultMemory {
		t.Errorf("%d nodes are charged %v bytes (%v), so %d would not fit", nodes, charged, err, fleet)
	}
}
