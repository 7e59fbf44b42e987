package revocation

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/net/stream"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/test/rig"
)

// keptOpen opens one HTTP connection, and returns a function that reports whether a call on it still succeeds.
func keptOpen(r *rig.Rig, as *trust.Credentials, address, call string) func() bool {
	conn, err := tls.Dial("tcp", address, as.Dialing(address, trust.Process))
	r.Must(err)
	r.T.Cleanup(func() { conn.Close() })
	responses := bufio.NewReader(conn)
	return func() bool {
		conn.SetDeadline(time.Now().Add(rig.Patience))
		fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: %s\r\n\r\n", call, address)
		response, err := http.ReadResponse(responses, nil)
		if err != nil {
			return false
		}
		io.Copy(io.Discard, response.Body)
		return response.StatusCode == http.StatusOK
	}
}

// linkKeptOpen opens a link to a member, and returns a function that reports whether it is still open.
func linkKeptOpen(r *rig.Rig, as *trust.Credentials, member string) func() bool {
	_, conn := rig.OpenLink(as, member)
	if conn == nil {
		r.T.Fatalf("%s refused a link", member)
	}
	r.T.Cleanup(func() { conn.Close() })
	return func() bool {
		conn.SetDeadline(time.Now().Add(rig.ThiefsPatience))
		_, err := io.Copy(io.Discard, conn)
		return os.IsTimeout(err)
	}
}

func byClient(r *rig.Rig, options ...tso.Option) func() bool {
	client := r.Dial(options...)
	return func() bool {
		_, err := client.Next(rig.Deadline(r.T, rig.ThiefsPatience), 1)
		return err == nil
	}
}

func TestRevokedClientIsRefusedByEveryProtocolAndAfterARestart(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: rig.Secure})
	thief := r.Steal(assert.Must(r.Certify(trust.Identity{Role: trust.Client, Name: "app"})))
	var issued ticket.Issued
	if !rig.FetchJSON(cluster.HTTPTransport(thief, trust.Store), r.Store()[0], ticket.TicketsPath, &issued) {
		t.Fatal("the thief got no ticket")
	}
	ways := map[string]func() bool{
		"its ticket":    r.ByTicket(issued),
		"the Go client": byClient(r, tso.WithCertificates(thief.Dir())),
		"a stream":      byClient(r, tso.WithCertificates(thief.Dir()), tso.WithStreamsOnly()),
	}
	for _, p := range r.Servers() {
		ways["an open HTTP connection to "+p.Name] = keptOpen(r, thief, p.Address, rig.TakeTimestamp)
		conn := assert.Must(stream.Connect(p.Address, thief, trust.Server))
		defer conn.Close()
		ways["an open gRPC connection to "+p.Name] = func() bool {
			_, err := tsov1.NewOracleClient(conn).Reserve(rig.Deadline(t, rig.Patience), &tsov1.ReserveRequest{Tenant: 1, Count: 1})
			return err == nil
		}
	}
	for _, p := range r.Members() {
		ways["an open connection to "+p.Name] = keptOpen(r, thief, p.Address, "POST "+ticket.TicketsPath)
	}
	r.Revoke(rig.CertificateIn(thief.Dir()), ways)
	r.Operate("cert revoke %s", rig.CertificateIn(thief.Dir()))
	rig.WithholdRevokedFiles(r.Cluster)
	refusedBy := func(processes ...*cluster.Process) {
		t.Helper()
		for _, p := range processes {
			if code := rig.TryHTTP(t, thief, p.Address, rig.TakeTimestamp); code != http.StatusForbidden {
				t.Errorf("%v answered %d over HTTP", p, code)
			}
			if code := rig.TryGRPC(t, thief, p.Address, "/tsopb.TSO/Tso"); code != codes.PermissionDenied {
				t.Errorf("%v answered PD's protocol with %v", p, code)
			}
		}
	}
	refusedBy(r.Processes()...)

	r.Outage(func() {
		for _, p := range r.Processes() {
			p.Kill()
		}
		r.Restart(r.Processes()...)
	})
	refusedBy(r.Processes()...)
	renewed := assert.Must(r.Certify(trust.Identity{Role: trust.Client, Name: "app"}))
	rig.Eventually(t, "a new certificate for the same name is served", byClient(r, tso.WithCertificates(renewed)))
}

// Each member starts alone, so it has only its own disk to go by.
func TestRevocationIsOnAMajorityOfDisksWhenTheCommandReturns(t *testing.T) {
	t.Parallel()
	c := rig.StartCluster(t, rig.Secure) // With no groups, nothing else is written to the log.
	thief := rig.LoadCredentials(c.Certify(trust.Identity{Role: trust.Operator, Name: "thief"}))
	assert.Must(c.Run(rig.Deadline(t, rig.Patience), "cert", "revoke", rig.CertificateIn(thief.Dir())))
	rig.WithholdRevokedFiles(c)
	for _, p := range c.Processes() {
		p.Kill()
	}
	refusals := 0
	for _, p := range c.Members() {
		assert.NoError(p.Start())
		rig.Eventually(t, "the member listens", func() bool { return rig.TryHTTP(t, nil, p.Address, "GET /healthz") != 0 })
		if rig.TryHTTP(t, thief, p.Address, "GET /") == http.StatusForbidden {
			refusals++
		}
		p.Kill()
	}
	if refusals < rig.MajorityOf(c.Members()) {
		t.Errorf("%d of %d members refused the revoked operator", refusals, len(c.Members()))
	}
}

func TestServerThatIsCutOffFromTheStoreForwardsNothingForARevokedClient(t *testing.T) {
	config := rig.Secure
	config.Network = true
	r := rig.Start(t, rig.Shape{Config: config, Idle: true})
	thief := rig.LoadCredentials(r.Certify(trust.Identity{Role: trust.Client, Name: "thief"}))
	cutOff := rig.Without(r.Servers(), r.Primary(1))[0]
	defer r.Network().Cut([]string{cutOff.Address}, r.Store())()
	// The command is given copies. Beside the originals it would write a revoked.crt, from which the server could learn.
	r.Revoke(rig.CertificateIn(r.Steal(thief.Dir()).Dir()), map[string]func() bool{
		"forwarding": func() bool { return rig.TryHTTP(t, thief, cutOff.Address, rig.TakeTimestamp) == http.StatusOK },
	}, "--tls", r.Steal(r.Credentials().Dir()).Dir())
	if rig.TryHTTP(t, thief, cutOff.Address, rig.TakeTimestamp) == http.StatusForbidden {
		t.Error("the server heard of the revocation, so it was not cut off")
	}
}

// The server keeps running on a new certificate. A thief has its old key, and the secrets that the key fetched.
func TestRevokingAServerEndsForgedTicketsWhileHonestClientsCarryOn(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Config: rig.Secure})
	server := r.Primary(1)
	thief := r.Steal(rig.CertificatesOf(server))
	stolen := r.Secrets(thief)
	ways := map[string]func() bool{"fetching secrets": func() bool { return len(r.Secrets(thief)) > 0 }}
	for _, secret := range stolen {
		ways[fmt.Sprint("a ticket forged from secret ", secret.ID)] = r.ByTicket(rig.Forge(secret))
	}
	// The rig's clients are told to renew while their tickets are still served, and this one only afterwards.
	idle := r.DialDormant(tso.WithCertificates(r.Credentials().Dir()))
	assert.Must(idle.Next(rig.Deadline(t, rig.Promise), 1))
	assert.Must(r.Certify(trust.Identity{Role: trust.Server, Name: server.Address}))
	time.Sleep(rig.FilesReloaded)

	r.ExpectNoChange(func() { r.Revoke(rig.CertificateIn(thief.Dir()), ways) })

	if strings.Contains(server.Log(), "refuses this process") {
		t.Error("the server was told that its new certificate is refused")
	}
	rig.Eventually(t, "a retired ticket is told to renew", func() bool { return r.LongestReply(rig.Forge(stolen[0])) == wire.EnvelopeBytes })
	assert.Must(idle.Next(rig.Deadline(t, rig.Promise), 1))
	fresh := r.Secrets(rig.LoadCredentials(rig.CertificatesOf(server), nil))
	rig.Eventually(t, "the servers accept the new secret", r.ByTicket(rig.Forge(fresh[0])))
}

func TestRevokedServerLosesItsGroupsAndReturnsWithANewCertificate(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: rig.Secure})
	server := r.Primary(1)
	r.Revoke(rig.CertificateIn(rig.CertificatesOf(server)), map[string]func() bool{
		"holding a lease": func() bool { return rig.TryHTTP(t, nil, server.Address, "GET /readyz") == http.StatusOK },
	})
	r.Await("another server has the group", func(s cluster.Status) bool { return s.Group(1).Primary != server.Address })
	rig.AwaitLog(t, server, "refuses this process's certificate")
	r.ServesAll()
	assert.Must(r.Certify(trust.Identity{Role: trust.Server, Name: server.Address}))
	r.Restart()
}

func TestRevocationThatWouldLockOutTheOperatorOrTheMajorityIsRefused(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: rig.Secure})
	rig.Rejects(t, r.Cluster, "cert revoke "+rig.CertificateIn(r.Credentials().Dir()), "lock you out")
	rig.Rejects(t, r.Cluster, "cert revoke "+filepath.Join(r.Credentials().Dir(), trust.AuthorityFile), "lock you out")
	rig.Rejects(t, r.Cluster, "cert revoke "+filepath.Join(r.Credentials().Dir(), trust.KeyFile), "not a certificate")

	leader := r.Leader()
	r.Revoke(rig.CertificateIn(rig.CertificatesOf(leader)), map[string]func() bool{
		"issuing tickets": func() bool {
			return rig.TryHTTP(t, r.Credentials(), leader.Address, "POST "+ticket.TicketsPath) == http.StatusOK
		},
	})
	r.Operate("tenant create 7777")
	rig.Rejects(t, r.Cluster, "cert revoke "+rig.CertificateIn(rig.CertificatesOf(rig.Without(r.Members(), leader)[0])), "without a majority")

	assert.Must(r.Certify(trust.Identity{Role: trust.Store, Name: leader.Address}))
	r.Restart()
	other := assert.Must(r.Certify(trust.Identity{Role: trust.Operator, Name: "other"}))
	r.Operate("cert revoke %s --dry-run", rig.CertificateIn(other))
	r.Operate("status --tls %s", other)
	r.Revoke(rig.CertificateIn(other), map[string]func() bool{"commands": func() bool {
		_, err := r.Run(rig.Deadline(t, rig.Patience), "balancer", "resume", "--tls", other)
		return err == nil
	}})
	rig.Rejects(t, r.Cluster, "balancer pause --tls "+other, "revoked")
}

// A thief has the authority's key, and so any certificate. The operator does what docs/security.md says.
func TestReplacingAndRevokingTheAuthorityEndsAllThatAThiefGot(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Config: rig.Secure})
	oldAuthority := filepath.Join(r.Steal(r.Credentials().Dir()).Dir(), trust.AuthorityFile)
	next := assert.Must(trust.OpenAuthority(t.TempDir()))
	renewed := map[string]string{} // From a directory of credentials to the one that will replace its files.
	renew := func(dir string) {
		renewed[dir] = assert.Must(next.Issue(assert.Must(rig.LoadCredentials(dir, nil).Self())))
	}
	renew(r.Credentials().Dir())
	for _, p := range r.Processes() {
		renew(rig.CertificatesOf(p))
	}
	install := func(name string, keepOld bool) {
		for dir, from := range renewed {
			data := assert.Must(os.ReadFile(filepath.Join(from, name)))
			if keepOld {
				data = append(data, assert.Must(os.ReadFile(filepath.Join(dir, name)))...)
			}
			r.Must(os.WriteFile(filepath.Join(dir, name), data, 0o600))
		}
	}

	install(trust.AuthorityFile, true)
	time.Sleep(rig.FilesReloaded)
	asServer := rig.LoadCredentials(r.Certify(trust.Identity{Role: trust.Server, Name: "127.0.0.1:1"}))
	planted := r.Secrets(asServer)[0]
	planted.ID, planted.Store = planted.ID+1, planted.Servers
	r.Plant(planted, r.Members()[2])
	stolen := append(r.Secrets(asServer), planted)
	thief := byClient(r, tso.WithCertificates(assert.Must(r.Certify(trust.Identity{Role: trust.Client, Name: "thief"}))))
	rig.Eventually(t, "the thief is served", thief)
	ways := map[string]func() bool{
		"a client's ticket":  thief,
		"an open connection": keptOpen(r, asServer, r.Store()[0], "GET /metrics"),
		"an open link":       linkKeptOpen(r, asServer, r.Store()[0]),
	}
	for _, secret := range stolen {
		ways[fmt.Sprint("a ticket forged from secret ", secret.ID)] = r.ByTicket(rig.Forge(secret))
	}
	rig.Eventually(t, "the thief's connection is open", ways["an open connection"])

	install(trust.CertificateFile, false)
	install(trust.KeyFile, false)
	time.Sleep(rig.FilesReloaded)
	r.Revoke(oldAuthority, ways)
	install(trust.AuthorityFile, false)
	time.Sleep(rig.FilesReloaded)
	for _, p := range r.Processes() {
		r.Terminate(p)
		r.Restart(p)
		r.ServesAll()
		stolen = append(stolen, r.Secrets(asServer)...)
	}

	// The thief's client may be backing off, so one brief try would prove little.
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); {
		for what, open := range ways {
			if open() {
				t.Fatalf("after the restarts, the thief gets in by %s", what)
			}
		}
	}
	inUse := r.Secrets(rig.LoadCredentials(rig.CertificatesOf(r.Servers()[0]), nil))
	if len(inUse) == 0 {
		t.Error("the members give a server no secret")
	}
	for _, secret := range inUse {
		if slices.ContainsFunc(stolen, func(s ticket.Secret) bool { return s.ID == secret.ID }) {
			t.Errorf("a member still gives servers secret %d, which the thief knows", secret.ID)
		}
	}
}

func TestMetricsSayWhenCertificatesExpire(t *testing.T) {
	t.Parallel()
	c := rig.StartCluster(t, rig.Secure)
	member, soon := c.Members()[0], time.Now().Add(time.Hour).Truncate(time.Second)
	rig.TryHTTP(t, rig.LoadCredentials(c.Certify(trust.Identity{Role: trust.Client, Name: "app", Expires: soon})), member.Address, "POST "+ticket.TicketsPath)
	assert.Must(c.Certify(trust.Identity{Role: trust.Store, Name: member.Address, Expires: soon.Add(time.Hour)}))
	client := &http.Client{Transport: cluster.HTTPTransport(c.Credentials(), trust.Store), Timeout: rig.Patience}
	for labels, expires := range map[string]time.Time{`holder="app",of="caller"`: soon, `holder="` + member.Address + `",of="process"`: soon.Add(time.Hour)} {
		line := fmt.Sprintf("tso_certificate_expiry_timestamp_seconds{%s} %g\n", labels, float64(expires.Unix()))
		rig.Eventually(t, "the metrics hold "+line, func() bool {
			response := assert.Must(client.Get("https://" + member.Address + "/metrics"))
			defer response.Body.Close()
			return strings.Contains(string(assert.Must(io.ReadAll(response.Body))), line)
		})
	}
}

// The secrets that a key has fetched outlive its certificate.
func TestRevokingAServersExpiredCertificateEndsForgedTickets(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Config: rig.Secure, Idle: true})
	expires := time.Now().Add(5 * time.Second)
	thief := rig.LoadCredentials(r.Certify(trust.Identity{Role: trust.Server, Name: "127.0.0.1:1", Expires: expires}))
	stolen := r.Secrets(thief)[0]
	time.Sleep(time.Until(expires) + time.Second)
	r.Revoke(rig.CertificateIn(thief.Dir()), map[string]func() bool{"a forged ticket": r.ByTicket(rig.Forge(stolen))})
}
