package security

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
	"github.com/ledgerline/tso/test/rig"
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
	r := rig.Start(t, rig.Shape{Config: rig.Secure, Idle: true})
	r.Operate("cert --viewer bob --dir %s", r.CertDir())
	dir := filepath.Join(r.CertDir(), "viewer-bob")
	bob, member, server := rig.LoadCredentials(dir, nil), r.Leader().Address, r.Servers()[0].Address

	for _, command := range []string{
		"status", "top", "top --tenant 1", "events", "tenant list", "group list", "server list", "member list",
		"tenant show 1", "group show 1", "server show " + server, "upgrade status",
	} {
		r.Operate("%s --tls %s", command, dir)
	}
	for _, command := range []string{
		"tenant delete 1", "tenant delete 1 --dry-run", "rebalance", "member overrule " + server, "cert revoke local",
		"backup " + filepath.Join(t.TempDir(), "backup"),
	} {
		rig.Rejects(t, r.Cluster, command+" --tls "+dir, "role operator")
	}
	if ts, err := r.Dial(tso.WithCertificates(dir)).Next(rig.Deadline(t, 2*time.Second), 1); err == nil {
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
			if code := rig.TryGRPC(t, bob, address, method); (code == codes.PermissionDenied) == reads {
				t.Errorf("%s at %s ended with %v", method, address, code)
			}
		}
		for _, path := range []string{"/", "/healthz", "/readyz", "/metrics", "/v1/tickets", "/v1/tenants/1/timestamps", "/debug/pprof/"} {
			for _, verb := range []string{"GET", "POST", "PUT", "DELETE"} {
				reads := verb == "GET" && (path == "/" && address == member || strings.HasSuffix(path, "z") || path == "/metrics")
				if code := rig.TryHTTP(t, bob, address, verb+" "+path); reads && code != http.StatusOK || !reads && code != http.StatusForbidden {
					t.Errorf("%s %s at %s was answered with %d", verb, path, address, code)
				}
			}
		}
	}
	rig.Eventually(t, "an attempt is recorded", func() bool {
		rig.TryGRPC(t, bob, r.Leader().Address, "/ledgerline.tso.v1.Admin/Change")
		return slices.ContainsFunc(r.Events("--kind denied"), func(e report.Event) bool { return e.By == "viewer bob" })
	})

	r.Operate("cert revoke bob")
	rig.Eventually(t, "the viewer is refused", func() bool { return rig.TryHTTP(t, bob, member, "GET /") == http.StatusForbidden })
}
