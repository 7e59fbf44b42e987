package recovery

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// No server runs once the store has gone back, so one member's log is the only witness.
func TestOverruledMemberKeepsACopyOfItsLog(t *testing.T) {
	t.Parallel()
	r := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	r.Operate("init --groups 3 --tenants 9")
	good, others, copies := r.Members()[0], r.Members()[1:], t.TempDir()
	rig.KillAll(r.Members())
	for _, p := range others {
		r.Must(os.CopyFS(filepath.Join(copies, p.Name), os.DirFS(p.DataDir)))
	}
	r.Restart(r.Members()...)
	others[0].Kill() // A commit now needs the good member.
	r.Operate("tenant create 1000")
	r.Operate("tenant advance 1 --to %d", r.Get(1)+rig.Hour)
	r.Operate("tenant create 1001")
	rig.KillAll(r.Processes())
	for _, p := range others {
		r.Must(os.RemoveAll(p.DataDir))
		r.Must(os.CopyFS(p.DataDir, os.DirFS(filepath.Join(copies, p.Name))))
		passForOriginal(r, p)
		r.Must(p.Start())
	}
	r.Operate("tenant create 2000")
	r.Must(good.Start())
	for _, p := range others {
		rig.AwaitLog(t, p, "has halted")
	}

	r.Operate("member overrule %s", good.Address)
	rig.AwaitLog(t, good, "keeping a log")
	r.Operate("tenant create 2001") // The store has recorded the overruling.
	good.Kill()
	r.Must(good.Start())
	others[0].Kill()
	r.Operate("tenant create 2002") // The good member has replaced its log again by now, which must not reuse the file that was kept.
	kept := assert.Must(filepath.Glob(filepath.Join(good.DataDir, "kept-*")))
	said, err := r.Run(rig.Deadline(t, rig.Patience), "backup", filepath.Join(copies, "tso.backup"), "--from-data", kept[0])
	if !strings.Contains(said, "11 tenants") {
		t.Errorf("a backup of the log that was kept says %q, %v; want both new tenants in it", said, err)
	}
}

func TestBackupBehindAStuckOneKeepsToItsTimeout(t *testing.T) {
	t.Parallel()
	r := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	r.Operate("init --groups 3 --tenants 9")
	dir := t.TempDir()
	lock := assert.Must(os.Create(filepath.Join(dir, ".tso-backup.lock")))
	defer lock.Close()
	r.Must(syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))
	said, err := r.Run(rig.Deadline(t, rig.Patience), "backup", filepath.Join(dir, "tso.backup"), "--timeout", "3s")
	if !strings.Contains(fmt.Sprint(err), "another backup into that directory is stuck") {
		t.Errorf("the backup said %q, %v", said, err)
	}
}
