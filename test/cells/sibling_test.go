package cells

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/test/rig"
)

// Both restores are of one file, so the second cluster has never heard of the first.
func TestNewAgentServesTheLibrariesOfAnEarlierRestoreOfTheSameBackup(t *testing.T) {
	rig.LongTest(t)
	if knownbug.Expect(t, `wrong_cluster`) {
		return
	}
	f := startFleet(t, 1, rig.Shape{Groups: 2, Tenants: 4})
	file := f.TakeBackup()
	var restored []ids.ClusterID
	for range 2 {
		wipe(f.Rig)
		f.Operate(rig.RestoreCommand, file, "none")
		restored = append(restored, f.OwnCluster())
	}
	expectServedAs(f, f.runAgent(), restored[0])
}
