package catalog

import (
	"maps"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/owners"
)

// largeRestore returns a new cluster, a backup of 200,000 scattered tenants, and the operations that restore it.
func largeRestore(t *testing.T) (*fixture, *Backup, []Operation) {
	old := small(t)
	b, s := old.backup(), old.successor()
	s.apply, s.kept = s.Apply, nil
	rows := make([]owners.Row, 200_000)
	for i := range rows {
		rows[i] = owners.Row{Tenant: ids.TenantID(i+1) * 0x9e3779b97f4a7c15, Group: ids.GroupID(1 + i%4)}
	}
	b.Owners = b.Owners.Table().With(rows).Encoded()
	return s, b, Operation{Kind: Restore, Backup: b}.InParts(7)
}

func TestALargeBackupIsRestoredInSmallEntriesThatMayBeRepeated(t *testing.T) {
	s, b, ops := largeRestore(t)
	for _, attempt := range [][]Operation{ops[:2], ops, ops} {
		for _, op := range attempt {
			if size := len(codec.Encode(op)); size > partBytes*11/10 {
				t.Fatalf("a %s has %d bytes", op.Kind, size)
			}
			s.do(op)
		}
		s.Catalog = assert.Must(Load(s.Snapshot()))
		s.apply = s.Apply
	}
	if !maps.Equal(maps.Collect(s.Owners.All()), maps.Collect(b.Owners.Table().All())) || len(s.Staging.Parts) > 0 || s.Verify() != nil {
		t.Errorf("the cluster has %d tenants of %d, and still keeps %d parts", s.Owners.Len(), b.Tenants(), len(s.Staging.Parts))
	}
}

func TestARestoreThatLacksAPartIsRefused(t *testing.T) {
	const lost = "no longer has the first parts"
	s, b, ops := largeRestore(t)
	parts, restore := ops[:len(ops)-1], ops[len(ops)-1]
	s.refuses(restore, lost)
	s.refuses(parts[1], lost)
	for _, part := range parts {
		s.refuses(restore, lost)
		s.do(part)
	}
	s.do(Operation{Kind: Restore, Backup: b}.InParts(8)[0]) // Of another file.
	s.refuses(restore, lost)
}
