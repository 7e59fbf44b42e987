package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

const restoreCommand = "restore %s --old-cluster-stopped --advanced-to %v"

func logOf(member *cluster.Process) string { return filepath.Join(member.DataDir, "raft.log") }

func killAll(processes []*cluster.Process) {
	for _, p := range processes {
		p.Kill()
	}
}

// The member's disk is swapped while it is down. To show that it has truly caught
// up, the leader then dies, and a failover has to be committed with its vote.
func TestStoreMemberReturnsWhateverBecameOfItsDisk(t *testing.T) {
	t.Parallel()
	for name, swap := range map[string]func(member *cluster.Process, old []byte) error{
		"a new machine": func(member *cluster.Process, _ []byte) error { return os.RemoveAll(member.DataDir) },
		"an old disk":   func(member *cluster.Process, old []byte) error { return os.WriteFile(logOf(member), old, 0o600) },
		"a corrupt disk": func(member *cluster.Process, _ []byte) error {
			log, err := os.ReadFile(logOf(member))
			if err != nil {
				return err
			}
			log[len(log)/2] ^= 1
			return os.WriteFile(logOf(member), log, 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, shape{ahead: true})
			member := r.leader()
			old, err := os.ReadFile(logOf(member))
			r.must(err)
			r.pushAhead(1)
			r.run("tenant move 1 --to 2")

			member.Kill()
			r.must(swap(member, old))
			r.servesAll()
			r.restart(member)

			other := r.leader()
			if other == member {
				other = without(r.Members(), member)[0]
			}
			other.Kill()
			r.primary(2).Kill()
			r.servesAll()
			r.expectIn(2, 1)
		})
	}
}

// Without --strict, a majority would go ahead after two seconds.
func TestStrictStoreRestartsOnlyWithEveryMember(t *testing.T) {
	withStores(t, restartStrictly, "four strict", "six")
}

func restartStrictly(t *testing.T, config cluster.Config) {
	config.Strict = true
	r := start(t, shape{Config: config})
	missing := r.Members()[0]

	r.outage(func() {
		killAll(r.Processes())
		r.expectSilence(func() {
			for _, p := range without(r.Processes(), missing) {
				r.must(p.Start())
			}
			time.Sleep(5 * time.Second)
		})
		r.must(missing.Start())
	})
	r.servesAll()
}

// continuesOn asks a restored cluster for every tenant, with a new client. The history
// goes on, so it holds both clusters to one order.
func (r *rig) continuesOn(restored *cluster.Cluster) {
	library, err := tso.Dial(deadline(r.t, patience), restored.Store())
	r.must(err)
	defer library.Close()
	r.library = library
	r.servesAll()
	r.tenants = nil // Nothing is left to ask of the old cluster.
}

// lose stops the load, which has nobody left to ask, and then the whole cluster.
func (r *rig) lose() {
	r.calls, r.load = r.stop(), nil
	killAll(r.Processes())
}

func TestRestoredClusterContinuesAboveOneThatServedOnAfterTheBackup(t *testing.T) {
	r := start(t, shape{})
	next := &rig{Cluster: startCluster(t, cluster.Config{Servers: 2}), t: t}
	file := filepath.Join(t.TempDir(), "tso.backup")
	r.pushAhead(1)
	r.run("backup %s", file)

	const newcomer = 1000
	r.run("tenant create %d --group 1", newcomer)
	r.run("tenant move 1 --to 2")
	advancedTo := r.get(1) + hour
	r.run("tenant advance 3 --to %d --force", advancedTo)
	r.run("tenant move %d --to 3", newcomer)
	r.tenants = append(r.tenants, newcomer)
	r.servesAll()

	restore := fmt.Sprintf(restoreCommand, file, advancedTo)
	rejects(t, next.Cluster, "restore "+file, "will not guess")
	rejects(t, next.Cluster, "restore --old-cluster-stopped "+file, "--advanced-to none")
	rejects(t, next.Cluster, restore, "the old cluster is still running")
	r.lose()
	next.run("%s", restore)
	next.run("%s", restore)
	next.run("tenant create %d", newcomer)

	r.continuesOn(next.Cluster)
}

func TestClusterIsRebuiltInPlaceFromTheOneDiskThatIsLeft(t *testing.T) {
	longTest(t)
	r := start(t, shape{})
	file := filepath.Join(t.TempDir(), "tso.backup")
	r.pushAhead(1)
	survivor := r.leader()
	rejects(t, r.Cluster, fmt.Sprintf("backup %s --from-data %s", file, survivor.DataDir), "in use")
	r.lose()
	r.run("backup %s --from-data %s", file, survivor.DataDir)
	for _, member := range r.Members() {
		r.must(os.RemoveAll(member.DataDir))
	}
	r.restart(r.Processes()...)
	r.run(restoreCommand, file, "none")

	if _, err := r.library.Next(deadline(t, promise), 1); !errors.Is(err, tso.ErrWrongCluster) {
		t.Errorf("a client of the old cluster got %v; want %v", err, tso.ErrWrongCluster)
	}
	r.continuesOn(r.Cluster)
}

// A restore allows for all the time since the backup's date, so that date must be the disk's.
func TestBackupOfAStoppedMembersDiskIsTheSameWheneverItIsTaken(t *testing.T) {
	t.Parallel()
	r := &rig{Cluster: startCluster(t, cluster.Config{}), t: t}
	r.run("init --groups 1 --tenants 1")
	r.run("tenant create 2") // Its entry tells the disks that the first is committed.
	member, file := r.leader(), filepath.Join(t.TempDir(), "tso.backup")
	killAll(r.Processes())
	take := func() string {
		r.run("backup %s --from-data %s", file, member.DataDir)
		return readFile(t, file)
	}

	first := take()
	time.Sleep(2 * time.Millisecond) // A timestamp's grain is a millisecond.
	if take() != first {
		t.Error("two backups of the same disk differ")
	}
}

// A backup of this many tenants is larger than one gRPC message may be.
func TestLargeCatalogIsRestoredWhole(t *testing.T) {
	longTest(t)
	plain := withoutRaceDetector(t) // Under the race detector, one step at this size outlasts an election timeout.
	t.Parallel()
	const tenants = 300_000
	file := filepath.Join(t.TempDir(), "tso.backup")
	old := &rig{Cluster: startCluster(t, cluster.Config{Binary: plain}), t: t}
	old.run("init --groups 100 --tenants %d", tenants)
	old.run("backup %s", file)
	killAll(old.Processes())

	next := &rig{Cluster: startCluster(t, cluster.Config{Binary: plain}), t: t}
	next.run(restoreCommand, file, "none")
	next.get(tenants)
}

// The first restore has to assume that the advance came just after its backup, and so goes further than the second would.
func TestSecondRestoreFromAnotherBackupContinuesAboveTheFirst(t *testing.T) {
	longTest(t)
	r := start(t, shape{})
	first, second := &rig{Cluster: startCluster(t, cluster.Config{Servers: 2}), t: t}, &rig{Cluster: startCluster(t, cluster.Config{Servers: 2}), t: t}
	early, late := filepath.Join(t.TempDir(), "early.backup"), filepath.Join(t.TempDir(), "late.backup")
	r.run("backup %s", early)
	r.run("tenant advance 1 --to %d", r.get(1)+hour)
	r.run("backup %s", late)
	highest := r.get(2) + 2*hour
	r.run("tenant advance 2 --to %d", highest)
	r.lose()

	printed := first.run(restoreCommand, late, highest)
	r.continuesOn(first.Cluster)
	killAll(first.Processes())

	advancedTo := fmt.Sprint(highest)
	if advice := regexp.MustCompile(`give --advanced-to (\d+)`).FindStringSubmatch(printed); advice != nil {
		advancedTo = advice[1]
	}
	second.run(restoreCommand, early, advancedTo)
	r.tenants = []uint64{1, 2, 3}
	r.continuesOn(second.Cluster)
}
