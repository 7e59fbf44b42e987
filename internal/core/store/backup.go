package store

import (
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store/storage"
)

// BackupOf returns a backup of everything in a stopped member's log.
//
// A member saves an entry before it learns that the entry is committed, so the entries past the commit index may have
// been confirmed. They are applied too, as in a restart of the store from this disk. That is also safe if they were never
// committed: each operation is one that an operator or the balancer asked for, and no entry lowers an offset or brings a
// revoked key back.
func BackupOf(image raftlog.Image) (*catalog.Backup, error) {
	committed, err := storage.Replay(image)
	if err != nil {
		return nil, err
	}
	//plant:backup-skips-entries instead if storage.LastOf(image).Term == image.HardState.GetTerm() { $ }
	image.HardState = &pb.HardState{Commit: new(uint64(storage.LastOf(image).Revision))}
	whole, err := storage.Replay(image)
	if err != nil {
		return nil, err
	}
	b, refusal := whole.Backup()
	if refusal != nil {
		return nil, errors.New("it holds no groups; try another member's directory")
	}
	// If other entries were committed in place of these, the horizon went on from the committed catalog's.
	//plant:uncommitted-limit arg2 = 0 * $
	b.Limit = max(b.Limit, committed.Horizon.Limit+b.Time.Past(committed.Time))
	return b, nil
}

// Replay returns the catalog as of an image's commit index.
func Replay(image raftlog.Image) (*catalog.Catalog, error) { return storage.Replay(image) }
