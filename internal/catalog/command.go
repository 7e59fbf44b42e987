package catalog

import (
	"time"

	"github.com/ledgerline/tso/internal/stamp"
)

// Command is one entry of the log. One of its pointers is set. Every command is
// checked as it is applied, so a late or repeated one does no harm.
type Command struct {
	// Time is what a majority of the store's wall clocks had reached. The leader sets it.
	Time stamp.Timestamp `cbor:"1,keyasint,omitempty"`
	// Shaky are live servers that the leader would rather not see inherit a group through this command.
	Shaky []Incarnation `cbor:"10,keyasint,omitempty"`

	// From store members.
	Restart  *Restart    `cbor:"2,keyasint,omitempty"`
	Boot     *Boot       `cbor:"3,keyasint,omitempty"`
	Revoking *Revocation `cbor:"4,keyasint,omitempty"`
	Revoked  *Revocation `cbor:"5,keyasint,omitempty"`
	Adopt    *struct{}   `cbor:"6,keyasint,omitempty"` // Any live server will do for groups with no primary.
	Held     *Held       `cbor:"7,keyasint,omitempty"`
	Retract  *struct{}   `cbor:"11,keyasint,omitempty"` // A member is not saving the announcement of a leap.

	// From a timestamp server.
	Petition *Petition `cbor:"8,keyasint,omitempty"`

	// From an operator or the balancer.
	Submit *Submit `cbor:"9,keyasint,omitempty"`
}

// NamesHeirs reports whether the command is one that finds new primaries for groups that have lost theirs.
func (c *Command) NamesHeirs() bool {
	return c.Revoked != nil || c.Adopt != nil || c.Petition != nil && c.Petition.Leave
}

// Restart opens an era. It forms the cluster, if there is none yet.
type Restart struct {
	Cluster ClusterID `cbor:"1,keyasint"`
	Peers   []Address `cbor:"2,keyasint"`
	// Complete says that the leader's log held every member's, so no write was lost
	// unless every copy of it was.
	Complete bool `cbor:"3,keyasint,omitempty"`
}

// Boot records that a store member has started. The others commit it without that member.
type Boot struct {
	Member Address `cbor:"1,keyasint"`
	Nonce  Nonce   `cbor:"2,keyasint"`
}

// Revocation names the incarnations that take one step toward Revoked together.
type Revocation struct {
	Incarnations []Incarnation `cbor:"1,keyasint"`
}

// Held says that every store member has saved the log up to a revision.
type Held struct {
	Revision Revision `cbor:"1,keyasint"`
}

// Petition is what a server asks of the store for itself. One request in it is set.
type Petition struct {
	Server      Address     `cbor:"1,keyasint"`
	Incarnation Incarnation `cbor:"2,keyasint"`

	Register *Register `cbor:"3,keyasint,omitempty"`
	Raise    []Raise   `cbor:"4,keyasint,omitempty"`
	// Fenced confirms every seal up to a revision: the server has stopped serving under them.
	Fenced Revision `cbor:"5,keyasint,omitempty"`
	// Claim asks for groups whose primary neither their clients nor this standby can reach.
	Claim []Claim `cbor:"6,keyasint,omitempty"`
	// Leave says that the incarnation has stopped issuing for good, so its lease need not run out.
	Leave bool `cbor:"7,keyasint,omitempty"`
}

// Register makes a new incarnation the one at its address.
type Register struct {
	Zone string `cbor:"1,keyasint,omitempty"`
	// Seen is the server's view. It keeps a late copy of this command from reviving the revoked.
	Seen Position `cbor:"2,keyasint"`
	// Lease is set by the store's leader.
	Lease time.Duration `cbor:"3,keyasint,omitempty"`
}

// Raise is one group's ceiling: as its primary wants it, or as it was saved.
type Raise struct {
	_       struct{} `cbor:",toarray"`
	Group   GroupID
	Epoch   Epoch
	Ceiling stamp.Timestamp
}

// Claim names the primary that a standby would replace.
type Claim struct {
	_     struct{} `cbor:",toarray"`
	Group GroupID
	Epoch Epoch
}

// RequestID ties an outcome to the submission that waits for it. Zero means that nobody does.
type RequestID uint64

// Submit starts operations. Each is refused whole, or started whole.
type Submit struct {
	Request    RequestID   `cbor:"1,keyasint,omitempty"`
	Operations []Operation `cbor:"2,keyasint"`
}
