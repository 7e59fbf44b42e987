package apis

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/lacking"
	"github.com/ledgerline/tso/test/rig"
)

// A server writes a gRPC reply's trailers apart from the rest, and may die in between.
func TestCallThroughHAProxyOutlivesAServerThatDiesWithinItsReply(t *testing.T) {
	rig.LongTest(t)
	haproxy, err := exec.LookPath("haproxy")
	if err != nil {
		lacking.Skip(t, "haproxy is not installed, so examples/haproxy goes untested")
	}
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: rig.LongLease}, Idle: true})
	var armed atomic.Bool
	var relays []string
	for i, server := range r.Servers() {
		relays = append(relays, fmt.Sprintf("SERVER%d=%s", i+1, startCutter(r, server.Address, &armed)))
	}
	balancer := r.StartHAProxy(haproxy, relays...)
	python, stubs := generatePythonStubs(t)
	clients := []rig.PlainCall{startGeneratedClient(r, python, stubs, balancer), proxiedGRPC(r, balancer)}
	for i := range len(clients) * len(relays) {
		armed.Store(true)
		r.CallOnce(i%len(clients), clients[i%len(clients)], 1)
		if armed.Load() {
			t.Fatal("no reply was cut")
		}
	}
}

// startCutter relays connections to a server. While it is armed, it ends the next connection that is about to carry
// HTTP/2 trailers, and is then disarmed.
func startCutter(r *rig.Rig, server string, armed *atomic.Bool) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	r.Must(err)
	r.T.Cleanup(func() { listener.Close() })
	relay := func(caller net.Conn) {
		defer caller.Close()
		callee, err := net.Dial("tcp", server)
		if err != nil {
			return
		}
		defer callee.Close()
		go func() {
			io.Copy(callee, caller)
			callee.Close()
		}()
		for {
			var head bytes.Buffer
			frame, err := http2.ReadFrameHeader(io.TeeReader(callee, &head))
			if err != nil {
				return
			}
			if bytes.HasPrefix(head.Bytes(), []byte("HTTP/1")) {
				io.Copy(caller, io.MultiReader(&head, callee))
				return
			}
			if frame.Type == http2.FrameHeaders && frame.Flags.Has(http2.FlagHeadersEndStream) && armed.Swap(false) {
				time.Sleep(50 * time.Millisecond) // So that HAProxy could pass on what it has.
				return
			}
			io.Copy(caller, io.MultiReader(&head, io.LimitReader(callee, int64(frame.Length))))
		}
	}
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			go relay(caller)
		}
	}()
	return listener.Addr().String()
}
