package limits

import (
	"crypto/tls"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/test/rig"
)

// A health check needs no certificate, and a member takes gRPC messages of a megabyte from operators.
func TestAnUnauthenticatedPeerCanCheckHealthButCannotMakeAMemberHoldMuch(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: rig.Secure, Idle: true})
	for name, security := range map[string]credentials.TransportCredentials{
		"plain":     insecure.NewCredentials(),
		"under TLS": credentials.NewTLS(&tls.Config{InsecureSkipVerify: true}),
	} {
		connect := func() *grpc.ClientConn {
			conn := assert.Must(grpc.NewClient("passthrough:///"+r.Store()[0], grpc.WithTransportCredentials(security)))
			t.Cleanup(func() { conn.Close() })
			return conn
		}
		check := func(conn *grpc.ClientConn, service string) codes.Code {
			_, err := health.NewHealthClient(conn).Check(rig.Deadline(t, rig.Patience), &health.HealthCheckRequest{Service: service})
			return status.Code(err)
		}

		prober := connect()
		for range 20 {
			if code := check(prober, ""); code != codes.OK {
				t.Errorf("%s: an ordinary check got %v", name, code)
			}
		}
		if code := check(connect(), strings.Repeat("x", 1_000_000)); code != codes.Unavailable && code != codes.ResourceExhausted {
			t.Errorf("%s: a check of a megabyte got %v; want it refused for its size, or the connection closed, before it was read", name, code)
		}
		hoarder := connect()
		for range 100 { // Calls that never send their message.
			assert.Must(hoarder.NewStream(rig.Deadline(t, rig.Patience), &grpc.StreamDesc{}, health.Health_Check_FullMethodName))
		}
		if code := check(hoarder, ""); code != codes.ResourceExhausted {
			t.Errorf("%s: with 100 calls begun, one more got %v; want %v", name, code, codes.ResourceExhausted)
		}
	}
}
