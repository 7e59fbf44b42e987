package member

import (
	"context"
	"fmt"
	"math"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store"
	"github.com/ledgerline/tso/internal/node"
	"github.com/ledgerline/tso/internal/node/disk"
)

// This file has the goroutine that owns the member's disk.

const (
	// saveRetry is the pause between attempts to write to a disk that is full or failing.
	saveRetry = 500 * time.Millisecond
	// checkInterval is how often a member looks whether its log is still in place, besides at each save.
	checkInterval = 250 * time.Millisecond
)

// save is the goroutine that owns the disk. A failing disk is treated like a slow one: the member goes on granting
// leases, acknowledges no log entry, and catches up when the disk recovers.
func (n *Node) save(ctx context.Context, d *disk.Disk) {
	defer d.Close()
	d.Saved = func() (w raftlog.Write, err error) {
		err = context.Canceled // A shell that has closed runs no event.
		n.Do(func(clock.Instant) { w, err = n.member.Compaction() })
		return w, err
	}
	d.MayReplace = n.mayReplace
	d.Lost = func() { n.Do(n.member.NoteLostLog) }
	var warnedAt clock.Instant
	var served bool
	for checks := time.Tick(checkInterval); ; {
		var writes []raftlog.Write
		select {
		case <-ctx.Done():
			return
		case <-checks:
			if d.Check() != nil {
				n.Do(func(clock.Instant) { n.member.SaveAgain() })
				continue
			}
			n.keepRoom(d)
			if !served {
				n.Do(func(clock.Instant) { served = n.member.Serving() })
				if served {
					d.MarkOriginal()
				}
			}
			continue
		case writes = <-n.writes:
		}
		//plant:early-saved before n.Do(n.member.Saved)
		for err := d.Save(writes...); err != nil; err = d.Save(writes...) {
			if warnedAt.TryReset(node.WarnInterval, clock.Now()) {
				n.Log.Error("cannot save to the data directory; is the disk full? This member will keep trying", "error", err)
			}
			if !dial.Sleep(ctx, saveRetry) {
				return
			}
		}
		//plant:early-saved drop
		n.Do(n.member.Saved)
	}
}

// keepRoom has the disk take the room that the catalog needs, and tells the member how much there is.
func (n *Node) keepRoom(d *disk.Disk) {
	var size int
	n.Do(func(clock.Instant) { size = n.member.CatalogBytes() })
	room := d.KeepRoom(size)
	n.Do(func(clock.Instant) { n.member.NoteRoom(room) })
}

// mayReplace refuses to displace the log of another cluster that has groups, as on a volume that is mounted after the member started.
func (n *Node) mayReplace(found raftlog.Image) error {
	found.HardState = &pb.HardState{Commit: new(uint64(math.MaxUint64))}
	theirs, err := store.Replay(found)
	if err != nil {
		return err
	}
	var ours ids.ClusterID
	n.Do(func(clock.Instant) { ours = n.member.Catalog().Cluster })
	if theirs.Cluster != ours && len(theirs.Groups) > 0 {
		return fmt.Errorf("a log of cluster %s is in its place; restart this member to use that log, or else move it away", theirs.Cluster.Hex())
	}
	return nil
}
