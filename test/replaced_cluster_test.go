package test

import (
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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
	awaitLog(t, next.Members()[0], "has been told to halt")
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
	eventually(t, "the old store has halted", func() bool { return strings.Contains(old.run("status"), "was restored in place of this one") })
	if got, err := old.library.Next(deadline(t, promise), 1); err == nil {
		t.Errorf("the replaced cluster gave %d", got)
	}
	old.tenants = nil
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
	r.servesAll()
	if witnesses := printed[report.Status](r, "status").Store.Witnesses; len(witnesses) > 0 {
		t.Errorf("the store has the witnesses %v", witnesses)
	}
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
