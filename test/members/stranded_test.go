package members

import (
	"errors"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/test/rig"
)

// replaceEverything replaces every member and every server by one at a new address.
func replaceEverything(r *rig.Rig) {
	servers := r.Servers()
	for _, p := range r.Members() {
		r.Must(r.ReplaceMember(rig.Deadline(r.T, rig.Patience), p))
	}
	_, err := r.AddServer(rig.Deadline(r.T, rig.Patience))
	r.Must(err)
	rig.KillAll(servers)
}

// startWithClient returns a cluster, and a client that it has served.
func startWithClient(t *testing.T, config cluster.Config, dial func(*rig.Rig, ...tso.Option) *tso.Client, options ...tso.Option) (*rig.Rig, *tso.Client) {
	r := &rig.Rig{Cluster: rig.StartCluster(t, config), T: t}
	r.Operate("init --groups 1 --tenants 1")
	if config.Secure {
		options = append(options, tso.WithCertificates(r.Credentials().Dir()))
	}
	client := dial(r, options...)
	_, err := client.Next(rig.Deadline(t, rig.Patience), 1)
	r.Must(err)
	return r, client
}

func TestIdleClientOutlivesEveryMemberAndServerThatItKnew(t *testing.T) {
	rig.LongTest(t)
	for name, test := range map[string]struct {
		config  cluster.Config
		options []tso.Option
	}{
		"by datagram": {}, "under TLS": {config: rig.Secure}, "on streams under TLS": {rig.Secure, []tso.Option{tso.WithStreamsOnly()}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, old := startWithClient(t, test.config, (*rig.Rig).Dial, test.options...)
			replaceEverything(r)
			r.Get(1)
			if _, err := old.Next(rig.Deadline(t, rig.Promise), 1); err != nil {
				t.Errorf("a new client is served, and the old one is stranded: %v", err)
			}
		})
	}
}

// A reply names only three members, and a client under TLS needs two that are up. Chance decides which three each client has.
func TestClientsUnderTLSOutliveAZoneAfterEveryMemberWasReplaced(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	config := rig.Secure
	config.Members = 6
	r, _ := startWithClient(t, config, (*rig.Rig).Dial)
	clients := make([]*tso.Client, 40)
	for i := range clients {
		clients[i] = r.Dial(tso.WithCertificates(r.Credentials().Dir()))
	}
	serveAll := func() {
		var calls sync.WaitGroup
		ctx := rig.Deadline(t, rig.Promise)
		for i, client := range clients {
			calls.Go(func() {
				if _, err := client.Next(ctx, 1); err != nil {
					t.Errorf("client %d: %v", i, err)
				}
			})
		}
		calls.Wait()
	}
	serveAll()
	for _, p := range r.Members() {
		r.Must(r.ReplaceMember(rig.Deadline(t, rig.Patience), p))
		serveAll()
	}
	rig.KillAll(r.Members()[:2])
	time.Sleep(ticket.CheckLife)
	serveAll()
}

func TestIdleClientFollowsTheMembersThoughItsLastCallWasForbidden(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	r := &rig.Rig{Cluster: rig.StartCluster(t, rig.Secure), T: t}
	r.Operate("init --groups 1 --tenants 2")
	r.Operate("cert --client limited=1 --dir %s", r.CertDir())
	dir := filepath.Join(r.CertDir(), "client-limited")
	old := r.Dial(tso.WithCertificates(dir))
	_, err := old.Next(rig.Deadline(t, rig.Patience), 1)
	r.Must(err)
	if _, err := old.Next(rig.Deadline(t, rig.Patience), 2); !errors.Is(err, tso.ErrForbidden) {
		t.Fatalf("got %v", err)
	}
	replaceEverything(r)
	r.Get(1)
	if _, err := old.Next(rig.Deadline(t, rig.Promise), 1); err != nil {
		t.Error(err)
	}
}

// No address that the client has ever heard of leads to the cluster.
func TestCutOffClientOutlivesEveryMemberAndServerThatItKnew(t *testing.T) {
	knownbug.OnlyOnRequest(t) // It is slow.
	r, old := startWithClient(t, cluster.Config{}, (*rig.Rig).DialDormant)
	replaceEverything(r)
	r.Get(1)
	if _, err := old.Next(rig.Deadline(t, rig.Promise), 1); err != nil {
		t.Errorf("a new client is served, and the old one is stranded: %v", err)
	}
}

func TestClientThatWasNeverCalledOutlivesEveryMemberThatItWasGiven(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	r := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	r.Operate("init --groups 1 --tenants 1")
	partial := assert.Must(tso.Dial(t.Context(), r.Store()[:2]))
	defer partial.Close()
	outliveEveryMember(r, map[string]*tso.Client{"plain": r.Dial(), "on streams": r.Dial(tso.WithStreamsOnly()), "with two addresses": partial})
}

// It knows no tenant that its certificate covers, for its polls to name.
func TestLimitedClientThatWasNeverCalledOutlivesEveryMemberThatItWasGiven(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	r := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{Secure: true}), T: t}
	r.Operate("init --groups 1 --tenants 1")
	limited := tso.WithCertificates(assert.Must(r.Certify(trust.Identity{Role: trust.Client, Name: "limited", Tenants: trust.Tenants{{First: 1, Last: 1}}})))
	outliveEveryMember(r, map[string]*tso.Client{"plain": r.Dial(limited), "on streams": r.Dial(limited, tso.WithStreamsOnly())})
}

func outliveEveryMember(r *rig.Rig, unused map[string]*tso.Client) {
	replaceEverything(r)
	r.Get(1)
	for kind, client := range unused {
		if _, err := client.Next(rig.Deadline(r.T, rig.Promise), 1); err != nil {
			r.T.Errorf("a new client is served, and the unused one (%s) is stranded: %v", kind, err)
		}
	}
}
