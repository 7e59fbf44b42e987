package api

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
)

// callers may be given timestamps.
const callers = trust.Client | trust.Operator

// access says who may make each call: a gRPC method, or a pattern of the HTTP routes.
// Under TLS, a call that is not here is refused to everyone.
var access = map[string]trust.Role{
	"GET /healthz":                 trust.Anyone,
	"GET /readyz":                  trust.Anyone,
	"/grpc.health.v1.Health/Check": trust.Anyone,

	"GET /metrics":                 trust.Certified,
	"/grpc.health.v1.Health/List":  trust.Certified,
	"/grpc.health.v1.Health/Watch": trust.Certified,
	"/grpc.reflection.v1.ServerReflection/ServerReflectionInfo":      trust.Certified,
	"/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo": trust.Certified,

	"POST " + ticket.SecretsPath: trust.Process,

	"POST " + ticket.GrantPath:                callers,
	"/v1/tenants/{id}/timestamps":             callers,
	"/ledgerline.tso.v1.Oracle/Reserve":       callers,
	"/ledgerline.tso.v1.Oracle/ReserveStream": callers,
	"/pdpb.PD/GetMembers":                     callers,
	"/pdpb.PD/GetClusterInfo":                 callers,
	"/pdpb.PD/GetMinTS":                       callers,
	"/pdpb.PD/Tso":                            callers,
	"/keyspacepb.Keyspace/LoadKeyspace":       callers,
	"/meta_storagepb.MetaStorage/Get":         callers,
	"/tsopb.TSO/FindGroupByKeyspaceID":        callers,
	"/tsopb.TSO/Tso":                          callers,

	"GET /{$}":                         trust.Operator,
	"/ledgerline.tso.v1.Admin/Status":  trust.Operator,
	"/ledgerline.tso.v1.Admin/Change":  trust.Operator,
	"/ledgerline.tso.v1.Admin/Backup":  trust.Operator,
	"/ledgerline.tso.v1.Admin/Restore": trust.Operator,
}

// permit returns why someone may not make a call, or nil.
func permit(who trust.Identity, call string) error {
	switch allowed := access[call]; {
	case who.Role == trust.Unchecked.Role || who.Role.In(allowed):
		return nil
	case allowed == 0:
		return fmt.Errorf("this process offers no such call to %v", who)
	default:
		return fmt.Errorf("this call takes TLS and a certificate with the role %v, but came from %v", allowed, who)
	}
}

// visitor is who made a connection, as its calls' contexts carry it.
type visitor struct {
	trust.Identity
	calls chan struct{} // Holds a token for each gRPC call under way. Only a stranger has it.
}

func (visitor) AuthType() string { return "tso" }

// visitorOn takes the word of the port, where TLS ended. Any other connection is a stranger's.
func visitorOn(conn net.Conn) visitor {
	if known, ok := conn.(interface{ Identity() trust.Identity }); ok && known.Identity().Role != trust.Stranger {
		return visitor{Identity: known.Identity()}
	}
	return newStranger()
}

func newStranger() visitor {
	return visitor{trust.Identity{Role: trust.Stranger}, make(chan struct{}, maxStrangerCalls)}
}

// visitorOf returns who is making a call, by HTTP or by gRPC.
func visitorOf(ctx context.Context) visitor {
	if from, ok := peer.FromContext(ctx); ok {
		if v, ok := from.AuthInfo.(visitor); ok {
			return v
		}
	}
	return newStranger()
}

func identityOf(ctx context.Context) trust.Identity { return visitorOf(ctx).Identity }

func httpContext(ctx context.Context, conn net.Conn) context.Context {
	return peer.NewContext(ctx, &peer.Peer{Addr: conn.RemoteAddr(), AuthInfo: visitorOn(conn)})
}

// grpcVisitors does for gRPC what httpContext does for HTTP.
type grpcVisitors struct {
	credentials.TransportCredentials
}

func newGRPCVisitors() grpcVisitors { return grpcVisitors{insecure.NewCredentials()} }

func (grpcVisitors) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return conn, visitorOn(conn), nil
}

// guardGRPC runs before a call is given a goroutine or a buffer.
func guardGRPC(ctx context.Context, call *tap.Info) (context.Context, error) {
	who := visitorOf(ctx)
	if err := permit(who.Identity, call.FullMethodName); err != nil {
		return nil, status.Error(codes.PermissionDenied, err.Error())
	}
	if who.Role != trust.Stranger {
		return ctx, nil
	}
	select {
	case who.calls <- struct{}{}:
		context.AfterFunc(ctx, func() { <-who.calls })
		return ctx, nil
	default:
		return nil, status.Errorf(codes.ResourceExhausted, "a connection without a certificate may have %d calls under way", maxStrangerCalls)
	}
}

// guardHTTP checks roles, and keeps out the pages that an operator's browser may have open.
func guardHTTP(routes *http.ServeMux, c Config) http.Handler {
	origins := http.NewCrossOriginProtection()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		who := identityOf(r.Context())
		if who.Role == trust.Stranger {
			w.Header().Set("Connection", "close") // The port would hang up soon anyway.
		}
		_, pattern := routes.Handler(r)
		if err := cmp.Or(permit(who, pattern), origins.Check(r), checkHost(r.Host, c.LocalName)); err != nil {
			writeError(w, http.StatusForbidden, err.Error())
			return
		}
		routes.ServeHTTP(w, r)
	})
}

// checkHost foils DNS rebinding, by which a page makes its own site's name lead to loopback.
func checkHost(asked, localName string) error {
	host := (&url.URL{Host: asked}).Hostname()
	if localName == "" || host == "" || host == "localhost" || net.ParseIP(host) != nil || strings.EqualFold(asked, localName) {
		return nil
	}
	return fmt.Errorf("without TLS, this process answers only to localhost, an IP address, or %s", localName)
}
