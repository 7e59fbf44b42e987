package test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/lacking"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// A plain client asks one server once, and has no routes and no retries. These tests give each one an ID in the
// history from plainClient up.
const plainClient = 200

// plainCall asks for one timestamp.
type plainCall func(ctx context.Context, tenant uint64) (uint64, error)

func plainHTTP(address string) plainCall {
	return func(ctx context.Context, tenant uint64) (uint64, error) {
		a := postOnce(ctx, timestampsURL(address, tenant))
		if a.status != http.StatusOK {
			return 0, fmt.Errorf("HTTP %d from %s: %s", a.status, address, a.Error)
		}
		return a.First, nil
	}
}

func (r *rig) plainGRPC(p *cluster.Process) plainCall {
	client := tsov1.NewOracleClient(r.dialGRPC(p))
	return func(ctx context.Context, tenant uint64) (uint64, error) {
		reply, err := client.Reserve(ctx, &tsov1.ReserveRequest{Tenant: tenant, Count: 1})
		return reply.GetFirst(), err
	}
}

// callOnce makes a call that must succeed within the promise, puts it in the history, and returns how long it took.
func (r *rig) callOnce(client int, call plainCall, tenant uint64) time.Duration {
	ctx, cancel := context.WithTimeout(context.Background(), promise)
	defer cancel()
	sent := bench.Now()
	first, err := call(ctx, tenant)
	if err != nil {
		r.t.Errorf("plain client %d, tenant %d: %v", client, tenant, err)
	} else {
		r.record(history.Call{Client: uint32(plainClient + client), Tenant: tenant, Sent: sent, First: first, Count: 1})
	}
	return bench.Now() - sent
}

// keepCalling has each client ask for random tenants, one after another, until stop is called. Every call must succeed.
func (r *rig) keepCalling(clients ...plainCall) (stop func()) {
	var calling sync.WaitGroup
	ctx, cancel := context.WithCancel(context.Background())
	waits := make([][]time.Duration, len(clients))
	for i, call := range clients {
		calling.Go(func() {
			for ; ctx.Err() == nil && !r.t.Failed(); time.Sleep(time.Millisecond) {
				waits[i] = append(waits[i], r.callOnce(i, call, r.tenants[rand.IntN(len(r.tenants))]))
			}
		})
	}
	stop = sync.OnceFunc(func() {
		cancel()
		calling.Wait()
		if all := slices.Sorted(slices.Values(slices.Concat(waits...))); len(all) > 0 {
			r.t.Logf("%d plain calls: median %v, p99 %v, longest %v", len(all), all[len(all)/2], all[len(all)*99/100], all[len(all)-1])
		}
	})
	r.t.Cleanup(stop)
	return stop
}

func TestEveryServerAnswersPlainCallsForEveryTenant(t *testing.T) {
	r := start(t, shape{idle: true})
	for _, server := range r.Servers() {
		for i, call := range []plainCall{plainHTTP(server.Address), r.plainGRPC(server)} {
			for _, tenant := range r.tenants {
				r.callOnce(i, call, tenant)
			}
		}
		const unknown = 7777
		if a := postOnce(deadline(t, promise), timestampsURL(server.Address, unknown)); a.status != http.StatusNotFound {
			t.Errorf("for an unknown tenant, %v answered %+v over HTTP", server, a)
		}
		if _, err := r.plainGRPC(server)(deadline(t, promise), unknown); status.Code(err) != codes.NotFound {
			t.Errorf("for an unknown tenant, %v answered %v over gRPC", server, err)
		}
	}
}

func TestPlainCallIsKeptThroughAFailover(t *testing.T) {
	r := start(t, shape{ahead: true, Config: cluster.Config{Lease: longLease, Servers: 4}})
	primary := r.primary(1)
	others := without(r.Servers(), primary) // The group's two standbys, and a server outside the group.
	primary.Kill()

	var calling sync.WaitGroup
	for i, server := range others {
		overGRPC := r.plainGRPC(server)
		calling.Go(func() { r.callOnce(2*i, plainHTTP(server.Address), 1) })
		calling.Go(func() { r.callOnce(2*i+1, overGRPC, 1) })
	}
	calling.Wait()
}

func TestPlainCallsAreServedThoughThePrimaryIsHiddenFromThem(t *testing.T) {
	r := start(t, shape{Config: cluster.Config{Lease: longLease, Network: true}, groups: 1, idle: true})
	primary := r.primary(1)
	var clients []plainCall
	for _, server := range without(r.Servers(), primary) {
		clients = append(clients, plainHTTP(server.Address), r.plainGRPC(server))
	}
	defer r.Network().Cut([]string{cluster.Clients}, []string{primary.Address})()

	stop := r.keepCalling(clients...)
	time.Sleep(500 * time.Millisecond)
	stop()
}

// The clients start every attempt at the store, and go on until every server has had its turn to be left out.
func TestHTTPClientThatFollowsOnlyLocationGetsRoundAHiddenPrimary(t *testing.T) {
	longTest(t)
	r := start(t, shape{Config: cluster.Config{Lease: longLease, Network: true}, groups: 1, idle: true})
	following := func(ctx context.Context, tenant uint64) (uint64, error) {
		a := post(ctx, fmt.Sprint(tenant), "", r.Store()...)
		if a.status != http.StatusOK {
			return 0, fmt.Errorf("the last answer was %+v", a)
		}
		return a.First, nil
	}
	defer r.Network().Cut([]string{cluster.Clients}, []string{r.primary(1).Address})()

	stop := r.keepCalling(slices.Repeat([]plainCall{following}, 8)...)
	time.Sleep(promise)
	stop()
}

// Every call must succeed, although the plain clients repeat none.
func TestGeneratedClientBehindHAProxyNeedsNoLogic(t *testing.T) {
	longTest(t)
	haproxy, err := exec.LookPath("haproxy")
	if err != nil {
		lacking.Skip(t, "haproxy is not installed, so examples/haproxy goes untested")
	}
	python, stubs := generatePythonStubs(t)
	r := start(t, shape{ahead: true, Config: cluster.Config{Lease: longLease}})
	balancer := r.startHAProxy(haproxy)
	var clients []plainCall
	for range 4 {
		clients = append(clients, plainHTTP(balancer), r.plainGRPC(&cluster.Process{Address: balancer}), r.startGeneratedClient(python, stubs, balancer))
	}
	stop := r.keepCalling(clients...)
	settle := func() {
		r.servesAll()
		time.Sleep(time.Second) // So that the plain clients are asking, and HAProxy has checked every server.
	}

	settle()
	for _, group := range []uint64{1, 2} {
		r.pushAhead(group)
		dead := r.primary(group)
		dead.Kill()
		settle()
		r.restart(dead)
		settle()
	}
	r.run("tenant move 1 --to 2")
	stalled := r.primary(2)
	stalled.Pause()
	settle()
	stop()
	stalled.Resume()
}

func TestStreamThroughHAProxyIsAnsweredAndOutlastsAPause(t *testing.T) {
	longTest(t)
	haproxy, err := exec.LookPath("haproxy")
	if err != nil {
		lacking.Skip(t, "haproxy is not installed, so examples/haproxy goes untested")
	}
	r := start(t, shape{Config: cluster.Config{Lease: longLease}, idle: true})
	stream := r.openStream(&cluster.Process{Address: r.startHAProxy(haproxy)})
	for _, pause := range []time.Duration{0, 6 * time.Second} { // HAProxy gives a single call 5 s.
		time.Sleep(pause)
		r.must(stream.Send(&tsov1.ReserveStreamRequest{Tenant: 1, Count: 1}))
		reply, err := stream.Recv()
		r.must(err)
		if reply.Verdict != tsov1.Verdict_VERDICT_ISSUED {
			t.Errorf("after %v, the stream answered %v", pause, reply)
		}
	}
}

// HAProxy still reaches the server, and takes its refusal of a gRPC call for an answer.
func TestGeneratedClientBehindHAProxyOutlivesAServerThatIsCutOff(t *testing.T) {
	longTest(t)
	haproxy, err := exec.LookPath("haproxy")
	if err != nil {
		lacking.Skip(t, "haproxy is not installed, so examples/haproxy goes untested")
	}
	python, stubs := generatePythonStubs(t)
	r := start(t, shape{Config: cluster.Config{Network: true}, idle: true})
	call := r.startGeneratedClient(python, stubs, r.startHAProxy(haproxy))
	r.callOnce(0, call, 1)
	primary := r.primary(1).Address
	defer r.Network().Cut([]string{primary}, r.Network().Others(primary, cluster.Clients))()
	for range 2 * len(r.Servers()) {
		r.callOnce(0, call, 1)
	}
}

// generatePythonStubs returns a Python that has gRPC, and a directory with stubs made from oracle.proto.
func generatePythonStubs(t *testing.T) (python, dir string) {
	t.Helper()
	pythons := []string{"python3", "/usr/bin/python3"} // Only the second sees Debian's packages.
	i := slices.IndexFunc(pythons, func(python string) bool { return exec.Command(python, "-c", "import grpc, grpc_tools").Run() == nil })
	if i < 0 {
		lacking.Skip(t, "Python's grpcio and grpcio-tools are not installed, so examples/haproxy goes untested")
	}
	python, dir = pythons[i], t.TempDir()
	protoc := exec.Command(python, "-m", "grpc_tools.protoc", "-I../proto", "--python_out="+dir, "--grpc_python_out="+dir,
		"ledgerline/tso/v1/oracle.proto")
	if out, err := protoc.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return python, dir
}

// startHAProxy runs the example's configuration in front of the servers, and returns its address.
func (r *rig) startHAProxy(haproxy string, env ...string) (address string) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	r.must(err)
	defer listener.Close()
	socket, err := listener.File()
	r.must(err)
	defer socket.Close()

	var log strings.Builder
	cmd := exec.CommandContext(r.t.Context(), haproxy, "-db", "-f", "../examples/haproxy/haproxy.cfg")
	cmd.Stderr, cmd.ExtraFiles, cmd.Env = &log, []*os.File{socket}, []string{"LISTEN=fd@3"}
	for i, server := range r.Servers() {
		cmd.Env = append(cmd.Env, fmt.Sprintf("SERVER%d=%s", i+1, server.Address))
	}
	cmd.Env = append(cmd.Env, env...)
	r.must(cmd.Start())
	r.t.Cleanup(func() {
		cmd.Wait()
		if r.t.Failed() {
			r.t.Logf("HAProxy said:\n%s", &log)
		}
	})
	return listener.Addr().String()
}

// startGeneratedClient runs the example's Python client. Its own timeout is the promise.
func (r *rig) startGeneratedClient(python, stubs, address string) plainCall {
	client := r.startExample("env", "PYTHONPATH="+stubs, python, "../examples/haproxy/grpc_client.py", address)
	r.t.Cleanup(func() {
		client.Process.Kill()
		client.Wait()
	})
	return func(_ context.Context, tenant uint64) (first uint64, _ error) {
		fmt.Fprintln(client.in, tenant)
		if _, err := fmt.Fscanln(client.out, &first); err != nil {
			return 0, fmt.Errorf("the generated client ended with %v: %s", client.Wait(), &client.stderr)
		}
		return first, nil
	}
}
