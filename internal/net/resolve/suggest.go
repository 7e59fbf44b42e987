package resolve

import (
	"net/netip"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
)

// Members and servers learn each other's new IPs from their connections, but nobody connects to a client. So a client asks a
// process that it reaches for the IP of one that is silent. The answer is only a suggestion, since NAT may lie between, or a
// thief may give it. It joins the addresses that DNS lists, and the search picks the one that answers.

// suggestionLife is how long a suggestion is kept if it is not in use. It outlasts several searches.
const suggestionLife = 5 * searchTimeout

// InUse returns the peer that has some identity.Name, and the address for its datagrams. It looks nothing up.
func (r *Resolver) InUse(hash ids.ClusterID) (peer string, address netip.AddrPort) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if peer, known := r.hashed[hash]; known {
		return peer, r.names[peer].inUse
	}
	return "", netip.AddrPort{}
}

// TryConsult reports whether it is time to ask another process for a peer's IP, and if so records that this is being done.
func (r *Resolver) TryConsult(peer string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	n := r.getOrCreate(peer)
	if n.literal || time.Since(n.consulted) < lookupInterval {
		return false
	}
	n.consulted = time.Now()
	return true
}

// Suggest takes in that process's answer, in place of any earlier one.
func (r *Resolver) Suggest(peer string, address netip.AddrPort) {
	r.mu.Lock()
	defer r.mu.Unlock()
	n := r.names[peer]
	if n == nil || time.Since(n.consulted) > suggestionLife || slices.Contains(n.listed, address) {
		return
	}
	byDNS := slices.DeleteFunc(slices.Clone(n.listed), func(a netip.AddrPort) bool { return a == n.suggested })
	n.suggested = address
	moved := n.list(append(byDNS, address)...)
	if moved {
		go r.report(peer, nil)
	}
	r.search(n)
}

// withSuggestion adds the suggested address to an answer from DNS, or forgets that address if it is no longer needed.
func (n *name) withSuggestion(byDNS []netip.AddrPort) []netip.AddrPort {
	unused := n.inUse != n.suggested && time.Since(n.consulted) > suggestionLife
	if unused || !n.suggested.IsValid() || slices.Contains(byDNS, n.suggested) {
		n.suggested = netip.AddrPort{}
		return byDNS
	}
	return append(byDNS, n.suggested)
}
