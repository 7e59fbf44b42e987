package test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/api/backup"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// backupAnHourAhead returns a backup file with the layout that init would make, and a horizon an hour ahead of real time.
func backupAnHourAhead(t *testing.T, s shape) string {
	now := time.Now()
	b := &catalog.Backup{
		Cluster: 1, Time: stamp.At(now), Limit: stamp.At(now.Add(time.Hour)), LastGroup: ids.GroupID(s.groups),
		Initial: catalog.Initial{Groups: uint64(s.groups), Tenants: uint64(s.tenants)}, Groups: make([]catalog.SavedGroup, s.groups),
	}
	for i := range b.Groups {
		b.Groups[i].ID = ids.GroupID(i + 1)
	}
	for i := range s.tenants {
		g := &b.Groups[i%s.groups]
		g.Tenants = append(g.Tenants, ids.TenantID(i+1))
	}
	file := filepath.Join(t.TempDir(), "tso.backup")
	if err := backup.Save(file, backup.Encode(b)); err != nil {
		t.Fatal(err)
	}
	return file
}

func (r *rig) ceilingOf(tenant uint64) uint64 {
	r.t.Helper()
	ceiling, err := r.CeilingOf(deadline(r.t, patience), tenant)
	r.must(err)
	return ceiling
}
