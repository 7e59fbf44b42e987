package rig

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
	// Promise is how soon a tenant must be served again.
	Promise = 10 * time.Second
	// Patience bounds the steps for which nothing is promised, so that none can hang.
	Patience = 45 * time.Second

	// A primary that stalls for longer than its lease wakes up deposed.
	LongLease = 3 * time.Second
	Stall     = 4 * time.Second

	TenantsPerGroup = 20
	logLinesShown   = 25
)

// Environment makes a data race fatal at once, and keeps the race detector's
// second of sleep out of every command.
var Environment = []string{"GORACE=halt_on_error=1 atexit_sleep_ms=0"}

// Shape is the cluster that a test wants.
type Shape struct {
	cluster.Config
	Groups   int  // 3 by default.
	Tenants  int  // tenantsPerGroup a group by default.
	Idle     bool // No load: tenants ask only when the test says so.
	Ahead    bool // Every group starts an hour ahead, so that no clock ever hides a dropped floor.
	Balanced bool // Groups are not pinned, so the balancer may move things too.
	Alone    bool // The test takes all the CPU that it can get, so no other test runs beside it.
}

// Rig is a cluster under load. When the test ends, the rig judges it: every
// tenant is served, the history is clean, no call waited longer than promised,
// and no process crashed.
type Rig struct {
	*cluster.Cluster
	ahead bool // See shape.
	*Clients
	T       *testing.T
	Tenants []uint64 // Those that exist and must be served.
}

// Start makes the test parallel, unless it must run alone, and gives it a rig that has served every tenant.
func Start(t *testing.T, s Shape) *Rig {
	t.Helper()
	if s.Alone {
		s.ServerProcs = runtime.GOMAXPROCS(0)
	} else {
		t.Parallel()
	}
	s.Groups = cmp.Or(s.Groups, 3)
	s.Tenants = cmp.Or(s.Tenants, s.Groups*TenantsPerGroup)
	r := &Rig{Cluster: StartCluster(t, s.Config), T: t, Tenants: UpTo(s.Tenants), ahead: s.Ahead}
	if s.Ahead {
		r.Must(r.InitAhead(Deadline(t, Patience), s.Groups, s.Tenants))
	} else {
		r.Operate("init --groups %d --tenants %d", s.Groups, s.Tenants)
	}
	if !s.Balanced {
		r.Operate("group pin %s", Join(UpTo(s.Groups), " "))
	}
	r.Clients = StartClients(t, r.Cluster, s)
	t.Cleanup(func() {
		defer r.judge()
		if !t.Failed() {
			r.ServesAll()
		}
	})
	r.ServesAll()
	return r
}

// StartCluster returns a ready cluster with no groups, and no load.
func StartCluster(t *testing.T, config cluster.Config) *cluster.Cluster {
	t.Helper()
	config.Binary, config.Env = cmp.Or(config.Binary, Binary), Environment
	config.Dir = EvidenceDir(t)
	c, err := cluster.Start(Deadline(t, Patience), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		c.Close()
		if err := c.CheckAgents(); err != nil {
			t.Error(err)
		}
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

// EvidenceDir is a temporary directory that is kept if the test fails.
func EvidenceDir(t testing.TB) string {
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

// Deadline is a context that, unlike t.Context, lives on into the cleanups.
func Deadline(t *testing.T, limit time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	t.Cleanup(cancel)
	return ctx
}

// ServesAll asks for every tenant, and fails unless all are served as promised.
func (r *Rig) ServesAll() {
	r.T.Helper()
	r.Serves(r.Tenants...)
}

func (r *Rig) Must(err error) {
	r.T.Helper()
	if err != nil {
		r.T.Fatal(err)
	}
}

func Words(format string, args ...any) []string { return strings.Fields(fmt.Sprintf(format, args...)) }

// Operate runs an operator command that must succeed, and returns its output.
func (r *Rig) Operate(format string, args ...any) string {
	r.T.Helper()
	out, err := r.Run(Deadline(r.T, Patience), Words(format, args...)...)
	r.Must(err)
	return out
}

// Begin starts an operator command that must succeed; wait waits for its end.
func (r *Rig) Begin(format string, args ...any) (wait func()) {
	ctx, result := Deadline(r.T, Patience), make(chan error, 1)
	go func() {
		_, err := r.Run(ctx, Words(format, args...)...)
		result <- err
	}()
	return func() {
		r.T.Helper()
		r.Must(<-result)
	}
}

// Rejects runs a command that must exit with an error that says mention.
func Rejects(t *testing.T, c *cluster.Cluster, command, mention string) {
	t.Helper()
	args := strings.Fields(command)
	_, err := c.Run(Deadline(t, Patience), args...)
	exit, exited := errors.AsType[*exec.ExitError](err)
	if !exited || exit.ExitCode() != 1 {
		t.Errorf("tso %s: got %v; want exit status 1", command, err)
		return
	}
	if _, said, _ := strings.Cut(err.Error(), exit.Error()); !strings.Contains(said, mention) {
		t.Errorf("tso %s said%s\nwant a mention of %q", command, said, mention)
	}
}

func (r *Rig) StatusNow() cluster.Status {
	r.T.Helper()
	return r.Await("the store answers", func(cluster.Status) bool { return true })
}

// Await returns the first status that satisfies a condition, which `what` describes.
func (r *Rig) Await(what string, so func(cluster.Status) bool) cluster.Status {
	r.T.Helper()
	status, err := r.WaitStatus(Deadline(r.T, Patience), func(s cluster.Status) error {
		if !so(s) {
			return errors.New("not so")
		}
		return nil
	})
	if err != nil {
		r.T.Fatalf("waiting until %s: %v\nthe last status: %+v", what, err, status)
	}
	return status
}

// AwaitLog waits until a process has logged mention.
func AwaitLog(t *testing.T, p *cluster.Process, mention string) {
	t.Helper()
	Eventually(t, fmt.Sprintf("%v logs %q", p, mention), func() bool { return strings.Contains(p.Log(), mention) })
}

func Eventually(t *testing.T, what string, so func() bool) {
	t.Helper()
	for ctx := Deadline(t, Patience); !so(); time.Sleep(20 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatalf("after %v, still waiting until %s", Patience, what)
		}
	}
}

func (r *Rig) Primary(group uint64) *cluster.Process {
	r.T.Helper()
	status := r.Await("the group has a primary", func(s cluster.Status) bool { return s.Group(group).Primary != "" })
	return r.Process(status.Group(group).Primary)
}

func (r *Rig) Leader() *cluster.Process {
	r.T.Helper()
	status := r.Await("the store has a leader", func(s cluster.Status) bool { return s.Store.Leader != "" })
	return r.Process(status.Store.Leader)
}

// Restart starts dead processes again, and waits until the whole cluster is ready.
func (r *Rig) Restart(processes ...*cluster.Process) {
	r.T.Helper()
	for _, p := range processes {
		r.Must(p.Start())
	}
	r.Must(r.WaitReady(Deadline(r.T, Patience)))
}

// UpTo returns the IDs 1..n.
func UpTo(n int) []uint64 {
	ids := make([]uint64, n)
	for i := range ids {
		ids[i] = uint64(i + 1)
	}
	return ids
}

func Join(ids []uint64, separator string) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(ids), "[]"), " ", separator)
}

// MajorityOf returns the least number of a store's members that is a majority.
func MajorityOf(members []*cluster.Process) int { return len(members)/2 + 1 }

// Stores holds a store of each size, and a strict one.
var Stores = map[string]cluster.Config{
	"four":        {Members: 4},
	"six":         {Members: 6},
	"four strict": {Members: 4, Strict: true},
}

// WithStores runs a subtest with each of the named stores. All but the first are long tests.
func WithStores(t *testing.T, test func(*testing.T, cluster.Config), names ...string) {
	t.Parallel()
	for i, name := range names {
		t.Run(name, func(t *testing.T) {
			if i > 0 {
				LongTest(t)
			}
			config, ok := Stores[name]
			if !ok {
				t.Fatal("there is no such store")
			}
			test(t, config)
		})
	}
}

func Without(all []*cluster.Process, one *cluster.Process) []*cluster.Process {
	return slices.DeleteFunc(all, func(p *cluster.Process) bool { return p == one })
}
