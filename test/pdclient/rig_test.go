// Package pdclient drives real processes with TiKV's unmodified PD client, wrapped as docs/api.md says. That client
// panics if its own timestamps go back; the history holds all clients to one order.
package pdclient

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/log"
	pd "github.com/tikv/pd/client"
	"go.uber.org/zap/zapcore"

	"github.com/ledgerline/tso/clients/safepd"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/built"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
)

const (
	promise  = 10 * time.Second
	patience = 45 * time.Second

	groups           = 3
	tenants          = 6
	clientsPerTenant = 2
	callersPerClient = 3 // So that the client has something to batch.
	callPause        = 5 * time.Millisecond

	logLinesShown = 25
)

var (
	binary string
	origin = time.Now()
)

func TestMain(m *testing.M) {
	log.SetLevel(zapcore.PanicLevel)
	dir, err := os.MkdirTemp("", "tso-test-")
	if err == nil {
		defer os.RemoveAll(dir)
		binary, err = built.TSO(dir, false)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	m.Run()
}

// rig is a cluster under load from TiKV's client. The history is judged when the test ends.
type rig struct {
	*cluster.Cluster
	t        *testing.T
	failures atomic.Int64
	clients  []pd.Client   // Those under load.
	agent    []string      // If set, clients are given this in place of the store's addresses.
	stagger  time.Duration // The pause between the starts of two clients.

	mu     sync.Mutex
	calls  []history.Call
	served [tenants * clientsPerTenant]time.Duration // When each client's latest answered call was sent.
}

// startIdle returns a rig with no load.
func startIdle(t *testing.T, config cluster.Config) *rig {
	r := startEmpty(t, config)
	r.must(r.InitAhead(r.within(patience), groups, tenants))
	r.run("group pin 1 2 3")
	return r
}

// startEmpty returns a rig with no groups.
func startEmpty(t *testing.T, config cluster.Config) *rig {
	r := &rig{t: t}
	var err error
	config.Binary = binary
	r.Cluster, err = cluster.Start(r.within(patience), config)
	r.must(err)
	t.Cleanup(func() {
		if t.Failed() {
			for _, p := range r.Processes() {
				t.Logf("the log of %v ends:\n%s", p, p.LogTail(logLinesShown))
			}
		}
		r.Close()
	})
	return r
}

func start(t *testing.T) *rig { return startLoaded(t, cluster.Config{}) }

func startLoaded(t *testing.T, config cluster.Config) *rig {
	r := startIdle(t, config)
	r.load()
	return r
}

func (r *rig) load() {
	t := r.t
	var load sync.WaitGroup
	ctx, stop := context.WithCancel(context.Background())
	for id := range uint32(len(r.served)) {
		tenant := id%tenants + 1
		client := r.dial(tenant)
		r.clients = append(r.clients, client)
		time.Sleep(r.stagger)
		for range callersPerClient {
			load.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(callPause) {
					if r.ask(ctx, client, id, tenant) != nil && ctx.Err() == nil {
						r.failures.Add(1)
					}
				}
			})
		}
	}
	t.Cleanup(func() {
		stop()
		load.Wait()
		if violation := history.Check(r.calls); violation != nil {
			t.Error(violation)
		}
		if err := r.CheckAgents(); err != nil {
			t.Error(err)
		}
	})
	r.step("the start", func() {})
}

func (r *rig) dial(tenant uint32) pd.Client {
	r.t.Helper()
	addresses := r.agent
	if addresses == nil {
		addresses = r.Store()
	}
	var security pd.SecurityOption
	if r.agent == nil && r.Credentials() != nil {
		security = securityIn(r.Credentials().Dir())
	}
	client := r.wrap(pd.NewClientWithKeyspace(r.within(time.Hour), tenant, addresses, security, safepd.Announce()))
	r.t.Cleanup(client.Close)
	return client
}

// wrap takes a constructor's results, and returns the client as docs/api.md says to use it. A bare one fails a test by chance:
// it loses a call when it changes servers, and races with itself when a call's context ends.
func (r *rig) wrap(bare pd.Client, err error) pd.Client {
	r.t.Helper()
	r.must(err)
	return safepd.Wrap(r.within(time.Hour), bare)
}

func (r *rig) ask(ctx context.Context, client pd.Client, id, tenant uint32) error {
	sent := time.Since(origin)
	physical, logical, err := client.GetTS(ctx)
	if err != nil {
		return err
	}
	if logical < 0 || logical >= int64(stamp.Millisecond) {
		r.t.Errorf("the counter %d lies outside its millisecond", logical)
	}
	call := history.Call{
		Client: id, Tenant: uint64(tenant), First: uint64(physical<<stamp.CounterBits + logical), Count: 1,
		Due: sent, Sent: sent, Received: time.Since(origin),
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.calls, r.served[id] = append(r.calls, call), max(r.served[id], sent)
	return nil
}

// step does something to the cluster, and then demands that every client is served as promised.
func (r *rig) step(what string, do func()) {
	r.t.Helper()
	failures := r.failures.Load()
	do()
	done := time.Since(origin)
	for r.leastRecentlyServed() < done {
		if time.Since(origin)-done > promise {
			r.t.Fatalf("%v after %s, a client has still not been served", promise, what)
		}
		time.Sleep(callPause)
	}
	r.t.Logf("after %s: all served in %v; %d calls failed", what,
		(time.Since(origin) - done).Round(time.Millisecond), r.failures.Load()-failures)
}

func (r *rig) leastRecentlyServed() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Min(r.served[:])
}

// pushAhead puts a tenant and its group ahead of real time, so that no wall clock can hide a lost floor or offset.
func (r *rig) pushAhead(tenant int) {
	r.t.Helper()
	r.step("an advance", func() {
		_, err := r.PushAhead(r.within(patience), uint64(tenant))
		r.must(err)
	})
}

func (r *rig) primary(tenant uint64) *cluster.Process {
	r.t.Helper()
	status, err := r.WaitStatus(r.within(patience), func(s cluster.Status) error {
		if s.GroupOf(tenant).Primary == "" {
			return fmt.Errorf("tenant %d has no primary", tenant)
		}
		return nil
	})
	r.must(err)
	return r.Process(status.GroupOf(tenant).Primary)
}

// clientsMember returns the store member that the first client uses. Clients that start alike choose the same one.
func (r *rig) clientsMember() *cluster.Process {
	_, address, _ := strings.Cut(r.clients[0].GetLeaderURL(), "://")
	return r.Process(address)
}

func (r *rig) restart(processes ...*cluster.Process) {
	r.t.Helper()
	for _, p := range processes {
		r.must(p.Start())
	}
	r.must(r.WaitReady(r.within(patience)))
}

func (r *rig) run(format string, args ...any) string {
	r.t.Helper()
	out, err := r.Run(r.within(patience), strings.Fields(fmt.Sprintf(format, args...))...)
	r.must(err)
	return out
}

func (r *rig) within(limit time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	r.t.Cleanup(cancel)
	return ctx
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}
