package recovery

import (
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso/internal/api/backup"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/net/convert"
	"github.com/ledgerline/tso/internal/net/stream"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/test/rig"
)

// hideMembers puts relays in place of a backup's members, which pass nothing on until heal is called. To a restore of that
// backup, and to the cluster that it makes, the members are cut off. The operator must vouch for the relays' addresses.
func hideMembers(t *testing.T, file string) (relays string, heal func()) {
	var healed atomic.Bool
	b := assert.Must(backup.Decode([]byte(rig.ReadFile(t, file))))
	for i, member := range b.Peers {
		listener := assert.Must(net.Listen("tcp", "127.0.0.1:0"))
		t.Cleanup(func() { listener.Close() })
		b.Peers[i] = ids.Address(listener.Addr().String())
		go func() {
			for {
				near, err := listener.Accept()
				if err != nil {
					return
				}
				go relayIf(healed.Load(), near, string(member))
			}
		}()
	}
	assert.NoError(os.WriteFile(file, backup.Encode(b), 0o600))
	return strings.Join(convert.Strings[string](b.Peers), ","), func() { healed.Store(true) }
}

func relayIf(open bool, near net.Conn, address string) {
	defer near.Close()
	if !open {
		return
	}
	far, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer far.Close()
	go io.Copy(near, far)
	io.Copy(far, near)
}

// halts demands that a running cluster stop serving.
func halts(r *rig.Rig) {
	r.T.Helper()
	rig.Eventually(r.T, "the old store has halted", func() bool { return len(rig.Printed[report.Status](r, "status").Store.Witnesses) > 0 })
	r.Await("the old store has no leader", func(s cluster.Status) bool { return s.Store.Leader == "" })
	if got, err := r.Library.Next(rig.Deadline(r.T, rig.Promise), 1); err == nil {
		r.T.Errorf("the replaced cluster gave %d", got)
	}
	r.Tenants = nil
}

// startsHalted gives a cluster its power back, while one of its clients waits for a timestamp.
func startsHalted(r *rig.Rig) {
	r.T.Helper()
	for _, p := range slices.Concat(r.Servers(), r.Members()) {
		r.Must(p.Start())
	}
	if got, err := r.Library.Next(rig.Deadline(r.T, rig.Promise), 1); err == nil {
		r.T.Fatalf("the replaced cluster gave %d", got)
	}
	r.Prints("status", "was restored in place of this one")
}

func TestAReplacedClusterThatRegainsPowerWaitsForAnOperator(t *testing.T) {
	old := rig.Start(t, rig.Shape{Idle: true})
	next := old.ReplaceBy(rig.StartCluster(t, cluster.Config{}))
	startsHalted(old)
	rig.AwaitLog(t, next.Members()[0], "a cluster that this one has replaced is running")
	rig.KillAll(old.Processes())
	rig.KillAll(next.Members())
	next.Restart(next.Members()...)
	startsHalted(old)
	next.Get(1)

	rig.KillAll(next.Processes())
	witnesses := slices.Collect(maps.Keys(rig.Printed[struct {
		Store struct{ Witnesses map[string]string }
	}](old, "status").Store.Witnesses))
	old.Operate("member overrule %s", strings.Join(witnesses, " "))
	old.ServesAll()
}

// withSameAuthority starts an empty cluster, whose certificates another accepts.
func withSameAuthority(t *testing.T, old *rig.Rig) *cluster.Cluster {
	config := cluster.Config{Secure: true, Binary: rig.Binary, Env: rig.Environment, Dir: rig.EvidenceDir(t)}
	old.Must(os.CopyFS(filepath.Join(config.Dir, "certs", trust.AuthorityDir), os.DirFS(filepath.Join(old.CertDir(), trust.AuthorityDir))))
	c := assert.Must(cluster.Start(rig.Deadline(t, rig.Patience), config))
	t.Cleanup(func() { c.Close() })
	return c
}

func TestAReplacedClusterIsHaltedUnderTLSByItsSuccessorsSuccessor(t *testing.T) {
	rig.LongTest(t)
	old := rig.Start(t, rig.Shape{Config: cluster.Config{Secure: true}, Idle: true})
	last := old.ReplaceBy(withSameAuthority(t, old)).ReplaceBy(withSameAuthority(t, old))
	startsHalted(old)
	last.Get(1)
	old.Tenants = nil
}

func TestAReplacedClusterThatWasOnlyPausedHalts(t *testing.T) {
	rig.LongTest(t)
	old := rig.Start(t, rig.Shape{Idle: true})
	next, file := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}, old.TakeBackup()
	for _, p := range old.Processes() {
		p.Pause()
	}
	rig.Rejects(t, next.Cluster, fmt.Sprintf(rig.RestoreCommand, file, "none"), "--gone "+strings.Join(slices.Sorted(slices.Values(old.Store())), ","))
	next.Operate(rig.RestoreCommand+" --gone %s", file, "none", old.StoreFlag())
	for _, p := range old.Processes() {
		p.Resume()
	}
	halts(old)
}

func TestAReplacedClusterThatStartedOutOfReachHaltsOnceItIsReached(t *testing.T) {
	rig.LongTest(t)
	old := rig.Start(t, rig.Shape{Idle: true})
	next, file := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}, old.TakeBackup()
	relays, heal := hideMembers(t, file)
	rig.KillAll(old.Processes())
	next.Operate(rig.RestoreCommand+" --gone %s", file, "none", relays)
	old.Restart(old.Processes()...)
	old.ServesAll()
	heal()
	halts(old)
}

// The operator says that the cluster has stopped, and cannot reach it. The new members can, later on.
func TestAReplacedClusterThatWasOnlyCutOffHaltsOnceItIsReached(t *testing.T) {
	rig.LongTest(t)
	old := rig.Start(t, rig.Shape{Idle: true})
	next, file := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}, old.TakeBackup()
	relays, heal := hideMembers(t, file)
	tenants := old.Tenants
	next.Operate(rig.RestoreCommand+" --gone %s", file, "none", relays)
	heal()
	halts(old)

	rig.KillAll(next.Processes()) // It was the restore that was the mistake.
	old.Operate("member overrule %s", strings.Join(next.Store(), " "))
	old.Tenants = tenants
	old.ServesAll()
}

// The file names neither the cluster that was first restored from it, nor its addresses unless they were the old ones.
func TestASecondRestoreOfAFileReplacesTheFirst(t *testing.T) {
	rig.LongTest(t)
	t.Run("by its receipt", func(t *testing.T) {
		old := rig.Start(t, rig.Shape{Idle: true})
		file := old.TakeBackup()
		old.Tenants = nil
		rig.KillAll(old.Processes())
		first, second := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}, rig.StartCluster(t, cluster.Config{})
		first.Operate(rig.RestoreCommand, file, "none")
		rig.Rejects(t, second, fmt.Sprintf(rig.RestoreCommand, file, "none"), "the old cluster is still running")
		isReplacedBy(first, second, file)
	})
	t.Run("at the old addresses", func(t *testing.T) {
		first, file, last := loseStoreAfterAnAdvance(t)
		formAgain(first, first.Servers()...)
		first.Operate(rig.RestoreCommand, file, last+rig.Hour)
		elsewhere := filepath.Join(t.TempDir(), "copy")
		first.Must(os.Rename(file, elsewhere))
		isReplacedBy(first, rig.StartCluster(t, cluster.Config{}), elsewhere)
	})
}

// Nobody calls the first cluster any more, since its successor is lost.
func TestARestoreIsRefusedWhileAClusterRunsThatTheBackupsOwnHadReplaced(t *testing.T) {
	rig.LongTest(t)
	first := rig.Start(t, rig.Shape{Idle: true})
	second, file := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}, first.TakeBackup()
	rig.KillAll(first.Processes())
	second.Operate(rig.RestoreCommand, file, "none")
	file = second.TakeBackup()
	rig.KillAll(second.Processes())
	first.Restart(first.Processes()...)
	rig.Rejects(t, rig.StartCluster(t, cluster.Config{}), fmt.Sprintf(rig.RestoreCommand, file, "none"), "the old cluster is still running")
}

func isReplacedBy(first *rig.Rig, empty *cluster.Cluster, file string) {
	rig.KillAll(first.Processes())
	(&rig.Rig{Cluster: empty, T: first.T}).Operate(rig.RestoreCommand, file, "none")
	for _, p := range first.Processes() {
		first.Must(p.Start())
	}
	if said, err := first.Run(rig.Deadline(first.T, rig.Patience), "get", "1", "--timeout", "10s"); err == nil {
		first.T.Fatalf("the replaced cluster gave %s", said)
	}
	first.Prints("status", "was restored in place of this one")
}

func TestAClusterWhoseKeysAreRevokedIsNotTakenForGone(t *testing.T) {
	rig.LongTest(t)
	old := rig.Start(t, rig.Shape{Config: cluster.Config{Secure: true}, Idle: true})
	next, file := &rig.Rig{Cluster: withSameAuthority(t, old), T: t}, old.TakeBackup()
	var revoked string
	for _, member := range old.Members() {
		revoked += rig.ReadFile(t, rig.CertificateIn(rig.CertificatesOf(member)))
	}
	old.Must(os.WriteFile(filepath.Join(next.Credentials().Dir(), trust.RevokedFile), []byte(revoked), 0o600))
	rig.Rejects(t, next.Cluster, fmt.Sprintf(rig.RestoreCommand+" --dry-run", file, "none"), "the old cluster is still running")

	rig.KillAll(old.Processes())
	next.Operate(rig.RestoreCommand, file, "none")
	startsHalted(old)
	old.Tenants = nil
}

func TestARestoreIsCalledOffIfTheOldClusterStartsDuringItsWait(t *testing.T) {
	old := rig.Start(t, rig.Shape{Idle: true})
	next, file := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}, old.TakeBackup()
	rig.KillAll(old.Processes())
	refused := make(chan struct{})
	go func() {
		defer close(refused)
		rig.Rejects(t, next.Cluster, fmt.Sprintf(rig.RestoreCommand, file, "none"), "the old cluster is still running")
	}()
	rig.Eventually(t, "the restore waits", func() bool {
		return slices.ContainsFunc(next.Members(), func(p *cluster.Process) bool { return strings.Contains(p.Log(), "a restore is waiting") })
	})
	old.Restart(old.Processes()...)
	<-refused
	if groups := next.StatusNow().Groups; len(groups) > 0 {
		t.Errorf("the new cluster has %d groups", len(groups))
	}
}

// A paused command is like one whose link is down: it can call nothing off.
func TestARestoreTakesNoEffectWhileItsCommandIsOutOfReach(t *testing.T) {
	rig.LongTest(t)
	old := rig.Start(t, rig.Shape{Idle: true})
	next, file := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}, old.TakeBackup()
	before := old.Get(1)
	rig.KillAll(old.Processes())
	old.Tenants = nil
	words := fmt.Sprintf(rig.RestoreCommand+" --store %s", file, "none", next.StoreFlag())
	command := exec.CommandContext(t.Context(), rig.Binary, strings.Fields(words)...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // A paused process gets SIGHUP if its group is orphaned.
	next.Must(command.Start())
	rig.Eventually(t, "the restore waits", func() bool {
		return slices.ContainsFunc(next.Members(), func(p *cluster.Process) bool { return strings.Contains(p.Log(), "a restore is waiting") })
	})
	next.Must(command.Process.Signal(syscall.SIGSTOP))
	time.Sleep(17 * time.Second)
	if groups := next.StatusNow().Groups; len(groups) > 0 {
		t.Errorf("the new cluster has %d groups", len(groups))
	}
	next.Must(command.Process.Signal(syscall.SIGCONT))
	next.Must(command.Wait())
	next.GetsAbove(before)
}

func TestADrillLeavesTheLiveClusterAndItsBackupAlone(t *testing.T) {
	live := rig.Start(t, rig.Shape{})
	drill, file := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}, live.TakeBackup()
	drill.Prints("restore --drill --advanced-to none "+file, "this is a drill")
	drill.Operate("get 1 --cluster %s", drill.OwnCluster().Hex())
	rig.Rejects(t, drill.Cluster, "backup "+file, "was left as it is")

	rig.KillAll(live.Members()) // A store that starts is sure to hear any witness.
	live.Restart(live.Members()...)
	live.ServesAll()

	live.Lose()
	live.Tenants = nil
	rig.Rejects(t, drill.Cluster, fmt.Sprintf(rig.RestoreCommand, file, "none"), "has groups already")
}

func TestOneKeyCannotHaltAStoreAsItsSuccessor(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Secure: true}})
	own := assert.Must(ids.ParseCluster(rig.Printed[report.Status](r, "status").Store.Cluster))
	tell := func(holder trust.Identity, as string, replaced ids.ClusterID, want codes.Code) {
		for _, member := range r.Store() {
			conn := assert.Must(stream.Connect(member, rig.LoadCredentials(r.Certify(holder)), trust.Store))
			defer conn.Close()
			_, err := tsov1.NewAdminClient(conn).Supersede(rig.Deadline(t, rig.Patience), &tsov1.SupersedeRequest{Replaced: uint64(replaced), Successor: 1, Member: as})
			if status.Code(err) != want {
				t.Errorf("%v, speaking as %s, got %v; want %v", holder, as, err, want)
			}
		}
	}
	thief, other, server := "127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"
	for range 2 {
		tell(trust.Identity{Role: trust.Store, Name: thief}, thief, own, codes.OK)
	}
	tell(trust.Identity{Role: trust.Store, Name: thief}, other, own, codes.PermissionDenied)
	tell(trust.Identity{Role: trust.Server, Name: server}, server, own, codes.PermissionDenied)
	tell(trust.Identity{Role: trust.Store, Name: other}, other, own+2, codes.OK) // As if this cluster had taken over a replaced one's addresses.
	believed := func() bool { return rig.Printed[report.Status](r, "status").Store.ReplacedBy != "" }
	if believed() {
		t.Error("the store has believed one key")
	}
	rig.Eventually(t, "the store believes two keys", func() bool {
		tell(trust.Identity{Role: trust.Store, Name: thief}, thief, own, codes.OK)
		tell(trust.Identity{Role: trust.Store, Name: other}, other, own, codes.OK)
		return believed()
	})
}

func TestARestoredClusterCallsTheOldAddressesUntilToldToForgetThem(t *testing.T) {
	rig.LongTest(t)
	old := rig.Start(t, rig.Shape{Idle: true})
	old.Tenants = nil
	next := old.ReplaceBy(rig.StartCluster(t, cluster.Config{}))
	listener := assert.Must(net.Listen("tcp", old.Store()[0])).(*net.TCPListener)
	defer listener.Close()
	quiet := func() bool {
		old.Must(listener.SetDeadline(time.Now().Add(3 * time.Second)))
		conn, err := listener.Accept()
		if err == nil {
			conn.Close()
		}
		return err != nil
	}
	if quiet() {
		t.Fatal("nobody calls the old member")
	}
	next.Operate("member forget-replaced")
	rig.Eventually(t, "the calls have ended", quiet)
}
