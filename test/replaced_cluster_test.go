package test

import (
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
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
	"github.com/ledgerline/tso/internal/net/stream"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

func (r *rig) takeBackup() (file string) {
	file = filepath.Join(r.t.TempDir(), "tso.backup")
	r.run("backup %s", file)
	return file
}

// replaceBy backs the cluster up, cuts its power, and restores it into an empty one.
func (r *rig) replaceBy(empty *cluster.Cluster) *rig {
	next, file := &rig{Cluster: empty, t: r.t}, r.takeBackup()
	killAll(r.Processes())
	next.run(restoreCommand, file, "none")
	return next
}

// hideMembers puts relays in place of a backup's members, which pass nothing on until heal is called. To a restore of that
// backup, and to the cluster that it makes, the members are cut off.
func hideMembers(t *testing.T, file string) (heal func()) {
	var healed atomic.Bool
	b := assert.Must(backup.Decode([]byte(readFile(t, file))))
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
	return func() { healed.Store(true) }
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
func (r *rig) halts() {
	r.t.Helper()
	eventually(r.t, "the old store has halted", func() bool { return len(printed[report.Status](r, "status").Store.Witnesses) > 0 })
	r.await("the old store has no leader", func(s cluster.Status) bool { return s.Store.Leader == "" })
	if got, err := r.library.Next(deadline(r.t, promise), 1); err == nil {
		r.t.Errorf("the replaced cluster gave %d", got)
	}
	r.tenants = nil
}

// startsHalted gives a cluster its power back, while one of its clients waits for a timestamp.
func (r *rig) startsHalted() {
	r.t.Helper()
	for _, p := range slices.Concat(r.Servers(), r.Members()) {
		r.must(p.Start())
	}
	if got, err := r.library.Next(deadline(r.t, promise), 1); err == nil {
		r.t.Fatalf("the replaced cluster gave %d", got)
	}
	r.prints("status", "was restored in place of this one")
}

func TestAReplacedClusterThatRegainsPowerWaitsForAnOperator(t *testing.T) {
	old := start(t, shape{idle: true})
	next := old.replaceBy(startCluster(t, cluster.Config{}))
	old.startsHalted()
	awaitLog(t, next.Members()[0], "a cluster that this one has replaced is running")
	killAll(old.Processes())
	killAll(next.Members())
	next.restart(next.Members()...)
	old.startsHalted()
	next.get(1)

	killAll(next.Processes())
	witnesses := slices.Collect(maps.Keys(printed[struct {
		Store struct{ Witnesses map[string]string }
	}](old, "status").Store.Witnesses))
	old.run("member overrule %s", strings.Join(witnesses, " "))
	old.servesAll()
}

func TestAReplacedClusterIsHaltedUnderTLSByItsSuccessorsSuccessor(t *testing.T) {
	longTest(t)
	old := start(t, shape{Config: cluster.Config{Secure: true}, idle: true})
	withSameAuthority := func() *cluster.Cluster {
		config := cluster.Config{Secure: true, Binary: binary, Env: environment, Dir: evidenceDir(t)}
		old.must(os.CopyFS(filepath.Join(config.Dir, "certs", trust.AuthorityDir), os.DirFS(filepath.Join(old.certDir(), trust.AuthorityDir))))
		c := assert.Must(cluster.Start(deadline(t, patience), config))
		t.Cleanup(func() { c.Close() })
		return c
	}
	last := old.replaceBy(withSameAuthority()).replaceBy(withSameAuthority())
	old.startsHalted()
	last.get(1)
	old.tenants = nil
}

func TestAReplacedClusterThatWasOnlyPausedHalts(t *testing.T) {
	longTest(t)
	old := start(t, shape{idle: true})
	next, file := &rig{Cluster: startCluster(t, cluster.Config{}), t: t}, old.takeBackup()
	for _, p := range old.Processes() {
		p.Pause()
	}
	next.run(restoreCommand, file, "none")
	for _, p := range old.Processes() {
		p.Resume()
	}
	old.halts()
}

func TestAReplacedClusterThatStartedOutOfReachHaltsOnceItIsReached(t *testing.T) {
	longTest(t)
	old := start(t, shape{idle: true})
	next, file := &rig{Cluster: startCluster(t, cluster.Config{}), t: t}, old.takeBackup()
	heal := hideMembers(t, file)
	killAll(old.Processes())
	next.run(restoreCommand, file, "none")
	old.restart(old.Processes()...)
	old.servesAll()
	heal()
	old.halts()
}

// The operator says that the cluster has stopped, and cannot reach it. The copy's members can, later on.
func TestARehearsalWithoutDrillDoesNotHaltTheLiveCluster(t *testing.T) {
	longTest(t)
	live := start(t, shape{})
	rehearsal, file := &rig{Cluster: startCluster(t, cluster.Config{}), t: t}, live.takeBackup()
	heal, absent := hideMembers(t, file), live.Members()[0]
	absent.Kill()
	rehearsal.run(restoreCommand, file, "none")
	heal()
	live.restart(absent)
	live.statusSays("if that one is only a rehearsal")
	for _, member := range live.Members() {
		live.awaitVoters()
		member.Kill()
		live.restart(member)
	}
	live.servesAll()
	killAll(live.Members())
	live.restart(live.Members()...)
	live.servesAll()

	killAll(rehearsal.Processes())
	live.everyMemberReports("no successor", func(s report.Status) bool { return s.Store.ReplacedBy == "" })
	killAll(live.Members())
	live.restart(live.Members()...)
	live.servesAll()
}

func TestARestoreIsCalledOffIfTheOldClusterStartsDuringItsWait(t *testing.T) {
	old := start(t, shape{idle: true})
	next, file := &rig{Cluster: startCluster(t, cluster.Config{}), t: t}, old.takeBackup()
	killAll(old.Processes())
	refused := make(chan struct{})
	go func() {
		defer close(refused)
		rejects(t, next.Cluster, fmt.Sprintf(restoreCommand, file, "none"), "the old cluster is still running")
	}()
	eventually(t, "the restore waits", func() bool {
		return slices.ContainsFunc(next.Members(), func(p *cluster.Process) bool { return strings.Contains(p.Log(), "a restore is waiting") })
	})
	old.restart(old.Processes()...)
	<-refused
	if groups := next.status().Groups; len(groups) > 0 {
		t.Errorf("the new cluster has %d groups", len(groups))
	}
}

func TestADrillLeavesTheLiveClusterAndItsBackupAlone(t *testing.T) {
	live := start(t, shape{})
	drill, file := &rig{Cluster: startCluster(t, cluster.Config{}), t: t}, live.takeBackup()
	drill.prints("restore --drill --advanced-to none "+file, "this is a drill")
	drill.get(1)
	rejects(t, drill.Cluster, "backup "+file, "was left as it is")

	killAll(live.Members()) // A store that starts is sure to hear any witness.
	live.restart(live.Members()...)
	live.servesAll()

	live.lose()
	live.tenants = nil
	rejects(t, drill.Cluster, fmt.Sprintf(restoreCommand, file, "none"), "has groups already")
}

func TestOneKeyCannotHaltAStoreAsItsSuccessor(t *testing.T) {
	r := start(t, shape{Config: cluster.Config{Secure: true}})
	own := assert.Must(ids.ParseCluster(printed[report.Status](r, "status").Store.Cluster))
	tell := func(holder trust.Identity, as string, replaced ids.ClusterID, want codes.Code) {
		for _, member := range r.Store() {
			conn := assert.Must(stream.Connect(member, load(r.Certify(holder)), trust.Store))
			defer conn.Close()
			_, err := tsov1.NewAdminClient(conn).Supersede(deadline(t, patience), &tsov1.SupersedeRequest{Replaced: uint64(replaced), Successor: 1, Member: as})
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
	believed := func() bool { return printed[report.Status](r, "status").Store.ReplacedBy != "" }
	if believed() {
		t.Error("the store has believed one key")
	}
	eventually(t, "the store believes two keys", func() bool {
		tell(trust.Identity{Role: trust.Store, Name: thief}, thief, own, codes.OK)
		tell(trust.Identity{Role: trust.Store, Name: other}, other, own, codes.OK)
		return believed()
	})
}

func TestARestoredClusterCallsTheOldAddressesUntilToldToForgetThem(t *testing.T) {
	longTest(t)
	old := start(t, shape{idle: true})
	old.tenants = nil
	next := old.replaceBy(startCluster(t, cluster.Config{}))
	listener := assert.Must(net.Listen("tcp", old.Store()[0])).(*net.TCPListener)
	defer listener.Close()
	quiet := func() bool {
		old.must(listener.SetDeadline(time.Now().Add(3 * time.Second)))
		conn, err := listener.Accept()
		if err == nil {
			conn.Close()
		}
		return err != nil
	}
	if quiet() {
		t.Fatal("nobody calls the old member")
	}
	next.run("member forget-replaced")
	eventually(t, "the calls have ended", quiet)
}
