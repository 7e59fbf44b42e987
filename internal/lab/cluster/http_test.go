package cluster

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/dial"
)

func TestRequestsToAStalledProcessBeginFewHandshakesAndLeaveNoneBehind(t *testing.T) {
	stalled := assert.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer stalled.Close()
	dir := assert.Must(assert.Must(trust.OpenAuthority(t.TempDir())).Issue(trust.Identity{Role: trust.Client, Name: "busy", Expires: time.Now().Add(time.Hour)}))
	via := HTTPTransport(assert.Must(trust.Load(dir, slog.Default())), trust.Store)

	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	var requests sync.WaitGroup
	for range 10 * maxDialsEach {
		request := assert.Must(http.NewRequestWithContext(ctx, http.MethodGet, "https://"+stalled.Addr().String(), nil))
		requests.Go(func() { via.RoundTrip(request) })
	}
	var begun []net.Conn
	for range maxDialsEach {
		conn := assert.Must(stalled.Accept())
		defer conn.Close()
		begun = append(begun, conn)
	}
	stalled.SetDeadline(time.Now().Add(100 * time.Millisecond))
	if _, err := stalled.Accept(); err == nil {
		t.Errorf("more than %d handshakes were begun, though none had finished", maxDialsEach)
	}

	giveUp()
	requests.Wait()
	for _, conn := range begun {
		conn.SetDeadline(time.Now().Add(dial.HandshakeTimeout / 2))
		if _, err := io.Copy(io.Discard, conn); err != nil {
			t.Fatalf("a handshake went on after its request had given up: %v", err)
		}
	}
}
