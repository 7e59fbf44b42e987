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
	// maxAddresses is how many of a name's addresses are tried. It has room for two of each member of the largest store.
	maxAddresses = 16
)

var errSkipped = errors.New("this name server is being asked already")

// lookup returns the addresses of the first attempt that finds any. Only the system's own attempt can make it fail.
func (r *Resolver) lookup(peer string) ([]netip.AddrPort, error) {
	type result struct {
		addresses []netip.AddrPort
		err       error
	}
	ctx, cancel := context.WithCancel(r.life)
	defer cancel()
	results := make(chan result, maxNameServers)
	go func() {
		addresses, err := r.lookUpWith(ctx, net.DefaultResolver, peer)
		results <- result{addresses, err}
	}()
	hedge := time.NewTicker(hedgeDelay)
	defer hedge.Stop()
	for skipped := 1; ; skipped++ {
		select {
		case first := <-results:
			return first.addresses, first.err
		case <-hedge.C:
		}
		if skipped < maxNameServers {
			go func(resolver *net.Resolver) {
				if addresses, err := r.lookUpWith(ctx, resolver, peer); err == nil {
					results <- result{addresses: addresses}
				}
			}(skipping(skipped))
		}
	}
}

// lookUpWith returns a peer's addresses. Like a peer that listens on the name, it puts IPv4 first.
func (r *Resolver) lookUpWith(ctx context.Context, resolver *net.Resolver, peer string) ([]netip.AddrPort, error) {
	host, service, err := net.SplitHostPort(peer)
	if err != nil {
		return nil, err
	}
	port, err := resolver.LookupPort(ctx, "tcp", service)
	if err != nil {
		return nil, err
	}
	ips, err := resolver.LookupNetIP(ctx, "ip"+r.network[len("tcp"):], host)
	var addresses []netip.AddrPort
	for _, ip := range ips {
		if address := netip.AddrPortFrom(ip.Unmap(), uint16(port)); !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	slices.SortStableFunc(addresses, func(a, b netip.AddrPort) int { return a.Addr().BitLen() - b.Addr().BitLen() })
	return addresses[:min(len(addresses), maxAddresses)], err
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
