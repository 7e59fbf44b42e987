package apis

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
	"github.com/ledgerline/tso/test/rig"
)

// The servers share one name, and the first of them is dead.
func TestHAProxyFollowsServersToNewAddresses(t *testing.T) {
	rig.LongTest(t)
	haproxy, err := exec.LookPath("haproxy")
	if err != nil {
		lacking.Skip(t, "haproxy is not installed, so examples/haproxy goes untested")
	}
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: rig.LongLease}, Idle: true})
	names := startNameServer(r, 2)                                           // No server listens at 127.0.0.2.
	env := []string{"NAMESERVER=" + names.address, "RES_OPTIONS=attempts:0"} // As it starts, HAProxy must not wait for the system's name server.
	for i, server := range r.Servers() {
		_, port, _ := strings.Cut(server.Address, ":")
		env = append(env, fmt.Sprintf("SERVER%d=servers.invalid:%s", i+1, port))
	}
	r.Servers()[0].Kill()
	balancer := r.StartHAProxy(haproxy, env...)
	rig.Eventually(t, "HAProxy has been given the old addresses", func() bool { return names.answers.Load() > 0 })

	names.lastByte.Store(1)
	ctx := rig.Deadline(t, rig.Promise)
	for name, call := range map[string]rig.PlainCall{"HTTP": plainHTTP(balancer), "gRPC": plainGRPC(r, &cluster.Process{Address: balancer})} {
		for ; ; time.Sleep(20 * time.Millisecond) {
			try, cancel := context.WithTimeout(ctx, time.Second)
			_, err := call(try, 1)
			cancel()
			if err == nil {
				break
			}
			if ctx.Err() != nil {
				t.Fatalf("%v after the names changed, a call by %s still fails: %v", rig.Promise, name, err)
			}
		}
	}
}

// nameServer answers every DNS question with the address 127.0.0.lastByte.
type nameServer struct {
	address           string
	lastByte, answers atomic.Int32
}

func startNameServer(r *rig.Rig, lastByte int32) *nameServer {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	r.Must(err)
	r.T.Cleanup(func() { socket.Close() })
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
