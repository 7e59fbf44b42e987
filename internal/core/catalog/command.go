package catalog

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

// Command is one entry of the log. One of its pointers is set. Every command is
// checked as it is applied, so a late or repeated one does no harm.
type Command struct {
	// Time is the store's time, which the leader takes from the members' wall clocks.
	Time stamp.Timestamp `cbor:"1,keyasint,omitempty"`
	// Elapsed is time that has surely passed since this leader's previous command, by its monotonic clock.
	Elapsed stamp.Timestamp `cbor:"11,keyasint,omitempty"`
	// Degraded are live servers that the leader would rather not see inherit a group through this command.
	Degraded []ids.Incarnation `cbor:"10,keyasint,omitempty"`

	// From store members.
	Restart  *Restart    `cbor:"2,keyasint,omitempty"`
	Boot     *Boot       `cbor:"3,keyasint,omitempty"`
	Revoking *Revocation `cbor:"4,keyasint,omitempty"`
	Revoked  *Revocation `cbor:"5,keyasint,omitempty"`
	Adopt    *struct{}   `cbor:"6,keyasint,omitempty"` // Any live server will do for groups with no primary.
	Saved    *Saved      `cbor:"7,keyasint,omitempty"`

	// From a timestamp server.
	Proposal *Proposal `cbor:"8,keyasint,omitempty"`

	// From an operator or the balancer.
	Submit *Submit `cbor:"9,keyasint,omitempty"`
}

// NamesSuccessors reports whether the command is one that finds new primaries for groups that have lost theirs.
func (c *Command) NamesSuccessors() bool {
	return c.Revoked != nil || c.Adopt != nil || c.Proposal != nil && c.Proposal.Leave
}

// BoundsThePast reports whether the command works out from its Time how high timestamps can have gone
// in entries that are lost. The Time of such a command must not be early.
func (c *Command) BoundsThePast() bool {
	restores := func(op Operation) bool { return op.Kind == Restore }
	return c.Restart != nil || c.Submit != nil && slices.ContainsFunc(c.Submit.Operations, restores)
}

// Restart opens an era. It forms the cluster, if there is none yet.
type Restart struct {
	Cluster ids.ClusterID `cbor:"1,keyasint"`
	Peers   []ids.Address `cbor:"2,keyasint"`
}

// Boot records that a store member has started. The others commit it without that member.
type Boot struct {
	Member ids.Address `cbor:"1,keyasint"`
	Nonce  ids.Nonce   `cbor:"2,keyasint"`
}

// Revocation names the incarnations that take one step toward Revoked together.
type Revocation struct {
	Incarnations []ids.Incarnation `cbor:"1,keyasint"`
}

// Saved says how far the store's members have saved the log. It puts announced offsets in use.
type Saved struct {
	ByAll     ids.Revision `cbor:"1,keyasint"`
	ByHealthy ids.Revision `cbor:"2,keyasint"` // Leaves out the members that are down or failing.
}

// Proposal is what a server asks of the store for itself. One request in it is set.
type Proposal struct {
	Server      ids.Address     `cbor:"1,keyasint"`
	Incarnation ids.Incarnation `cbor:"2,keyasint"`

	Register *Register `cbor:"3,keyasint,omitempty"`
	Raise    []Raise   `cbor:"4,keyasint,omitempty"`
	// Fenced confirms every seal up to a revision: the server has stopped serving under them.
	Fenced ids.Revision `cbor:"5,keyasint,omitempty"`
	// Claim asks for groups whose primary neither their clients nor this standby can reach.
	Claim []Claim `cbor:"6,keyasint,omitempty"`
	// Leave says that the incarnation has stopped issuing for good, so its lease need not run out.
	Leave bool `cbor:"7,keyasint,omitempty"`
}

// Register makes a new incarnation the one at its address.
type Register struct {
	Zone string `cbor:"1,keyasint,omitempty"`
	// Seen is the server's view. It keeps a late copy of this command from reviving the revoked.
	Seen ids.Position `cbor:"2,keyasint"`
	// Lease is set by the store's leader.
	Lease time.Duration `cbor:"3,keyasint,omitempty"`
}

// Raise is one group's ceiling: as its primary wants it, or as it was saved.
type Raise struct {
	_       struct{} `cbor:",toarray"`
	Group   ids.GroupID
	Epoch   ids.Epoch
	Ceiling stamp.Timestamp
}

// Claim names the primary that a standby would replace.
type Claim struct {
	_     struct{} `cbor:",toarray"`
	Group ids.GroupID
	Epoch ids.Epoch
}

// RequestID ties an outcome to the submission that waits for it. Zero means that nobody does.
type RequestID uint64

// Submit starts operations. Each is refused whole, or started whole.
type Submit struct {
	Request    RequestID   `cbor:"1,keyasint,omitempty"`
	Operations []Operation `cbor:"2,keyasint"`
	// Absent is a store member that the leader found to be down, if there was one.
	Absent ids.Address `cbor:"3,keyasint,omitempty"`
}
