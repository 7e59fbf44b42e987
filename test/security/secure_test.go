package security

import (
	"crypto/tls"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/net/stream"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/proto/pd/tsopb"
	"github.com/ledgerline/tso/test/rig"
)

func TestEachRoleMakesItsOwnCallsAndNoOthers(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: rig.Secure})
	as := map[trust.Role]*trust.Credentials{trust.Unauthenticated: nil}
	for _, role := range []trust.Role{trust.Store, trust.Server, trust.Client, trust.Operator, trust.Viewer} {
		as[role] = rig.LoadCredentials(r.Certify(trust.Identity{Role: role, Name: "127.0.0.1:1"}))
	}
	member, callers := r.Store()[0], trust.Client|trust.Operator
	for call, allowed := range map[string]trust.Role{
		"GET /healthz": trust.Anyone, "GET /readyz": trust.Anyone, "/grpc.health.v1.Health/Check": trust.Anyone,
		"GET /metrics":     trust.Certified,
		"POST /v1/tickets": callers, "POST /v1/tenants/1/timestamps": callers, "/tsopb.TSO/Tso": callers,
		"/ledgerline.tso.v1.Oracle/Reserve": callers, "/ledgerline.tso.v1.Oracle/ReserveStream": callers | trust.Store,
		"GET /": trust.Operator | trust.Viewer, "/ledgerline.tso.v1.Admin/Status": trust.Operator | trust.Viewer, "/ledgerline.tso.v1.Admin/Change": trust.Operator,
		"/ledgerline.tso.v1.Admin/Backup": trust.Operator, "/ledgerline.tso.v1.Admin/Restore": trust.Operator,
	} {
		for role, credentials := range as {
			var admitted, refused bool
			if strings.HasPrefix(call, "/") {
				code := rig.TryGRPC(t, credentials, member, call)
				admitted, refused = code != codes.PermissionDenied, code == codes.PermissionDenied
			} else {
				code := rig.TryHTTP(t, credentials, member, call)
				admitted, refused = code != 0 && code != http.StatusForbidden, code == http.StatusForbidden
			}
			if admitted != role.In(allowed) || refused == admitted {
				t.Errorf("%s by a %v: admitted %t, refused %t", call, role, admitted, refused)
			}
		}
	}
	for role, credentials := range as {
		secrets := r.Secrets(credentials)
		if hasStorePart := slices.ContainsFunc(secrets, func(s ticket.Secret) bool { return s.Store != nil }); (secrets != nil) != role.In(trust.Process) || hasStorePart != (role == trust.Store) {
			t.Errorf("a %v got %d secrets; with the store's part: %t", role, len(secrets), hasStorePart)
		}
	}
	rig.Rejects(t, r.Cluster, "tenant delete 1 --tls "+as[trust.Client].Dir(), "role operator")
	r.Operate("tenant create 7777")
	if log := r.Leader().Log(); !strings.Contains(log, `by="operator local"`) {
		t.Errorf("the leader's log does not say who sent a command:\n%s", log)
	}
}

func TestNoCertificateAForeignOneAndAnExpiredOneGetNothing(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: rig.Secure})
	// The client trusts the cluster's authority. Otherwise it would hang up before the server could refuse it.
	foreign := rig.LoadCredentials(assert.Must(trust.OpenAuthority(t.TempDir())).Issue(trust.Identity{Role: trust.Operator, Name: "eve", Expires: time.Now().Add(time.Hour)}))
	r.Must(os.WriteFile(filepath.Join(foreign.Dir(), trust.AuthorityFile), assert.Must(os.ReadFile(filepath.Join(r.Credentials().Dir(), trust.AuthorityFile))), 0o600))
	for mention, dir := range map[string]string{
		"pass --tls":                    "",
		"unknown certificate authority": foreign.Dir(),
		"expired certificate":           assert.Must(r.Certify(trust.Identity{Role: trust.Operator, Name: "rip", Expires: time.Now().Add(-time.Minute)})),
	} {
		var credentials *trust.Credentials
		var options []tso.Option
		if dir != "" {
			credentials, options = rig.LoadCredentials(dir, nil), append(options, tso.WithCertificates(dir))
		}
		// Long enough to fall back to a stream.
		if ts, err := r.Dial(options...).Next(rig.Deadline(t, 3*time.Second), 1); err == nil || !strings.Contains(err.Error(), mention) {
			t.Errorf("Next = %d, %v; want a mention of %q", ts, err, mention)
		}
		for _, p := range r.Processes() {
			if code := rig.TryHTTP(t, credentials, p.Address, "POST /v1/tenants/1/timestamps"); code != 0 && code != http.StatusForbidden {
				t.Errorf("%s: %v answered %d", mention, p, code)
			}
		}
		if code := rig.TryGRPC(t, credentials, r.Leader().Address, "/ledgerline.tso.v1.Admin/Status"); code == codes.OK {
			t.Errorf("%s: got the status", mention)
		}
	}
}

func TestALimitedClientReachesNoOtherTenantByAnyProtocol(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: rig.Secure})
	limited := rig.LoadCredentials(r.Certify(trust.Identity{Role: trust.Client, Name: "billing", Tenants: trust.Tenants{{First: 1, Last: 3}}}))
	pair := assert.Must(tls.LoadX509KeyPair(filepath.Join(limited.Dir(), trust.CertificateFile), filepath.Join(limited.Dir(), trust.KeyFile)))
	config := tso.WithTLS(&tls.Config{Certificates: []tls.Certificate{pair}, RootCAs: limited.Accepting().RootCAs})
	for _, client := range []*tso.Client{r.Dial(config), r.Dial(config, tso.WithStreamsOnly())} {
		// It asks the store first, and then the server that has answered it. Tenants 1 and 4 share a group.
		for _, tenant := range []tso.TenantID{4, 1, 4, 5, 7777} {
			if _, err := client.Next(rig.Deadline(t, rig.Promise), tenant); tenant == 1 && err != nil || tenant != 1 && !errors.Is(err, tso.ErrForbidden) {
				t.Errorf("tenant %d: %v", tenant, err)
			}
		}
	}
	for _, p := range r.Processes() {
		if code := rig.TryHTTP(t, limited, p.Address, "POST /v1/tenants/4/timestamps"); code != http.StatusForbidden {
			t.Errorf("%v answered %d over HTTP", p, code)
		}
		conn := assert.Must(stream.Connect(p.Address, limited, trust.Process))
		defer conn.Close()
		// A member sends PD's client to the store, where the stream gives the reason. It must reveal nothing of the route.
		pd := tsopb.NewTSOClient(conn)
		found, err := pd.FindGroupByKeyspaceID(rig.Deadline(t, rig.Promise), &tsopb.FindGroupByKeyspaceIDRequest{KeyspaceId: 4})
		if status.Code(err) != codes.PermissionDenied && (err != nil || !slices.Contains(r.Store(), p.Address) || found.KeyspaceGroup.Id != 0) {
			t.Errorf("%v answered PD's client with %v, %v", p, found, err)
		}
		for _, named := range found.GetKeyspaceGroup().GetMembers() {
			if !slices.Contains(r.Store(), strings.TrimPrefix(named.Address, "https://")) {
				t.Errorf("%v told PD's client of the server %s", p, named.Address)
			}
		}
		pdRequests := assert.Must(pd.Tso(rig.Deadline(t, rig.Promise)))
		r.Must(pdRequests.Send(&tsopb.TsoRequest{Header: &tsopb.RequestHeader{KeyspaceId: 4}, Count: 1}))
		if _, err := pdRequests.Recv(); status.Code(err) != codes.PermissionDenied {
			t.Errorf("%v answered PD's stream with %v", p, err)
		}
		// A server that forwards these asks the primary under its own certificate, so it must check them itself.
		_, err = tsov1.NewOracleClient(conn).Reserve(rig.Deadline(t, rig.Promise), &tsov1.ReserveRequest{Tenant: 4, Count: 1})
		if status.Code(err) != codes.PermissionDenied {
			t.Errorf("%v answered a unary call with %v", p, err)
		}
		requests := assert.Must(tsov1.NewOracleClient(conn).ReserveStream(rig.Deadline(t, rig.Promise)))
		for mode := range tsov1.Mode_name {
			r.Must(requests.Send(&tsov1.ReserveStreamRequest{Tenant: 4, Count: 1, Mode: tsov1.Mode(mode)}))
			if reply, err := requests.Recv(); reply.GetVerdict() != tsov1.Verdict_VERDICT_FORBIDDEN {
				t.Errorf("%v answered a stream's request in %v with {%v}, %v", p, tsov1.Mode(mode), reply, err)
			}
		}
		batches := assert.Must(rig.OpenPD(rig.Deadline(t, rig.Promise), conn))
		r.Must(batches.Send(&tsopb.TsoRequest{Header: &tsopb.RequestHeader{KeyspaceId: 4}, Count: 1}))
		if _, err := batches.Recv(); status.Code(err) != codes.PermissionDenied {
			t.Errorf("%v answered a batch of PD's client with %v", p, err)
		}
	}
}

// Every first certificate expires during the test, as do several tickets and secrets.
func TestCertificatesAndKeysRotateUnderLoadWithNoError(t *testing.T) {
	rig.LongTest(t)
	const firstLife = 12 * time.Second
	config := rig.Secure
	config.CertificateLife, config.MemberFlags = firstLife, []string{"--ticket-life", "2s"}
	r := rig.Start(t, rig.Shape{Config: config})
	expired := time.Now().Add(firstLife + time.Second)
	var servers []string
	for _, p := range r.Servers() {
		servers = append(servers, p.Address)
	}
	r.ExpectNoChange(func() {
		r.Operate("cert --dir %s --members %s --servers %s --operator local",
			filepath.Dir(r.Credentials().Dir()), r.StoreFlag(), strings.Join(servers, ","))
		for time.Now().Before(expired) {
			r.ServesAll()
			time.Sleep(100 * time.Millisecond)
		}
	})
	for _, p := range r.Processes() {
		if log := p.Log(); strings.Contains(log, "expired") {
			t.Errorf("something of %v had expired before it was replaced:\n%s", p, log)
		}
	}
}

func TestAFailoverNeedsNoHandshakeOfAClient(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: rig.Secure})
	own := rig.LoadCredentials(r.Certify(trust.Identity{Role: trust.Client, Name: "counted"})).Accepting()
	var shaken atomic.Bool
	client := r.Dial(tso.WithTLS(&tls.Config{RootCAs: own.RootCAs, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		if shaken.Load() {
			return nil, errors.New("no more handshakes")
		}
		return &own.Certificates[0], nil
	}}))
	before, err := client.Next(rig.Deadline(t, rig.Promise), 1)
	r.Must(err)
	shaken.Store(true)

	r.Primary(1).Kill()

	if after, err := client.Next(rig.Deadline(t, rig.Promise), 1); err != nil || after <= before {
		t.Errorf("after %d came %d, %v", before, after, err)
	}
}

func TestClientsComeBackAfterEveryProcessHasRestarted(t *testing.T) {
	r := rig.Start(t, rig.Shape{Ahead: true, Config: rig.Secure})
	r.PushGroupAhead(1)
	r.Outage(func() {
		for _, p := range r.Processes() {
			p.Kill()
		}
		for _, p := range r.Processes() {
			r.Must(p.Start())
		}
	})
}

func TestAProcessStartsOnlyWithItsOwnCertificateOrOnLoopback(t *testing.T) {
	t.Parallel()
	c, err := cluster.New(cluster.Config{Binary: rig.Binary, Env: rig.Environment, Secure: true})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	server, other := c.Servers()[0], c.Servers()[1]
	serve := strings.Join(server.Args, " ")
	expired := assert.Must(c.Certify(trust.Identity{Role: trust.Server, Name: other.Address, Expires: time.Now().Add(-time.Minute)}))
	rig.Rejects(t, c, serve+" --listen "+other.Address, "holds the certificate of server "+server.Address)
	rig.Rejects(t, c, serve+" --listen "+other.Address+" --tls "+expired, "expired")
	rig.Rejects(t, c, serve+" --tls "+t.TempDir(), "tso cert")
	rig.Rejects(t, c, serve+" --insecure", "contradict")

	plain, err := cluster.New(cluster.Config{Binary: rig.Binary, Env: rig.Environment})
	if err != nil {
		t.Fatal(err)
	}
	defer plain.Close()
	for _, p := range []*cluster.Process{plain.Members()[0], plain.Servers()[0]} {
		_, port, _ := strings.Cut(p.Address, ":")
		rig.Rejects(t, plain, strings.Join(p.Args, " ")+" --listen :"+port+" --advertise "+p.Address, "--insecure")
	}
}

func TestAWebPageCannotUseALoopbackCluster(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	for _, try := range []struct{ call, header string }{
		{"POST /v1/tenants/1/timestamps", "Sec-Fetch-Site: cross-site"},
		{"POST /v1/tenants/1/timestamps", "Origin: https://evil.example"},
		{"POST /v1/tenants/1/timestamps", "Host: rebound.example:7001"},
		{"GET /", "Host: rebound.example:7001"},
	} {
		if code := rig.TryHTTP(t, nil, r.Store()[0], try.call, try.header); code != http.StatusForbidden {
			t.Errorf("%+v got %d", try, code)
		}
	}
	// Commands are gRPC, which a browser cannot speak without TLS.
	if code := rig.TryHTTP(t, nil, r.Leader().Address, "POST /ledgerline.tso.v1.Admin/Change", "Content-Type: application/grpc"); code < 400 {
		t.Errorf("a command over HTTP/1.1 got %d", code)
	}
}
