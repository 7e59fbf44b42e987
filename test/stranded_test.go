package test

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// replaceEverything replaces every member and every server by one at a new address.
func (r *rig) replaceEverything() {
	servers := r.Servers()
	for _, p := range r.Members() {
		r.must(r.ReplaceMember(deadline(r.t, patience), p))
	}
	_, err := r.AddServer(deadline(r.t, patience))
	r.must(err)
	killAll(servers)
}

// startWithClient returns a cluster, and a client that it has served.
func startWithClient(t *testing.T, config cluster.Config, dial func(*rig, ...tso.Option) *tso.Client, options ...tso.Option) (*rig, *tso.Client) {
	r := &rig{Cluster: startCluster(t, config), t: t}
	r.run("init --groups 1 --tenants 1")
	if config.Secure {
		options = append(options, tso.WithCertificates(r.Credentials().Dir()))
	}
	client := dial(r, options...)
	_, err := client.Next(deadline(t, patience), 1)
	r.must(err)
	return r, client
}

func TestIdleClientOutlivesEveryMemberAndServerThatItKnew(t *testing.T) {
	longTest(t)
	for name, test := range map[string]struct {
		config  cluster.Config
		options []tso.Option
	}{
		"by datagram": {}, "under TLS": {config: secure}, "on streams under TLS": {secure, []tso.Option{tso.WithStreamsOnly()}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, old := startWithClient(t, test.config, (*rig).dial, test.options...)
			r.replaceEverything()
			r.get(1)
			if _, err := old.Next(deadline(t, promise), 1); err != nil {
				t.Errorf("a new client is served, and the old one is stranded: %v", err)
			}
		})
	}
}

func TestIdleClientFollowsTheMembersThoughItsLastCallWasForbidden(t *testing.T) {
	longTest(t)
	t.Parallel()
	r := &rig{Cluster: startCluster(t, secure), t: t}
	r.run("init --groups 1 --tenants 2")
	r.run("cert --client limited=1 --dir %s", r.certDir())
	dir := filepath.Join(r.certDir(), "client-limited")
	old := r.dial(tso.WithCertificates(dir))
	_, err := old.Next(deadline(t, patience), 1)
	r.must(err)
	if _, err := old.Next(deadline(t, patience), 2); !errors.Is(err, tso.ErrForbidden) {
		t.Fatalf("got %v", err)
	}
	r.replaceEverything()
	r.get(1)
	if _, err := old.Next(deadline(t, promise), 1); err != nil {
		t.Error(err)
	}
}

// No address that the client has ever heard of leads to the cluster.
func TestCutOffClientOutlivesEveryMemberAndServerThatItKnew(t *testing.T) {
	knownbug.OnlyOnRequest(t) // It is slow.
	r, old := startWithClient(t, cluster.Config{}, (*rig).dialDormant)
	r.replaceEverything()
	r.get(1)
	if _, err := old.Next(deadline(t, promise), 1); err != nil {
		t.Errorf("a new client is served, and the old one is stranded: %v", err)
	}
}

// A client sends nothing until its first call, and so hears of no new member.
func TestClientThatWasNeverCalledOutlivesEveryMemberThatItWasGiven(t *testing.T) {
	knownbug.OnlyOnRequest(t) // It is slow.
	r := &rig{Cluster: startCluster(t, cluster.Config{}), t: t}
	r.run("init --groups 1 --tenants 1")
	unused := r.dial()
	r.replaceEverything()
	r.get(1)
	if _, err := unused.Next(deadline(t, promise), 1); err != nil {
		t.Errorf("a new client is served, and the unused one is stranded: %v", err)
	}
}
