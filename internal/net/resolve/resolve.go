// Package resolve resolves host names in the background, for callers that must not block on DNS. Start with
// Resolver.Address.
package resolve

import (
	"context"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	nameLifetime = time.Second // A name in use is looked up this often: a restarted peer may have moved.
	// answeringLifetime applies to a peer that still answers. It is half of the 10 s in which a tenant must be served,
	// because another process may be answering at the peer's old address.
	answeringLifetime = 5 * time.Second
	lookupTimeout     = 10 * time.Second
	maxNames          = 8192
	idleLifetime      = time.Minute // How long a name must be unused before it may be evicted.
	maxWaiting        = 64          // The most callbacks that may wait for one lookup.
)

// Resolver turns peers' host names into addresses without ever making its caller wait. The last answer stays in use
// until there is a new one, so an outage of DNS breaks no link.
type Resolver struct {
	life    context.Context
	network string // The IP versions that our own address can reach.
	failed  func(peer string, err error)

	mu    sync.Mutex
	names map[string]*answer
}

type answer struct {
	address netip.AddrPort // Invalid until a lookup succeeds.
	at      time.Time
	pending bool
	waiting []func() // Callbacks registered by Then.
}

// New returns a resolver for a socket bound to local. Until life ends, the resolver calls failed for each lookup
// that fails.
func New(life context.Context, local net.IP, failed func(peer string, err error)) *Resolver {
	r := &Resolver{life: life, network: "ip6", failed: failed, names: map[string]*answer{}}
	if local.To4() != nil {
		r.network = "ip4"
	} else if local.IsUnspecified() {
		r.network = "ip"
	}
	return r
}

// Address returns the last known address of peer, and starts a lookup in the background if the answer is missing or
// old.
func (r *Resolver) Address(peer string) (address netip.AddrPort, known bool) {
	return r.address(peer, nameLifetime)
}

// AnsweringAddress is Address for a peer that has not fallen silent, and looks the name up less often. A client asks
// each server of a large fleet about once a second, and would otherwise make a lookup for nearly every request.
func (r *Resolver) AnsweringAddress(peer string) (address netip.AddrPort, known bool) {
	return r.address(peer, answeringLifetime)
}

func (r *Resolver) address(peer string, lifetime time.Duration) (address netip.AddrPort, known bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	last := r.names[peer]
	if last == nil {
		// Names are looked for first, because failing to parse one allocates an error.
		if literal, err := netip.ParseAddrPort(peer); err == nil {
			return literal, true
		}
		if len(r.names) >= maxNames {
			maps.DeleteFunc(r.names, func(_ string, a *answer) bool { return !a.pending && time.Since(a.at) > idleLifetime })
		}
		if len(r.names) >= maxNames {
			return netip.AddrPort{}, false
		}
		last = &answer{}
		r.names[peer] = last
	}
	if !last.address.IsValid() {
		lifetime = nameLifetime
	}
	if !last.pending && time.Since(last.at) > lifetime {
		last.pending = true
		go r.refresh(peer, last)
	}
	return last.address, last.address.IsValid()
}

// Then calls do, on a new goroutine, once the peer's address is known. Use it after Address has returned false. do
// is never called if the lookup in progress fails, or already has maxWaiting callbacks.
func (r *Resolver) Then(peer string, do func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch last := r.names[peer]; {
	case last == nil:
	case last.address.IsValid():
		go do()
	case last.pending && len(last.waiting) < maxWaiting:
		last.waiting = append(last.waiting, do)
	}
}

func (r *Resolver) refresh(peer string, last *answer) {
	address, err := r.lookup(peer)
	r.mu.Lock()
	defer r.mu.Unlock()
	waiting := last.waiting
	last.at, last.pending, last.waiting = time.Now(), false, nil
	if err == nil {
		for _, do := range waiting {
			go do()
		}
		last.address = address
	} else if r.life.Err() == nil {
		r.failed(peer, err)
	}
}

func (r *Resolver) lookup(peer string) (netip.AddrPort, error) {
	ctx, cancel := context.WithTimeout(r.life, lookupTimeout)
	defer cancel()
	host, service, err := net.SplitHostPort(peer)
	if err != nil {
		return netip.AddrPort{}, err
	}
	port, err := net.DefaultResolver.LookupPort(ctx, "tcp", service)
	if err != nil {
		return netip.AddrPort{}, err
	}
	ips, err := net.DefaultResolver.LookupNetIP(ctx, r.network, host)
	if err != nil {
		return netip.AddrPort{}, err
	}
	// IPv4 first, because that is what a peer binds when it listens on a name that has both.
	first := max(0, slices.IndexFunc(ips, func(ip netip.Addr) bool { return ip.Unmap().Is4() }))
	return netip.AddrPortFrom(ips[first].Unmap(), uint16(port)), nil
}
