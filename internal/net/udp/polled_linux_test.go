package udp

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/tso/internal/base/assert"
)

func TestOverflowsOfAPolledSocketAreCountedEvenAfterItIsClosed(t *testing.T) {
	before, p := PolledOverflows(), assert.Must(OpenPolledAt(net.IPv4(127, 0, 0, 1)))
	assert.NoError(unix.SetsockoptInt(p.owner, unix.SOL_SOCKET, unix.SO_RCVBUF, 4096))
	for range 100 {
		assert.NoError(p.WriteTo(make([]byte, MaxPacketBytes), p.local.AddrPort()))
	}
	open := PolledOverflows()
	assert.NoError(p.Close())
	if closed := PolledOverflows(); open == before || closed < open {
		t.Errorf("the count went from %d to %d, and then to %d", before, open, closed)
	}
}

// watchedEvents returns the events for which the process's epoll instances watch a descriptor.
func watchedEvents(fd int) (all uint32) {
	for _, name := range assert.Must(filepath.Glob("/proc/self/fdinfo/*")) {
		text, _ := os.ReadFile(name) // It may have been closed since.
		for line := range strings.Lines(string(text)) {
			var watched int
			var events uint32
			if _, err := fmt.Sscanf(line, "tfd: %d events: %x", &watched, &events); err == nil && watched == fd {
				all |= events
			}
		}
	}
	return all
}

func TestPacketThatLeavesAPolledSocketWakesNoPoller(t *testing.T) {
	p := assert.Must(OpenPolled())
	defer p.Close()
	if events := watchedEvents(p.owner); events&unix.EPOLLIN == 0 || events&unix.EPOLLOUT != 0 {
		t.Errorf("the socket is watched for the events %#x", events)
	}
}

func TestManyPolledSocketsTakeOneDescriptorEachAndAllWork(t *testing.T) {
	descriptors := func() int { return len(assert.Must(os.ReadDir("/proc/self/fd"))) }
	var sockets []*Polled
	open := func(n int) {
		for range n {
			sockets = append(sockets, assert.Must(OpenPolledAt(net.IPv4(127, 0, 0, 1))))
		}
	}
	open(maxShielded)
	before := descriptors()
	open(100)
	if taken := descriptors() - before; taken >= 150 {
		t.Errorf("100 more sockets took %d descriptors", taken)
	}
	for i, p := range sockets {
		packet, ended := make([]byte, MaxPacketBytes), make(chan error)
		assert.NoError(p.WriteTo([]byte("ping"), p.local.AddrPort()))
		if n, err := p.Read(packet); err != nil || string(packet[:n]) != "ping" {
			t.Fatalf("socket %d read %q, %v", i, packet[:n], err)
		}
		go func() {
			_, err := p.Read(packet)
			ended <- err
		}()
		assert.NoError(p.Close())
		if err := <-ended; !errors.Is(err, net.ErrClosed) {
			t.Fatalf("Close ended the read of socket %d with %v", i, err)
		}
	}
}

func TestPolledSocketOpensHoweverFewDescriptorsAreFree(t *testing.T) {
	assert.Must(OpenPolled()).Close() // Go's own poller has its descriptors now.
	var usual unix.Rlimit
	assert.NoError(unix.Getrlimit(unix.RLIMIT_NOFILE, &usual))
	assert.NoError(unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: min(usual.Cur, 1024), Max: usual.Max}))
	defer unix.Setrlimit(unix.RLIMIT_NOFILE, &usual)
	var taken []*os.File
	for file, err := os.Open(os.DevNull); err == nil; file, err = os.Open(os.DevNull) {
		defer file.Close()
		taken = append(taken, file)
	}
	for i, file := range taken[:4] {
		file.Close()
		p, err := OpenPolledAt(net.IPv4(127, 0, 0, 1))
		if err != nil {
			t.Fatalf("with %d descriptors free: %v", i+1, err)
		}
		assert.NoError(p.WriteTo([]byte("ping"), p.local.AddrPort()))
		assert.Must(p.Read(make([]byte, MaxPacketBytes)))
		p.Close()
	}
}
