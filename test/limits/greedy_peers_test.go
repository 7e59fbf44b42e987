package limits

import (
	"net/http"
	"regexp"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/net/stream"
	"github.com/ledgerline/tso/test/rig"
)

func TestAClientGetsNeitherAnOperatorsLargeMessagesNorOtherTenantsMetrics(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: rig.Secure, Idle: true})
	member := r.Store()[0]
	limited := rig.LoadCredentials(r.Certify(trust.Identity{Role: trust.Client, Name: "one", Tenants: trust.Tenants{{First: 1, Last: 1}}}))
	for as, want := range map[*trust.Credentials]codes.Code{limited: codes.ResourceExhausted, r.Credentials(): codes.NotFound} {
		conn := assert.Must(stream.Connect(member, as, trust.Store))
		defer conn.Close()
		_, err := health.NewHealthClient(conn).Check(rig.Deadline(t, rig.Patience), &health.HealthCheckRequest{Service: strings.Repeat("x", 500_000)})
		if status.Code(err) != want {
			t.Errorf("a message of 500 kB with the certificate in %s got %v; want %v", as.Dir(), err, want)
		}
	}
	for _, p := range r.Processes() {
		if code := rig.TryHTTP(t, limited, p.Address, "GET /metrics"); code != http.StatusForbidden {
			t.Errorf("a client of one tenant asked %v for its metrics, and got %d", p, code)
		}
	}
}

func TestPaddingHidesNothingFromTheAuditLog(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: rig.Secure, Idle: true})
	const hidden = "987654321"
	padding := rig.UpTo(100)
	for i := range padding {
		padding[i] += 100_000_000 // These come first in any order.
	}
	r.Operate("tenant create %s %s", rig.Join(padding, " "), hidden)
	r.Operate("tenant delete %s %s", rig.Join(padding, " "), hidden)
	line := regexp.MustCompile(`operator command.*delete_tenants.*` + hidden)
	rig.Eventually(t, "a member's log says who deleted the tenant", func() bool {
		for _, member := range r.Members() {
			if line.MatchString(member.Log()) {
				return true
			}
		}
		return false
	})
}

func TestDNSRebindingFailsUnderInsecureAndAtTheProfiler(t *testing.T) {
	flags := []string{"--insecure", "--http-host", "tso.example", "--pprof", "127.0.0.1:0"}
	r := rig.Start(t, rig.Shape{Config: cluster.Config{ServerFlags: flags}, Idle: true})
	server := r.Servers()[0]
	rig.AwaitLog(t, server, "serving profiles")
	profiler := regexp.MustCompile(`url=http://([^/]+)`).FindStringSubmatch(server.Log())[1]
	for _, try := range []struct {
		address, call, host string
		want                int
	}{
		{server.Address, "POST /v1/tenants/1/timestamps", "rebound.example:7101", http.StatusForbidden},
		{server.Address, "GET /metrics", "localhost.rebound.example", http.StatusForbidden},
		{server.Address, "GET /metrics", "TSO.example:80", http.StatusOK},
		{server.Address, "GET /metrics", "server1:7101", http.StatusOK},
		{server.Address, "GET /metrics", "[::1]:7101", http.StatusOK},
		{server.Address, "GET /healthz", "balancer.example", http.StatusOK},
		{profiler, "GET /debug/pprof/", "rebound.example:6060", http.StatusForbidden},
		{profiler, "GET /debug/pprof/", "localhost:6060", http.StatusOK},
	} {
		if code := rig.TryHTTP(t, nil, try.address, try.call, "Host: "+try.host); code != try.want {
			t.Errorf("%+v got %d", try, code)
		}
	}
}
