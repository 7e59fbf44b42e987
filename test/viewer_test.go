package test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/core/report"
)

// everyRPC returns the methods of every service that the product has a description of, so a new one needs no line here.
func everyRPC() (methods []string) {
	for file := range protoregistry.GlobalFiles.RangeFiles {
		for i := range file.Services().Len() {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				methods = append(methods, fmt.Sprintf("/%s/%s", service.FullName(), service.Methods().Get(j).Name()))
			}
		}
	}
	return methods
}

func TestAViewerReadsEverythingAndGetsNothingElse(t *testing.T) {
	r := start(t, shape{Config: secure, idle: true})
	r.run("cert --viewer bob --dir %s", r.certDir())
	dir := filepath.Join(r.certDir(), "viewer-bob")
	bob, member, server := load(dir, nil), r.leader().Address, r.Servers()[0].Address

	for _, command := range []string{
		"status", "top", "top --tenant 1", "events", "tenant list", "group list", "server list", "member list",
		"tenant show 1", "group show 1", "server show " + server, "upgrade status",
	} {
		r.run("%s --tls %s", command, dir)
	}
	for _, command := range []string{
		"tenant delete 1", "tenant delete 1 --dry-run", "rebalance", "member overrule " + server, "cert revoke local",
		"backup " + filepath.Join(t.TempDir(), "backup"),
	} {
		rejects(t, r.Cluster, command+" --tls "+dir, "role operator")
	}
	if ts, err := r.dial(tso.WithCertificates(dir)).Next(deadline(t, 2*time.Second), 1); err == nil {
		t.Errorf("the Go client got %d", ts)
	}

	methods := everyRPC()
	if !slices.Contains(methods, "/ledgerline.tso.v1.Admin/Backup") || !slices.Contains(methods, "/pdpb.PD/Tso") {
		t.Fatalf("the test has found only %v", methods)
	}
	for _, address := range []string{member, server} {
		for _, method := range append(methods, "/ledgerline.tso.v1.Admin/Erase") {
			reads := strings.HasPrefix(method, "/grpc.health.") || strings.HasPrefix(method, "/grpc.reflection.") ||
				slices.Contains([]string{"Status", "List", "Activity", "Revoked"}, strings.TrimPrefix(method, "/ledgerline.tso.v1.Admin/"))
			if code := tryGRPC(t, bob, address, method); (code == codes.PermissionDenied) == reads {
				t.Errorf("%s at %s ended with %v", method, address, code)
			}
		}
		for _, path := range []string{"/", "/healthz", "/readyz", "/metrics", "/v1/tickets", "/v1/tenants/1/timestamps", "/debug/pprof/"} {
			for _, verb := range []string{"GET", "POST", "PUT", "DELETE"} {
				reads := verb == "GET" && (path == "/" && address == member || strings.HasSuffix(path, "z") || path == "/metrics")
				if code := tryHTTP(t, bob, address, verb+" "+path); reads && code != http.StatusOK || !reads && code != http.StatusForbidden {
					t.Errorf("%s %s at %s was answered with %d", verb, path, address, code)
				}
			}
		}
	}
	eventually(t, "an attempt is recorded", func() bool {
		tryGRPC(t, bob, r.leader().Address, "/ledgerline.tso.v1.Admin/Change")
		return slices.ContainsFunc(r.events("--kind denied"), func(e report.Event) bool { return e.By == "viewer bob" })
	})

	r.run("cert revoke bob")
	eventually(t, "the viewer is refused", func() bool { return tryHTTP(t, bob, member, "GET /") == http.StatusForbidden })
}
