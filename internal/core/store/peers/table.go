package peers

import (
	"hash/fnv"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/quorum"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/msg"
)

// Peer is what a member knows of one process of the store, which may be itself.
type Peer struct {
	Address ids.Address
	ID      uint64 // In Raft. See RaftID.

	Heartbeat msg.Heartbeat // The peer's latest fresh heartbeat.
	Heard     clock.Instant // When that arrived, by any path.
	FirstSent clock.Instant // When, by its own clock, the peer's present process sent its first fresh heartbeat.
	HearsSelf clock.Instant // When the peer last said that it hears this member directly.
	WasWell   clock.Instant // When it last said that it is healthy.

	echo       msg.Origin    // The Origin that this member's heartbeats echo back to the peer.
	direct     clock.Instant // When a fresh heartbeat last arrived with no detour.
	probed     clock.Instant // When a timely probe last arrived on the peer's connection.
	probedLate clock.Instant // When a probe last arrived that was not timely.
	probeLag   time.Duration // How far the last probe trailed the heartbeats.
	broken     clock.Instant // When direct or probed was last found overdue.
	pace       peerPace      // See pace.go.
	roundTrip  roundTrip     // See distance.go.

	// The rest is set by the table's owner. A fresh heartbeat clears Foreign and OtherPeers.
	Told       clock.Instant // When the peer last sent its membership, which is all that a removed member hears from it.
	Foreign    bool          // The peer belongs to another cluster.
	OtherPeers bool          // The peer knows of no cluster, and its --peers differ from this member's.

	RefilledTo   ids.Position // Where the log ended that it last copied onto an empty disk, or zero.
	Shunned      Shunned
	Joining      ids.Nonce     // The nonce of the peer's Join, while it waits for this member to answer.
	LogSentAt    clock.Instant // When the peer was last sent a log, by this member or probably by another.
	SnapshotSent clock.Instant // When Raft sent the peer a snapshot, or zero if none is outstanding.
	Appended     ids.Position  // The last entry that Raft has sent the peer, with the term in which it did.
	Repeated     clock.Instant // When a large append last repeated entries that the peer had been sent.
	Lagged       clock.Instant // When the link to the peer was last seen to hold messages up.
	Detoured     clock.Instant // When a heartbeat last went to the peer by every detour.
	NextHedge    clock.Instant // When the peer may next be sent entries in datagrams.
	RaftBeat     msg.Origin    // Of the latest Raft heartbeat that has come from the peer.
}

// Shunned describes the last heartbeat of a peer's that was dropped, because it may run below version.Floor.
type Shunned struct {
	At        clock.Instant
	Build     version.Build
	Committed ids.Position
	NextRead  clock.Instant // When to ask for the peer's log again. Zero until it has sent one that is below the floor.
}

// Table is one member's peers. Its answers are as of the last call of Advance.
type Table struct {
	All     []*Peer // Every process that this member exchanges heartbeats with, and itself, by address.
	Members []*Peer // The peers that count toward a majority.
	Self    *Peer

	Receiving clock.Instant // When a large message was last arriving. The table's owner sets it.

	now           clock.Instant
	distance      time.Duration // As of the last tick or heartbeat.
	starved       time.Duration // As of the last tick.
	heartbeatSent clock.Instant // When this member last sent its heartbeat, or zero if the next must not wait.
}

// Advance sets the time, at the start of an event.
func (t *Table) Advance(now clock.Instant) { t.now = now }

// Set names the peers, in order and with self among them, and says which are members. It keeps what it knows of those that stay.
func (t *Table) Set(self ids.Address, addresses []ids.Address, isMember func(ids.Address) bool) {
	var all, members []*Peer
	for _, address := range addresses {
		p := t.At(address)
		if p == nil {
			p = &Peer{Address: address, ID: RaftID(address)}
		}
		all = append(all, p)
		if isMember(address) {
			members = append(members, p)
		}
	}
	t.All, t.Members, t.Self = all, members, all[slices.Index(addresses, self)]
}

// RaftID derives a member's ID in Raft from its address. An address that is removed and added again keeps its ID, which
// is as safe as any other start: see package replica.
func RaftID(address ids.Address) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(address))
	return hash.Sum64()>>2 + 1 // Raft reserves zero and the highest IDs.
}

// At returns the peer at an address, or nil.
func (t *Table) At(address ids.Address) *Peer {
	for _, p := range t.All {
		if p.Address == address {
			return p
		}
	}
	return nil
}

// WithID returns the peer with an ID in Raft, or nil.
func (t *Table) WithID(id uint64) *Peer {
	for _, p := range t.All {
		if p.ID == id {
			return p
		}
	}
	return nil
}

// Quorum returns the rule by which the members are counted.
func (t *Table) Quorum() quorum.Rule { return quorum.Of(len(t.Members)) }

// Majority is how many members make a quorum.
func (t *Table) Majority() int { return t.Quorum().Size() }

// Count returns how many members match. A peer that is joining or leaving is not counted.
func (t *Table) Count(match func(*Peer) bool) (n int) {
	for _, p := range t.Members {
		if match(p) {
			n++
		}
	}
	return n
}

// Every reports whether all members match.
func (t *Table) Every(match func(*Peer) bool) bool { return t.Count(match) == len(t.Members) }

// Addresses returns the addresses of the other members that match.
func (t *Table) Addresses(match func(*Peer) bool) (found []ids.Address) {
	for _, p := range t.All {
		if p != t.Self && match(p) {
			found = append(found, p.Address)
		}
	}
	return found
}

// MostlyForeign reports whether another cluster answers at most of some addresses.
func (t *Table) MostlyForeign(addresses []ids.Address) bool {
	foreign := t.Addresses(func(p *Peer) bool { return p.Foreign && slices.Contains(addresses, p.Address) })
	return len(foreign) >= quorum.Most(len(addresses))
}

// Anyone matches every peer.
func Anyone(*Peer) bool { return true }

// Proven matches the peers that last said that they are proven.
func Proven(p *Peer) bool { return p.Heartbeat.Proven }

// InRaft matches the peers that last said that they take part in Raft.
func InRaft(p *Peer) bool { return p.Heartbeat.InRaft }
