package agents

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/net/frame"
	"github.com/ledgerline/tso/test/rig"
)

// framed is a connection to an agent, in its protocol of fixed frames.
type framed struct {
	net.Conn
	r      *rig.Rig
	lastID uint64
}

func openFrames(r *rig.Rig, agent *cluster.Process) *framed {
	c := &framed{Conn: assert.Must(cluster.DialAgent(r.T.Context(), agent.Address)), r: r}
	r.T.Cleanup(func() { c.Close() })
	assert.Must(c.Write(frame.Hello{Version: frame.Version}.Append(nil)))
	if welcome, is := frame.ParseWelcome(c.next()); !is || welcome.Version != frame.Version {
		r.T.Fatalf("the welcome is %+v", welcome)
	}
	return c
}

func (c *framed) next() *frame.Frame {
	c.r.T.Helper()
	var f frame.Frame
	c.r.Must(c.SetReadDeadline(time.Now().Add(rig.Patience)))
	_, err := io.ReadFull(c, f[:])
	c.r.Must(err)
	return &f
}

// ask makes one call, with no retry. Without a timeout it has the 10 s of the promise.
func (c *framed) ask(tenant ids.TenantID, timeout time.Duration) frame.Answer {
	c.r.T.Helper()
	c.lastID++
	sent := bench.Now()
	assert.Must(c.Write(frame.Call{Kind: frame.Reserve, Count: 5, ID: c.lastID, Tenant: tenant, TimeoutMillis: uint32(timeout.Milliseconds())}.Append(nil)))
	a := frame.ParseAnswer(c.next())
	if a.ID != c.lastID || a.Count != 5 {
		c.r.T.Fatalf("call %d got %+v", c.lastID, a)
	}
	if a.Status == frame.OK {
		c.r.Record(history.Call{Client: agentClient, Tenant: uint64(tenant), Sent: sent, First: uint64(a.First), Count: 5})
	}
	return a
}

func TestAgentHidesFailoversAndMovesFromFrames(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Secure: true}, Ahead: true})
	conn := openFrames(r, assert.Must(r.AddSocketAgent(rig.Deadline(t, rig.Patience))))
	r.Must(r.Disturb(rig.Deadline(t, 2*rig.Patience), func(after string) {
		if a := conn.ask(1, 0); a.Status != frame.OK {
			t.Fatalf("after %s, got %+v", after, a)
		}
	}))
}

func TestFramesSayWhyACallFailed(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: rig.Secure, Idle: true})
	own := trust.Tenants{{First: 1, Last: 1}, {First: 900_000, Last: 900_000}}
	certificates := assert.Must(r.Certify(trust.Identity{Role: trust.Client, Name: "billing", Tenants: own}))
	agent := r.RunAgent("--tls", certificates)
	conn := openFrames(r, agent)
	for tenant, want := range map[ids.TenantID]frame.Status{1: frame.OK, 2: frame.Forbidden, 900_000: frame.UnknownTenant} {
		if a := conn.ask(tenant, 0); a.Status != want {
			t.Errorf("tenant %d got %+v; want %v", tenant, a, want)
		}
	}
	r.Operate("cert revoke %s", rig.CertificateIn(certificates))
	rig.Eventually(t, "a call is told of the revocation", func() bool { return conn.ask(1, time.Second).Status == frame.Rejected })
	rig.AwaitLog(t, agent, "revoked")
}

func TestCallThatTimesOutLeavesItsConnectionUsable(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: rig.LongLease}, Idle: true})
	conn := openFrames(r, r.RunAgent())
	for _, p := range r.Members() {
		p.Pause()
	}
	rig.Eventually(t, "a call times out", func() bool { return conn.ask(1, 200*time.Millisecond).Status == frame.TimedOut })
	for _, p := range r.Members() {
		p.Resume()
	}
	if a := conn.ask(1, 0); a.Status != frame.OK {
		t.Errorf("got %+v", a)
	}
}

// The agent has read a whole connection's worth of the calls before it learns of the limit.
func TestTenantOverItsLimitDoesNotFillAConnectionOfFrames(t *testing.T) {
	const limited, neighbour, backlog = 1, 2, 2 * frame.MaxCalls
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: rig.LongLease}, Idle: true})
	conn := openFrames(r, r.RunAgent())
	r.Operate("tenant limit %d --values 1", limited)
	defer r.Operate("tenant limit %d --values 0", limited)
	var calls []byte
	for id := range uint64(backlog) {
		calls = frame.Call{Kind: frame.Reserve, Count: 1000, ID: id, Tenant: limited, TimeoutMillis: 60_000}.Append(calls)
	}
	go conn.Write(frame.Call{Kind: frame.Reserve, Count: 1, ID: backlog, Tenant: neighbour}.Append(calls))
	for began := time.Now(); ; {
		a := frame.ParseAnswer(conn.next())
		if a.Status != frame.OK && (a.Status != frame.Throttled || a.ID == backlog) || time.Since(began) > rig.Promise {
			t.Fatalf("got %+v after %v", a, time.Since(began))
		}
		if a.ID == backlog {
			return
		}
	}
}

func TestAgentOnASocketCanBeScrapedAtAPortThatGivesNoTimestamps(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	port := assert.Must(r.NewAgent()).Address // That agent never starts.
	agent := assert.Must(r.AddSocketAgent(rig.Deadline(t, rig.Patience), "--metrics", port))
	openFrames(r, agent).ask(900_000, 0)
	if _, metrics := getText(port, "/metrics"); !strings.Contains(metrics, `tso_agent_wait_seconds_count{outcome="failed"} 1`) {
		t.Errorf("the call is not in the metrics:\n%s", metrics)
	}
	if code := rig.TryHTTP(t, nil, port, "POST /v1/tenants/1/timestamps"); code != http.StatusNotFound {
		t.Errorf("a request for a timestamp got %d", code)
	}
}
