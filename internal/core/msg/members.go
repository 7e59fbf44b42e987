package msg

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// This file has the messages that members send each other.

// Detour is a message between two store members that a third passes on.
type Detour struct {
	_        struct{} `cbor:",toarray"`
	From, To ids.Address
	Message  *Message
}

// Raft is an encoded raftpb.Message. Origin lets the receiver recognize and drop a late one.
type Raft struct {
	_      struct{} `cbor:",toarray"`
	Origin Origin
	// Subject lets a member that was restored from a snapshot tell what was meant for another copy of it. In a vote, it is
	// where the candidate's log ended. In a leader's heartbeat or append, it is the last entry that the receiver has
	// acknowledged, or zero.
	Subject ids.Position
	Data    []byte

	loaded *loadedRaft
}

// Reserve asks a member to keep places in the log for a leader's next entries, and for no others.
type Reserve struct {
	_        struct{}      `cbor:",toarray"`
	Appended ids.Revision  // Where the leader's log ends.
	Places   []Reservation // The latest that the leader has proposed, in order. All are after Appended.
}

// Reservation keeps a place in the log for one entry, and every earlier place of its term for the entries before it.
type Reservation struct {
	_      struct{} `cbor:",toarray"`
	Entry  ids.Position
	Digest uint64 // A hash of the entry's contents and of the previous entry's Digest.
}

// ReadReply says where a member's saved log ended when a Read arrived.
type ReadReply struct {
	_     struct{} `cbor:",toarray"`
	Token uint64
	Saved ids.Position
	// KeysAt is the last entry of that log that changed the revoked keys or the members, if it is committed. Otherwise it is 0.
	KeysAt ids.Revision
	// Applied is the last entry that the member has applied.
	Applied ids.Position
}

// Heartbeat is the state that each store member regularly sends to the others. It is separate from Raft's heartbeats.
type Heartbeat struct {
	Origin Origin `cbor:"1,keyasint"`
	// Peers is the sender's --peers, until it has heard of a cluster that has formed.
	Peers []ids.Address `cbor:"2,keyasint,omitempty"`
	// Echoes repeats the Origin of the latest heartbeat that the sender has had from each other member. A receiver
	// that finds a recent Origin of its own here knows that messages pass both ways, and that this heartbeat is
	// recent.
	Echoes []Origin        `cbor:"3,keyasint,omitempty"`
	Wall   stamp.Timestamp `cbor:"4,keyasint"` // The sender's wall clock.
	// OldTime is the store's time by the sender, while that has not followed a wall clock's jump.
	OldTime stamp.Timestamp `cbor:"97,keyasint,omitempty" since:"4"`

	Proven    bool         `cbor:"5,keyasint,omitempty"` // The sender has joined or restarted the store since it last started.
	CanCommit bool         `cbor:"6,keyasint,omitempty"` // The sender has a leader, and entries are being committed.
	Term      uint64       `cbor:"7,keyasint"`
	Last      ids.Position `cbor:"8,keyasint"` // The last entry that the sender has saved.
	Committed ids.Position `cbor:"9,keyasint"` // The last entry that the sender has applied.

	// Suspects are the live incarnations that the sender would dismiss.
	Suspects []ids.Incarnation `cbor:"10,keyasint,omitempty"`
	// Released are the Dismissing incarnations to which the sender grants nothing more.
	Released []ids.Incarnation `cbor:"11,keyasint,omitempty"`
	// Taken is what the sender has granted to each of Released, unless it may have missed or forgotten some of that.
	Taken map[ids.Incarnation]catalog.Taken `cbor:"47,keyasint,omitempty" since:"3"`
	// How long ago the sender started, and its grants since then ran out. The second is negative until they have.
	SinceStart       time.Duration `cbor:"17,keyasint,omitempty"`
	SinceGrantsEnded time.Duration `cbor:"12,keyasint,omitempty"`
	// Direct lists the members whose heartbeats and probes reach the sender with no detour.
	Direct []ids.Address `cbor:"13,keyasint,omitempty"`
	// Steady lists the members of Direct whose links have worked for a while without a break.
	Steady   []ids.Address `cbor:"14,keyasint,omitempty"`
	SyncTime time.Duration `cbor:"19,keyasint,omitempty"` // How long the sender's disk takes to save.
	// Healthy says that the sender's disk keeps up, and that the sender has steady links with a majority.
	Healthy   bool `cbor:"15,keyasint,omitempty"`
	HasGroups bool `cbor:"18,keyasint,omitempty"` // The sender's cluster has been initialised or restored.
	InRaft    bool `cbor:"16,keyasint,omitempty"` // The sender takes part in Raft, having joined or begun a restart.
	// WasProven says that the sender was proven, and has since left Raft without stopping. So its disk is not an old one.
	WasProven bool `cbor:"20,keyasint,omitempty"`
	// DiskInDoubt says that the sender may be unable to save a restart: a save is stuck, or its disk has yet to be tested.
	DiskInDoubt bool `cbor:"21,keyasint,omitempty"`
	// CatchUpBytes is about the most that an unproven member would have to save, to get the sender's log in a restart. It is
	// zero unless that restart would stop the grants of a majority.
	CatchUpBytes int `cbor:"25,keyasint,omitempty"`
	// Provisional says that the sender grants leases, though full disks keep it from being proven.
	Provisional bool `cbor:"26,keyasint,omitempty"`
	// Strict says that the sender runs with --strict.
	Strict bool `cbor:"35,keyasint,omitempty" since:"3"`
	// Zone is the sender's --zone.
	Zone string `cbor:"70,keyasint,omitempty" since:"3"`
	// CopiedDisk says that the sender's disk is a copy, for which nobody has vouched.
	CopiedDisk bool `cbor:"91,keyasint,omitempty" since:"4"`
	// MarkedCopy says that the sender's disk is a copy, for which servers' marks have vouched.
	MarkedCopy bool `cbor:"92,keyasint,omitempty" since:"4"`
	// VouchedCopy says that the sender's disk is a copy, for which an operator has vouched. It is sent at any cluster version,
	// since an older member ignores it.
	VouchedCopy bool `cbor:"93,keyasint,omitempty" since:"5"`
	// SendingTo lists the members outside Raft for which the sender's links still hold much.
	SendingTo []ids.Address `cbor:"133,keyasint,omitempty" since:"4"`
	// LostLog says that something has lately deleted or changed the sender's log on the disk.
	LostLog bool `cbor:"83,keyasint,omitempty" since:"4"`
	// Room is about how many bytes the sender's snapshot and log can take on its disk, or zero if it cannot tell. It is sent at any
	// cluster version, since an older member ignores it.
	Room int `cbor:"158,keyasint,omitempty" since:"5"`
	// Stalled is as in Symptoms, by how late the sender's timers are. It is sent at any cluster version, since an older member
	// ignores it.
	Stalled time.Duration `cbor:"171,keyasint,omitempty" since:"5"`
	// Diskless is the record in the sender's catalog, and Wanted a change of it that the sender asks the leader to propose.
	Diskless catalog.Diskless        `cbor:"130,keyasint,omitzero" since:"4"`
	Wanted   *catalog.DisklessChange `cbor:"131,keyasint,omitempty" since:"4"`
	// SkipsSaves says that the sender is diskless, so that no vote or commit waits for its SyncTime.
	SkipsSaves bool `cbor:"132,keyasint,omitempty" since:"4"`
	// AllowsDiskless is set only by releases 0.3.0 and 0.4.0, and not read.
	AllowsDiskless bool `cbor:"137,keyasint,omitempty" since:"4"`
	// Version is that of the sender's catalog. It is sent at any cluster version, since an older member ignores it.
	Version version.Cluster `cbor:"210,keyasint,omitempty" since:"6"`
	// Refilled says that the sender started on an empty disk, and has copied a log that holds every committed entry.
	Refilled bool `cbor:"136,keyasint,omitempty" since:"4"`

	Build      version.Build    `cbor:"40,keyasint"`
	Membership MembershipReport `cbor:"30,keyasint"`
	// ServersHeard is how many live servers renew with the sender. A newcomer counts them, and so do all while a disk is in doubt.
	ServersHeard int `cbor:"31,keyasint,omitempty"`
}

// IsOfCopy reports whether the sender has started on a copy of a data directory, and has yet to be proven.
func (h *Heartbeat) IsOfCopy() bool { return h.CopiedDisk || h.MarkedCopy || h.VouchedCopy }

// MembershipReport says how far a process has followed the changes of the store's members. See view.Membership.
type MembershipReport struct {
	_ struct{} `cbor:",toarray"`

	Latest  ids.Position // Updated, of the latest membership that the process has heard of.
	Applied ids.Position // Since, of the membership in its catalog.
	Saved   ids.Position // Since, of the membership that its disk knows to be committed.
	Stale   bool         // Its catalog lacks a settled change of the latest membership, so its log counts for nothing.
}

// Origin says which start of a member's process sent a message, and when by that process's monotonic clock.
type Origin struct {
	_     struct{} `cbor:",toarray"`
	Nonce ids.Nonce
	Sent  clock.Instant
}

// Join asks a store member for a JoinReply, which carries its log.
type Join struct {
	// Nonce must be committed before the log is sent. It is zero if the sender is in Raft already, and only needs a later log.
	Nonce ids.Nonce `cbor:"1,keyasint,omitempty"`
}
