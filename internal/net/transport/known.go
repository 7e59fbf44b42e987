package transport

import (
	"net/netip"
	"slices"
	"sync"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/ids"
)

const (
	// maxIPsOfKey allows for a process that is dialled at one IP and dials from another. A stolen key gets no more.
	maxIPsOfKey = 2
	// maxKnownKeys leaves room for every process to renew its certificate.
	maxKnownKeys = 2 * maxPeers
)

// knownIPs holds the IPs at which processes have last shown their certificates, on a link in either direction. The zero
// value is empty, and is safe for concurrent use.
type knownIPs struct {
	mu      sync.Mutex
	ofKey   map[ids.KeyID][]netip.Addr // The oldest first.
	shownAt map[netip.Addr][]trust.Identity
}

func (k *knownIPs) add(ip netip.Addr, who trust.Identity) {
	ip = ip.Unmap()
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.ofKey == nil {
		k.ofKey, k.shownAt = map[ids.KeyID][]netip.Addr{}, map[netip.Addr][]trust.Identity{}
	}
	if slices.Contains(k.ofKey[who.Key], ip) {
		return
	}
	for key := range k.ofKey { // Any key will do.
		if len(k.ofKey) < maxKnownKeys {
			break
		}
		k.keep(key, 0)
	}
	k.keep(who.Key, maxIPsOfKey-1)
	k.ofKey[who.Key], k.shownAt[ip] = append(k.ofKey[who.Key], ip), append(k.shownAt[ip], who)
}

// keep forgets all but a number of a key's IPs. The caller holds k.mu.
func (k *knownIPs) keep(key ids.KeyID, count int) {
	ips := k.ofKey[key]
	for ; len(ips) > count; ips = ips[1:] {
		k.shownAt[ips[0]] = slices.DeleteFunc(k.shownAt[ips[0]], func(who trust.Identity) bool { return who.Key == key })
		if len(k.shownAt[ips[0]]) == 0 {
			delete(k.shownAt, ips[0])
		}
	}
	k.ofKey[key] = ips
	if len(ips) == 0 {
		delete(k.ofKey, key)
	}
}

// has reports whether a key that is not revoked has been shown at an IP.
func (k *knownIPs) has(ip netip.Addr, revoked *trust.Revocations) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.ContainsFunc(k.shownAt[ip.Unmap()], func(who trust.Identity) bool { return !revoked.Covers(who) })
}
