package test

import (
	"bufio"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	wirebytes "encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net"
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
)

const (
	// filesReloaded is longer than a process goes on using certificates that have been replaced.
	filesReloaded = 1200 * time.Millisecond
	// thiefsPatience is how long a thief waits for an answer. On a slow machine a shorter wait can only miss a failure.
	thiefsPatience = 300 * time.Millisecond

	takeTimestamp = "POST /v1/tenants/1/timestamps"
)

func certificatesOf(p *cluster.Process) string { return p.Args[slices.Index(p.Args, "--tls")+1] }

func certificateIn(dir string) string { return filepath.Join(dir, trust.CertificateFile) }

// withholdRevokedFiles leaves the processes with only the store to go by, as if nobody had copied revoked.crt to them.
func withholdRevokedFiles(c *cluster.Cluster) {
	for _, p := range slices.Concat(c.Members(), c.Servers()) {
		assert.NoError(os.RemoveAll(filepath.Join(certificatesOf(p), trust.RevokedFile)))
	}
}

// steal copies a directory of credentials.
func (r *rig) steal(dir string) *trust.Credentials {
	copied := r.t.TempDir()
	return load(copied, os.CopyFS(copied, os.DirFS(dir)))
}

// revoke revokes a certificate, and then requires each way in to be shut within the promised time.
func (r *rig) revoke(file string, ways map[string]func() (open bool)) {
	r.t.Helper()
	for what, open := range ways {
		eventually(r.t, "the thief gets in by "+what, open)
	}
	r.run("cert revoke %s", file)
	withholdRevokedFiles(r.Cluster)
	late := time.Now().Add(promise)
	for what, open := range ways {
		for began := time.Now(); open(); began = time.Now() {
			if began.After(late) {
				r.t.Fatalf("%v after the revocation, the thief still gets in by %s", promise, what)
			}
			time.Sleep(50 * time.Millisecond)
		}
	}
}

// keptOpen opens one HTTP connection, and returns a function that reports whether a call on it still succeeds.
func (r *rig) keptOpen(as *trust.Credentials, address, call string) func() bool {
	conn, err := tls.Dial("tcp", address, as.Dialing(address, trust.Process))
	r.must(err)
	r.t.Cleanup(func() { conn.Close() })
	responses := bufio.NewReader(conn)
	return func() bool {
		conn.SetDeadline(time.Now().Add(patience))
		fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: %s\r\n\r\n", call, address)
		response, err := http.ReadResponse(responses, nil)
		if err != nil {
			return false
		}
		io.Copy(io.Discard, response.Body)
		return response.StatusCode == http.StatusOK
	}
}

// fetchJSON makes a call at a member, and decodes the answer. It reports whether there was one.
func fetchJSON(via http.RoundTripper, member, path string, answer any) bool {
	response, err := (&http.Client{Transport: via, Timeout: patience}).Post("https://"+member+path, "", nil)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK && json.NewDecoder(response.Body).Decode(answer) == nil
}

// linkProtocol is the ALPN name of a link between peers, and linkAccepted is the first byte that comes back on one.
const linkProtocol, linkAccepted = "tso-peer", "\xf5"

// openLink opens a link to a member as a peer would, but does not care who answers. It returns the first secrets that
// the member sends, and the connection. Both are nil if the member refuses.
func openLink(as *trust.Credentials, member string) ([]ticket.Secret, net.Conn) {
	config := &tls.Config{InsecureSkipVerify: true, NextProtos: []string{linkProtocol}}
	if as != nil {
		config.GetClientCertificate = as.Dialing(member, trust.Store).GetClientCertificate
	}
	conn, err := tls.Dial("tcp", member, config)
	if err != nil {
		return nil, nil
	}
	conn.SetDeadline(time.Now().Add(patience))
	if as == nil || !assert.Must(as.Self()).Role.In(trust.Process) {
		conn.SetDeadline(time.Now().Add(thiefsPatience)) // The member waits for this caller to speak first.
	}
	var shared ticket.Shared
	if _, err := conn.Read(make([]byte, 1)); err != nil || json.NewDecoder(conn).Decode(&shared) != nil {
		conn.Close()
		return nil, nil
	}
	return shared.Secrets, conn
}

// secrets returns all that the members send to the holder of some credentials. It skips a member that refuses.
func (r *rig) secrets(as *trust.Credentials) (all []ticket.Secret) {
	for _, member := range r.Store() {
		if secrets, conn := openLink(as, member); conn != nil {
			conn.Close()
			all = append(all, secrets...)
		}
	}
	return all
}

// linkKeptOpen opens a link to a member, and returns a function that reports whether it is still open.
func (r *rig) linkKeptOpen(as *trust.Credentials, member string) func() bool {
	_, conn := openLink(as, member)
	if conn == nil {
		r.t.Fatalf("%s refused a link", member)
	}
	r.t.Cleanup(func() { conn.Close() })
	return func() bool {
		conn.SetDeadline(time.Now().Add(thiefsPatience))
		_, err := io.Copy(io.Discard, conn)
		return os.IsTimeout(err)
	}
}

// forge makes a ticket for all tenants from a secret, as docs/protocol.md lays it out.
func forge(secret ticket.Secret) ticket.Issued {
	var b []byte
	for _, field := range []uint64{uint64(secret.ID), 7, 1 << 60, 7} {
		b = wirebytes.BigEndian.AppendUint64(b, field)
	}
	b = append(b, 0)
	mac := hmac.New(sha256.New, secret.Servers)
	mac.Write(b)
	return ticket.Issued{Ticket: b, ServersKey: mac.Sum(nil)}
}

// byTicket returns a function that reports whether any server answers a request under a ticket. An empty reply does
// not count, since it only says that the ticket is no longer served.
func (r *rig) byTicket(issued ticket.Issued) func() bool {
	return func() bool { return r.longestReply(issued) > wire.EnvelopeBytes }
}

// longestReply sends every server a request under a ticket, and returns the size of the longest reply.
func (r *rig) longestReply(issued ticket.Issued) (longest int) {
	key := assert.Must(cipher.NewGCM(assert.Must(aes.NewCipher(issued.ServersKey))))
	head, nonce := append([]byte{0xf8, 2}, issued.Ticket...), make([]byte, key.NonceSize())
	envelope := key.Seal(slices.Concat(head, nonce), nonce, wire.EncodeRequests(nil, 0, wire.Request{ID: 1, Tenant: 1, Count: 1}), head)
	socket := assert.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer socket.Close()
	for _, p := range r.Servers() {
		socket.WriteTo(envelope, assert.Must(net.ResolveUDPAddr("udp", p.Address)))
	}
	socket.SetDeadline(time.Now().Add(thiefsPatience))
	for {
		size, err := socket.Read(make([]byte, wire.MaxDatagramBytes))
		if err != nil {
			return longest
		}
		longest = max(longest, size)
	}
}

func (r *rig) byClient(options ...tso.Option) func() bool {
	client := r.dial(options...)
	return func() bool {
		_, err := client.Next(deadline(r.t, thiefsPatience), 1)
		return err == nil
	}
}

func TestRevokedClientIsRefusedByEveryProtocolAndAfterARestart(t *testing.T) {
	r := start(t, shape{Config: secure})
	thief := r.steal(assert.Must(r.Certify(trust.Identity{Role: trust.Client, Name: "app"})))
	var issued ticket.Issued
	if !fetchJSON(cluster.HTTPTransport(thief, trust.Store), r.Store()[0], ticket.TicketsPath, &issued) {
		t.Fatal("the thief got no ticket")
	}
	ways := map[string]func() bool{
		"its ticket":    r.byTicket(issued),
		"the Go client": r.byClient(tso.WithCertificates(thief.Dir())),
		"a stream":      r.byClient(tso.WithCertificates(thief.Dir()), tso.WithStreamsOnly()),
	}
	for _, p := range r.Servers() {
		ways["an open HTTP connection to "+p.Name] = r.keptOpen(thief, p.Address, takeTimestamp)
		conn := assert.Must(stream.Connect(p.Address, thief, trust.Server))
		defer conn.Close()
		ways["an open gRPC connection to "+p.Name] = func() bool {
			_, err := tsov1.NewOracleClient(conn).Reserve(deadline(t, patience), &tsov1.ReserveRequest{Tenant: 1, Count: 1})
			return err == nil
		}
	}
	for _, p := range r.Members() {
		ways["an open connection to "+p.Name] = r.keptOpen(thief, p.Address, "POST "+ticket.TicketsPath)
	}
	r.revoke(certificateIn(thief.Dir()), ways)
	r.run("cert revoke %s", certificateIn(thief.Dir()))
	withholdRevokedFiles(r.Cluster)
	refusedBy := func(processes ...*cluster.Process) {
		t.Helper()
		for _, p := range processes {
			if code := tryHTTP(t, thief, p.Address, takeTimestamp); code != http.StatusForbidden {
				t.Errorf("%v answered %d over HTTP", p, code)
			}
			if code := tryGRPC(t, thief, p.Address, "/tsopb.TSO/Tso"); code != codes.PermissionDenied {
				t.Errorf("%v answered PD's protocol with %v", p, code)
			}
		}
	}
	refusedBy(r.Processes()...)

	r.outage(func() {
		for _, p := range r.Processes() {
			p.Kill()
		}
		r.restart(r.Processes()...)
	})
	refusedBy(r.Processes()...)
	renewed := assert.Must(r.Certify(trust.Identity{Role: trust.Client, Name: "app"}))
	eventually(t, "a new certificate for the same name is served", r.byClient(tso.WithCertificates(renewed)))
}

// Each member starts alone, so it has only its own disk to go by.
func TestRevocationIsOnAMajorityOfDisksWhenTheCommandReturns(t *testing.T) {
	t.Parallel()
	c := startCluster(t, secure) // With no groups, nothing else is written to the log.
	thief := load(c.Certify(trust.Identity{Role: trust.Operator, Name: "thief"}))
	assert.Must(c.Run(deadline(t, patience), "cert", "revoke", certificateIn(thief.Dir())))
	withholdRevokedFiles(c)
	for _, p := range c.Processes() {
		p.Kill()
	}
	refusals := 0
	for _, p := range c.Members() {
		assert.NoError(p.Start())
		eventually(t, "the member listens", func() bool { return tryHTTP(t, nil, p.Address, "GET /healthz") != 0 })
		if tryHTTP(t, thief, p.Address, "GET /") == http.StatusForbidden {
			refusals++
		}
		p.Kill()
	}
	if refusals < majorityOf(c.Members()) {
		t.Errorf("%d of %d members refused the revoked operator", refusals, len(c.Members()))
	}
}

func TestServerThatIsCutOffFromTheStoreForwardsNothingForARevokedClient(t *testing.T) {
	config := secure
	config.Network = true
	r := start(t, shape{Config: config, idle: true})
	thief := load(r.Certify(trust.Identity{Role: trust.Client, Name: "thief"}))
	cutOff := without(r.Servers(), r.primary(1))[0]
	defer r.Network().Cut([]string{cutOff.Address}, r.Store())()
	r.revoke(certificateIn(thief.Dir()), map[string]func() bool{
		"forwarding": func() bool { return tryHTTP(t, thief, cutOff.Address, takeTimestamp) == http.StatusOK },
	})
	if tryHTTP(t, thief, cutOff.Address, takeTimestamp) == http.StatusForbidden {
		t.Error("the server heard of the revocation, so it was not cut off")
	}
}

// The server keeps running on a new certificate. A thief has its old key, and the secrets that the key fetched.
func TestRevokingAServerEndsForgedTicketsWhileHonestClientsCarryOn(t *testing.T) {
	longTest(t)
	r := start(t, shape{Config: secure})
	server := r.primary(1)
	thief := r.steal(certificatesOf(server))
	stolen := r.secrets(thief)
	ways := map[string]func() bool{"fetching secrets": func() bool { return len(r.secrets(thief)) > 0 }}
	for _, secret := range stolen {
		ways[fmt.Sprint("a ticket forged from secret ", secret.ID)] = r.byTicket(forge(secret))
	}
	// The rig's clients are told to renew while their tickets are still served, and this one only afterwards.
	idle := r.dialDormant(tso.WithCertificates(r.Credentials().Dir()))
	assert.Must(idle.Next(deadline(t, promise), 1))
	assert.Must(r.Certify(trust.Identity{Role: trust.Server, Name: server.Address}))
	time.Sleep(filesReloaded)

	r.expectNoChange(func() { r.revoke(certificateIn(thief.Dir()), ways) })

	if strings.Contains(server.Log(), "refuses this process") {
		t.Error("the server was told that its new certificate is refused")
	}
	eventually(t, "a retired ticket is told to renew", func() bool { return r.longestReply(forge(stolen[0])) == wire.EnvelopeBytes })
	assert.Must(idle.Next(deadline(t, promise), 1))
	fresh := r.secrets(load(certificatesOf(server), nil))
	eventually(t, "the servers accept the new secret", r.byTicket(forge(fresh[0])))
}

func TestRevokedServerLosesItsGroupsAndReturnsWithANewCertificate(t *testing.T) {
	r := start(t, shape{Config: secure})
	server := r.primary(1)
	r.revoke(certificateIn(certificatesOf(server)), map[string]func() bool{
		"holding a lease": func() bool { return tryHTTP(t, nil, server.Address, "GET /readyz") == http.StatusOK },
	})
	r.await("another server has the group", func(s cluster.Status) bool { return s.Group(1).Primary != server.Address })
	awaitLog(t, server, "refuses this process's certificate")
	r.servesAll()
	assert.Must(r.Certify(trust.Identity{Role: trust.Server, Name: server.Address}))
	r.restart()
}

func TestRevocationThatWouldLockOutTheOperatorOrTheMajorityIsRefused(t *testing.T) {
	r := start(t, shape{Config: secure})
	rejects(t, r.Cluster, "cert revoke "+certificateIn(r.Credentials().Dir()), "lock you out")
	rejects(t, r.Cluster, "cert revoke "+filepath.Join(r.Credentials().Dir(), trust.AuthorityFile), "lock you out")
	rejects(t, r.Cluster, "cert revoke "+filepath.Join(r.Credentials().Dir(), trust.KeyFile), "not a certificate")

	leader := r.leader()
	r.revoke(certificateIn(certificatesOf(leader)), map[string]func() bool{
		"issuing tickets": func() bool {
			return tryHTTP(t, r.Credentials(), leader.Address, "POST "+ticket.TicketsPath) == http.StatusOK
		},
	})
	r.run("tenant create 7777")
	rejects(t, r.Cluster, "cert revoke "+certificateIn(certificatesOf(without(r.Members(), leader)[0])), "without a majority")

	assert.Must(r.Certify(trust.Identity{Role: trust.Store, Name: leader.Address}))
	r.restart()
	other := assert.Must(r.Certify(trust.Identity{Role: trust.Operator, Name: "other"}))
	r.run("cert revoke %s --dry-run", certificateIn(other))
	r.run("status --tls %s", other)
	r.revoke(certificateIn(other), map[string]func() bool{"commands": func() bool {
		_, err := r.Run(deadline(t, patience), "balancer", "resume", "--tls", other)
		return err == nil
	}})
	rejects(t, r.Cluster, "balancer pause --tls "+other, "revoked")
}

// A thief has the authority's key, and so any certificate. The operator does what docs/security.md says.
func TestReplacingAndRevokingTheAuthorityEndsAllThatAThiefGot(t *testing.T) {
	longTest(t)
	r := start(t, shape{Config: secure})
	oldAuthority := filepath.Join(r.steal(r.Credentials().Dir()).Dir(), trust.AuthorityFile)
	next := assert.Must(trust.OpenAuthority(t.TempDir()))
	renewed := map[string]string{} // From a directory of credentials to the one that will replace its files.
	renew := func(dir string) {
		renewed[dir] = assert.Must(next.Issue(assert.Must(load(dir, nil).Self())))
	}
	renew(r.Credentials().Dir())
	for _, p := range r.Processes() {
		renew(certificatesOf(p))
	}
	install := func(name string, keepOld bool) {
		for dir, from := range renewed {
			data := assert.Must(os.ReadFile(filepath.Join(from, name)))
			if keepOld {
				data = append(data, assert.Must(os.ReadFile(filepath.Join(dir, name)))...)
			}
			r.must(os.WriteFile(filepath.Join(dir, name), data, 0o600))
		}
	}

	install(trust.AuthorityFile, true)
	time.Sleep(filesReloaded)
	asServer := load(r.Certify(trust.Identity{Role: trust.Server, Name: "127.0.0.1:1"}))
	planted := r.secrets(asServer)[0]
	planted.ID, planted.Store = planted.ID+1, planted.Servers
	r.plant(planted, r.Members()[2])
	stolen := append(r.secrets(asServer), planted)
	thief := r.byClient(tso.WithCertificates(assert.Must(r.Certify(trust.Identity{Role: trust.Client, Name: "thief"}))))
	eventually(t, "the thief is served", thief)
	ways := map[string]func() bool{
		"a client's ticket":  thief,
		"an open connection": r.keptOpen(asServer, r.Store()[0], "GET /metrics"),
		"an open link":       r.linkKeptOpen(asServer, r.Store()[0]),
	}
	for _, secret := range stolen {
		ways[fmt.Sprint("a ticket forged from secret ", secret.ID)] = r.byTicket(forge(secret))
	}
	eventually(t, "the thief's connection is open", ways["an open connection"])

	install(trust.CertificateFile, false)
	install(trust.KeyFile, false)
	time.Sleep(filesReloaded)
	r.revoke(oldAuthority, ways)
	install(trust.AuthorityFile, false)
	time.Sleep(filesReloaded)
	for _, p := range r.Processes() {
		r.terminate(p)
		r.restart(p)
		r.servesAll()
		stolen = append(stolen, r.secrets(asServer)...)
	}

	// The thief's client may be backing off, so one brief try would prove little.
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); {
		for what, open := range ways {
			if open() {
				t.Fatalf("after the restarts, the thief gets in by %s", what)
			}
		}
	}
	inUse := r.secrets(load(certificatesOf(r.Servers()[0]), nil))
	if len(inUse) == 0 {
		t.Error("the members give a server no secret")
	}
	for _, secret := range inUse {
		if slices.ContainsFunc(stolen, func(s ticket.Secret) bool { return s.ID == secret.ID }) {
			t.Errorf("a member still gives servers secret %d, which the thief knows", secret.ID)
		}
	}
}

// plant takes a member's place until the servers accept a secret.
func (r *rig) plant(secret ticket.Secret, as *cluster.Process) {
	as.Kill()
	config := load(certificatesOf(as), nil).Accepting()
	config.NextProtos = []string{linkProtocol}
	impostor := tls.NewListener(assert.Must(net.Listen("tcp", as.Address)), config)
	go func() {
		for conn, err := impostor.Accept(); err == nil; conn, err = impostor.Accept() {
			go func() {
				defer conn.Close()
				conn.SetDeadline(time.Now().Add(2 * time.Second))
				fmt.Fprintf(conn, "%s%s\n", linkAccepted, assert.Must(json.Marshal(ticket.Shared{Secrets: []ticket.Secret{secret}})))
				io.Copy(io.Discard, conn)
			}()
		}
	}()
	eventually(r.t, "a server accepts the planted secret", r.byTicket(forge(secret)))
	r.must(impostor.Close())
	r.restart(as)
}

func TestMetricsSayWhenCertificatesExpire(t *testing.T) {
	t.Parallel()
	c := startCluster(t, secure)
	member, soon := c.Members()[0], time.Now().Add(time.Hour).Truncate(time.Second)
	tryHTTP(t, load(c.Certify(trust.Identity{Role: trust.Client, Name: "app", Expires: soon})), member.Address, "POST "+ticket.TicketsPath)
	assert.Must(c.Certify(trust.Identity{Role: trust.Store, Name: member.Address, Expires: soon.Add(time.Hour)}))
	client := &http.Client{Transport: cluster.HTTPTransport(c.Credentials(), trust.Store), Timeout: patience}
	for labels, expires := range map[string]time.Time{`holder="app",of="caller"`: soon, `holder="` + member.Address + `",of="process"`: soon.Add(time.Hour)} {
		line := fmt.Sprintf("tso_certificate_expiry_timestamp_seconds{%s} %g\n", labels, float64(expires.Unix()))
		eventually(t, "the metrics hold "+line, func() bool {
			response := assert.Must(client.Get("https://" + member.Address + "/metrics"))
			defer response.Body.Close()
			return strings.Contains(string(assert.Must(io.ReadAll(response.Body))), line)
		})
	}
}

// The secrets that a key has fetched outlive its certificate.
func TestRevokingAServersExpiredCertificateEndsForgedTickets(t *testing.T) {
	longTest(t)
	r := start(t, shape{Config: secure, idle: true})
	expires := time.Now().Add(5 * time.Second)
	thief := load(r.Certify(trust.Identity{Role: trust.Server, Name: "127.0.0.1:1", Expires: expires}))
	stolen := r.secrets(thief)[0]
	time.Sleep(time.Until(expires) + time.Second)
	r.revoke(certificateIn(thief.Dir()), map[string]func() bool{"a forged ticket": r.byTicket(forge(stolen))})
}
