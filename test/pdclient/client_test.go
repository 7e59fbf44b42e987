package pdclient

import (
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	pd "github.com/tikv/pd/client"

	"github.com/ledgerline/tso/clients/safepd"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

func TestTransfersCostTiKVsClientNotOneError(t *testing.T) {
	r := start(t)

	r.pushAhead(1)
	r.step("a move", func() { r.run("tenant move 1 --to 2") })
	r.pushAhead(2)
	r.step("a split", func() { r.run("group split 2 --tenants 1,5") })
	r.pushAhead(1)
	r.step("a merge", func() { r.run("group merge 4 --into 3") })
	r.step("a drain", func() { r.run("server drain %s", r.primary(1).Address) })

	if failed := r.failures.Load(); failed > 0 {
		t.Errorf("%d calls failed; a server should forward for a tenant that has left it", failed)
	}
}

func TestTiKVsClientRidesOutFailovers(t *testing.T) {
	r := start(t)

	r.pushAhead(1)
	victim := r.primary(1)
	r.step("a primary's death", victim.Kill)
	r.restart(victim)

	r.pushAhead(1)
	victim = r.primary(1)
	r.step("a primary's stall", victim.Pause)
	r.step("its waking", victim.Resume)
	r.restart()

	victim = r.primary(1)
	r.step("a primary's orderly stop", func() {
		_, err := victim.Terminate(r.within(patience))
		r.must(err)
	})
	r.restart(victim)

	victim = r.primary(1)
	r.step("the death of a store member and a primary", func() {
		r.clientsMember().Kill()
		victim.Kill()
	})
}

// The primary keeps its lease throughout, so no failover helps the clients. That takes a long lease: under the default,
// the store rightly replaces a primary whose machine stalls for 30 ms.
func TestTiKVsClientIsServedThoughItsPrimaryIsHiddenFromIt(t *testing.T) {
	r := startLoaded(t, cluster.Config{Network: true, Lease: 3 * time.Second})
	primary := r.hidePrimary()

	// A client that went back to the primary would wait for its 3 s timeout, and fail that call.
	failures := r.failures.Load()
	time.Sleep(promise)
	if failed := r.failures.Load() - failures; failed > 0 {
		t.Errorf("%d calls failed after every client had found another server", failed)
	}
	if now := r.primary(1); now != primary {
		t.Errorf("the group passed to %v, so this test proves nothing:\n%s", now, r.run("events"))
	}
}

func TestTiKVsClientIsServedThoughItsPrimaryIsHiddenFromItUnderTheDefaultLease(t *testing.T) {
	startLoaded(t, cluster.Config{Network: true}).hidePrimary()
}

// hidePrimary hides the first tenant's primary from the clients, and returns it. It demands that they and a new client are
// served as promised.
func (r *rig) hidePrimary() *cluster.Process {
	r.t.Helper()
	time.Sleep(11 * time.Second) // The slower case: the store no longer counts the lookups that the clients made as they started.
	primary := r.primary(1)
	r.step("the primary was hidden", func() { r.Network().Cut([]string{cluster.Clients}, []string{primary.Address}) })

	began := time.Now()
	ctx, newcomer := r.within(promise), r.dial(1)
	for r.ask(ctx, newcomer, 0, 1) != nil {
		if ctx.Err() != nil {
			r.t.Fatalf("a client that never reached the primary was not served within %v", promise)
		}
	}
	r.t.Logf("a client that never reached the primary was served in %v", time.Since(began).Round(time.Millisecond))
	return primary
}

// The client's timeouts make it reach another member 6 or 9 s after the cut, depending on when it last polled its own.
// The clients start over one period of that poll, so some take 9 s. None then has time to try a second server.
func TestTiKVsClientIsServedThoughItsMemberAndTwoServersAreHiddenFromIt(t *testing.T) {
	for name, secure := range map[string]bool{"plain": false, "TLS": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startIdle(t, cluster.Config{Network: true, Secure: secure, Lease: 3 * time.Second}) // No stall causes a failover.
			r.stagger = 3 * time.Second / time.Duration(len(r.served))
			r.load()
			first, second := r.primary(1), r.primary(2)
			r.step("a member and two servers were hidden", func() {
				r.Network().Cut([]string{cluster.Clients}, []string{r.clientsMember().Address, first.Address, second.Address})
			})

			// A client stays with the member for up to 9 s, and then takes up to 6 s to find the one server that it reaches.
			for began := time.Now(); time.Since(began) < 18*time.Second; {
				r.step("a further second", func() { time.Sleep(time.Second) })
			}
			if r.primary(1) != first || r.primary(2) != second {
				t.Errorf("a hidden server lost its group, so this test proves nothing")
			}
			r.step("the whole store was hidden", func() { r.Network().Cut([]string{cluster.Clients}, r.Store()) })
		})
	}
}

// The client's own member stays, so no failure tells the client to list the members again. A client that kept its first
// list would have lost the store for good once that member had been replaced too.
func TestTiKVsClientLearnsOfEveryChangeOfMembers(t *testing.T) {
	r := startIdle(t, cluster.Config{Secure: true})
	client := r.wrap(pd.NewClientWithKeyspace(r.within(time.Hour), 1, r.Store(), securityIn(r.Credentials().Dir()), safepd.Announce()))
	defer client.Close()
	newcomer, err := r.NewMember()
	r.must(err)
	r.must(r.AddMember(r.within(patience), newcomer))
	for added := time.Now(); !slices.Contains(client.GetServiceDiscovery().GetServiceURLs(), "https://"+newcomer.Address); time.Sleep(callPause) {
		if time.Since(added) > promise {
			t.Fatalf("%v after %v was added, the client knows only %v", promise, newcomer, client.GetServiceDiscovery().GetServiceURLs())
		}
	}

	r.primary(1).Kill()
	ctx := r.within(promise)
	for r.ask(ctx, client, 0, 1) != nil {
		r.must(ctx.Err())
	}
}

func TestAKeyspacesNameIsItsTenantsID(t *testing.T) {
	r := start(t)
	const tenant = 2
	r.pushAhead(tenant)
	client := r.wrap(pd.NewClientWithAPIContext(r.within(patience), pd.NewAPIContextV2(strconv.Itoa(tenant)), r.Store(), pd.SecurityOption{}, safepd.Announce()))
	defer client.Close()

	r.must(r.ask(r.within(promise), client, 0, tenant))
}

func TestAnUnknownKeyspaceIsServedByNoOtherGroup(t *testing.T) {
	if r := startIdle(t, cluster.Config{}); r.askOnce(tenants+1, pd.SecurityOption{}) == nil {
		t.Error("a tenant that does not exist got a timestamp")
	}
}

func TestACertificateLimitsTiKVsClientToItsTenants(t *testing.T) {
	r := startIdle(t, cluster.Config{Secure: true})
	own, err := trust.ParseTenants("2")
	r.must(err)
	dir, err := r.Certify(trust.Identity{Role: trust.Client, Name: "billing", Tenants: own})
	r.must(err)
	security := securityIn(dir)

	r.must(r.askOnce(2, security))
	if r.askOnce(3, security) == nil {
		t.Error("the client got another tenant's timestamp")
	}
}

func securityIn(dir string) pd.SecurityOption {
	return pd.SecurityOption{
		CAPath: filepath.Join(dir, trust.AuthorityFile), CertPath: filepath.Join(dir, trust.CertificateFile), KeyPath: filepath.Join(dir, trust.KeyFile),
	}
}

// askOnce makes a client for one call.
func (r *rig) askOnce(tenant uint32, security pd.SecurityOption) error {
	client := r.wrap(pd.NewClientWithKeyspace(r.within(patience), tenant, r.Store(), security, safepd.Announce()))
	defer client.Close()
	return r.ask(r.within(promise), client, 0, tenant)
}

// The client lists the members only now and then, so the removed ones are left running to show it the way.
func TestTiKVsClientOutlivesTheMembersThatItWasGiven(t *testing.T) {
	r := start(t)
	for _, old := range r.Members() {
		r.step("a member is replaced", func() {
			newcomer, err := r.NewMember()
			r.must(err)
			r.must(r.AddMember(r.within(time.Minute), newcomer))
			r.must(r.RemoveMember(r.within(time.Minute), old))
		})
	}
	r.step("a primary dies", func() { r.primary(1).Kill() })
}
