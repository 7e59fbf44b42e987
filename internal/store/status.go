// Package store is the core of a metadata store member.
package store

import (
	"time"

	"github.com/ledgerline/tso/internal/catalog"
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
}

// GroupStatus is one group.
type GroupStatus struct {
	catalog.Group
	Tenants []catalog.TenantID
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
