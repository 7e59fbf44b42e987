package restart

import (
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/quorum"
)

// Disk is the state of a member's disk.
type Disk uint8

const (
	// OutOfReach is the disk of a member that is not heard.
	OutOfReach Disk = iota
	// Empty holds no log.
	Empty
	// Original is not in doubt. It may be old all the same.
	Original
	// Copy was copied from elsewhere, and nobody has vouched for it.
	Copy
	// MarkedCopy is a copy for which most servers' marks vouch, and whose log can be fetched.
	MarkedCopy
)

// Member is what is known of one member, which may be the one that decides.
type Member struct {
	Address ids.Address
	Disk    Disk
	// The rest counts only for a member in reach.
	SinceStart time.Duration
	Running    bool // Its start has been confirmed, so it votes.
	// InTouch says that it is running, and that the others who are have heard it without a break. One that was restored from a
	// snapshot of its memory may have forgotten a restart. Once its links are steady again, the clock has passed that restart's floors.
	InTouch bool
	Saves   bool // Nothing suggests that its disk is full.
}

func (m Member) inReach() bool { return m.Disk != OutOfReach }

func (m Member) hasDisk() bool { return m.Disk > Empty }

// Members are all who count toward a majority.
type Members []Member

func (all Members) count(match func(Member) bool) (n int) {
	for _, m := range all {
		if match(m) {
			n++
		}
	}
	return n
}

func (all Members) majority(match func(Member) bool) bool { return quorum.Among(all, match) }

func (all Members) allInReach() bool { return all.count(Member.inReach) == len(all) }

// HaveDisks reports whether a majority of disks is in reach.
func (all Members) HaveDisks() bool { return all.majority(Member.hasDisk) }

// LackRoom reports whether a majority is in reach, but too few of its disks can be counted on to save a restart.
func (all Members) LackRoom() bool {
	return all.majority(Member.inReach) && !all.majority(func(m Member) bool { return m.inReach() && m.Saves })
}

// CopiesInDoubt returns the members whose copies a restart must wait on. Each counts as a witness. One old disk does no harm, so
// there are none if a majority can be had with one copy.
func (all Members) CopiesInDoubt() (copies []ids.Address) {
	for _, m := range all {
		if m.Disk == Copy {
			copies = append(copies, m.Address)
		}
	}
	rule := quorum.Of(len(all))
	if len(copies) < 2 || rule.ReachedBy(all.count(Member.hasDisk)-len(copies)+1) {
		return nil
	}
	// A store can commit without a few members. Their copies lag for that reason alone, if the marks vouch for a later one.
	if len(copies) <= rule.Spare() && all.count(func(m Member) bool { return m.Disk == MarkedCopy }) > 0 {
		return nil
	}
	return copies
}
