package test

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/net/stream"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/proto/pd/tsopb"
)

var secure = cluster.Config{Secure: true, Lease: longLease}

func load(dir string, err error) *trust.Credentials {
	return assert.Must(trust.Load(assert.Must(dir, err), slog.Default()))
}

func (r *rig) dial(options ...tso.Option) *tso.Client {
	return r.dialIn(deadline(r.t, patience), options)
}

// dialDormant returns a client that learns nothing between its calls.
func (r *rig) dialDormant(options ...tso.Option) *tso.Client {
	return r.dialIn(dial.Dormant(deadline(r.t, patience)), options)
}

func (r *rig) dialIn(ctx context.Context, options []tso.Option) *tso.Client {
	client, err := tso.Dial(ctx, r.Store(), options...)
	r.must(err)
	r.t.Cleanup(func() { client.Close() })
	return client
}

// tryHTTP returns the status of a request such as "GET /healthz", or 0 if there was none.
func tryHTTP(t *testing.T, as *trust.Credentials, address, call string, headers ...string) int {
	method, path, _ := strings.Cut(call, " ")
	request := assert.Must(http.NewRequestWithContext(deadline(t, patience), method, as.Scheme()+"://"+address+path, nil))
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
		if name == "Host" {
			request.Host = value
		}
	}
	request.Close = true
	response, err := cluster.HTTPTransport(as, trust.Process).RoundTrip(request)
	if err != nil {
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}

// tryGRPC makes a call of any kind with an empty message.
func tryGRPC(t *testing.T, as *trust.Credentials, address, method string) codes.Code {
	conn := assert.Must(stream.Connect(address, as, trust.Process))
	defer conn.Close()
	call, err := conn.NewStream(deadline(t, patience), &grpc.StreamDesc{ServerStreams: true}, method)
	if err == nil {
		call.SendMsg(new(emptypb.Empty)) // RecvMsg says why, if it fails.
		err = call.RecvMsg(new(emptypb.Empty))
	}
	return status.Code(err)
}

func TestEachRoleMakesItsOwnCallsAndNoOthers(t *testing.T) {
	r := start(t, shape{Config: secure})
	as := map[trust.Role]*trust.Credentials{trust.Unauthenticated: nil}
	for _, role := range []trust.Role{trust.Store, trust.Server, trust.Client, trust.Operator, trust.Viewer} {
		as[role] = load(r.Certify(trust.Identity{Role: role, Name: "127.0.0.1:1"}))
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
				code := tryGRPC(t, credentials, member, call)
				admitted, refused = code != codes.PermissionDenied, code == codes.PermissionDenied
			} else {
				code := tryHTTP(t, credentials, member, call)
				admitted, refused = code != 0 && code != http.StatusForbidden, code == http.StatusForbidden
			}
			if admitted != role.In(allowed) || refused == admitted {
				t.Errorf("%s by a %v: admitted %t, refused %t", call, role, admitted, refused)
			}
		}
	}
	for role, credentials := range as {
		secrets := r.secrets(credentials)
		if hasStorePart := slices.ContainsFunc(secrets, func(s ticket.Secret) bool { return s.Store != nil }); (secrets != nil) != role.In(trust.Process) || hasStorePart != (role == trust.Store) {
			t.Errorf("a %v got %d secrets; with the store's part: %t", role, len(secrets), hasStorePart)
		}
	}
	rejects(t, r.Cluster, "tenant delete 1 --tls "+as[trust.Client].Dir(), "role operator")
	r.run("tenant create 7777")
	if log := r.leader().Log(); !strings.Contains(log, `by="operator local"`) {
		t.Errorf("the leader's log does not say who sent a command:\n%s", log)
	}
}

func TestNoCertificateAForeignOneAndAnExpiredOneGetNothing(t *testing.T) {
	r := start(t, shape{Config: secure})
	// The client trusts the cluster's authority. Otherwise it would hang up before the server could refuse it.
	foreign := load(assert.Must(trust.OpenAuthority(t.TempDir())).Issue(trust.Identity{Role: trust.Operator, Name: "eve", Expires: time.Now().Add(time.Hour)}))
	r.must(os.WriteFile(filepath.Join(foreign.Dir(), trust.AuthorityFile), assert.Must(os.ReadFile(filepath.Join(r.Credentials().Dir(), trust.AuthorityFile))), 0o600))
	for mention, dir := range map[string]string{
		"pass --tls":                    "",
		"unknown certificate authority": foreign.Dir(),
		"expired certificate":           assert.Must(r.Certify(trust.Identity{Role: trust.Operator, Name: "rip", Expires: time.Now().Add(-time.Minute)})),
	} {
		var credentials *trust.Credentials
		var options []tso.Option
		if dir != "" {
			credentials, options = load(dir, nil), append(options, tso.WithCertificates(dir))
		}
		// Long enough to fall back to a stream.
		if ts, err := r.dial(options...).Next(deadline(t, 3*time.Second), 1); err == nil || !strings.Contains(err.Error(), mention) {
			t.Errorf("Next = %d, %v; want a mention of %q", ts, err, mention)
		}
		for _, p := range r.Processes() {
			if code := tryHTTP(t, credentials, p.Address, "POST /v1/tenants/1/timestamps"); code != 0 && code != http.StatusForbidden {
				t.Errorf("%s: %v answered %d", mention, p, code)
			}
		}
		if code := tryGRPC(t, credentials, r.leader().Address, "/ledgerline.tso.v1.Admin/Status"); code == codes.OK {
			t.Errorf("%s: got the status", mention)
		}
	}
}

func TestALimitedClientReachesNoOtherTenantByAnyProtocol(t *testing.T) {
	r := start(t, shape{Config: secure})
	limited := load(r.Certify(trust.Identity{Role: trust.Client, Name: "billing", Tenants: trust.Tenants{{First: 1, Last: 3}}}))
	pair := assert.Must(tls.LoadX509KeyPair(filepath.Join(limited.Dir(), trust.CertificateFile), filepath.Join(limited.Dir(), trust.KeyFile)))
	config := tso.WithTLS(&tls.Config{Certificates: []tls.Certificate{pair}, RootCAs: limited.Accepting().RootCAs})
	for _, client := range []*tso.Client{r.dial(config), r.dial(config, tso.WithStreamsOnly())} {
		// It asks the store first, and then the server that has answered it. Tenants 1 and 4 share a group.
		for _, tenant := range []tso.TenantID{4, 1, 4, 5, 7777} {
			if _, err := client.Next(deadline(t, promise), tenant); tenant == 1 && err != nil || tenant != 1 && !errors.Is(err, tso.ErrForbidden) {
				t.Errorf("tenant %d: %v", tenant, err)
			}
		}
	}
	for _, p := range r.Processes() {
		if code := tryHTTP(t, limited, p.Address, "POST /v1/tenants/4/timestamps"); code != http.StatusForbidden {
			t.Errorf("%v answered %d over HTTP", p, code)
		}
		conn := assert.Must(stream.Connect(p.Address, limited, trust.Process))
		defer conn.Close()
		// A member sends PD's client to the store, where the stream gives the reason. It must reveal nothing of the route.
		pd := tsopb.NewTSOClient(conn)
		found, err := pd.FindGroupByKeyspaceID(deadline(t, promise), &tsopb.FindGroupByKeyspaceIDRequest{KeyspaceId: 4})
		if status.Code(err) != codes.PermissionDenied && (err != nil || !slices.Contains(r.Store(), p.Address) || found.KeyspaceGroup.Id != 0) {
			t.Errorf("%v answered PD's client with %v, %v", p, found, err)
		}
		for _, named := range found.GetKeyspaceGroup().GetMembers() {
			if !slices.Contains(r.Store(), strings.TrimPrefix(named.Address, "https://")) {
				t.Errorf("%v told PD's client of the server %s", p, named.Address)
			}
		}
		pdRequests := assert.Must(pd.Tso(deadline(t, promise)))
		r.must(pdRequests.Send(&tsopb.TsoRequest{Header: &tsopb.RequestHeader{KeyspaceId: 4}, Count: 1}))
		if _, err := pdRequests.Recv(); status.Code(err) != codes.PermissionDenied {
			t.Errorf("%v answered PD's stream with %v", p, err)
		}
		// A server that forwards these asks the primary under its own certificate, so it must check them itself.
		_, err = tsov1.NewOracleClient(conn).Reserve(deadline(t, promise), &tsov1.ReserveRequest{Tenant: 4, Count: 1})
		if status.Code(err) != codes.PermissionDenied {
			t.Errorf("%v answered a unary call with %v", p, err)
		}
		requests := assert.Must(tsov1.NewOracleClient(conn).ReserveStream(deadline(t, promise)))
		for mode := range tsov1.Mode_name {
			r.must(requests.Send(&tsov1.ReserveStreamRequest{Tenant: 4, Count: 1, Mode: tsov1.Mode(mode)}))
			if reply, err := requests.Recv(); reply.GetVerdict() != tsov1.Verdict_VERDICT_FORBIDDEN {
				t.Errorf("%v answered a stream's request in %v with {%v}, %v", p, tsov1.Mode(mode), reply, err)
			}
		}
		batches := assert.Must(tsopb.NewTSOClient(conn).Tso(deadline(t, promise)))
		r.must(batches.Send(&tsopb.TsoRequest{Header: &tsopb.RequestHeader{KeyspaceId: 4}, Count: 1}))
		if _, err := batches.Recv(); status.Code(err) != codes.PermissionDenied {
			t.Errorf("%v answered a batch of PD's client with %v", p, err)
		}
	}
}

// Every first certificate expires during the test, as do several tickets and secrets.
func TestCertificatesAndKeysRotateUnderLoadWithNoError(t *testing.T) {
	longTest(t)
	const firstLife = 12 * time.Second
	config := secure
	config.CertificateLife, config.MemberFlags = firstLife, []string{"--ticket-life", "2s"}
	r := start(t, shape{Config: config})
	expired := time.Now().Add(firstLife + time.Second)
	var servers []string
	for _, p := range r.Servers() {
		servers = append(servers, p.Address)
	}
	r.expectNoChange(func() {
		r.run("cert --dir %s --members %s --servers %s --operator local",
			filepath.Dir(r.Credentials().Dir()), r.StoreFlag(), strings.Join(servers, ","))
		for time.Now().Before(expired) {
			r.servesAll()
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
	r := start(t, shape{Config: secure})
	own := load(r.Certify(trust.Identity{Role: trust.Client, Name: "counted"})).Accepting()
	var shaken atomic.Bool
	client := r.dial(tso.WithTLS(&tls.Config{RootCAs: own.RootCAs, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		if shaken.Load() {
			return nil, errors.New("no more handshakes")
		}
		return &own.Certificates[0], nil
	}}))
	before, err := client.Next(deadline(t, promise), 1)
	r.must(err)
	shaken.Store(true)

	r.primary(1).Kill()

	if after, err := client.Next(deadline(t, promise), 1); err != nil || after <= before {
		t.Errorf("after %d came %d, %v", before, after, err)
	}
}

// No secret is on a disk, so nobody can read the tickets that clients hold.
func TestClientsComeBackAfterEveryProcessHasRestarted(t *testing.T) {
	r := start(t, shape{ahead: true, Config: secure})
	r.pushAhead(1)
	r.outage(func() {
		for _, p := range r.Processes() {
			p.Kill()
		}
		for _, p := range r.Processes() {
			r.must(p.Start())
		}
	})
}

func TestAProcessStartsOnlyWithItsOwnCertificateOrOnLoopback(t *testing.T) {
	t.Parallel()
	c, err := cluster.New(cluster.Config{Binary: binary, Env: environment, Secure: true})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	server, other := c.Servers()[0], c.Servers()[1]
	serve := strings.Join(server.Args, " ")
	expired := assert.Must(c.Certify(trust.Identity{Role: trust.Server, Name: other.Address, Expires: time.Now().Add(-time.Minute)}))
	rejects(t, c, serve+" --listen "+other.Address, "holds the certificate of server "+server.Address)
	rejects(t, c, serve+" --listen "+other.Address+" --tls "+expired, "expired")
	rejects(t, c, serve+" --tls "+t.TempDir(), "tso cert")
	rejects(t, c, serve+" --insecure", "contradict")

	plain, err := cluster.New(cluster.Config{Binary: binary, Env: environment})
	if err != nil {
		t.Fatal(err)
	}
	defer plain.Close()
	for _, p := range []*cluster.Process{plain.Members()[0], plain.Servers()[0]} {
		_, port, _ := strings.Cut(p.Address, ":")
		rejects(t, plain, strings.Join(p.Args, " ")+" --listen :"+port+" --advertise "+p.Address, "--insecure")
	}
}

func TestAWebPageCannotUseALoopbackCluster(t *testing.T) {
	r := start(t, shape{idle: true})
	for _, try := range []struct{ call, header string }{
		{"POST /v1/tenants/1/timestamps", "Sec-Fetch-Site: cross-site"},
		{"POST /v1/tenants/1/timestamps", "Origin: https://evil.example"},
		{"POST /v1/tenants/1/timestamps", "Host: rebound.example:7001"},
		{"GET /", "Host: rebound.example:7001"},
	} {
		if code := tryHTTP(t, nil, r.Store()[0], try.call, try.header); code != http.StatusForbidden {
			t.Errorf("%+v got %d", try, code)
		}
	}
	// Commands are gRPC, which a browser cannot speak without TLS.
	if code := tryHTTP(t, nil, r.leader().Address, "POST /ledgerline.tso.v1.Admin/Change", "Content-Type: application/grpc"); code < 400 {
		t.Errorf("a command over HTTP/1.1 got %d", code)
	}
}
