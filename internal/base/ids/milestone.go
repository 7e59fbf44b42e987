package ids

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"math"
)

// MaxChanges is how often a store's members can change. No change is ever forgotten, since any may be the one that a second
// store lacks, and the list of them must fit a server's message.
const MaxChanges = 1500

// Milestone names one change of the store's members that no restart undoes. The milestones of one history rise. The zero Milestone
// names none, and is in every history.
type Milestone struct {
	_         struct{} `cbor:",toarray"`
	Change    uint64   // The change's number, and then a checksum of its position.
	Signature uint64   // See MilestoneKey.
}

// MilestoneOf names the change with a number, counted from 1, that the entry at a position made. The result is not signed.
func MilestoneOf(number uint64, at Position) Milestone {
	position := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, at.Term), uint64(at.Revision))
	return Milestone{Change: number<<32 | uint64(crc32.ChecksumIEEE(position))}
}

// Number returns how often the members had changed, once this change was made.
func (m Milestone) Number() uint64 { return m.Change >> 32 }

// Digest lets a process recognise a milestone that it cannot produce.
func (m Milestone) Digest() uint64 {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, m.Change), m.Signature))
	return binary.BigEndian.Uint64(sum[:])
}

// OrLater returns another milestone if it counts more changes than m, and otherwise m.
func (m Milestone) OrLater(other Milestone) Milestone {
	if other.Number() > m.Number() {
		return other
	}
	return m
}

// MilestoneKey signs a cluster's milestones. It is drawn as the cluster forms, never changes, and is only on members' disks.
// So no server can make a milestone up, and any member can tell a false one from a true one that its own history lacks. That
// holds for a second store's members too, since their old disks have the same key.
type MilestoneKey [16]byte

// Sign returns a milestone with its signature.
func (k MilestoneKey) Sign(m Milestone) Milestone {
	mac := hmac.New(sha256.New, k[:])
	mac.Write(binary.BigEndian.AppendUint64(nil, m.Change))
	m.Signature = binary.BigEndian.Uint64(mac.Sum(nil))
	return m
}

// MembershipTag is what replies tell clients after so many changes of members.
func MembershipTag(changes uint64) uint8 {
	if changes == 0 {
		return 0
	}
	return uint8((changes-1)%math.MaxUint8) + 1
}
