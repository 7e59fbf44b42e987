package catalog

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

// ServerState is how far an incarnation is towards revocation. The state never goes back.
type ServerState uint8

const (
	// Live incarnations are granted leases.
	Live ServerState = iota + 1
	// Revoking incarnations get no more grants, but may still hold a lease.
	Revoking
	// Revoked incarnations will never issue again.
	Revoked
)

// Server is the latest incarnation at one address.
type Server struct {
	Address     ids.Address     `cbor:"1,keyasint"`
	Zone        string          `cbor:"2,keyasint,omitempty"`
	Incarnation ids.Incarnation `cbor:"3,keyasint"`
	Lease       time.Duration   `cbor:"4,keyasint"` // The cap on the lease's length. A restart waits it out.
	State       ServerState     `cbor:"5,keyasint"`
	Since       stamp.Timestamp `cbor:"6,keyasint"`           // When the server registered, or last failed.
	Revision    ids.Revision    `cbor:"7,keyasint"`           // The revision of the last change to this record.
	Draining    bool            `cbor:"8,keyasint,omitempty"` // An operator wants the server to be the primary of no group.
	// Recent failures at this address: revocations, and claims by standbys.
	Flaps uint8 `cbor:"9,keyasint,omitempty"`
	// Adaptive lets the server ask for a lease that is shorter than the cap.
	Adaptive bool `cbor:"10,keyasint,omitempty"`
}

const (
	settleTime  = 5 * stamp.Second
	maxFlaps    = 6
	flapsExpire = 600 * stamp.Second
)

// Steady reports whether the server has been live long enough for the balancer to give it groups. Each recent failure
// doubles the wait.
func (s *Server) Steady(now stamp.Timestamp) bool {
	return s.State == Live && now >= s.Since+settleTime<<s.Flaps
}

// Available reports whether the server may be given more work. A nil server is not available.
func (s *Server) Available() bool { return s != nil && s.State == Live && !s.Draining }

// Group is a set of tenants that share one allocator. A group's slices are replaced, never changed in place, so a copy
// of the struct is a snapshot.
type Group struct {
	ID      ids.GroupID   `cbor:"1,keyasint"`
	Members []ids.Address `cbor:"2,keyasint"`           // The first is the primary, or was the last one.
	Primary ids.Address   `cbor:"3,keyasint,omitempty"` // Invariant: empty, or a server that is not Revoked.
	Epoch   ids.Epoch     `cbor:"4,keyasint"`

	// Invariant: Floor < Ceiling, and neither is ever lowered.
	Floor   stamp.Timestamp `cbor:"5,keyasint"`
	Ceiling stamp.Timestamp `cbor:"6,keyasint"`

	Seal     Seal         `cbor:"7,keyasint,omitzero"`
	Promoted ids.Revision `cbor:"8,keyasint"` // When the primary was named.
	Revision ids.Revision `cbor:"9,keyasint"` // The revision of the last change, other than a routine raise.

	Pinned    bool            `cbor:"10,keyasint,omitempty"` // The balancer must not change the group.
	Touched   stamp.Timestamp `cbor:"11,keyasint,omitempty"` // When an operator last made or changed the group.
	SplitFrom ids.GroupID     `cbor:"12,keyasint,omitempty"` // Lets a repeated split find its result.
}

// Seal stops a group from serving tenants that are about to leave it.
type Seal struct {
	Revision ids.Revision   `cbor:"1,keyasint,omitempty"` // Zero if there is no seal.
	Tenants  []ids.TenantID `cbor:"2,keyasint,omitempty"` // Sorted. An empty list seals every tenant.
}

// Covers reports whether the seal stops service to a tenant of its group.
func (s *Seal) Covers(tenant ids.TenantID) bool {
	return s.Revision != 0 && (len(s.Tenants) == 0 || contains(s.Tenants, tenant))
}

func contains[ID ids.TenantID | ids.GroupID](sorted []ID, id ID) bool {
	_, found := slices.BinarySearch(sorted, id)
	return found
}
