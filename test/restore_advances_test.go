package test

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
)

// redate makes a backup look as if it had been taken so much later.
func redate(t *testing.T, file string, by time.Duration) {
	b := assert.Must(backup.Decode([]byte(readFile(t, file))))
	b.Time, b.Limit = stamp.At(b.Time.Time().Add(by)), stamp.At(b.Limit.Time().Add(by))
	assert.NoError(os.WriteFile(file, backup.Encode(b), 0o600))
}

// loseAfterImport loses a cluster that has imported tenant 500, an hour after its last backup. It returns that backup, the
// import's target, and the tenant's last timestamp.
func loseAfterImport(t *testing.T) (file string, target, last uint64) {
	longTest(t)
	t.Parallel()
	old := &rig{Cluster: startCluster(t, cluster.Config{}), t: t}
	old.run("init --groups 3 --tenants 9")
	file, target = old.takeBackup(), old.get(1)+hour
	redate(t, file, -time.Hour)
	old.run("backup %s", filepath.Join(filepath.Dir(file), "later.backup"))
	old.run("tenant create 500 --above %d", target)
	last = old.get(500)
	killAll(old.Processes())
	return file, target, last
}

func TestARestoreThatNamesTheAdvancedTenantsSetsNoOtherAhead(t *testing.T) {
	file, target, last := loseAfterImport(t)
	restore := func(r *rig, file, advancedTo string) (next string) {
		said := printed[map[string]any](r, fmt.Sprintf(restoreCommand, file, advancedTo))
		r.run("tenant create 500 600")
		before := last
		if last = r.get(500); last <= before {
			t.Errorf("the imported tenant had %d, and then %d", before, last)
		}
		for _, tenant := range []uint64{1, 600} {
			if lead := time.Until(tso.Timestamp(r.get(tenant)).Time()); lead > promise {
				t.Errorf("tenant %d is %v ahead", tenant, lead)
			}
		}
		return said["advanced_to"].(string)
	}
	first, named := &rig{Cluster: startCluster(t, cluster.Config{}), t: t}, fmt.Sprint("500=", target)
	advice := restore(first, file, named)
	first.run(restoreCommand, file, named)
	rejects(t, first.Cluster, fmt.Sprintf(restoreCommand+",7=%d", file, named, target), "has groups already")
	killAll(first.Processes())

	second, later := &rig{Cluster: startCluster(t, cluster.Config{}), t: t}, filepath.Join(filepath.Dir(file), "later.backup")
	rejects(t, second.Cluster, fmt.Sprintf(restoreCommand, file, "none"), "give --advanced-to "+named)
	rejects(t, second.Cluster, fmt.Sprintf(restoreCommand, later, named), "was itself an advance")
	restore(second, later, advice)
}

func TestABackupFromTheFutureIsNotRestoredTwiceWithOneValue(t *testing.T) {
	file, target, _ := loseAfterImport(t)
	redate(t, file, 90*time.Minute)
	command := fmt.Sprintf(restoreCommand+" --old-clocks-ahead", file, target)
	first := &rig{Cluster: startCluster(t, cluster.Config{}), t: t}
	first.run("%s", command)
	first.run("%s", command)
	killAll(first.Processes())

	second := &rig{Cluster: startCluster(t, cluster.Config{}), t: t}
	rejects(t, second.Cluster, command, "plus the time since then")
	second.run("%s --dry-run", command)
	second.run(restoreCommand+" --old-clocks-ahead", file, target+hour)
}

func TestTheLeadThatARestoreGivesEveryTenantIsShown(t *testing.T) {
	file, target, _ := loseAfterImport(t)
	r := &rig{Cluster: startCluster(t, cluster.Config{}), t: t}
	r.run(restoreCommand, file, target)
	lead := time.Until(tso.Timestamp(r.get(1)).Time())
	if lead < 2*time.Hour {
		t.Fatalf("tenant 1 is only %v ahead", lead)
	}
	r.prints("status", "! Every tenant is at least 2h")
	for _, name := range []string{"tso_ceiling_lead_max_seconds", "tso_offset_min_seconds", "tso_offset_max_seconds"} {
		eventually(t, name+" shows the lead", func() bool { return scrape(t, r.leader())[name] > (lead - promise).Seconds() })
	}
}

func TestTheTargetsInAMembersLogCoverEveryTenantOfAnImport(t *testing.T) {
	longTest(t)
	old := start(t, shape{idle: true})
	file := old.takeBackup()
	old.run("tenant create 500 501 --above %d", old.get(1)+hour)
	last := max(old.get(500), old.get(501))
	awaitLog(t, old.Members()[0], "501=")
	killAll(old.Processes())
	old.tenants = nil

	var targets []string
	for _, line := range regexp.MustCompile(`targets="(.*)"`).FindAllStringSubmatch(old.Members()[0].Log(), -1) {
		targets = append(targets, line[1])
	}
	next := &rig{Cluster: startCluster(t, cluster.Config{}), t: t}
	next.run(restoreCommand, file, strings.Join(targets, ","))
	next.run("tenant create 500 501")
	if first := min(next.get(500), next.get(501)); first <= last {
		t.Errorf("the tenants had %d, and then %d", last, first)
	}
	next.prints("status", "The furthest is tenant 50")
}
