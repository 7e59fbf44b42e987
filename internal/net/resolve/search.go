package resolve

import (
	"context"
	"io"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/dial"
)

// A name's addresses may be those of several processes, or of one that listens at only some. Silence does not say which, and
// after one lost datagram a blind move could leave the only address that works. So datagrams move to the next address at
// which a process answers by TCP.

const (
	// searchPause is how long an address that a search has chosen is spared the next search.
	searchPause = 500 * time.Millisecond
	// searchTimeout is time to get past a zone's two members, and a third that is far.
	searchTimeout = 5 * dial.HedgeDelay
)

// search moves a silent peer's datagrams, unless they have just moved. The caller holds r.mu.
func (r *Resolver) search(n *name) {
	if n.searching || len(n.listed) < 2 || !slices.Contains(n.listed, n.inUse) {
		return
	}
	n.searching = true
	silent, addresses := n.inUse, n.inTurn(1)
	go func() {
		found := r.firstToAnswer(r.life, texts(addresses))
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

// firstToAnswer probes each address in turn, without waiting long for the last. It returns an invalid one if none answers.
func (r *Resolver) firstToAnswer(ctx context.Context, addresses []string) netip.AddrPort {
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	results := make(chan netip.AddrPort, len(addresses))
	for begun, ended := 0, 0; ended < len(addresses) && ctx.Err() == nil; {
		if begun < len(addresses) {
			go func(address string) { results <- r.probe(ctx, address) }(addresses[begun])
			begun++
		}
		select {
		case found := <-results:
			if found.IsValid() {
				return found
			}
			ended++
		case <-time.After(dial.HedgeDelay):
		}
	}
	return netip.AddrPort{}
}

// probe returns the address if a process there hangs up on an empty connection. A paused one's kernel only connects.
func (r *Resolver) probe(ctx context.Context, address string) netip.AddrPort {
	conn, err := (&net.Dialer{LocalAddr: r.source}).DialContext(ctx, "tcp", address)
	if err != nil {
		return netip.AddrPort{}
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	_ = conn.(*net.TCPConn).CloseWrite() // If this fails, so does the read.
	if _, err := conn.Read(make([]byte, 1)); err != io.EOF {
		return netip.AddrPort{}
	}
	return netip.MustParseAddrPort(address)
}

// answeringFirst puts first an address at which a process answers, if the addresses may be those of several processes.
func (r *Resolver) answeringFirst(ctx context.Context, addresses []netip.AddrPort) []string {
	all := texts(addresses)
	if len(all) < 2 || netip.MustParseAddrPort(all[1]).Addr().Is4() != addresses[0].Addr().Is4() {
		return all
	}
	return texts(append([]netip.AddrPort{r.firstToAnswer(ctx, all)}, addresses...))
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
