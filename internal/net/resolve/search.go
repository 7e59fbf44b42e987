package resolve

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/dial"
)

// A name's addresses may be those of several processes, or of one that listens at only some. Silence does not say which, and
// after one lost datagram a blind move could leave the only address that works. So datagrams move to the next address that
// takes a TCP connection.

// searchPause is how long an address that a search has chosen is spared the next search.
const searchPause = 500 * time.Millisecond

// search moves a silent peer's datagrams, unless they have just moved. The caller holds r.mu.
func (r *Resolver) search(n *name) {
	if n.searching || len(n.listed) < 2 || !slices.Contains(n.listed, n.inUse) {
		return
	}
	n.searching = true
	silent, addresses := n.inUse, n.inTurn(1)
	go func() {
		found := r.firstToConnect(addresses)
		r.mu.Lock()
		if !found.IsValid() { // TCP may be blocked.
			found = n.listed[(slices.Index(n.listed, silent)+1)%len(n.listed)]
		}
		if n.inUse == silent && slices.Contains(n.listed, found) {
			n.inUse, n.newest = found, found
		}
		r.mu.Unlock()
		dial.Sleep(r.life, searchPause)
		r.mu.Lock()
		defer r.mu.Unlock()
		n.searching = false
	}()
}

func (r *Resolver) firstToConnect(addresses []netip.AddrPort) netip.AddrPort {
	conn, address, err := dial.Dialer{Dialer: net.Dialer{LocalAddr: r.source}}.Dial(r.life, texts(addresses)...)
	if err != nil {
		return netip.AddrPort{}
	}
	conn.Close()
	return netip.MustParseAddrPort(address)
}

// inTurn returns the name's addresses, beginning some steps after the one in use. Those of the other IP version come last,
// since they are most likely the same processes again.
func (n *name) inTurn(steps int) []netip.AddrPort {
	alike := slices.DeleteFunc(slices.Clone(n.listed), func(a netip.AddrPort) bool { return a.Addr().Is4() != n.inUse.Addr().Is4() })
	at := slices.Index(alike, n.inUse)
	if at < 0 {
		return append([]netip.AddrPort{n.inUse}, n.listed...)
	}
	first := (at + steps) % len(alike)
	return slices.Concat(alike[first:], alike[:first], n.listed)
}

// Several returns the addresses of a name that may stand for several processes, and otherwise nothing.
func Several(ctx context.Context, peer string) []string {
	addresses, _ := New(ctx, net.IPv6unspecified, nil).lookup(peer) // Whoever dials the name reports a failure.
	if len(addresses) < 2 || len(addresses) == 2 && addresses[0].Addr().Is4() != addresses[1].Addr().Is4() {
		return nil
	}
	return texts(addresses)
}
