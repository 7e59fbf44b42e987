package store

import (
	"errors"
	"time"

	"github.com/ledgerline/tso/internal/catalog"
	"github.com/ledgerline/tso/internal/clock"
)

// Status is the cluster as one member sees it. It shares nothing that changes.
type Status struct {
	Cluster  catalog.ClusterID
	Self     catalog.Address
	Leader   catalog.Address // Empty while there is none.
	Members  []MemberStatus
	Revision catalog.Revision
	Lease    time.Duration

	Servers        []ServerStatus
	Groups         []GroupStatus
	Transfers      []catalog.Transfer
	BalancerPaused bool
}

// MemberStatus is one member of the store.
type MemberStatus struct {
	Address   catalog.Address
	Reachable bool
	Voter     bool // Reachable and proven.
}

// ServerStatus is one timestamp server.
type ServerStatus struct {
	catalog.Server
	Alive     bool // Live, and heard from lately.
	Primaries int
	Rate      float64 // Of the groups that it leads.
}

// GroupStatus is one group.
type GroupStatus struct {
	catalog.Group
	Tenants []catalog.TenantID
	Rate    float64 // Requests a second. Only the leader knows.
}

// NotLeaderError refuses an operation at a member that cannot propose it now.
// The operation may or may not have begun; repeating it does no harm.
type NotLeaderError struct {
	Leader catalog.Address // Empty if this member knows of no other.
}

func (e *NotLeaderError) Error() string {
	if e.Leader == "" {
		return "the store has no leader"
	}
	return "the store's leader is " + string(e.Leader)
}

// Ready returns nil if this member does its share, or else why it does not.
func (m *Member) Ready() error {
	switch {
	case !m.start.proven:
		return errors.New("this member is not proven yet: it waits for the others to admit it")
	case !m.serving():
		return errors.New("the store is restarting")
	case m.role.leader == nil:
		return errors.New("the store has no leader")
	}
	return nil
}

// Status describes the cluster.
func (m *Member) Status(now clock.Instant) Status {
	m.now = now
	c := m.catalog
	status := Status{Cluster: c.Cluster, Self: m.self.address, Revision: c.Applied.Revision, Lease: m.config.Lease, BalancerPaused: c.BalancerPaused}
	if m.role.leader != nil && m.serving() {
		status.Leader = m.role.leader.address
	}
	for _, p := range m.peers {
		status.Members = append(status.Members, MemberStatus{Address: p.address, Reachable: m.reachable(p), Voter: m.voter(p)})
	}
	primaries, rates := c.Primaries(), map[catalog.Address]float64{}
	for _, g := range c.GroupsWhere(nil) {
		rate := m.rate(g.ID)
		status.Groups = append(status.Groups, GroupStatus{Group: *g, Tenants: c.Tenants(g.ID), Rate: rate})
		rates[g.Primary] += rate
	}
	for _, s := range c.ServersWhere(nil) {
		status.Servers = append(status.Servers, ServerStatus{Server: *s, Alive: m.alive(s), Primaries: primaries[s.Address], Rate: rates[s.Address]})
	}
	for _, t := range c.Transfers {
		status.Transfers = append(status.Transfers, *t)
	}
	return status
}

func (m *Member) alive(s *catalog.Server) bool {
	c := m.contacts.byIncarnation[s.Incarnation]
	return s.State == catalog.Live && c != nil && c.heard.Within(s.Lease, m.now)
}
