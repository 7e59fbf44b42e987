package store

import (
	"fmt"
	"slices"

	"github.com/ledgerline/tso/internal/core/store/peers"
)

// strict reports whether a restart must wait for every member. That is so if this member has --strict, or any other had it
// when last heard. Otherwise a majority without the flag would restart beside the members that have it.
func (m *Member) strict() bool {
	return m.config.Strict || slices.ContainsFunc(m.peers.Members, func(p *peers.Peer) bool { return p.Heartbeat.Strict })
}

// awaitsEveryMember reports whether --strict keeps a restart from going ahead with the members in reach.
func (m *Member) awaitsEveryMember() bool { return m.strict() && !m.peers.Every(m.peers.Reachable) }

// awaitedError says which members a restart waits for though a majority is in reach, or returns nil.
func (m *Member) awaitedError() error {
	if !m.awaitsEveryMember() || m.cluster == 0 || m.peers.Count(m.peers.Reachable) < m.peers.Majority() || len(m.peers.Committing()) > 0 {
		return nil
	}
	awaited := m.peers.Addresses(func(p *peers.Peer) bool { return m.latest.Has(p.Address) && !m.peers.Reachable(p) })
	return fmt.Errorf("the store must restart, and waits for %v: it runs with --strict. If a member is gone for good, start one with an empty data directory at its address", awaited)
}
