package storage

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/view"
)

// LastOf returns where an image's log ends.
func LastOf(image raftlog.Image) ids.Position {
	if n := len(image.Entries); n > 0 {
		return PositionOf(image.Entries[n-1])
	}
	return PositionOf(image.Snapshot.GetMetadata())
}

// PositionOf returns the position of an entry, or of a snapshot's metadata.
func PositionOf(e interface {
	GetTerm() uint64
	GetIndex() uint64
}) ids.Position {
	return ids.Position{Term: e.GetTerm(), Revision: ids.Revision(e.GetIndex())}
}

// Replay returns the catalog as of an image's commit index.
func Replay(image raftlog.Image) (*catalog.Catalog, error) {
	c, _, err := new(Log).ReplayWithDeltas(image)
	return c, err
}

// ReplayWithDeltas is Replay, and also returns the deltas since the snapshot, which some servers may not have received.
// It is for the image that is to become this log, since the entries are Timed.
func (l *Log) ReplayWithDeltas(image raftlog.Image) (_ *catalog.Catalog, recent []*view.Delta, _ error) {
	c, err := catalog.Load(raftlog.Write(image).WithData().Snapshot.Data)
	if err != nil {
		return nil, nil, err
	}
	l.Timed(func() { c, recent, err = replayOn(c, image) })
	return c, recent, err
}

// ReplayFrom is Replay for a caller that has the catalog as of some committed entry of the image, or nil. That one is left alone.
func ReplayFrom(earlier *catalog.Catalog, image raftlog.Image) (*catalog.Catalog, error) {
	if earlier == nil {
		return Replay(image)
	}
	c, _, err := replayOn(earlier.Clone(), image)
	return c, err
}

func replayOn(c *catalog.Catalog, image raftlog.Image) (_ *catalog.Catalog, recent []*view.Delta, _ error) {
	for _, e := range image.Entries {
		if e.GetIndex() > image.HardState.GetCommit() {
			break
		}
		if PositionOf(e).Revision <= c.Applied.Revision {
			continue
		}
		command, err := CommandOf(e)
		if err != nil {
			return nil, nil, err
		}
		if d := c.ApplyEntry(PositionOf(e), command, e.Data).Delta; d != nil {
			recent = append(recent, d)
		}
		if err := c.Version.Check(); err != nil {
			return nil, nil, err
		}
	}
	return c, recent, nil
}

// CommandOf decodes an entry. An unknown field is an error, because a member that skipped part of an entry would part
// from the others. Only a change that lacks its gate can put one there.
func CommandOf(e *pb.Entry) (*catalog.Command, error) {
	command := new(catalog.Command)
	if len(e.Data) == 0 {
		return command, nil // A new leader's first entry.
	}
	return command, codec.DecodeExactly(e.Data, command)
}
