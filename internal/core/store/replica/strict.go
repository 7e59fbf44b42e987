package replica

import (
	"fmt"
	"slices"

	"github.com/ledgerline/tso/internal/core/store/peers"
)

// Strict reports whether a restart must wait for every member. That is so if this member has --strict, or any other had it
// when last heard. Otherwise a majority without the flag would restart beside the members that have it.
func (r *Replica) Strict() bool {
	return r.config.Strict || slices.ContainsFunc(r.peers.Members, func(p *peers.Peer) bool { return p.Heartbeat.Strict })
}

// awaitsEveryMember reports whether --strict keeps a restart from going ahead with the members in reach.
func (r *Replica) awaitsEveryMember() bool { return r.Strict() && !r.peers.Every(r.peers.Reachable) }

// awaitedError says which members a restart waits for though a majority is in reach, or returns nil.
func (r *Replica) awaitedError() error {
	if !r.awaitsEveryMember() || r.cluster == 0 || r.peers.Count(r.peers.Reachable) < r.peers.Majority() || len(r.peers.Committing()) > 0 {
		return nil
	}
	awaited := r.peers.Addresses(func(p *peers.Peer) bool { return r.latest.Has(p.Address) && !r.peers.Reachable(p) })
	return fmt.Errorf("the store must restart, and waits for %v: it runs with --strict. If a member is gone for good, start one with an empty data directory at its address", awaited)
}
