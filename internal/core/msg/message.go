// Package msg defines the messages that servers and store members send one another.
// Any message may be lost, repeated, reordered, or delivered long after its sender died.
package msg

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/wire"
)

// Message passes between two processes of a cluster. Besides Cluster, one field is
// set. Nobody changes a message once it is sent.
type Message struct {
	Cluster ids.ClusterID `cbor:"1,keyasint"` // Zero until the sender knows it.

	// Between store members.
	Raft      *Raft            `cbor:"2,keyasint,omitempty"`
	Heartbeat *Heartbeat       `cbor:"3,keyasint,omitempty"`
	Probe     *Origin          `cbor:"16,keyasint,omitempty"` // A Heartbeat's mark again, to show that the connection works.
	Join      *Join            `cbor:"4,keyasint,omitempty"`
	JoinReply []byte           `cbor:"5,keyasint,omitempty"` // All of the sender's log, as a disk would hold it.
	Forward   *catalog.Command `cbor:"6,keyasint,omitempty"` // For the leader to propose.
	Detour    *Detour          `cbor:"15,keyasint,omitempty"`

	// From a server to a store member.
	Renew       *Renew            `cbor:"7,keyasint,omitempty"`
	Proposal    *catalog.Proposal `cbor:"8,keyasint,omitempty"`
	ClockAnswer *ClockAnswer      `cbor:"18,keyasint,omitempty"`

	// From a store member to a server.
	ClockQuery *Origin         `cbor:"17,keyasint,omitempty"` // Asks for its wall clock.
	Grant      *Grant          `cbor:"9,keyasint,omitempty"`
	Deltas     []catalog.Delta `cbor:"10,keyasint,omitempty"`
	Raised     *Raised         `cbor:"11,keyasint,omitempty"`

	// A server asks on a client's behalf: the primary, or the store about a tenant it does not know.
	Relay   *wire.Request `cbor:"12,keyasint,omitempty"`
	Relayed *wire.Reply   `cbor:"13,keyasint,omitempty"`

	// From a server to every store member.
	Load *Load `cbor:"14,keyasint,omitempty"`

	// Between any two processes. Their shells keep it from the cores: see package fallback.
	Unheard *Unheard `cbor:"20,keyasint,omitempty"`

	encoded []byte // See Freeze.
}

// Freeze encodes m now, once, however many it is then sent to. It returns the size in bytes.
func (m *Message) Freeze() int {
	m.encoded = codec.Encode(m)
	return len(m.encoded)
}

// Encode returns m's bytes, which the caller must not change.
func (m *Message) Encode() []byte {
	if m.encoded != nil {
		return m.encoded
	}
	return codec.Encode(m)
}

// Urgent reports whether m is better lost than late. It then goes as a datagram,
// where one lost packet cannot hold up those behind it.
func (m *Message) Urgent() bool {
	if m.Detour != nil && m.Detour.Message != nil {
		return m.Detour.Message.Urgent()
	}
	return m.Heartbeat != nil || m.Renew != nil || m.Grant != nil || m.Relay != nil || m.Relayed != nil || m.ClockQuery != nil || m.ClockAnswer != nil
}

// Unheard says that none of the receiver's datagrams has arrived lately.
type Unheard struct {
	// Either says that it answers an Unheard, and so needs no answer.
	Either bool `cbor:"1,keyasint,omitempty"`
}

// Detour is a message between two store members that a third passes on.
type Detour struct {
	_        struct{} `cbor:",toarray"`
	From, To ids.Address
	Message  *Message
}

// Raft is a raftpb.Message, and the mark by which a late one is known.
type Raft struct {
	_      struct{} `cbor:",toarray"`
	Origin Origin
	Data   []byte
}

// Heartbeat is what each store member keeps telling the others, outside Raft.
type Heartbeat struct {
	Origin Origin        `cbor:"1,keyasint"`
	Peers  []ids.Address `cbor:"2,keyasint"`
	// Echoes repeats the marks that the sender has had from the others. Finding a recent one
	// of its own here, the receiver knows that the link works both ways and the news is fresh.
	Echoes []Origin        `cbor:"3,keyasint,omitempty"`
	Wall   stamp.Timestamp `cbor:"4,keyasint"`
	// ServerWall is the fastest server's wall clock. It is zero unless the members' clocks disagree.
	ServerWall stamp.Timestamp `cbor:"17,keyasint,omitempty"`

	Proven    bool         `cbor:"5,keyasint,omitempty"`
	CanCommit bool         `cbor:"6,keyasint,omitempty"` // It has a leader, and entries are being committed.
	Term      uint64       `cbor:"7,keyasint"`
	Last      ids.Position `cbor:"8,keyasint"`
	Committed ids.Position `cbor:"9,keyasint"`

	// Suspects are the live incarnations that it would revoke.
	Suspects []ids.Incarnation `cbor:"10,keyasint,omitempty"`
	// Released are those that it knows to be Revoking, and whose grants have run out or been given back.
	Released []ids.Incarnation `cbor:"11,keyasint,omitempty"`
	// SinceLastGrant is how long it is sure to have granted no lease to anyone.
	SinceLastGrant time.Duration `cbor:"12,keyasint,omitempty"`
	// Direct lists the members whose Heartbeats and probes reach it with no detour.
	Direct []ids.Address `cbor:"13,keyasint,omitempty"`
	// Steady lists those that have done so for a while without a break.
	Steady []ids.Address `cbor:"14,keyasint,omitempty"`
	// Healthy says that its disk keeps up, and that it has steady links to a majority.
	Healthy bool `cbor:"15,keyasint,omitempty"`
	InRaft  bool `cbor:"16,keyasint,omitempty"` // It has been admitted, or has gone in with a restart.
}

// Origin says which start of a member sent a message, and when by its own clock.
type Origin struct {
	_     struct{} `cbor:",toarray"`
	Nonce ids.Nonce
	Sent  clock.Instant
}

// Join asks a store member for an Admit.
type Join struct {
	// Nonce must be committed first. It is zero if the sender only needs the log of a new era.
	Nonce ids.Nonce `cbor:"1,keyasint,omitempty"`
}

// Renew goes from each server to every store member, several times a lease.
type Renew struct {
	Incarnation ids.Incarnation `cbor:"1,keyasint"`
	Round       lease.Round     `cbor:"2,keyasint"` // Zero until the sender has seen itself registered.
	Nonce       lease.Nonce     `cbor:"9,keyasint"`
	// Completed is the latest round that a majority has granted. It goes back only if the sender's memory does.
	Completed lease.Round `cbor:"10,keyasint"`

	// View is how far the sender has followed the catalog. It confirms every seal up to there.
	View ids.Position `cbor:"3,keyasint"`
	// Committed is the latest entry that it has heard of. No leader may lack it.
	Committed ids.Position `cbor:"4,keyasint"`

	Ready  bool `cbor:"5,keyasint,omitempty"` // Nothing that it knows of keeps it from serving.
	Follow bool `cbor:"6,keyasint,omitempty"` // It wants its deltas from this member.
	// Isolated says that it hears no majority. A grant would be of no use to it, and would put off a successor.
	Isolated bool `cbor:"7,keyasint,omitempty"`
	// Stopped says that this incarnation will never issue again, which releases the member from its grants.
	Stopped bool `cbor:"8,keyasint,omitempty"`
}

// Grant answers a Renew.
type Grant struct {
	Incarnation ids.Incarnation `cbor:"1,keyasint"`
	Round       lease.Round     `cbor:"2,keyasint"` // Zero if the member grants nothing.
	Nonce       lease.Nonce     `cbor:"8,keyasint"` // The round's.

	// Completed is set, with Incarnation alone, if an earlier Renew named a later completed round. It is that round.
	Completed lease.Round `cbor:"9,keyasint,omitempty"`

	Changed   ids.Position    `cbor:"3,keyasint"`           // How far the member's view goes.
	CanCommit bool            `cbor:"4,keyasint,omitempty"` // As in Heartbeat.
	Time      stamp.Timestamp `cbor:"5,keyasint,omitempty"` // By a majority of the store's clocks.

	// Revoking says that the incarnation will get no more grants.
	Revoking bool `cbor:"7,keyasint,omitempty"`
	// Transit is how long the changes that the server lacks may take to reach it, for their size alone.
	Transit time.Duration `cbor:"6,keyasint,omitempty"`
}

// ClockAnswer is a server's wall clock, read after a ClockQuery arrived.
type ClockAnswer struct {
	_           struct{} `cbor:",toarray"`
	Incarnation ids.Incarnation
	Query       Origin
	Wall        stamp.Timestamp
}

// Raised tells a server which of its ceilings have been saved.
type Raised struct {
	Incarnation ids.Incarnation `cbor:"1,keyasint"`
	Position    ids.Position    `cbor:"2,keyasint"`
	Ceilings    []catalog.Raise `cbor:"3,keyasint"`
}

// Load is how busy a server's groups have been in about the last second.
type Load struct {
	Server  ids.Address `cbor:"1,keyasint"`
	Groups  []GroupLoad `cbor:"2,keyasint"`
	Traffic Traffic     `cbor:"3,keyasint,omitzero"`
	// Congested means that many of its clients find a queue on the way to it.
	Congested bool `cbor:"4,keyasint,omitempty"`
}

// Traffic is what befell the requests that were not served at once.
type Traffic struct {
	Refused       uint64        `cbor:"1,keyasint,omitempty"`
	LongestParked time.Duration `cbor:"2,keyasint,omitempty"`
}

// GroupLoad is one group's part of a Load. Rates are requests a second.
type GroupLoad struct {
	_     struct{} `cbor:",toarray"`
	Group ids.GroupID
	Rate  uint32

	Hottest     ids.TenantID // Most likely its busiest tenant.
	HottestRate uint32
}
