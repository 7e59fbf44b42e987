package cells

import (
	"fmt"
	"os"
	"testing"

	"github.com/ledgerline/tso/admin"
	"github.com/ledgerline/tso/internal/api/restore"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// A control plane links two cells and empties one. The other's backup is older, and only the control plane's machine is left.
func TestProgramThatMovedTenantsLeavesTheNotesThatHoldARestore(t *testing.T) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{}, 4)
	backup, ctx := p.b.TakeBackup(), rig.Deadline(t, rig.Patience)
	plane := assert.Must(admin.New(p.a.Store()))
	defer plane.Close()
	p.a.Must(plane.AddCell(ctx, admin.AddCellOptions{}, "b", p.b.Store()...))
	assert.Must(plane.TransferTenants(ctx, admin.TransferOptions{}, "b", 1))
	rig.KillAll(p.a.Processes())

	home := t.TempDir()
	p.a.Must(os.Symlink(string(restore.OwnNotes()), home+"/tso"))
	p.replaceB(home)
	rig.Rejects(t, p.b.Cluster, fmt.Sprintf(rig.RestoreCommand, backup, "none"), "the backup is older than the link")
}
