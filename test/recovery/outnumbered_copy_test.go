package recovery

import (
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/test/rig"
)

func TestStatusNamesThreeOldCopiesBesideAFreshOne(t *testing.T) {
	rig.LongTest(t)
	r := stoppedCluster(t)
	members := r.Members()
	putBackOld := copyDirectories(r, members[:3])
	r.Restart(r.Processes()...)
	r.Operate("tenant advance 1 --to %d", r.Get(1)+rig.Hour)
	r.AwaitMemories()
	rig.KillAll(r.Processes())
	putBackOld()
	copyDirectories(r, members[3:])()
	for _, p := range r.Processes() {
		r.Must(p.Start())
	}
	rig.AwaitLog(t, members[0], "are copies")
	if status := r.Operate("status"); !strings.Contains(status, "copy") {
		t.Errorf("the status names no copy:\n%s", status)
	}
	r.EveryMemberReports("the old copies", func(s report.Status) bool {
		return s.Store.Witnesses[ids.Address(members[0].Address)] == report.CopiedDisk
	})
}
