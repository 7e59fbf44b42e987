package cluster

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/ledgerline/tso/internal/api/backup"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// InitAhead makes the layout that Init would, with every group an hour ahead of real time. No clock then catches up
// with a group during a test, so a floor that is dropped always shows. InitAhead works by restoring a made-up backup.
func (c *Cluster) InitAhead(ctx context.Context, groups, tenants int) error {
	now := time.Now()
	b := &catalog.Backup{
		Cluster: ids.ClusterID(rand.Uint64() | 1), Term: 1, // Two such clusters must share no ancestor, and term zero would make a drill.
		Time: stamp.At(now), Limit: stamp.At(now.Add(time.Hour)), LastGroup: ids.GroupID(groups),
		Initial: catalog.Initial{Groups: uint64(groups), Tenants: uint64(tenants)}, Groups: make([]catalog.SavedGroup, groups),
	}
	for i := range b.Groups {
		b.Groups[i].ID = ids.GroupID(i + 1)
	}
	for i := range tenants {
		g := &b.Groups[i%groups]
		g.Tenants = append(g.Tenants, ids.TenantID(i+1))
	}
	return c.RestoreMadeUp(ctx, b)
}

// RestoreMadeUp restores a backup of a cluster that never ran.
func (c *Cluster) RestoreMadeUp(ctx context.Context, b *catalog.Backup) error {
	dir, err := os.MkdirTemp("", "tso-ahead-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	file := filepath.Join(dir, "tso.backup")
	if _, err := backup.Save(file, backup.Encode(b)); err != nil {
		return err
	}
	_, err = c.Run(ctx, "restore", file, "--old-cluster-stopped", "--advanced-to", "none")
	return err
}
