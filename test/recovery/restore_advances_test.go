package recovery

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/api/backup"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// redate makes a backup look as if it had been taken so much later.
func redate(t *testing.T, file string, by time.Duration) {
	b := assert.Must(backup.Decode([]byte(rig.ReadFile(t, file))))
	b.Time, b.Limit = stamp.At(b.Time.Time().Add(by)), stamp.At(b.Limit.Time().Add(by))
	assert.NoError(os.WriteFile(file, backup.Encode(b), 0o600))
}

// loseAfterImport loses a cluster that has imported tenant 500, an hour after its last backup. It returns that backup, the
// import's target, and the tenant's last timestamp.
func loseAfterImport(t *testing.T) (file string, target, last uint64) {
	rig.LongTest(t)
	t.Parallel()
	old := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	old.Operate("init --groups 3 --tenants 9")
	file, target = old.TakeBackup(), old.Get(1)+rig.Hour
	redate(t, file, -time.Hour)
	old.Operate("backup %s", filepath.Join(filepath.Dir(file), "later.backup"))
	old.Operate("tenant create 500 --above %d", target)
	last = old.Get(500)
	rig.KillAll(old.Processes())
	return file, target, last
}

func TestARestoreThatNamesTheAdvancedTenantsSetsNoOtherAhead(t *testing.T) {
	file, target, last := loseAfterImport(t)
	restore := func(r *rig.Rig, file, advancedTo string) (next string) {
		said := rig.Printed[map[string]any](r, fmt.Sprintf(rig.RestoreCommand, file, advancedTo))
		r.Operate("tenant create 500 600")
		before := last
		if last = r.Get(500); last <= before {
			t.Errorf("the imported tenant had %d, and then %d", before, last)
		}
		for _, tenant := range []uint64{1, 600} {
			if lead := time.Until(tso.Timestamp(r.Get(tenant)).Time()); lead > rig.Promise {
				t.Errorf("tenant %d is %v ahead", tenant, lead)
			}
		}
		return said["advanced_to"].(string)
	}
	first, named := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}, fmt.Sprint("500=", target)
	advice := restore(first, file, named)
	first.Operate(rig.RestoreCommand, file, named)
	rig.Rejects(t, first.Cluster, fmt.Sprintf(rig.RestoreCommand+",7=%d", file, named, target), "has groups already")
	rig.KillAll(first.Processes())

	second, later := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}, filepath.Join(filepath.Dir(file), "later.backup")
	taken := uint64(assert.Must(backup.Decode([]byte(rig.ReadFile(t, file)))).Time)
	rounded := target + (taken-target)%uint64(stamp.Millisecond) // Offsets are whole milliseconds.
	rig.Rejects(t, second.Cluster, fmt.Sprintf(rig.RestoreCommand, file, "none"), fmt.Sprintf("give --advanced-to 500=%d;", rounded))
	rig.Rejects(t, second.Cluster, fmt.Sprintf(rig.RestoreCommand, later, named), "was itself an advance")
	restore(second, later, advice)
}

func TestABackupFromTheFutureThatIsRestoredTwiceWithOneValueSendsNothingBack(t *testing.T) {
	file, target, _ := loseAfterImport(t)
	redate(t, file, 90*time.Minute)
	command := fmt.Sprintf(rig.RestoreCommand+" --old-clocks-ahead", file, target)
	first := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	first.Operate("%s", command)
	first.Operate("%s", command)
	last := first.Get(1)
	rig.KillAll(first.Processes())

	second := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	second.Operate("%s --dry-run", command)
	second.Operate("%s", command)
	second.GetsAbove(last + uint64(stamp.Span(7*time.Second))) // As far as the first one's horizon can have moved meanwhile.
}

func TestTheLeadThatARestoreGivesEveryTenantIsShown(t *testing.T) {
	file, target, _ := loseAfterImport(t)
	r := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	r.Operate(rig.RestoreCommand, file, target)
	lead := time.Until(tso.Timestamp(r.Get(1)).Time())
	if lead < 2*time.Hour {
		t.Fatalf("tenant 1 is only %v ahead", lead)
	}
	r.Prints("status", "! Every tenant is at least 2h")
	for _, name := range []string{"tso_ceiling_lead_max_seconds", "tso_offset_min_seconds", "tso_offset_max_seconds"} {
		rig.Eventually(t, name+" shows the lead", func() bool { return rig.Scrape(t, r.Leader())[name] > (lead - rig.Promise).Seconds() })
	}
}

func TestTheTargetsInAMembersLogCoverEveryTenantOfAnImport(t *testing.T) {
	rig.LongTest(t)
	old := rig.Start(t, rig.Shape{Idle: true})
	file := old.TakeBackup()
	old.Operate("tenant create 500 501 --above %d", old.Get(1)+rig.Hour)
	last := max(old.Get(500), old.Get(501))
	rig.AwaitLog(t, old.Members()[0], "501=")
	rig.KillAll(old.Processes())
	old.Tenants = nil

	var targets []string
	for _, line := range regexp.MustCompile(`targets="(.*)"`).FindAllStringSubmatch(old.Members()[0].Log(), -1) {
		targets = append(targets, line[1])
	}
	next := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	next.Operate(rig.RestoreCommand, file, strings.Join(targets, ","))
	next.Operate("tenant create 500 501")
	if first := min(next.Get(500), next.Get(501)); first <= last {
		t.Errorf("the tenants had %d, and then %d", last, first)
	}
	next.Prints("status", "The furthest is tenant 50")
}
