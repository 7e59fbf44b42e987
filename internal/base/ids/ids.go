// Package ids defines the names that clients, servers and the store use for things: tenants, groups, processes and log entries.
package ids

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"
)

type (
	// TenantID names a tenant, from 1.
	TenantID uint64
	// GroupID names a group, from 1. An ID is never reused.
	GroupID uint64
	// ClusterID is drawn at random when a cluster forms, and is odd.
	ClusterID uint64
	// Address is the host and port that a process is known by.
	Address string
	// Incarnation identifies one registration of a server process. The value is the hash of a Secret, and never reused.
	Incarnation uint64
	// Nonce is drawn at random each time a store member starts.
	Nonce uint64
	// Epoch counts a group's primaries.
	Epoch uint64
	// Revision is an index in the store's log.
	Revision uint64
	// Era is the high part of a Raft term. A new era begins whenever the store has to elect a leader from members
	// whose disks cannot be proven to be current.
	Era uint64
)

// eraShift allows 131,000 elections in an era. One more election would begin a new era, which costs an unnecessary
// restart but is safe.
const eraShift = 17

// EraOf returns the era that a Raft term lies in.
func EraOf(term uint64) Era { return Era(term >> eraShift) }

// FirstTerm returns the term that e begins with.
func (e Era) FirstTerm() uint64 { return uint64(e) << eraShift }

// Position names one entry of the log. Unlike a revision alone, a position tells apart two histories that a restart
// from old disks has separated.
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

// GroupSize is the number of members a group should have: a primary and two standbys.
const GroupSize = 3

// MaxNameBytes bounds an address and a zone, so that a route fits a datagram.
const MaxNameBytes = 128

// ValidName reports whether a text may be an address or a zone. It must be UTF-8, or gRPC would refuse every status that holds it.
func ValidName[Name ~string](name Name) bool {
	return len(name) <= MaxNameBytes && utf8.ValidString(string(name))
}

// MaxServers bounds the servers of a cluster, counting those that have failed lately.
const MaxServers = 8192

// Parse reads the ID of a "tenant" or of a "group". An ID is decimal, even with a leading zero.
func Parse(noun, word string) (uint64, error) {
	id, err := strconv.ParseUint(strings.TrimSpace(word), 10, 64)
	if err != nil || id == 0 {
		return 0, fmt.Errorf("%q is no %s: an ID is a whole number, from 1", word, noun)
	}
	return id, nil
}

// Hex returns the ID as operators see it.
func (id ClusterID) Hex() string { return fmt.Sprintf("%016x", uint64(id)) }

// ParseCluster is the inverse of Hex.
func ParseCluster(text string) (ClusterID, error) {
	id, err := strconv.ParseUint(text, 16, 64)
	if err != nil || len(text) != 16 || id == 0 {
		return 0, fmt.Errorf("%.40q is not a cluster's ID, which is 16 hexadecimal digits, as `tso status` prints it", text)
	}
	return ClusterID(id), nil
}
