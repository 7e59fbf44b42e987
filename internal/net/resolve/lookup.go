package resolve

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// The system's resolver tries its name servers in order, and waits 5 s for each that is silent. A new client looks up a
// member and then a server, and has only 10 s. So a slow lookup is repeated beside the first, without its first name server.

const (
	// hedgeDelay is how long each name server has before the next is asked too.
	hedgeDelay = 500 * time.Millisecond
	// maxNameServers is how many of those in resolv.conf count.
	maxNameServers = 3
)

var errSkipped = errors.New("this name server is being asked already")

// lookup returns the first address that any attempt finds. Only the system's own attempt can make it fail.
func (r *Resolver) lookup(peer string) (netip.AddrPort, error) {
	type result struct {
		address netip.AddrPort
		err     error
	}
	ctx, cancel := context.WithCancel(r.life)
	defer cancel()
	results := make(chan result, maxNameServers)
	go func() {
		address, err := net.ResolveTCPAddr(r.network, peer) // Like a peer that listens on the name, it prefers IPv4.
		results <- result{address.AddrPort(), err}
	}()
	hedge := time.NewTicker(hedgeDelay)
	defer hedge.Stop()
	for skipped := 1; ; skipped++ {
		select {
		case first := <-results:
			return netip.AddrPortFrom(first.address.Addr().Unmap(), first.address.Port()), first.err
		case <-hedge.C:
		}
		if skipped < maxNameServers {
			go func(resolver *net.Resolver) {
				if address := r.lookUpWith(ctx, resolver, peer); address.IsValid() {
					results <- result{address: address}
				}
			}(skipping(skipped))
		}
	}
}

// lookUpWith returns a peer's address, or an invalid one. It too prefers IPv4.
func (r *Resolver) lookUpWith(ctx context.Context, resolver *net.Resolver, peer string) netip.AddrPort {
	host, service, _ := net.SplitHostPort(peer)
	port, err := resolver.LookupPort(ctx, "tcp", service)
	ips, _ := resolver.LookupNetIP(ctx, "ip"+r.network[len("tcp"):], host)
	if err != nil || len(ips) == 0 {
		return netip.AddrPort{}
	}
	first := slices.IndexFunc(ips, func(ip netip.Addr) bool { return ip.Unmap().Is4() })
	return netip.AddrPortFrom(ips[max(first, 0)], uint16(port))
}

// skipping returns a resolver to which the first few name servers that it tries are unreachable, so that it goes on at once.
func skipping(count int) *net.Resolver {
	dial := net.DefaultResolver.Dial
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	var mu sync.Mutex
	var skipped []string
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, server string) (net.Conn, error) {
		mu.Lock()
		if len(skipped) < count && !slices.Contains(skipped, server) {
			skipped = append(skipped, server)
		}
		skip := slices.Contains(skipped, server)
		mu.Unlock()
		if skip {
			return nil, errSkipped
		}
		return dial(ctx, network, server)
	}}
}
