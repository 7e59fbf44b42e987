package recovery

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// The member's disk is swapped while it is down. To show that it has truly caught
// up, the leader then dies, and a failover has to be committed with its vote.
func TestStoreMemberReturnsWhateverBecameOfItsDisk(t *testing.T) {
	t.Parallel()
	for name, swap := range map[string]func(member *cluster.Process, old []byte) error{
		"a new machine": func(member *cluster.Process, _ []byte) error { return os.RemoveAll(member.DataDir) },
		"an old disk":   func(member *cluster.Process, old []byte) error { return os.WriteFile(rig.LogOf(member), old, 0o600) },
		"a corrupt disk": func(member *cluster.Process, _ []byte) error {
			log, err := os.ReadFile(rig.LogOf(member))
			if err != nil {
				return err
			}
			log[len(bytes.TrimRight(log, "\x00"))/2] ^= 1 // In the middle of the records.
			return os.WriteFile(rig.LogOf(member), log, 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := rig.Start(t, rig.Shape{Ahead: true})
			member := r.Leader()
			old, err := os.ReadFile(rig.LogOf(member))
			r.Must(err)
			r.PushGroupAhead(1)
			r.Operate("tenant move 1 --to 2")

			member.Kill()
			r.Must(swap(member, old))
			r.ServesAll()
			r.Restart(member)

			other := r.Leader()
			if other == member {
				other = rig.Without(r.Members(), member)[0]
			}
			other.Kill()
			r.Primary(2).Kill()
			r.ServesAll()
			r.ExpectIn(2, 1)
		})
	}
}

// Without --strict, a majority would go ahead after two seconds.
func TestStrictStoreRestartsOnlyWithEveryMember(t *testing.T) {
	rig.WithStores(t, restartStrictly, "four strict", "six")
}

func restartStrictly(t *testing.T, config cluster.Config) {
	config.Strict = true
	r := rig.Start(t, rig.Shape{Config: config})
	missing := r.Members()[0]

	r.Outage(func() {
		rig.KillAll(r.Processes())
		r.ExpectSilence(func() {
			for _, p := range rig.Without(r.Processes(), missing) {
				r.Must(p.Start())
			}
			time.Sleep(5 * time.Second)
		})
		r.Must(missing.Start())
	})
	r.ServesAll()
}

func TestRestoredClusterContinuesAboveOneThatServedOnAfterTheBackup(t *testing.T) {
	r := rig.Start(t, rig.Shape{})
	next := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{Servers: 2}), T: t}
	file := filepath.Join(t.TempDir(), "tso.backup")
	r.PushGroupAhead(1)
	r.Operate("backup %s", file)

	const newcomer = 1000
	r.Operate("tenant create %d --group 1", newcomer)
	r.Operate("tenant move 1 --to 2")
	advancedTo := r.Get(1) + rig.Hour
	r.Operate("tenant advance 3 --to %d --force", advancedTo)
	r.Operate("tenant move %d --to 3", newcomer)
	r.Tenants = append(r.Tenants, newcomer)
	r.ServesAll()

	restore := fmt.Sprintf(rig.RestoreCommand, file, advancedTo)
	rig.Rejects(t, next.Cluster, "restore "+file, "will not guess")
	rig.Rejects(t, next.Cluster, "restore --old-cluster-stopped "+file, "--advanced-to none")
	rig.Rejects(t, next.Cluster, restore, "the old cluster is still running")
	r.Lose()
	next.Operate("%s", restore)
	next.Operate("%s", restore)
	next.Operate("tenant create %d", newcomer)

	r.ContinuesOn(next.Cluster)
}

func TestClusterIsRebuiltInPlaceFromTheOneDiskThatIsLeft(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{})
	file := filepath.Join(t.TempDir(), "tso.backup")
	r.PushGroupAhead(1)
	_, old := r.ClusterID()
	pinned := r.Dial(tso.WithCluster(old))
	survivor := r.Leader()
	rig.Rejects(t, r.Cluster, fmt.Sprintf("backup %s --from-data %s", file, survivor.DataDir), "in use")
	r.Lose()
	r.Operate("backup %s --from-data %s", file, survivor.DataDir)
	for _, member := range r.Members() {
		r.Must(os.RemoveAll(member.DataDir))
	}
	r.Restart(r.Processes()...)
	r.Operate(rig.RestoreCommand, file, "none")

	r.ServesAll() // The old cluster's client follows.
	if _, err := pinned.Next(rig.Deadline(t, rig.Promise), 1); !errors.Is(err, tso.ErrWrongCluster) {
		t.Errorf("a client that was given the old cluster's ID got %v; want %v", err, tso.ErrWrongCluster)
	}
	r.ContinuesOn(r.Cluster)
}

// A restore allows for all the time since the backup's date, so that date must be the disk's.
func TestBackupOfAStoppedMembersDiskIsTheSameWheneverItIsTaken(t *testing.T) {
	t.Parallel()
	r := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	r.Operate("init --groups 1 --tenants 1")
	r.Operate("tenant create 2") // Its entry tells the disks that the first is committed.
	member, file := r.Leader(), filepath.Join(t.TempDir(), "tso.backup")
	rig.KillAll(r.Processes())
	take := func() string {
		r.Operate("backup %s --from-data %s", file, member.DataDir)
		return rig.ReadFile(t, file)
	}

	first := take()
	time.Sleep(2 * time.Millisecond) // A timestamp's grain is a millisecond.
	if take() != first {
		t.Error("two backups of the same disk differ")
	}
}

// A backup of this many tenants is larger than one gRPC message may be.
func TestLargeCatalogIsRestoredWhole(t *testing.T) {
	rig.LongTest(t)
	plain := rig.WithoutRaceDetector(t) // Under the race detector, one step at this size outlasts an election timeout.
	t.Parallel()
	const tenants = 300_000
	file := filepath.Join(t.TempDir(), "tso.backup")
	old := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{Binary: plain}), T: t}
	old.Operate("init --groups 100 --tenants %d", tenants)
	old.Operate("backup %s", file)
	rig.KillAll(old.Processes())

	next := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{Binary: plain}), T: t}
	next.Operate(rig.RestoreCommand, file, "none")
	next.Get(tenants)
}

// The first restore has to assume that the advance came just after its backup, and so goes further than the second would.
func TestSecondRestoreFromAnotherBackupContinuesAboveTheFirst(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{})
	first, second := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{Servers: 2}), T: t}, &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{Servers: 2}), T: t}
	early, late := filepath.Join(t.TempDir(), "early.backup"), filepath.Join(t.TempDir(), "late.backup")
	r.Operate("backup %s", early)
	r.Operate("tenant advance 1 --to %d", r.Get(1)+rig.Hour)
	r.Operate("backup %s", late)
	highest := r.Get(2) + 2*rig.Hour
	r.Operate("tenant advance 2 --to %d", highest)
	r.Lose()

	printed := first.Operate(rig.RestoreCommand, late, highest)
	r.ContinuesOn(first.Cluster)
	rig.KillAll(first.Processes())

	advancedTo := fmt.Sprint(highest)
	if advice := regexp.MustCompile(`give --advanced-to (\d+)`).FindStringSubmatch(printed); advice != nil {
		advancedTo = advice[1]
	}
	second.Operate(rig.RestoreCommand, early, advancedTo)
	r.Tenants = []uint64{1, 2, 3}
	r.ContinuesOn(second.Cluster)
}
