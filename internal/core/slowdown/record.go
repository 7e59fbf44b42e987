package slowdown

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

// What one record holds at most. A busy server leads about maxGroups.
const maxTenants, maxGroups, maxServers, maxEvidenceBytes = 64, 128, 8, 200

// Cause is what was in the way. The values are stored.
type Cause uint8

// The causes. Causes words them.
const (
	OverLimit Cause = iota
	OverShare
	SickServer
	SlowServer
	StoreStall
	NoPrimary
	SilentPrimary
	LateRequests
)

// The kinds of event that slowdowns are shown as.
const throttled, sick, stall, slow, network = "throttled", "sick", "stall", "slow", "network"

// Kinds lists them.
var Kinds = []string{throttled, sick, stall, slow, network}

// Causes gives each cause its kind among the events, and its words.
var Causes = [...]struct{ Kind, Words string }{
	OverLimit:     {throttled, "tenants were over the limit that an operator has set"},
	OverShare:     {throttled, "tenants took more than their share of a group's values"},
	SickServer:    {sick, "a server was sick"},
	SlowServer:    {slow, "a server was paused or overloaded"},
	StoreStall:    {stall, "the store stalled, or a server could not reach it"},
	NoPrimary:     {slow, "a failover or a move was under way"},
	SilentPrimary: {slow, "the primary was slow to answer another server"},
	LateRequests:  {network, "requests came late: packets were lost, or their clients had first asked a process that did not answer"},
}

// Record says that one cause held tenants up at some times between From and Until.
type Record struct {
	Cause   Cause           `cbor:"1,keyasint,omitempty"`
	From    stamp.Timestamp `cbor:"2,keyasint,omitempty"` // By the store's time.
	Until   stamp.Timestamp `cbor:"3,keyasint,omitempty"`
	Longest time.Duration   `cbor:"4,keyasint,omitempty"` // Of the waits inside a server.

	// The lists are sorted. A full one keeps those that came first.
	Tenants []ids.TenantID `cbor:"5,keyasint,omitempty"`
	Groups  []ids.GroupID  `cbor:"6,keyasint,omitempty"` // All their tenants were concerned.
	Servers []ids.Address  `cbor:"7,keyasint,omitempty"`
	// MoreTenants says that Tenants or Groups had no room for some, and MoreServers that Servers had none.
	MoreTenants bool `cbor:"8,keyasint,omitempty"`
	MoreServers bool `cbor:"9,keyasint,omitempty"`

	Evidence string `cbor:"10,keyasint,omitempty"` // Against a sick server. Only the first is kept.
}

// Extend takes in a wait that has just ended. The record may be empty.
func (r *Record) Extend(now stamp.Timestamp, wait time.Duration) {
	r.cover(now.Past(stamp.Span(wait)), now, wait)
}

func (r *Record) cover(from, until stamp.Timestamp, longest time.Duration) {
	r.From, r.Until, r.Longest = min(cmp.Or(r.From, from), from), max(r.Until, from, until), max(r.Longest, longest)
}

// AddTenant names a tenant, if there is room.
func (r *Record) AddTenant(id ids.TenantID) { insert(&r.Tenants, id, maxTenants, &r.MoreTenants) }

// AddGroup names a group, if there is room.
func (r *Record) AddGroup(id ids.GroupID) { insert(&r.Groups, id, maxGroups, &r.MoreTenants) }

// AddServer names a server, if there is room.
func (r *Record) AddServer(address ids.Address) {
	insert(&r.Servers, address, maxServers, &r.MoreServers)
}

func insert[T cmp.Ordered](set *[]T, item T, room int, overflowed *bool) {
	switch at, found := slices.BinarySearch(*set, item); {
	case found:
	case len(*set) < room:
		*set = slices.Insert(*set, at, item)
	default:
		*overflowed = true
	}
}

// join returns a new record that says all that some records of one cause do. It keeps to the limits, though they may not.
func join(records ...*Record) *Record {
	all := &Record{Cause: records[0].Cause}
	for _, r := range records {
		all.cover(r.From, r.Until, r.Longest)
		all.MoreTenants, all.MoreServers = all.MoreTenants || r.MoreTenants, all.MoreServers || r.MoreServers
		for _, id := range r.Tenants {
			all.AddTenant(id)
		}
		for _, id := range r.Groups {
			all.AddGroup(id)
		}
		for _, address := range r.Servers {
			if ids.ValidName(address) {
				all.AddServer(address)
			}
		}
		if len(r.Evidence) <= maxEvidenceBytes {
			all.Evidence = cmp.Or(all.Evidence, r.Evidence)
		}
	}
	return all
}

// contains reports whether joining another record to r would add nothing.
func (r *Record) contains(other *Record) bool {
	if other.From < r.From || other.Until > r.Until || other.Longest > r.Longest {
		return false
	}
	return r.namesTheSame(join(r, other))
}

func (r *Record) namesTheSame(other *Record) bool {
	return slices.Equal(r.Tenants, other.Tenants) && slices.Equal(r.Groups, other.Groups) && slices.Equal(r.Servers, other.Servers) &&
		r.MoreTenants == other.MoreTenants && r.MoreServers == other.MoreServers
}

// spanWith returns the length of the time that r and another record would cover together.
func (r *Record) spanWith(other *Record) stamp.Timestamp {
	return max(r.Until, other.Until) - min(r.From, other.From)
}

// adjoins reports whether no real pause lies between r and another record.
func (r *Record) adjoins(other *Record) bool {
	return max(r.From, other.From).Past(min(r.Until, other.Until)) <= pause
}

// bytes errs high on the size of the record's encoding.
func (r *Record) bytes() int {
	const fixed, perID = 64, 9
	size := fixed + perID*(len(r.Tenants)+len(r.Groups)) + len(r.Evidence)
	for _, address := range r.Servers {
		size += perID + len(address)
	}
	return size
}
