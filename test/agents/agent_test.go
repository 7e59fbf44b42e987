package agents

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/net/frame"
	"github.com/ledgerline/tso/internal/net/stream"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/test/rig"
)

const agentClient = 103

func getText(address, path string) (status int, body string) {
	response := assert.Must(http.Get("http://" + address + path))
	defer response.Body.Close()
	return response.StatusCode, string(assert.Must(io.ReadAll(response.Body)))
}

// No caller retries. Each gets its timestamp from the one request that it sent, on the connection that it had.
func TestAgentHidesFailoversAndMovesFromEveryProtocol(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Secure: true}, Ahead: true})
	agent := r.RunAgent()
	conn := assert.Must(stream.Connect(agent.Address, nil, trust.Process))
	defer conn.Close()
	oracle := tsov1.NewOracleClient(conn)
	requests := assert.Must(oracle.ReserveStream(rig.Deadline(t, rig.Patience)))
	var id uint64
	ask := func(after string) {
		t.Helper()
		if a := r.AskAgent(agent, 1); a.Status != http.StatusOK {
			t.Fatalf("after %s, HTTP got %+v", after, a)
		}
		sent := bench.Now()
		unary, err := oracle.Reserve(rig.Deadline(t, rig.Promise), &tsov1.ReserveRequest{Tenant: 1, Count: 10})
		r.Must(err)
		r.Record(history.Call{Client: agentClient, Tenant: 1, Sent: sent, First: unary.First, Count: 10})

		id, sent = id+1, bench.Now()
		r.Must(requests.Send(&tsov1.ReserveStreamRequest{Id: id, Tenant: 1, Count: 3, Mode: tsov1.Mode_MODE_DIRECT}))
		streamed, err := requests.Recv()
		if err != nil || streamed.Id != id || streamed.Verdict != tsov1.Verdict_VERDICT_ISSUED {
			t.Fatalf("after %s, the stream got %v, %v", after, streamed, err)
		}
		r.Record(history.Call{Client: agentClient, Tenant: 1, Sent: sent, First: streamed.First, Count: 3})
	}
	r.Must(r.Disturb(rig.Deadline(t, 2*rig.Patience), ask))

	r.Must(requests.Send(&tsov1.ReserveStreamRequest{Tenant: 1, Count: 1, Cluster: 2}))
	if reply, err := requests.Recv(); reply.GetVerdict() != tsov1.Verdict_VERDICT_WRONG_CLUSTER || reply.First != 0 {
		t.Errorf("a request for another cluster got %v, %v", reply, err)
	}
	issued := fmt.Sprintf("tso_agent_wait_seconds_count{outcome=\"issued\"} %d\n", 3*id+2) // The first probe counts too.
	if _, metrics := getText(agent.Address, "/metrics"); !strings.Contains(metrics, issued) {
		t.Errorf("the metrics lack %q:\n%s", issued, metrics)
	}
	if status, err := agent.Terminate(rig.Deadline(t, rig.Promise)); status != 0 || err != nil {
		t.Errorf("with a stream open, SIGTERM ended the agent with %d, %v", status, err)
	}
}

func TestAgentStartsWhileTheStoreIsDownAndBecomesReadyUnasked(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	rig.KillAll(r.Members())
	agent := r.StartAgent()
	if healthy, _ := getText(agent.Address, "/healthz"); healthy != http.StatusOK {
		t.Errorf("/healthz answered %d", healthy)
	}
	if a := r.AskAgent(agent, 1); a.Status != http.StatusServiceUnavailable || !a.Retryable() || !strings.Contains(a.Error, "connection refused") {
		t.Errorf("a request got %+v; want a refusal that says why", a)
	}
	if ready, why := getText(agent.Address, "/readyz"); ready != http.StatusServiceUnavailable {
		t.Errorf("/readyz answered %d %s", ready, why)
	}
	r.Restart(r.Members()...)
	r.Must(agent.WaitReady(rig.Deadline(t, rig.Promise)))
}

func TestAgentIsNotReadyWhileItsServersRunWithoutAStore(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	byHTTP, byFrames := r.RunAgent(), r.RunAgent()
	conn := openFrames(r, byFrames)
	rig.KillAll(r.Members())
	for id := range uint64(2) {
		assert.Must(conn.Write(frame.Call{Kind: frame.Reserve, Count: 1, ID: id, Tenant: 1, TimeoutMillis: 1000}.Append(nil)))
		conn.next()
	}
	r.AskAgent(byHTTP, 1)
	for _, agent := range []*cluster.Process{byHTTP, byFrames} {
		rig.Eventually(t, "/readyz says that no server has a lease", func() bool {
			ready, why := getText(agent.Address, "/readyz")
			return ready == http.StatusServiceUnavailable && strings.Contains(why, "lease")
		})
	}
	r.Restart(r.Members()...)
	r.Must(byHTTP.WaitReady(rig.Deadline(t, rig.Patience)))
	r.Must(byFrames.WaitReady(rig.Deadline(t, rig.Promise)))
}

func TestAgentIsNotReadyWhileEveryServerIsDead(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	expectUnreadyWithoutServers(t, r, r.RunAgent())
}

func TestLimitedAgentIsNotReadyWhileEveryServerIsDead(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Config: rig.Secure, Idle: true})
	limited := trust.Identity{Role: trust.Client, Name: "billing", Tenants: trust.Tenants{{First: 1, Last: 1}}}
	expectUnreadyWithoutServers(t, r, r.RunAgent("--tls", assert.Must(r.Certify(limited))))
}

// The agent's probes ask for tenant 1, and the store says without any server that it is unknown.
func TestUnknownTenantsMakeNoAgentReadyWhileEveryServerIsDead(t *testing.T) {
	rig.LongTest(t)
	r := rig.StartBare(t, cluster.Config{})
	r.Operate("tenant delete 1")
	agent := r.RunAgent()
	rig.KillAll(r.Servers())
	unready := func(agent *cluster.Process) bool {
		status, _ := getText(agent.Address, "/readyz")
		return status == http.StatusServiceUnavailable
	}
	newcomer := r.StartAgent()
	ask := func(tenant int) { rig.PostOnce(rig.Deadline(t, rig.Promise), rig.TimestampsURL(agent.Address, tenant)) }
	ask(2)
	rig.Eventually(t, "/readyz fails", func() bool { return unready(agent) })
	for range 30 {
		ask(1)
		if !unready(agent) || !unready(newcomer) {
			t.Fatal("an agent is ready")
		}
		time.Sleep(100 * time.Millisecond)
	}
	r.Restart(r.Servers()...)
	r.Must(agent.WaitReady(rig.Deadline(t, rig.Promise)))
	r.Must(newcomer.WaitReady(rig.Deadline(t, rig.Promise)))
}

func expectUnreadyWithoutServers(t *testing.T, r *rig.Rig, agent *cluster.Process) {
	for _, p := range r.Servers() { // The last to be killed might stay the primary, and the agent would give another reason.
		r.Terminate(p)
	}
	r.AskAgent(agent, 1)
	rig.Eventually(t, "/readyz says that there is no primary", func() bool {
		ready, why := getText(agent.Address, "/readyz")
		return ready == http.StatusServiceUnavailable && strings.Contains(why, "primaries")
	})
	r.Restart(r.Servers()...)
	r.Must(agent.WaitReady(rig.Deadline(t, rig.Promise)))
}

func TestAgentKeepsToItsCertificatesTenantsAndFromWebPages(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: rig.Secure, Idle: true})
	own := trust.Tenants{{First: 2, Last: 2}}
	agent := r.RunAgent("--tls", assert.Must(r.Certify(trust.Identity{Role: trust.Client, Name: "billing", Tenants: own})))
	if allowed, other := r.AskAgent(agent, 2), r.AskAgent(agent, 1); allowed.Status != http.StatusOK || other.Status != http.StatusForbidden {
		t.Errorf("its own tenant got %+v, and another %+v", allowed, other)
	}
	for _, header := range []string{"Host: rebound.example.com", "Sec-Fetch-Site: cross-site", "Origin: https://example.com"} {
		if code := rig.TryHTTP(t, nil, agent.Address, "POST /v1/tenants/2/timestamps", header); code != http.StatusForbidden {
			t.Errorf("a request with %q got %d", header, code)
		}
	}
	if code := rig.TryHTTP(t, nil, agent.Address, "POST /v1/tickets"); code != http.StatusNotFound {
		t.Errorf("a request for a ticket got %d", code)
	}
}

// The primary's lease outlasts the request, so an agent that relied on clocks would be answered.
func TestAgentAnswersNothingWhileTheStoreIsPaused(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: rig.LongLease}, Idle: true})
	agent := r.RunAgent()
	for _, p := range r.Members() {
		p.Pause()
		defer p.Resume()
	}
	time.Sleep(100 * time.Millisecond) // A signal takes a moment to stop every thread.
	if a := rig.PostOnce(rig.Deadline(t, 500*time.Millisecond), rig.TimestampsURL(agent.Address, 1)); a.Status == http.StatusOK {
		t.Errorf("got %+v", a)
	}
}

func TestAgentReplacesOnlyASocketThatNobodyUses(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	path := filepath.Join(rig.EvidenceDir(t), "agent.sock") // The name of t.TempDir is too long for a socket.
	second := fmt.Sprintf("agent --listen unix:%s --store %s", path, r.StoreFlag())
	via := &http.Transport{DisableKeepAlives: true, DialContext: func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", path) }}
	serves := func() bool {
		response, err := (&http.Client{Transport: via, Timeout: rig.Promise}).Post("http://any.name/v1/tenants/1/timestamps", "", nil)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}

	r.Must(os.WriteFile(path, []byte("precious"), 0o600))
	rig.Rejects(t, r.Cluster, second, "in use")
	r.Must(os.Remove(path))

	agent := r.StartAgent("--listen", "unix:"+path)
	if mode := assert.Must(os.Stat(path)).Mode().Perm(); mode != 0o660 {
		t.Errorf("the socket's mode is %o; other users must not connect", mode)
	}
	agent.Pause()
	rig.Rejects(t, r.Cluster, second, "in use")
	agent.Resume()
	if !serves() {
		t.Fatal("the first agent has lost its socket")
	}

	agent.Kill()
	r.Must(agent.Start())
	rig.Eventually(t, "the agent serves on the socket that it left behind", serves)
	if status, err := agent.Terminate(rig.Deadline(t, rig.Promise)); status != 0 || err != nil {
		t.Errorf("SIGTERM ended the agent with %d, %v", status, err)
	}
	if _, err := os.Stat(path); err == nil {
		t.Error("the socket outlived an orderly stop")
	}
}

func TestAgentIsServedAgainOnceItsRevokedCertificateIsReplaced(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: rig.Secure, Idle: true})
	agent := r.RunAgent()
	r.Operate("cert revoke %s", rig.CertificateIn(rig.CertificatesOf(agent)))
	rig.Eventually(t, "a request is told of the revocation", func() bool { return strings.Contains(r.AskAgent(agent, 1).Error, "revoked") })
	if ready, why := getText(agent.Address, "/readyz"); ready != http.StatusServiceUnavailable || !strings.Contains(why, "revoked") {
		t.Errorf("/readyz answered %d %s", ready, why)
	}
	rig.AwaitLog(t, agent, "revoked")

	assert.Must(r.Certify(trust.Identity{Role: trust.Client, Name: agent.Name}))
	time.Sleep(rig.FilesReloaded)
	r.Must(agent.WaitReady(rig.Deadline(t, rig.Promise)))
	if a := r.AskAgent(agent, 1); a.Status != http.StatusOK {
		t.Errorf("with a new certificate, a request got %+v", a)
	}
}

// A database node has one stream for all its tenants, and a stream has room for only so many unanswered requests.
func TestTenantOverItsLimitDoesNotFillAnAgentsStream(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: rig.LongLease}, Idle: true})
	expectNeighbourBehindALimitedTenant(r, t, r.RunAgent())
}

func TestTenantOverItsLimitDoesNotFillAMembersStream(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: rig.LongLease}, Idle: true})
	expectNeighbourBehindALimitedTenant(r, t, r.Members()[0])
}

// Each call leaves a debt of 3 s, and its caller gives each attempt 1 s.
func TestAbandonedAttemptsDoNotTakeALimitedTenantsValues(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: rig.LongLease}, Idle: true})
	for i, p := range []*cluster.Process{r.RunAgent(), r.Members()[0]} {
		r.Operate("tenant limit %d --values 10000", i+1)
		url, caller := fmt.Sprintf("http://%s/v1/tenants/%d/timestamps?count=40000", p.Address, i+1), http.Client{Timeout: time.Second}
		for served, since := 0, time.Now(); served < 3; {
			if response, err := caller.Post(url, "", nil); err == nil {
				response.Body.Close()
				if response.StatusCode == http.StatusOK {
					served, since = served+1, time.Now()
				}
			}
			if time.Since(since) > rig.Promise {
				t.Fatalf("%s has served %d calls, and then none", p.Address, served)
			}
			time.Sleep(10 * time.Millisecond)
		}
		r.Operate("tenant limit %d --values 0", i+1)
	}
}

func expectNeighbourBehindALimitedTenant(r *rig.Rig, t *testing.T, p *cluster.Process) {
	const limited, neighbour, backlog = 1, 2, 5000
	stream := r.OpenStream(p)
	r.Operate("tenant limit %d --values 1", limited)
	defer r.Operate("tenant limit %d --values 0", limited)
	go func() {
		for id := range uint64(backlog) {
			stream.Send(&tsov1.ReserveStreamRequest{Id: id, Tenant: limited, Count: 1000})
		}
		stream.Send(&tsov1.ReserveStreamRequest{Id: backlog, Tenant: neighbour, Count: 1})
	}()
	for began := time.Now(); ; {
		reply, err := stream.Recv()
		r.Must(err)
		if time.Since(began) > rig.Promise {
			t.Fatal("the neighbour has not been served")
		}
		if reply.Id == backlog {
			if reply.Verdict != tsov1.Verdict_VERDICT_ISSUED {
				t.Errorf("the neighbour got %v", reply)
			}
			return
		}
	}
}
