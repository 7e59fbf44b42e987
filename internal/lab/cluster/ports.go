package cluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"sync"
	"syscall"
)

// Free ports are drawn from below every system's ephemeral range, where no
// outgoing connection can take the port of a process that is down for a while.
const (
	firstPort    = 10000
	portPairs    = 11000
	maxPortDraws = 1000
)

// ports hands out loopback addresses. Ports come in pairs. A process gets the odd port, and the cluster listens on
// the even port as a lock: other clusters skip the pair, and the kernel releases the lock if its holder dies.
type ports struct {
	claims []net.Listener
}

// take returns the address at port first+i, or a free one if first is 0.
func (p *ports) take(first, i int) (string, error) {
	if first != 0 {
		address := loopback(first + i)
		return address, probe(address)
	}
	var err error
	for range maxPortDraws {
		port := firstPort + 2*rand.IntN(portPairs)
		var claim net.Listener
		claim, err = net.Listen("tcp", loopback(port))
		if err != nil {
			continue
		}
		err = probe(loopback(port + 1))
		if err != nil {
			claim.Close()
			continue
		}
		p.claims = append(p.claims, claim)
		return loopback(port + 1), nil
	}
	return "", fmt.Errorf("found no free port: %w", err)
}

func (p *ports) release() {
	for _, claim := range p.claims {
		claim.Close()
	}
	p.claims = nil
}

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

// finishTrialFork has package os make its one fork that takes no ForkLock. It tries pidfds with that child, when it first
// starts or finds a process.
var finishTrialFork = sync.OnceFunc(func() {
	if self, err := os.FindProcess(os.Getpid()); err == nil {
		_ = self.Release()
	}
})

// probe checks that an address is free for both TCP and UDP. No process may be forked meanwhile, because a child has
// copies of all sockets until its exec, and would keep the port open. The launcher's thread keeps the cluster's own
// processes from starting, and ForkLock keeps other commands.
func probe(address string) error {
	finishTrialFork()
	return onLauncher(func() error {
		if runtime.GOOS == "linux" { // Elsewhere package net may take this lock itself.
			syscall.ForkLock.RLock()
			defer syscall.ForkLock.RUnlock()
		}
		tcp, err := net.Listen("tcp", address)
		if err != nil {
			return err
		}
		defer tcp.Close()
		udp, err := net.ListenPacket("udp", address)
		if err != nil {
			return err
		}
		return udp.Close()
	})
}
