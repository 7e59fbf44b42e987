package groups

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/cluster"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/test/rig"
)

// A bystander is a tenant that a command does not name.

// One delete of 100,000 tenants once stalled every bystander for 49 s. A cluster
// of this size needs the whole machine, and is too slow under the race detector.
func TestBulkDeleteLeavesOtherTenantsServed(t *testing.T) {
	rig.LongTest(t)
	const tenants = 400_000
	plain := rig.WithoutRaceDetector(t)
	r := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{Binary: plain}), T: t}
	r.Operate("init --groups %d --tenants %d", catalog.MaxGroups, tenants)
	change := func(request *tsov1.ChangeRequest) error {
		_, err := admin.Client{Members: r.Store()}.Change(rig.Deadline(t, rig.Patience), request)
		return err
	}
	many := idsFrom(tenants+1, catalog.MaxCommandTenants)
	wait := longestWait(t, r.Cluster, idsFrom(tenants-2, 3), func() {
		if err := change(deleteTenants(rig.UpTo(catalog.MaxCommandTenants))); err == nil || !strings.Contains(err.Error(), "send it in parts") {
			t.Errorf("a delete from every group ended with %v; want it refused", err)
		}
		r.Must(change(createTenants(many, 0))) // They go to as many groups as one command may change.
		r.Must(change(deleteTenants(many)))
	})
	t.Logf("a bystander waited %v", wait)
	if wait > rig.Promise {
		t.Error("that is longer than promised")
	}
	r.Get(1)
	rig.Rejects(t, r.Cluster, fmt.Sprint("get ", many[0]), "tenant")
}

// BenchmarkBystander prints the longest wait of a bystander during each of the largest commands. Run it with -benchtime 1x.
func BenchmarkBystander(b *testing.B) {
	for _, size := range [][2]int{{2000, 40_000}, {catalog.MaxGroups, 400_000}, {catalog.MaxGroups, catalog.MaxTenants - catalog.MaxCommandTenants}} {
		b.Run(fmt.Sprintf("groups=%d,tenants=%d", size[0], size[1]), func(b *testing.B) {
			for b.Loop() {
				l := startLarge(b, size[0])
				l.timeOutage("init", func() error { return l.Init(l.ctx, size[0], size[1]) })
				l.measureCommands(size[0], size[1])
				l.measureRecovery(size[0])
			}
		})
	}
}

// large is a cluster that is being measured. Its bystanders are in its last three groups, which no command names.
type large struct {
	*cluster.Cluster
	b          *testing.B
	ctx        context.Context
	operator   admin.Client
	bystanders []uint64
}

func startLarge(b *testing.B, groups int) *large {
	ctx, cancel := context.WithTimeout(b.Context(), 5*time.Minute)
	b.Cleanup(cancel)
	c, err := cluster.Start(ctx, cluster.Config{Binary: rig.Binary, Dir: rig.EvidenceDir(b)})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { c.Close() })
	return &large{Cluster: c, b: b, ctx: ctx, operator: admin.Client{Members: c.Store()}, bystanders: idsFrom(groups-2, 3)}
}

func (l *large) measureCommands(groups, tenants int) {
	type request = tsov1.ChangeRequest
	many, most := idsFrom(tenants+1, catalog.MaxCommandTenants), idsFrom(3, min(catalog.MaxCommandGroups, groups/2))
	dryRun, server := deleteTenants(many), l.Servers()[0].Address
	dryRun.DryRun = true

	l.measure("nothing, for 15 s", func() error { time.Sleep(15 * time.Second); return nil })
	l.change("create", createTenants(many, 0))
	l.change("dry run", dryRun)
	l.measure("status", func() error { _, err := l.operator.Status(l.ctx); return err })
	l.measure("backup", func() error { _, err := l.operator.Backup(l.ctx); return err })
	l.change("delete", deleteTenants(many))
	l.change("create --above", createTenants(many, 1<<62))
	l.change("move", &request{Operation: &tsov1.ChangeRequest_MoveTenants{MoveTenants: &tsov1.MoveTenants{Tenants: many, To: 1}}})
	l.change("pin", &request{Operation: &tsov1.ChangeRequest_PinGroups{PinGroups: &tsov1.PinGroups{Groups: most}}})
	l.change("handover", &request{Operation: &tsov1.ChangeRequest_HandOverGroups{HandOverGroups: &tsov1.HandOverGroups{Groups: most, To: server}}})
	l.change("merge", &request{Operation: &tsov1.ChangeRequest_MergeGroups{MergeGroups: &tsov1.MergeGroups{Sources: most, Into: 2}}})
	l.change("split", &request{Operation: &tsov1.ChangeRequest_SplitGroup{SplitGroup: &tsov1.SplitGroup{Group: 1, Tenants: many}}})
	l.change("drain", &request{Operation: &tsov1.ChangeRequest_DrainServer{DrainServer: &tsov1.DrainServer{Address: server}}})
}

// measureRecovery begins with the first server drained, so no bystander depends on it.
func (l *large) measureRecovery(groups int) {
	l.measure("a server restarts", func() error { return l.restart(l.Servers()[0]) })
	l.measure("a member restarts", func() error { return l.restart(l.Members()[0]) })
	l.timeOutage("the store restarts", func() error { return l.restart(l.Members()...) })
	file, err := l.operator.Backup(l.ctx)
	l.must(err)
	rig.KillAll(l.Processes())
	next := startLarge(l.b, groups)
	next.timeOutage("restore", func() error { return next.operator.Restore(next.ctx, file, 0, false) })
	next.measure("a repeated restore", func() error { return next.operator.Restore(next.ctx, file, 0, false) })
	rig.KillAll(next.Processes())
}

func (l *large) restart(processes ...*cluster.Process) error {
	rig.KillAll(processes)
	for _, p := range processes {
		l.must(p.Start())
	}
	for _, p := range processes {
		l.must(p.WaitReady(l.ctx))
	}
	return nil
}

func (l *large) change(name string, request *tsov1.ChangeRequest) {
	l.measure(name, func() error { _, err := l.operator.Change(l.ctx, request); return err })
}

// measure goes on for a second after act, while the servers take up the change.
func (l *large) measure(name string, act func() error) {
	var took time.Duration
	wait := longestWait(l.b, l.Cluster, l.bystanders, func() {
		began := time.Now()
		l.must(act())
		took = time.Since(began)
		time.Sleep(time.Second)
	})
	fmt.Printf("%-20s took %6d ms; a bystander waited %5d ms; %d failovers so far\n", name, took.Milliseconds(), wait.Milliseconds(), l.failovers())
}

// timeOutage is for an act that every tenant waits for.
func (l *large) timeOutage(name string, act func() error) {
	began := time.Now()
	l.must(act())
	longestWait(l.b, l.Cluster, l.bystanders, func() {})
	fmt.Printf("%-20s tenants were served after %d ms\n", name, time.Since(began).Milliseconds())
}

func (l *large) failovers() (count int) {
	for _, member := range l.Members() {
		count += strings.Count(member.Log(), "failover done")
	}
	return count
}

func (l *large) must(err error) {
	l.b.Helper()
	if err != nil {
		l.b.Fatal(err)
	}
}

// longestWait has each tenant served once, and then asks for it every few milliseconds until act returns.
func longestWait(t testing.TB, c *cluster.Cluster, tenants []uint64, act func()) (longest time.Duration) {
	client, err := tso.Dial(t.Context(), c.Store())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	ask := func(tenant uint64) time.Duration {
		ctx, cancel := context.WithTimeout(t.Context(), rig.Patience)
		defer cancel()
		began := time.Now()
		if _, err := client.Next(ctx, tso.TenantID(tenant)); err != nil {
			t.Errorf("tenant %d: %v", tenant, err)
		}
		return time.Since(began)
	}
	acting, stop := context.WithCancel(t.Context())
	var askers sync.WaitGroup
	var mu sync.Mutex
	for _, tenant := range tenants {
		ask(tenant)
		askers.Go(func() {
			for ; acting.Err() == nil; time.Sleep(5 * time.Millisecond) {
				wait := ask(tenant)
				mu.Lock()
				longest = max(longest, wait)
				mu.Unlock()
			}
		})
	}
	defer askers.Wait()
	defer stop()
	act()
	return
}

func createTenants(tenants []uint64, above uint64) *tsov1.ChangeRequest {
	return &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_CreateTenants{CreateTenants: &tsov1.CreateTenants{Tenants: tenants, Above: above, Force: true}}}
}

func deleteTenants(tenants []uint64) *tsov1.ChangeRequest {
	return &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_DeleteTenants{DeleteTenants: &tsov1.DeleteTenants{Tenants: tenants}}}
}

func idsFrom(first, count int) []uint64 {
	ids := rig.UpTo(count)
	for i := range ids {
		ids[i] += uint64(first - 1)
	}
	return ids
}
