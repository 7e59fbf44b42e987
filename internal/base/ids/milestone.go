package ids

import (
	"encoding/binary"
	"hash/crc32"
	"math"
)

// MaxChanges is how often a store's members can change. No change is ever forgotten, since any may be the one that a second
// store lacks, and the list of them must fit a server's message.
const MaxChanges = 1500

// Milestone names one change of the store's members, by its number and a checksum of its position. The milestones of one
// history rise. Zero names none, and is in every history.
type Milestone uint64

// MilestoneOf names the change with a number, counted from 1, that the entry at a position made.
func MilestoneOf(number uint64, at Position) Milestone {
	position := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, at.Term), uint64(at.Revision))
	return Milestone(number<<32 | uint64(crc32.ChecksumIEEE(position)))
}

// Number returns how often the members had changed, once this change was made.
func (m Milestone) Number() uint64 { return uint64(m >> 32) }

// OrLater returns another milestone if it counts more changes than m, and otherwise m.
func (m Milestone) OrLater(other Milestone) Milestone {
	if other.Number() > m.Number() {
		return other
	}
	return m
}

// MembershipTag is what replies tell clients after so many changes of members.
func MembershipTag(changes uint64) uint8 {
	if changes == 0 {
		return 0
	}
	return uint8((changes-1)%math.MaxUint8) + 1
}
