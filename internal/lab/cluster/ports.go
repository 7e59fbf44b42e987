package cluster

import (
	"fmt"
	"math/rand/v2"
	"net"
)

// Free ports are drawn from below every system's ephemeral range, where no
// outgoing connection can take the port of a process that is down for a while.
const (
	firstPort    = 10000
	portPairs    = 11000
	maxPortDraws = 1000
)

// ports hands out loopback addresses. Ports come in pairs: a process gets the
// odd one, and the cluster listens on the even one as a claim that all other
// clusters respect, and that the kernel drops when its holder dies.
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
		if claim, err = net.Listen("tcp", loopback(port)); err != nil {
			continue
		}
		if err = probe(loopback(port + 1)); err != nil {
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

// probe checks that an address is free for both TCP and UDP. It runs on the
// launcher, or a child caught between fork and exec would keep the port open.
func probe(address string) error {
	return onLauncher(func() error {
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
