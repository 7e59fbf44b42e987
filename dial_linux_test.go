package tso_test

import (
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/core/wire"
)

// udpPorts returns the ports of this process's UDP sockets.
func udpPorts() (ports []int) {
	for fd := range 256 {
		kind, _ := syscall.GetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_TYPE)
		if kind != syscall.SOCK_DGRAM {
			continue
		}
		switch address, _ := syscall.Getsockname(fd); address := address.(type) {
		case *syscall.SockaddrInet4:
			ports = append(ports, address.Port)
		case *syscall.SockaddrInet6:
			ports = append(ports, address.Port)
		}
	}
	return ports
}

// A new client may get the port of one that has just been closed, and so a late reply that was meant for that one. The
// socket's reader must not use the client before Dial has finished it. The race detector sees that at once; without it,
// a panic takes a few hundred thousand dials.
func TestDialSurvivesALateReplyToAnEarlierClient(t *testing.T) {
	server, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	var reply wire.ReplyEncoder
	reply.Reset(nil)
	reply.Add(&wire.Reply{ID: 1, Verdict: wire.Refused, Reason: wire.NoPrimary}, wire.LeastRoom)
	datagram := reply.Finish()

	done := make(chan struct{})
	var replying sync.WaitGroup
	replying.Go(func() {
		for {
			select {
			case <-done:
				return
			default:
			}
			for _, port := range udpPorts() {
				_, _ = server.WriteToUDP(datagram, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port})
			}
		}
	})
	defer replying.Wait()
	defer close(done)
	for range 100 {
		client, err := tso.Dial(t.Context(), []string{server.LocalAddr().String()})
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(5 * time.Millisecond)
		client.Close()
	}
}
