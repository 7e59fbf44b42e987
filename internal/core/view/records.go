package view

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
)

// ServerState is how far an incarnation is towards dismissal. The state never goes back.
type ServerState uint8

const (
	// Live incarnations are granted leases.
	Live ServerState = iota + 1
	// Dismissing incarnations get no more grants, but may still hold a lease.
	Dismissing
	// Dismissed incarnations will never issue again.
	Dismissed
)

// Server is the latest incarnation at one address.
type Server struct {
	Address     ids.Address     `cbor:"1,keyasint"`
	Zone        string          `cbor:"2,keyasint,omitempty"`
	Incarnation ids.Incarnation `cbor:"3,keyasint"`
	Lease       time.Duration   `cbor:"4,keyasint"` // The cap on the lease's length.
	State       ServerState     `cbor:"5,keyasint"`
	Since       stamp.Timestamp `cbor:"6,keyasint"`           // When the server registered, or last failed.
	Revision    ids.Revision    `cbor:"7,keyasint"`           // The revision of the last change to this record.
	Draining    bool            `cbor:"8,keyasint,omitempty"` // An operator wants this address, in any incarnation, to lead no group.
	// Recent failures at this address: dismissals, and claims by standbys. See recordFlap in the catalog.
	Flaps uint8 `cbor:"9,keyasint,omitempty"`
	// Adaptive lets the server ask for a lease that is shorter than the cap.
	Adaptive bool          `cbor:"10,keyasint,omitempty"`
	Build    version.Build `cbor:"40,keyasint"`
	// Benched says that an earlier incarnation's groups have gone to others, and that the store has yet to vouch for this one's
	// health. It matters only while the server leads no group, and keeps it from being named as a forwarder.
	Benched bool `cbor:"195,keyasint,omitempty" since:"5"`
}

const (
	// firstProbation is how long a server that has registered must wait before the balancer gives it groups. It is
	// short, because a server that was dismissed has usually only stalled, and the others are carrying its load.
	firstProbation = 625 * stamp.Millisecond
	// MaxFlaps is the highest count of failures.
	MaxFlaps = 5
	// flapsExpire is how long a server must go without a failure, after its probation, for its failures to be forgotten.
	flapsExpire = 30 * stamp.Second
	// ClaimedFlaps is the least count of failures after a claim. The store cannot see whether clients can reach the
	// server again, so each try costs its tenants another claim.
	ClaimedFlaps = 3
)

// Probation is how long the balancer gives the server no groups. Each further failure that is counted makes the
// Probation four times as long, up to 160 s, so it soon outlasts the time between a failing server's failures.
func (s *Server) Probation() stamp.Timestamp {
	return firstProbation << (2 * (max(s.Flaps, 1) - 1))
}

// Steady reports whether the server is live, and its probation is over.
func (s *Server) Steady(now stamp.Timestamp) bool {
	return s.State == Live && now.Apart(s.Since) >= s.Probation()
}

// RecentFlaps returns the count of failures, or zero if they are old enough to be forgotten.
func (s *Server) RecentFlaps(now stamp.Timestamp) uint8 {
	if now.Apart(s.Since) >= s.Probation()+flapsExpire {
		return 0
	}
	return s.Flaps
}

// ForgetAfter is how long a dismissed server stays in the catalog, for operators to see.
const ForgetAfter = 3600 * stamp.Second

// LongGone reports whether the server was dismissed so long ago that its record can be dropped. A drained server's record
// is kept, so that the server is still drained if it returns.
func (s *Server) LongGone(now stamp.Timestamp) bool {
	return s.State == Dismissed && !s.Draining && now.Past(s.Since) > ForgetAfter
}

// Available reports whether the server may be given more work. A nil server is not available.
func (s *Server) Available() bool { return s != nil && s.State == Live && !s.Draining }

// LastReserve is the room that a group is given even at the horizon. So few values cannot outrun the clock.
const LastReserve = 1024

// Group is a set of tenants that share one allocator. A group's slices are replaced, never changed in place, so a copy
// of the struct is a snapshot.
type Group struct {
	ID      ids.GroupID   `cbor:"1,keyasint"`
	Members []ids.Address `cbor:"2,keyasint"`           // The first is the primary, or was the last one.
	Primary ids.Address   `cbor:"3,keyasint,omitempty"` // Invariant: empty, or a server that is not Revoked.
	Epoch   ids.Epoch     `cbor:"4,keyasint"`

	// Invariant: Floor < Ceiling, and neither is lowered, except to a closing ceiling as the epoch ends.
	Floor   stamp.Timestamp `cbor:"5,keyasint"`
	Ceiling stamp.Timestamp `cbor:"6,keyasint"`

	Seal     Seal         `cbor:"7,keyasint,omitzero"`
	Promoted ids.Revision `cbor:"8,keyasint"` // When the primary was named.
	Revision ids.Revision `cbor:"9,keyasint"` // The revision of the last change, other than a routine raise.

	Pinned    bool            `cbor:"10,keyasint,omitempty"` // The balancer must not change the group.
	Touched   stamp.Timestamp `cbor:"11,keyasint,omitempty"` // When an operator last made or changed the group.
	SplitFrom ids.GroupID     `cbor:"12,keyasint,omitempty"` // Lets a repeated split find its result.

	// Churned is when a tenant was last created, advanced or deleted in the group. From version.Churn, Touched leaves those out.
	Churned stamp.Timestamp `cbor:"13,keyasint,omitempty" since:"3"`

	// Passed is below every value that a later request can get: see catalog/bounds.go. Invariant: Passed <= Ceiling. Servers have no use
	// for it, so only a whole view has it.
	Passed stamp.Timestamp `cbor:"17,keyasint,omitempty" since:"3"`
}

// Seal stops a group from serving tenants that are about to leave it.
type Seal struct {
	Revision ids.Revision   `cbor:"1,keyasint,omitempty"` // Zero if there is no seal.
	Tenants  []ids.TenantID `cbor:"2,keyasint,omitempty"` // Sorted. An empty list seals every tenant.
}

// Covers reports whether the seal stops service to a tenant of its group.
func (s *Seal) Covers(tenant ids.TenantID) bool {
	if s.Revision == 0 {
		return false
	}
	_, listed := slices.BinarySearch(s.Tenants, tenant)
	return listed || len(s.Tenants) == 0
}

// Rates is the most that an operator lets a tenant take in a second. Zero means no limit. Limits are kept by tenant, so no
// transfer between groups needs to carry them.
type Rates struct {
	_                struct{} `cbor:",toarray"`
	Requests, Values uint32
}

// Offset is the record of a tenant that has been advanced. The record outlives the tenant, which may be created again.
// It is archived, and never dropped: a backup or a disk that still had it could serve the tenant ahead, unknown to the log that dropped it.
type Offset struct {
	InUse     stamp.Timestamp `cbor:"2,keyasint,omitempty"` // In whole milliseconds, and never lowered.
	Withdrawn bool            `cbor:"9,keyasint,omitempty"` // The last announcement was, and there has been none since.

	// The other fields are zero unless a higher offset has been announced, and is not in use yet.
	Announced   stamp.Timestamp `cbor:"3,keyasint,omitempty"`
	AnnouncedAt ids.Revision    `cbor:"4,keyasint,omitempty"`
	Command     uint64          `cbor:"7,keyasint,omitempty"` // The ID of the operation that made the announcement.
	Term        uint64          `cbor:"8,keyasint,omitempty"` // Of the announcement. If that has been raised, of the first.
	// The store restarted after the announcement, so the tenant is not served. Never set from version.NoSuspension on.
	Suspended bool `cbor:"6,keyasint,omitempty"`
}
