package catalog

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/tso/internal/stamp"
)

type (
	// TenantID names a tenant, from 1.
	TenantID uint64
	// GroupID names a group, from 1. An ID is never reused.
	GroupID uint64
	// ClusterID is drawn at random when a cluster forms.
	ClusterID uint64
	// Address is the host and port that a process is known by.
	Address string
	// Incarnation is one registration of a server process. It is random and never reused.
	Incarnation uint64
	// Nonce is drawn at random each time a store member starts.
	Nonce uint64
	// Epoch counts a group's primaries.
	Epoch uint64
	// Revision is an index in the store's log.
	Revision uint64
	// Era is the high part of a Raft term. A new one begins whenever the store
	// has to elect a leader from disks that nobody could prove.
	Era uint64
)

// Host returns the address without its port.
func (a Address) Host() string {
	if colon := strings.LastIndexByte(string(a), ':'); colon >= 0 {
		return string(a[:colon])
	}
	return string(a)
}

// eraShift leaves 16 million elections to an era. One more would only cost a needless restart.
const eraShift = 24

// EraOf returns the era that a Raft term lies in.
func EraOf(term uint64) Era { return Era(term >> eraShift) }

// FirstTerm returns the term that e begins with.
func (e Era) FirstTerm() uint64 { return uint64(e) << eraShift }

// Position names one entry of the log. Unlike a revision alone, it tells apart
// two histories that a restart from old disks has separated.
type Position struct {
	_        struct{} `cbor:",toarray"`
	Term     uint64
	Revision Revision
}

// Before orders positions as Raft orders logs.
func (p Position) Before(q Position) bool {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Revision, q.Revision)) < 0
}

// Later returns the later of two positions.
func Later(p, q Position) Position {
	if p.Before(q) {
		return q
	}
	return p
}

// ServerState only moves forward, for any one incarnation.
type ServerState uint8

const (
	// Live incarnations are promised leases.
	Live ServerState = iota + 1
	// Revoking incarnations get no more promises, but may still hold a lease.
	Revoking
	// Revoked incarnations will never issue again.
	Revoked
)

// Server is the latest incarnation at one address.
type Server struct {
	Address     Address         `cbor:"1,keyasint"`
	Zone        string          `cbor:"2,keyasint,omitempty"`
	Incarnation Incarnation     `cbor:"3,keyasint"`
	Lease       time.Duration   `cbor:"4,keyasint"` // Fixed at registration, so holder and grantors agree.
	State       ServerState     `cbor:"5,keyasint"`
	Since       stamp.Timestamp `cbor:"6,keyasint"`           // When it registered, or last failed.
	Revision    Revision        `cbor:"7,keyasint"`           // Of the last change to this record.
	Draining    bool            `cbor:"8,keyasint,omitempty"` // An operator wants it to have no primaries.
	Flaps       uint8           `cbor:"9,keyasint,omitempty"` // Recent revocations here, and claims.
}

const (
	settleTime  = 5 * stamp.Second
	maxFlaps    = 6
	flapsExpire = 600 * stamp.Second
)

// Steady reports whether the server has been live long enough to be given
// primaries by choice. Each recent failure doubles the wait.
func (s *Server) Steady(now stamp.Timestamp) bool {
	return s.State == Live && now >= s.Since+settleTime<<s.Flaps
}

// Available reports whether the server may be given more work. It is false of nil.
func (s *Server) Available() bool { return s != nil && s.State == Live && !s.Draining }

// GroupSize is the number of members a group should have: a primary and two standbys.
const GroupSize = 3

// Group is the tenants that share one allocator. Its slices are replaced, never
// changed in place, so a copy of the struct is a snapshot.
type Group struct {
	ID      GroupID   `cbor:"1,keyasint"`
	Members []Address `cbor:"2,keyasint"`           // The first is the primary, or was the last one.
	Primary Address   `cbor:"3,keyasint,omitempty"` // Invariant: empty, or a server that is not Revoked.
	Epoch   Epoch     `cbor:"4,keyasint"`

	// Invariant: Floor < Ceiling, and neither is ever lowered.
	Floor   stamp.Timestamp `cbor:"5,keyasint"`
	Ceiling stamp.Timestamp `cbor:"6,keyasint"`

	Seal     Seal     `cbor:"7,keyasint,omitzero"`
	Promoted Revision `cbor:"8,keyasint"` // When the primary was named.
	Revision Revision `cbor:"9,keyasint"` // Of the last change, other than a routine raise.

	Pinned    bool            `cbor:"10,keyasint,omitempty"` // The balancer leaves it alone.
	Touched   stamp.Timestamp `cbor:"11,keyasint,omitempty"` // When an operator last made or changed it.
	SplitFrom GroupID         `cbor:"12,keyasint,omitempty"` // Lets a repeated split find its result.
}

// Seal stops a group from serving tenants that are about to leave it.
type Seal struct {
	Revision Revision   `cbor:"1,keyasint,omitempty"` // Zero if there is no seal.
	Tenants  []TenantID `cbor:"2,keyasint,omitempty"` // Sorted. None means all.
}

// Covers reports whether the seal stops service to a tenant of its group.
func (s *Seal) Covers(tenant TenantID) bool {
	return s.Revision != 0 && (len(s.Tenants) == 0 || contains(s.Tenants, tenant))
}

func contains[ID TenantID | GroupID](sorted []ID, id ID) bool {
	_, found := slices.BinarySearch(sorted, id)
	return found
}
