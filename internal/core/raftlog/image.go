package raftlog

import (
	"errors"
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Write is one atomic, synced change to the disk. A Write with a Snapshot replaces everything on the disk. In one
// without, Entries overwrite the log from their first index on. A nil HardState keeps the old HardState.
type Write struct {
	Snapshot  *pb.Snapshot
	Entries   []*pb.Entry
	HardState *pb.HardState

	// Padding is a number of zeros to put after this write. They test that the disk has room, and keep that room for later
	// writes, which overwrite them.
	Padding int

	// Data, if set, encodes the Snapshot's data, which the core has left out since that would take too long. It may be called from
	// any goroutine.
	Data      func() []byte
	DataBytes int // About how many bytes Data will return.
	// Compacts says that the write leaves the log as it was, apart from the entries that its Snapshot replaces. So nothing need wait
	// until it is saved.
	Compacts bool
	// SetsAside says whether the log which the Snapshot replaces must be kept.
	SetsAside Keeping
}

// Keeping says for how long a log that is replaced is kept.
type Keeping int

// The kinds of Keeping, weakest first.
const (
	NotKept       Keeping = iota
	KeptWhileRoom         // Nothing shows that the log has more than its successor, so it is not worth a member that cannot save.
	KeptForGood           // The log is the only known copy of something.
)

// WithData returns the write with its Snapshot's data in place.
func (w Write) WithData() Write {
	if w.Data != nil {
		w.Snapshot, w.Data, w.DataBytes = &pb.Snapshot{Data: w.Data(), Metadata: w.Snapshot.Metadata}, nil, 0
	}
	return w
}

// Image is what a disk holds: the Sum of its writes. Entries are consecutive, from the index after the snapshot's.
// Snapshot is nil only on an empty disk, because the first Write always has a snapshot.
type Image Write

// Sum returns one Write that has the same effect as the given writes, applied in order.
func Sum(writes ...Write) (sum Write) {
	for _, w := range writes {
		sum.absorb(w)
	}
	return sum
}

// absorb extends w so that it has the effect of w followed by next.
// Start from a zero Write: w must own its slice of entries.
func (w *Write) absorb(next Write) {
	w.Padding += next.Padding
	w.SetsAside = max(w.SetsAside, next.SetsAside)
	if next.Snapshot != nil {
		w.Snapshot, w.Data, w.DataBytes, w.Entries = next.Snapshot, next.Data, next.DataBytes, nil
	}
	if len(next.Entries) > 0 {
		kept := len(w.Entries)
		for kept > 0 && w.Entries[kept-1].GetIndex() >= next.Entries[0].GetIndex() {
			kept--
		}
		w.Entries = append(w.Entries[:kept], next.Entries...)
	}
	if next.HardState != nil {
		w.HardState = next.HardState
	}
}

// imageOf turns the sum of a file's writes into a log that Raft can start from, or returns why Raft could not.
func imageOf(sum Write) (Image, error) {
	if sum.Snapshot == nil {
		return Image{}, errors.New("the log does not start from a snapshot")
	}
	base := sum.Snapshot.GetMetadata()
	for len(sum.Entries) > 0 && sum.Entries[0].GetIndex() <= base.GetIndex() {
		sum.Entries = sum.Entries[1:]
	}
	index, term := base.GetIndex(), base.GetTerm()
	for _, entry := range sum.Entries {
		if entry.GetIndex() != index+1 {
			return Image{}, fmt.Errorf("entry %d follows entry %d", entry.GetIndex(), index)
		}
		if entry.GetTerm() < term {
			return Image{}, fmt.Errorf("the term falls from %d to %d at entry %d", term, entry.GetTerm(), index+1)
		}
		index, term = entry.GetIndex(), entry.GetTerm()
	}
	if commit := sum.HardState.GetCommit(); commit > index {
		return Image{}, fmt.Errorf("entry %d is committed, but the log ends at %d", commit, index)
	}
	if sum.HardState != nil && sum.HardState.GetCommit() < base.GetIndex() {
		// A snapshot holds only what is committed, and Raft panics if told otherwise.
		sum.HardState.Commit = new(base.GetIndex())
	}
	return Image(sum), nil
}
