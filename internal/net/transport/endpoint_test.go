package transport

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/share"
	"github.com/ledgerline/tso/internal/net/udp"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
)

const (
	anyPort  = "127.0.0.1:0"
	patience = 20 * time.Second // Only a failing test waits this long.
)

// peer is an endpoint, with what it has received and logged.
type peer struct {
	*Endpoint
	inbox chan string // "sender payload"
	lines lines
}

type lines chan string

func (l lines) Write(p []byte) (int, error) {
	l <- string(p)
	return len(p), nil
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// listen returns a peer that has not started, and so reads nothing.
func listen(t *testing.T, address string) *peer {
	t.Helper()
	p := &peer{inbox: make(chan string, 10_000), lines: make(lines, 100)}
	var err error
	p.Endpoint, err = Listen(Config{
		Listen: address,
		Receive: func(arrivals []Arrival) {
			for _, a := range arrivals {
				p.inbox <- a.From + " " + string(a.Payload)
			}
		},
		Log: slog.New(slog.NewTextHandler(p.lines, nil)),
	})
	must(t, err)
	t.Cleanup(func() { must(t, p.Close()) })
	return p
}

func start(t *testing.T, address string) *peer {
	t.Helper()
	p := listen(t, address)
	p.Start()
	return p
}

func next(t *testing.T, from <-chan string) string {
	t.Helper()
	select {
	case text := <-from:
		return text
	case <-time.After(patience):
		t.Fatal("nothing arrived")
		return ""
	}
}

func (p *peer) expect(t *testing.T, from *peer, payload string) {
	t.Helper()
	if got, want := next(t, p.inbox), from.Address()+" "+payload; got != want {
		t.Fatalf("received %.60q; want %.60q", got, want)
	}
}

func (p *peer) awaitLog(t *testing.T, text string) {
	t.Helper()
	for !strings.Contains(next(t, p.lines), text) {
	}
}

// post sends one ordinary datagram.
func (e *Endpoint) post(to string, payload []byte) {
	batch := e.NewBatch()
	batch.Post(to, payload, false)
	batch.Finish()
}

func (p *peer) link(to string) *link {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.links[to]
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func connect(t *testing.T, network string, to *peer) net.Conn {
	t.Helper()
	conn, err := net.Dial(network, to.Address())
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	must(t, conn.SetDeadline(time.Now().Add(patience)))
	return conn
}

func TestMessagesArriveInOrderAndASnapshotFits(t *testing.T) {
	// Filling or copying this can stall the process, and so both peers, for longer than a link bears. So that comes first.
	snapshot := bytes.Repeat([]byte("snapshot"), MaxPayloadBytes/8)
	sent := string(snapshot)
	a, b := start(t, anyPort), start(t, anyPort)
	for i := range 5000 {
		a.Send(b.Address(), []byte(strconv.Itoa(i)))
	}
	a.Send(b.Address(), snapshot)
	for i := range 5000 {
		b.expect(t, a, strconv.Itoa(i))
	}
	b.expect(t, a, sent)
}

func TestPostUsesALinkOnlyForWhatFitsNoDatagram(t *testing.T) {
	a, b := start(t, anyPort), start(t, anyPort)
	room := udp.MaxPacketBytes - headerBytes - len(a.Address())
	for _, size := range []int{0, room, room + 1} {
		payload := strings.Repeat("x", size)
		a.post(b.Address(), []byte(payload))
		b.expect(t, a, payload)
		if linked := a.link(b.Address()) != nil; linked != (size > room) {
			t.Fatalf("%d bytes, with room for %d: used a link = %v", size, room, linked)
		}
	}
}

func TestAPeerCanBeKnownByName(t *testing.T) {
	a, b := start(t, anyPort), start(t, anyPort)
	for _, payload := range []string{"before the lookup", "after it"} {
		a.post(strings.Replace(b.Address(), "127.0.0.1", "localhost", 1), []byte(payload))
		b.expect(t, a, payload)
	}
}

func TestTheFirstMessageAfterAPeersRestartArrives(t *testing.T) {
	a, b := start(t, anyPort), start(t, anyPort)
	sockets := make(chan syscall.RawConn, 100)
	a.dialer.Control = func(_, _ string, socket syscall.RawConn) error {
		sockets <- socket
		return nil
	}
	a.Send(b.Address(), []byte("before"))
	b.expect(t, a, "before")
	must(t, b.Close())
	for range len(sockets) { // A slow dial is hedged, and so may have opened several.
		socket := <-sockets
		await(t, "the hang-up has reached the sender's kernel", func() bool {
			var err error
			_ = socket.Control(func(fd uintptr) { _, _, err = syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK) })
			return err != syscall.EAGAIN && err != syscall.EINTR
		})
	}

	b = start(t, b.Address())
	a.Send(b.Address(), []byte("after"))
	b.expect(t, a, "after")
}

func TestAPeerThatWasLongAwayGetsNoBacklog(t *testing.T) {
	a, b := start(t, anyPort), start(t, anyPort)
	must(t, b.Close())
	a.Send(b.Address(), []byte("stale"))
	a.awaitLog(t, "cannot reach a peer")
	time.Sleep(maxQueuedAge)

	b = start(t, b.Address())
	a.Send(b.Address(), []byte("fresh"))
	b.expect(t, a, "fresh")
}

func TestAStalledPeerHoldsUpNobodyElse(t *testing.T) {
	a, stalled, healthy := start(t, anyPort), listen(t, anyPort), start(t, anyPort)
	payload := make([]byte, 1<<20)
	for range 1000 {
		a.Send(stalled.Address(), payload)
	}
	a.awaitLog(t, "queue is full")
	a.Send(healthy.Address(), []byte("renewal"))
	healthy.expect(t, a, "renewal")
}

func TestGarbageIsLoggedOnceAndHarmsNobody(t *testing.T) {
	a, b := start(t, anyPort), start(t, anyPort)
	corrupt := frameOf("a:1", []byte("promise"))
	corrupt[len(corrupt)-1]++
	for _, network := range []string{"udp", "tcp"} {
		for range 10 {
			_, err := connect(t, network, b).Write(corrupt)
			must(t, err)
		}
		b.awaitLog(t, "wrong checksum")
	}
	a.post(b.Address(), []byte("valid"))
	b.expect(t, a, "valid")
	if len(b.lines) > 0 {
		t.Fatalf("also logged %s", <-b.lines)
	}
}

func TestHTTPAndGRPCShareThePort(t *testing.T) {
	p := start(t, anyPort)
	go http.Serve(p.HTTP, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { io.WriteString(w, r.Method) }))
	server := grpc.NewServer()
	healthpb.RegisterHealthServer(server, health.NewServer())
	go server.Serve(p.OperatorGRPC)
	defer server.Stop()
	connect(t, "tcp", p) // Says nothing, and must hold up no one.

	// Shorter than the HTTP/2 preface, and begins like it.
	conn := connect(t, "tcp", p)
	_, err := io.WriteString(conn, "PUT / HTTP/1.0\r\n\r\n")
	must(t, err)
	if reply, err := io.ReadAll(conn); err != nil || !bytes.HasSuffix(reply, []byte("PUT")) {
		t.Fatalf("HTTP reply = %q, %v", reply, err)
	}

	client, err := grpc.NewClient(p.Address(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	_, err = healthpb.NewHealthClient(client).Check(ctx, &healthpb.HealthCheckRequest{})
	must(t, err)
}

func TestPeersPassWhileClientsWaitTheirTurn(t *testing.T) {
	a, b := start(t, anyPort), listen(t, anyPort)
	waiting, turn := make(chan string), make(chan struct{})
	b.admit = func(share.Party) { waiting <- ""; <-turn }
	b.Start()
	client, err := net.Dial("tcp", b.Address())
	must(t, err)
	defer client.Close()
	heard := make(chan string, 2)
	go func() {
		if conn, err := b.HTTP.Accept(); err == nil {
			defer conn.Close()
			for buffer := make([]byte, 100); len(heard) < cap(heard); {
				n, _ := conn.Read(buffer)
				heard <- string(buffer[:n])
			}
		}
	}()

	for i, said := range []string{"as it connects", "and at each read"} {
		_, err = io.WriteString(client, said)
		must(t, err)
		next(t, waiting)
		a.Send(b.Address(), []byte("renew"))
		if b.expect(t, a, "renew"); len(heard) > i {
			t.Fatalf("%q was passed on before its turn", said)
		}
		turn <- struct{}{}
		await(t, "it is passed on", func() bool { return len(heard) > i })
	}
}
