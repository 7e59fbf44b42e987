package recovery

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/test/rig"
)

// copyDirectories copies members' data directories, and returns a function that puts the copies in their place.
func copyDirectories(r *rig.Rig, members []*cluster.Process) (putBack func()) {
	copies := r.T.TempDir()
	for _, p := range members {
		r.Must(os.CopyFS(filepath.Join(copies, p.Name), os.DirFS(p.DataDir)))
	}
	return func() {
		for _, p := range members {
			r.Must(os.RemoveAll(p.DataDir))
			r.Must(os.CopyFS(p.DataDir, os.DirFS(filepath.Join(copies, p.Name))))
		}
	}
}

// passForOriginal hides that a member's directory is a copy, as a snapshot of its volume would.
func passForOriginal(r *rig.Rig, member *cluster.Process) {
	r.Must(os.RemoveAll(filepath.Join(member.DataDir, "origin")))
}

func startWithoutServersFiles(r *rig.Rig, members []*cluster.Process) {
	for _, p := range r.Servers() {
		r.Must(os.RemoveAll(rig.StateDirOf(p)))
		r.Must(p.Start())
	}
	for _, p := range members {
		r.Must(p.Start())
	}
}

func stoppedCluster(t *testing.T) *rig.Rig {
	t.Parallel()
	config := rig.Secure
	config.Secure = false
	r := &rig.Rig{Cluster: rig.StartCluster(t, config), T: t}
	r.Operate("init --groups 1 --tenants 1")
	r.AwaitMemories()
	rig.KillAll(r.Processes())
	return r
}

func TestOldCopiesUndoNoAdvanceThoughNoServerRemembersIt(t *testing.T) {
	rig.LongTest(t)
	for name, copied := range map[string]int{"three copies": 3, "two copies and a member that was down": 2} {
		t.Run(name, func(t *testing.T) {
			r := stoppedCluster(t)
			members := r.Members()
			putBack := copyDirectories(r, members[:copied])
			r.RestartWithout(members[2:3], 1)
			r.Operate("tenant advance 1 --to %d", uint64(stamp.At(time.Now().Add(time.Hour))))
			before := r.Get(1)
			rig.KillAll(r.Processes())
			putBack()
			for range 2 { // A second start makes no original of a copy.
				rig.KillAll(r.Processes())
				startWithoutServersFiles(r, members[:3])
				if got, err := r.Run(rig.Deadline(t, rig.Promise), "get", "1"); err == nil {
					t.Fatalf("tenant 1 had %d, and then %s", before, got)
				}
			}
			r.Prints("status", "data directory is a copy")
			if copied == 2 {
				r.Restart(members[3])
				r.GetsAbove(before)
			}
		})
	}
}

func TestEmptyMemberMakesNoOriginalOfAnOldCopy(t *testing.T) {
	rig.LongTest(t)
	r := stoppedCluster(t)
	members := r.Members()
	putBack := copyDirectories(r, members[:2])
	r.RestartWithout(members[2:3], 1)
	r.Operate("tenant advance 1 --to %d", uint64(stamp.At(time.Now().Add(time.Hour))))
	before := r.Get(1)
	rig.KillAll(r.Processes())
	putBack()
	r.Must(os.RemoveAll(members[3].DataDir))
	startWithoutServersFiles(r, members)
	if got, err := r.Run(rig.Deadline(t, rig.Promise), "get", "1"); err == nil {
		t.Fatalf("tenant 1 had %d, and then %s", before, got)
	}
	rig.AwaitLog(t, members[3], "are copies")
}

func TestStoreThatIsMovedByCopyingNeedsNoOperatorIfAServerHasItsFile(t *testing.T) {
	r := stoppedCluster(t)
	copyDirectories(r, r.Members())()
	r.Restart(r.Processes()...)
	before := r.Get(1)

	r.AwaitMemories()
	rig.KillAll(r.Processes())
	startWithoutServersFiles(r, r.Members()) // The copies are the originals by now.
	r.GetsAbove(before)
}

func TestOneCopyNeedsNeitherAServersFileNorAnOperator(t *testing.T) {
	r := stoppedCluster(t)
	copyDirectories(r, r.Members()[:1])()
	startWithoutServersFiles(r, r.Members()[:3])
	r.Get(1)
}

func TestOperatorCanVouchForCopies(t *testing.T) {
	r := stoppedCluster(t)
	copyDirectories(r, r.Members())()
	startWithoutServersFiles(r, r.Members())
	for _, p := range r.Members() {
		rig.AwaitLog(t, p, "are copies")
	}
	r.Operate("member overrule %s", r.Store()[0])
	r.Get(1)
}

func TestServerThatWasDownVouchesForNoOldCopy(t *testing.T) {
	rig.LongTest(t)
	r := stoppedCluster(t)
	putBack := copyDirectories(r, r.Members())
	r.RestartWithout(r.Servers()[:1], 1)
	r.Operate("tenant advance 1 --to %d", uint64(stamp.At(time.Now().Add(time.Hour))))
	before := r.Get(1)
	rig.KillAll(r.Processes())
	putBack()
	for _, p := range r.Servers()[1:] {
		r.Must(os.RemoveAll(rig.StateDirOf(p)))
	}
	for _, p := range r.Processes() {
		r.Must(p.Start())
	}
	if got, err := r.Run(rig.Deadline(t, rig.Promise), "get", "1"); err == nil {
		t.Fatalf("tenant 1 had %d, and then %s", before, got)
	}
	r.Prints("status", "data directory is a copy")
}

func TestMovedStoreNeedsNoOperatorThoughItsServersLeftFirstAndOneIsLost(t *testing.T) {
	r := stoppedCluster(t)
	before := r.RestartWithout(nil, 1)
	for _, p := range r.Servers() {
		_, err := p.Terminate(rig.Deadline(t, rig.Patience))
		r.Must(err)
	}
	rig.KillAll(r.Members())
	copyDirectories(r, r.Members())()
	r.RestartWithout(r.Servers()[:1], 1)
	r.GetsAbove(before)
}

func TestServersThatOutlivedTheCopiesDoNotVouchForThem(t *testing.T) {
	rig.LongTest(t)
	r := stoppedCluster(t)
	putBack := copyDirectories(r, r.Members())
	r.RestartWithout(nil, 1)
	r.AwaitMemories()
	ignorant := r.Servers()[:2]
	rig.KillAll(ignorant)
	r.Get(1)
	r.Operate("tenant advance 1 --to %d", uint64(stamp.At(time.Now().Add(time.Hour))))
	before := r.Get(1)
	rig.KillAll(r.Processes())
	putBack()
	for _, p := range slices.Concat(r.Members(), ignorant) {
		r.Must(p.Start())
	}
	if got, err := r.Run(rig.Deadline(t, rig.Promise), "get", "1"); err == nil {
		t.Fatalf("tenant 1 had %d, and then %s", before, got)
	}
	r.Prints("status", "data directory is a copy")
}

func TestMovedStoreNeedsNoOperatorThoughMostServersHadJustRetired(t *testing.T) {
	if knownbug.ExpectSlow(t, `the store waits on its copies`) {
		return
	}
	r := stoppedCluster(t)
	r.RestartWithout(nil, 1)
	for _, p := range r.Servers()[1:] {
		_, err := p.Terminate(rig.Deadline(t, rig.Patience))
		r.Must(err)
	}
	rig.KillAll(r.Processes())
	copyDirectories(r, r.Members())()
	for _, p := range slices.Concat(r.Members(), r.Servers()[:1]) {
		r.Must(p.Start())
	}
	if _, err := r.Run(rig.Deadline(t, rig.Promise), "get", "1"); err != nil {
		rig.AwaitLog(t, r.Members()[0], "are copies")
		t.Fatalf("the store waits on its copies: %v", err)
	}
}

// The third member outlives the two servers, so their marks do not lie beyond every log.
func TestServersThatOutlivedTheCopiesDoNotVouchBesideALaterLog(t *testing.T) {
	rig.LongTest(t)
	r := stoppedCluster(t)
	putBack := copyDirectories(r, r.Members()[:2])
	r.RestartWithout(nil, 1)
	r.AwaitMemories()
	ignorant := r.Servers()[:2]
	rig.KillAll(ignorant)
	time.Sleep(15 * time.Second) // They are then no longer among the servers that ran last.
	r.Members()[2].Kill()
	r.Operate("tenant advance 1 --to %d", uint64(stamp.At(time.Now().Add(time.Hour))))
	before := r.Get(1)
	rig.KillAll(r.Processes())
	putBack()
	for _, p := range slices.Concat(r.Members()[:3], ignorant) {
		r.Must(p.Start())
	}
	if got, err := r.Run(rig.Deadline(t, rig.Promise), "get", "1"); err == nil {
		t.Fatalf("tenant 1 had %d, and then %s", before, got)
	}
}

// The two servers have been down since the copies were made, so only the third member's log shows that the store went on.
func TestNoServerVouchesForCopiesThatAMembersLogShowsToBeOld(t *testing.T) {
	rig.LongTest(t)
	r := stoppedCluster(t)
	members, ignorant := r.Members(), r.Servers()[:2]
	putBack := copyDirectories(r, members[:2])
	r.RestartWithout(slices.Concat(members[3:], ignorant), 1) // So that every commit needs the third member.
	r.Must(members[3].Start())
	r.Must(members[3].WaitReady(rig.Deadline(t, rig.Patience)))
	members[2].Kill()
	r.Operate("tenant advance 1 --to %d", uint64(stamp.At(time.Now().Add(time.Hour))))
	before := r.Get(1)
	rig.KillAll(r.Processes())
	putBack()
	for range 2 { // The copies must not have taken the third member's log meanwhile.
		rig.KillAll(r.Processes())
		for _, p := range slices.Concat(members[:3], ignorant) {
			r.Must(p.Start())
		}
		if got, err := r.Run(rig.Deadline(t, rig.Promise), "get", "1"); err == nil {
			t.Fatalf("tenant 1 had %d, and then %s", before, got)
		}
		r.Prints("status", "data directory is a copy")
		members[1].Kill() // Nor may one take it while the other is away.
		time.Sleep(8 * time.Second)
	}
	r.Restart(members[1], members[3], r.Servers()[2])
	r.GetsAbove(before)
}

func TestMovedStoreNeedsNoOperatorThoughTwoOfItsFourRunningMembersLag(t *testing.T) {
	rig.LongTest(t)
	r := rig.StartBare(t, cluster.Config{Members: 6})
	members := r.Members()
	r.AwaitMemories() // By then every member has saved the groups.
	rig.KillAll(members[:2])
	r.Operate("tenant advance 1 --to %d", uint64(stamp.At(time.Now().Add(time.Hour))))
	r.AwaitMemories()
	before := r.Get(1)
	rig.KillAll(r.Processes())
	copyDirectories(r, members)()
	if after := r.RestartWithout(members[4:], 1); after <= before {
		t.Errorf("tenant 1 had %d, and then %d", before, after)
	}
}

// twoMovedAndTwoLost leaves a store of six with two members that have never stopped, and two that start on true copies.
func twoMovedAndTwoLost(t *testing.T) (_ *rig.Rig, before uint64) {
	r := rig.StartBare(t, cluster.Config{Members: 6})
	moved := r.Members()[:2]
	r.AwaitMemories() // By then every member has saved the groups.
	rig.KillAll(moved)
	copyDirectories(r, moved)()
	r.Operate("tenant advance 1 --to %d", uint64(stamp.At(time.Now().Add(time.Hour))))
	before = r.Get(1)
	rig.KillAll(r.Members()[2:4])
	for _, p := range moved {
		r.Must(p.Start())
	}
	return r, before
}

func TestMovedMembersCompleteAMajorityBesideTwoThatNeverStopped(t *testing.T) {
	if knownbug.ExpectSlow(t, `the store waits on its copies`) {
		return
	}
	r, _ := twoMovedAndTwoLost(t)
	if _, err := r.Run(rig.Deadline(t, rig.Promise), "get", "1"); err != nil {
		rig.AwaitLog(t, r.Members()[0], "are copies")
		t.Fatalf("the store waits on its copies: %v", err)
	}
}

func TestOperatorCanVouchForMovedMembersBesideTwoThatNeverStopped(t *testing.T) {
	rig.LongTest(t)
	r, before := twoMovedAndTwoLost(t)
	for _, p := range r.Members()[:2] {
		rig.AwaitLog(t, p, "are copies")
	}
	r.Operate("member overrule %s", r.Members()[0].Address)
	r.GetsAbove(before)
}

func TestCopiesFromBeforeTheFirstTenantUndoNoAdvance(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	config := rig.Secure
	config.Secure = false
	r := &rig.Rig{Cluster: rig.StartCluster(t, config), T: t}
	members := r.Members()
	for _, p := range members {
		r.Must(p.WaitReady(rig.Deadline(t, rig.Patience)))
	}
	time.Sleep(time.Second) // By then each has recorded its origin.
	putBack := copyDirectories(r, members[:2])
	r.Operate("init --groups 1 --tenants 1")
	r.AwaitMemories()
	members[2].Kill()
	r.Operate("tenant advance 1 --to %d", uint64(stamp.At(time.Now().Add(time.Hour))))
	before := r.Get(1)
	rig.KillAll(r.Processes())
	putBack()
	startWithoutServersFiles(r, members[:3])
	if got, err := r.Run(rig.Deadline(t, rig.Promise), "get", "1"); err == nil {
		t.Fatalf("tenant 1 had %d, and then %s", before, got)
	}
	r.Restart(members[3])
	r.GetsAbove(before)
}
