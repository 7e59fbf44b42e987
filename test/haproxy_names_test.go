package test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/lacking"
)

// The servers share one name, and the first of them is dead.
func TestHAProxyFollowsServersToNewAddresses(t *testing.T) {
	longTest(t)
	haproxy, err := exec.LookPath("haproxy")
	if err != nil {
		lacking.Skip(t, "haproxy is not installed, so examples/haproxy goes untested")
	}
	r := start(t, shape{Config: cluster.Config{Lease: longLease}, idle: true})
	names := r.startNameServer(2)                                            // No server listens at 127.0.0.2.
	env := []string{"NAMESERVER=" + names.address, "RES_OPTIONS=attempts:0"} // As it starts, HAProxy must not wait for the system's name server.
	for i, server := range r.Servers() {
		_, port, _ := strings.Cut(server.Address, ":")
		env = append(env, fmt.Sprintf("SERVER%d=servers.invalid:%s", i+1, port))
	}
	r.Servers()[0].Kill()
	balancer := r.startHAProxy(haproxy, env...)
	eventually(t, "HAProxy has been given the old addresses", func() bool { return names.answers.Load() > 0 })

	names.lastByte.Store(1)
	ctx := deadline(t, promise)
	for name, call := range map[string]plainCall{"HTTP": plainHTTP(balancer), "gRPC": r.plainGRPC(&cluster.Process{Address: balancer})} {
		for ; ; time.Sleep(20 * time.Millisecond) {
			try, cancel := context.WithTimeout(ctx, time.Second)
			_, err := call(try, 1)
			cancel()
			if err == nil {
				break
			}
			if ctx.Err() != nil {
				t.Fatalf("%v after the names changed, a call by %s still fails: %v", promise, name, err)
			}
		}
	}
}

// nameServer answers every DNS question with the address 127.0.0.lastByte.
type nameServer struct {
	address           string
	lastByte, answers atomic.Int32
}

func (r *rig) startNameServer(lastByte int32) *nameServer {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	r.must(err)
	r.t.Cleanup(func() { socket.Close() })
	s := &nameServer{address: socket.LocalAddr().String()}
	s.lastByte.Store(lastByte)
	go func() {
		const headerSize, typeAndClassSize = 12, 4
		for query := make([]byte, 512); ; {
			_, from, err := socket.ReadFrom(query)
			if err != nil {
				return
			}
			question := query[headerSize:][:bytes.IndexByte(query[headerSize:], 0)+1+typeAndClassSize]
			answer := append([]byte{query[0], query[1], 0x81, 0x80, 0, 1, 0, 1, 0, 0, 0, 0}, question...) // One question, and one answer.
			answer = append(answer, 0xc0, headerSize, 0, 1, 0, 1, 0, 0, 0, 1, 0, 4)                       // That name has, for 1 s, the IPv4 address:
			answer = append(answer, 127, 0, 0, byte(s.lastByte.Load()))
			socket.WriteTo(answer, from)
			s.answers.Add(1)
		}
	}()
	return s
}
