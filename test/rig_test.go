package test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

const (
	// promise is how soon a tenant must be served again.
	promise = 10 * time.Second
	// patience bounds the steps for which nothing is promised, so that none can hang.
	patience = 45 * time.Second

	// A primary that stalls for longer than its lease wakes up deposed.
	longLease = 3 * time.Second
	stall     = 4 * time.Second

	tenantsPerGroup = 20
	logLinesShown   = 25
)

// environment makes a data race fatal at once, and keeps the race detector's
// second of sleep out of every command.
var environment = []string{"GORACE=halt_on_error=1 atexit_sleep_ms=0"}

// shape is the cluster that a test wants.
type shape struct {
	cluster.Config
	groups   int  // 3 by default.
	tenants  int  // tenantsPerGroup a group by default.
	idle     bool // No load: tenants ask only when the test says so.
	ahead    bool // Every group starts an hour ahead, so that no clock ever hides a dropped floor.
	balanced bool // Groups are not pinned, so the balancer may move things too.
	alone    bool // The test takes all the CPU that it can get, so no other test runs beside it.
}

// rig is a cluster under load. When the test ends, the rig judges it: every
// tenant is served, the history is clean, no call waited longer than promised,
// and no process crashed.
type rig struct {
	*cluster.Cluster
	ahead bool // See shape.
	*clients
	t       *testing.T
	tenants []uint64 // Those that exist and must be served.
}

// start makes the test parallel, unless it must run alone, and gives it a rig that has served every tenant.
func start(t *testing.T, s shape) *rig {
	t.Helper()
	if s.alone {
		s.ServerProcs = runtime.GOMAXPROCS(0)
	} else {
		t.Parallel()
	}
	s.groups = cmp.Or(s.groups, 3)
	s.tenants = cmp.Or(s.tenants, s.groups*tenantsPerGroup)
	r := &rig{Cluster: startCluster(t, s.Config), t: t, tenants: upTo(s.tenants), ahead: s.ahead}
	if s.ahead {
		r.must(r.InitAhead(deadline(t, patience), s.groups, s.tenants))
	} else {
		r.run("init --groups %d --tenants %d", s.groups, s.tenants)
	}
	if !s.balanced {
		r.run("group pin %s", join(upTo(s.groups), " "))
	}
	r.clients = startClients(t, r.Cluster, s)
	t.Cleanup(func() {
		defer r.judge()
		if !t.Failed() {
			r.servesAll()
		}
	})
	r.servesAll()
	return r
}

// startCluster returns a ready cluster with no groups, and no load.
func startCluster(t *testing.T, config cluster.Config) *cluster.Cluster {
	t.Helper()
	config.Binary, config.Env = cmp.Or(config.Binary, binary), environment
	config.Dir = evidenceDir(t)
	c, err := cluster.Start(deadline(t, patience), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		c.Close()
		for _, p := range slices.Concat(c.Processes(), c.Outsiders(), c.Agents()) {
			if log := p.Log(); strings.Contains(log, "DATA RACE") || strings.Contains(log, "\ngoroutine ") {
				t.Errorf("%v crashed:\n%s", p, log)
			} else if t.Failed() {
				t.Logf("the log of %v ends:\n%s", p, p.LogTail(logLinesShown))
			}
		}
	})
	return c
}

// evidenceDir is a temporary directory that is kept if the test fails.
func evidenceDir(t testing.TB) string {
	dir, err := os.MkdirTemp("", "tso-evidence-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("logs and data are kept in %s", dir)
		} else {
			os.RemoveAll(dir)
		}
	})
	return dir
}

// deadline is a context that, unlike t.Context, lives on into the cleanups.
func deadline(t *testing.T, limit time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	t.Cleanup(cancel)
	return ctx
}

// servesAll asks for every tenant, and fails unless all are served as promised.
func (r *rig) servesAll() {
	r.t.Helper()
	r.serves(r.tenants...)
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func words(format string, args ...any) []string { return strings.Fields(fmt.Sprintf(format, args...)) }

// run runs an operator command that must succeed, and returns its output.
func (r *rig) run(format string, args ...any) string {
	r.t.Helper()
	out, err := r.Run(deadline(r.t, patience), words(format, args...)...)
	r.must(err)
	return out
}

// begin starts an operator command that must succeed; wait waits for its end.
func (r *rig) begin(format string, args ...any) (wait func()) {
	ctx, result := deadline(r.t, patience), make(chan error, 1)
	go func() {
		_, err := r.Run(ctx, words(format, args...)...)
		result <- err
	}()
	return func() {
		r.t.Helper()
		r.must(<-result)
	}
}

// rejects runs a command that must exit with an error that says mention.
func rejects(t *testing.T, c *cluster.Cluster, command, mention string) {
	t.Helper()
	args := strings.Fields(command)
	_, err := c.Run(deadline(t, patience), args...)
	exit, exited := errors.AsType[*exec.ExitError](err)
	if !exited || exit.ExitCode() != 1 {
		t.Errorf("tso %s: got %v; want exit status 1", command, err)
		return
	}
	if _, said, _ := strings.Cut(err.Error(), exit.Error()); !strings.Contains(said, mention) {
		t.Errorf("tso %s said%s\nwant a mention of %q", command, said, mention)
	}
}

func (r *rig) status() cluster.Status {
	r.t.Helper()
	return r.await("the store answers", func(cluster.Status) bool { return true })
}

// await returns the first status that satisfies a condition, which `what` describes.
func (r *rig) await(what string, so func(cluster.Status) bool) cluster.Status {
	r.t.Helper()
	status, err := r.WaitStatus(deadline(r.t, patience), func(s cluster.Status) error {
		if !so(s) {
			return errors.New("not so")
		}
		return nil
	})
	if err != nil {
		r.t.Fatalf("waiting until %s: %v\nthe last status: %+v", what, err, status)
	}
	return status
}

// awaitLog waits until a process has logged mention.
func awaitLog(t *testing.T, p *cluster.Process, mention string) {
	t.Helper()
	eventually(t, fmt.Sprintf("%v logs %q", p, mention), func() bool { return strings.Contains(p.Log(), mention) })
}

func eventually(t *testing.T, what string, so func() bool) {
	t.Helper()
	for ctx := deadline(t, patience); !so(); time.Sleep(20 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatalf("after %v, still waiting until %s", patience, what)
		}
	}
}

func (r *rig) primary(group uint64) *cluster.Process {
	r.t.Helper()
	status := r.await("the group has a primary", func(s cluster.Status) bool { return s.Group(group).Primary != "" })
	return r.Process(status.Group(group).Primary)
}

func (r *rig) leader() *cluster.Process {
	r.t.Helper()
	status := r.await("the store has a leader", func(s cluster.Status) bool { return s.Store.Leader != "" })
	return r.Process(status.Store.Leader)
}

// restart starts dead processes again, and waits until the whole cluster is ready.
func (r *rig) restart(processes ...*cluster.Process) {
	r.t.Helper()
	for _, p := range processes {
		r.must(p.Start())
	}
	r.must(r.WaitReady(deadline(r.t, patience)))
}

// upTo returns the IDs 1..n.
func upTo(n int) []uint64 {
	ids := make([]uint64, n)
	for i := range ids {
		ids[i] = uint64(i + 1)
	}
	return ids
}

func join(ids []uint64, separator string) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(ids), "[]"), " ", separator)
}

// majorityOf returns the least number of a store's members that is a majority.
func majorityOf(members []*cluster.Process) int { return len(members)/2 + 1 }

// stores holds a store of each size, and a strict one.
var stores = map[string]cluster.Config{
	"four":        {Members: 4},
	"six":         {Members: 6},
	"four strict": {Members: 4, Strict: true},
}

// withStores runs a subtest with each of the named stores. All but the first are long tests.
func withStores(t *testing.T, test func(*testing.T, cluster.Config), names ...string) {
	t.Parallel()
	for i, name := range names {
		t.Run(name, func(t *testing.T) {
			if i > 0 {
				longTest(t)
			}
			config, ok := stores[name]
			if !ok {
				t.Fatal("there is no such store")
			}
			test(t, config)
		})
	}
}

func without(all []*cluster.Process, one *cluster.Process) []*cluster.Process {
	return slices.DeleteFunc(all, func(p *cluster.Process) bool { return p == one })
}
