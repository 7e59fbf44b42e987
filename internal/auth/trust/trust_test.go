package trust

import (
	"cmp"
	"crypto/tls"
	"log/slog"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
)

const memberAt, serverAt = "10.0.0.1:7001", "10.0.0.1:7101"

func issue(a *Authority, id Identity, aliases ...string) *Credentials {
	id.Expires = cmp.Or(id.Expires, time.Now().Add(time.Hour))
	return assert.Must(Load(assert.Must(a.Issue(id, aliases...)), slog.New(slog.DiscardHandler)))
}

// meet returns whom the acceptor saw, or why either side hung up.
func meet(t *testing.T, dialer *tls.Config, acceptor *Credentials) (Identity, error) {
	listener := assert.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	near, far := assert.Must(net.Dial("tcp", listener.Addr().String())), assert.Must(listener.Accept())
	defer near.Close()
	defer far.Close()
	dialed := make(chan error)
	go func() { dialed <- tls.Client(near, dialer).HandshakeContext(t.Context()) }()
	accepted := tls.Server(far, acceptor.Accepting())
	acceptErr := accepted.HandshakeContext(t.Context())
	if err := cmp.Or(<-dialed, acceptErr); err != nil {
		return Identity{}, err
	}
	return acceptor.peer(accepted.ConnectionState())
}

func TestOnlyACurrentCertificateOfOurAuthorityIsAnyone(t *testing.T) {
	ours, theirs := assert.Must(OpenAuthority(t.TempDir())), assert.Must(OpenAuthority(t.TempDir()))
	member := issue(ours, Identity{Role: Store, Name: memberAt})
	showing := func(c *Credentials) *tls.Config {
		config := member.Dialing(memberAt, Store)
		config.GetClientCertificate = c.config().GetClientCertificate
		return config
	}
	limited := Tenants{{7, 7}, {100, 199}}
	if id, err := meet(t, showing(issue(ours, Identity{Role: Client, Name: "billing", Tenants: limited})), member); err != nil ||
		id.String() != "client billing" || !reflect.DeepEqual(id.Tenants, limited) {
		t.Errorf("a good certificate: %+v, %v", id, err)
	}
	if id, err := meet(t, &tls.Config{InsecureSkipVerify: true}, member); err != nil || id.Role != Unauthenticated {
		t.Errorf("no certificate: %+v, %v; want an unauthenticated peer", id, err)
	}
	for mention, bad := range map[string]*Credentials{
		"unknown authority": issue(theirs, Identity{Role: Operator, Name: "eve"}),
		"expired":           issue(ours, Identity{Role: Operator, Name: "rip", Expires: time.Now().Add(-time.Minute)}),
	} {
		if _, err := meet(t, showing(bad), member); err == nil || !strings.Contains(err.Error(), mention) {
			t.Errorf("got %v; want %q", err, mention)
		}
	}
}

func TestADialerChecksTheRoleAndTheWholeAddress(t *testing.T) {
	a := assert.Must(OpenAuthority(t.TempDir()))
	client, server := issue(a, Identity{Role: Client, Name: "c"}), issue(a, Identity{Role: Server, Name: serverAt})
	member := issue(a, Identity{Role: Store, Name: memberAt}, "tso.example")
	for _, try := range []struct {
		name, address string
		roles         Role
		finds         *Credentials
		ok            bool
	}{
		{"the server itself", serverAt, Server, server, true},
		{"a member behind a load balancer", "tso.example:443", Store, member, true},
		{"a member under a name that is not its own", "other.example:443", Store, member, false},
		{"a server in a member's place, on its host", memberAt, Process, server, false},
		{"a server where the store was expected", serverAt, Store, server, false},
		{"a client in a server's place", serverAt, Anyone, client, false},
		{"another cluster's server", serverAt, Server, issue(assert.Must(OpenAuthority(t.TempDir())), Identity{Role: Server, Name: serverAt}), false},
	} {
		if _, err := meet(t, client.Dialing(try.address, try.roles), try.finds); (err == nil) != try.ok {
			t.Errorf("%s: %v", try.name, err)
		}
	}
}

func TestReplacedFilesAreUsedAndBrokenOnesAreNot(t *testing.T) {
	a := assert.Must(OpenAuthority(t.TempDir()))
	id := Identity{Role: Server, Name: serverAt}
	running := issue(a, id)
	id.Expires = time.Now().Add(48 * time.Hour).Truncate(time.Second)
	for _, change := range []func(){
		func() { issue(a, id) },
		func() { assert.NoError(os.WriteFile(filepath.Join(running.Dir(), KeyFile), []byte("half a"), 0o600)) },
	} {
		change()
		running.loaded = running.loaded.Add(-reloadInterval)
		if self, err := running.Self(); err != nil || !self.Expires.Equal(id.Expires) {
			t.Errorf("Self = %+v, %v; want the renewed certificate", self, err)
		}
	}
}

func TestANameThatIsNotUnderstoodGrantsNothing(t *testing.T) {
	for _, bad := range []string{
		"tso://root/eve", "tso://unauthenticated/eve", "tso://client/", "tso://server/no-port", "tso://operator/a?tenants=1",
		"tso://client/a?tenant=1", "tso://client/a?tenants=", "tso://client/a?tenants=9-1", "tso://client/a?tenants=1&tenants=2",
		"tso://client/a/tenants=1", "tso://client/a#tenants=1", "tso://client/a%3Ftenants=1",
	} {
		if id, err := parseIdentity(assert.Must(url.Parse(bad))); err == nil {
			t.Errorf("%s was read as %+v", bad, id)
		}
	}
}

func FuzzIdentity(f *testing.F) {
	f.Add("tso://client/billing?tenants=7,100-199")
	f.Add("tso://server/[::1]:7101")
	f.Fuzz(func(t *testing.T, text string) {
		uri, err := url.Parse(text)
		if err != nil {
			return
		}
		id, err := parseIdentity(uri)
		if err != nil {
			return
		}
		if again, err := parseIdentity(assert.Must(url.Parse(id.uri().String()))); err != nil || !reflect.DeepEqual(id, again) {
			t.Fatalf("%+v came back as %+v, %v", id, again, err)
		}
	})
}
