package apis

import (
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/lacking"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/test/rig"
)

func plainHTTP(address string) rig.PlainCall {
	return func(ctx context.Context, tenant uint64) (uint64, error) {
		a := rig.PostOnce(ctx, rig.TimestampsURL(address, tenant))
		if a.Status != http.StatusOK {
			return 0, fmt.Errorf("HTTP %d from %s: %s", a.Status, address, a.Error)
		}
		return a.First, nil
	}
}

func plainGRPC(r *rig.Rig, p *cluster.Process) rig.PlainCall {
	client := tsov1.NewOracleClient(r.DialGRPC(p))
	return func(ctx context.Context, tenant uint64) (uint64, error) {
		reply, err := client.Reserve(ctx, &tsov1.ReserveRequest{Tenant: tenant, Count: 1})
		return reply.GetFirst(), err
	}
}

// proxiedGRPC repeats a call only if its reply had begun, since a proxy can repeat any other.
func proxiedGRPC(r *rig.Rig, proxy string) rig.PlainCall {
	client := tsov1.NewOracleClient(r.DialGRPC(&cluster.Process{Address: proxy}))
	return func(ctx context.Context, tenant uint64) (uint64, error) {
		var header metadata.MD
		request := &tsov1.ReserveRequest{Tenant: tenant, Count: 1}
		reply, err := client.Reserve(ctx, request, grpc.Header(&header))
		if err != nil && len(header) > 0 {
			reply, err = client.Reserve(ctx, request)
		}
		return reply.GetFirst(), err
	}
}

func TestEveryServerAnswersPlainCallsForEveryTenant(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	for _, server := range r.Servers() {
		for i, call := range []rig.PlainCall{plainHTTP(server.Address), plainGRPC(r, server)} {
			for _, tenant := range r.Tenants {
				r.CallOnce(i, call, tenant)
			}
		}
		const unknown = 7777
		if a := rig.PostOnce(rig.Deadline(t, rig.Promise), rig.TimestampsURL(server.Address, unknown)); a.Status != http.StatusNotFound {
			t.Errorf("for an unknown tenant, %v answered %+v over HTTP", server, a)
		}
		if _, err := plainGRPC(r, server)(rig.Deadline(t, rig.Promise), unknown); status.Code(err) != codes.NotFound {
			t.Errorf("for an unknown tenant, %v answered %v over gRPC", server, err)
		}
	}
}

func TestPlainCallIsKeptThroughAFailover(t *testing.T) {
	r := rig.Start(t, rig.Shape{Ahead: true, Config: cluster.Config{Lease: rig.LongLease, Servers: 4}})
	primary := r.Primary(1)
	others := rig.Without(r.Servers(), primary) // The group's two standbys, and a server outside the group.
	primary.Kill()

	var calling sync.WaitGroup
	for i, server := range others {
		overGRPC := plainGRPC(r, server)
		calling.Go(func() { r.CallOnce(2*i, plainHTTP(server.Address), 1) })
		calling.Go(func() { r.CallOnce(2*i+1, overGRPC, 1) })
	}
	calling.Wait()
}

func TestPlainCallsAreServedThoughThePrimaryIsHiddenFromThem(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: rig.LongLease, Network: true}, Groups: 1, Idle: true})
	primary := r.Primary(1)
	var clients []rig.PlainCall
	for _, server := range rig.Without(r.Servers(), primary) {
		clients = append(clients, plainHTTP(server.Address), plainGRPC(r, server))
	}
	defer r.Network().Cut([]string{cluster.Clients}, []string{primary.Address})()

	stop := r.KeepCalling(clients...)
	time.Sleep(500 * time.Millisecond)
	stop()
}

// The clients start every attempt at the store, and go on until every server has had its turn to be left out.
func TestHTTPClientThatFollowsOnlyLocationGetsRoundAHiddenPrimary(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: rig.LongLease, Network: true}, Groups: 1, Idle: true})
	following := func(ctx context.Context, tenant uint64) (uint64, error) {
		a := rig.Post(ctx, fmt.Sprint(tenant), "", r.Store()...)
		if a.Status != http.StatusOK {
			return 0, fmt.Errorf("the last answer was %+v", a)
		}
		return a.First, nil
	}
	defer r.Network().Cut([]string{cluster.Clients}, []string{r.Primary(1).Address})()

	stop := r.KeepCalling(slices.Repeat([]rig.PlainCall{following}, 8)...)
	time.Sleep(rig.Promise)
	stop()
}

// Every call must succeed, although the plain clients repeat none that HAProxy could.
func TestGeneratedClientBehindHAProxyNeedsNoLogic(t *testing.T) {
	rig.LongTest(t)
	haproxy, err := exec.LookPath("haproxy")
	if err != nil {
		lacking.Skip(t, "haproxy is not installed, so examples/haproxy goes untested")
	}
	python, stubs := generatePythonStubs(t)
	r := rig.Start(t, rig.Shape{Ahead: true, Config: cluster.Config{Lease: rig.LongLease}})
	balancer := r.StartHAProxy(haproxy)
	var clients []rig.PlainCall
	for range 4 {
		clients = append(clients, plainHTTP(balancer), proxiedGRPC(r, balancer), startGeneratedClient(r, python, stubs, balancer))
	}
	stop := r.KeepCalling(clients...)
	settle := func() {
		r.ServesAll()
		time.Sleep(time.Second) // So that the plain clients are asking, and HAProxy has checked every server.
	}

	settle()
	for _, group := range []uint64{1, 2} {
		r.PushGroupAhead(group)
		dead := r.Primary(group)
		dead.Kill()
		settle()
		r.Restart(dead)
		settle()
	}
	r.Operate("tenant move 1 --to 2")
	stalled := r.Primary(2)
	stalled.Pause()
	settle()
	stop()
	stalled.Resume()
}

func TestStreamThroughHAProxyIsAnsweredAndOutlastsAPause(t *testing.T) {
	rig.LongTest(t)
	haproxy, err := exec.LookPath("haproxy")
	if err != nil {
		lacking.Skip(t, "haproxy is not installed, so examples/haproxy goes untested")
	}
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: rig.LongLease}, Idle: true})
	stream := r.OpenStream(&cluster.Process{Address: r.StartHAProxy(haproxy)})
	for _, pause := range []time.Duration{0, 6 * time.Second} { // HAProxy gives a single call 5 s.
		time.Sleep(pause)
		r.Must(stream.Send(&tsov1.ReserveStreamRequest{Tenant: 1, Count: 1}))
		reply, err := stream.Recv()
		r.Must(err)
		if reply.Verdict != tsov1.Verdict_VERDICT_ISSUED {
			t.Errorf("after %v, the stream answered %v", pause, reply)
		}
	}
}

// HAProxy still reaches the server, and takes its refusal of a gRPC call for an answer.
func TestGeneratedClientBehindHAProxyOutlivesAServerThatIsCutOff(t *testing.T) {
	rig.LongTest(t)
	haproxy, err := exec.LookPath("haproxy")
	if err != nil {
		lacking.Skip(t, "haproxy is not installed, so examples/haproxy goes untested")
	}
	python, stubs := generatePythonStubs(t)
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Network: true}, Idle: true})
	call := startGeneratedClient(r, python, stubs, r.StartHAProxy(haproxy))
	r.CallOnce(0, call, 1)
	primary := r.Primary(1).Address
	defer r.Network().Cut([]string{primary}, r.Network().Others(primary, cluster.Clients))()
	for range 2 * len(r.Servers()) {
		r.CallOnce(0, call, 1)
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
	protoc := exec.Command(python, "-m", "grpc_tools.protoc", "-I../../proto", "--python_out="+dir, "--grpc_python_out="+dir,
		"ledgerline/tso/v1/oracle.proto")
	if out, err := protoc.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return python, dir
}

// startGeneratedClient runs the example's Python client. Its own timeout is the promise.
func startGeneratedClient(r *rig.Rig, python, stubs, address string) rig.PlainCall {
	client := startExample(r, "env", "PYTHONPATH="+stubs, python, "../../examples/haproxy/grpc_client.py", address)
	r.T.Cleanup(func() {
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
