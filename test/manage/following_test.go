package manage

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso/admin"
	hedged "github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// insist repeats a call while it gets 503, as a control plane must.
func (c *controlPlane) insist(call string, code int) {
	c.t.Helper()
	var got answer
	rig.Eventually(c.t, call+" has a final answer", func() bool {
		got = c.send(call)
		return got.code != http.StatusServiceUnavailable
	})
	if got.code != code {
		c.t.Errorf("%s: got %d %s; want %d", call, got.code, got.text, code)
	}
}

func TestAgentManagesItsOwnClusterAfterAnotherHasTakenItsAddresses(t *testing.T) {
	rig.LongTest(t)
	r := rig.StartBare(t, cluster.Config{})
	agent, old := r.RunAgent("--manage"), r.Members()
	other := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{Servers: 1}), T: t}
	other.Operate("init --groups 1 --tenants 9")
	for _, p := range old {
		r.Must(r.ReplaceMember(rig.Deadline(t, rig.Patience), p))
		rig.Eventually(t, "the agent serves", func() bool { return rig.TryHTTP(t, nil, agent.Address, rig.TakeTimestamp) == http.StatusOK })
		p.Args = []string{"store", "--listen", p.Address, "--peers", other.StoreFlag() + "," + p.Address, "--data", p.DataDir + "-taken"}
		r.Must(p.Start())
		other.Operate("member add %s", p.Address)
		if p != old[len(old)-1] { // A store has six members at most.
			other.Operate("member remove %s", p.Address)
			p.Kill()
		}
	}

	callerOf(t, agent).insist("DELETE 4", 200)
	rig.Rejects(t, r.Cluster, "tenant show 4", "deleted")
	other.Get(4)
}

func TestAgentManagesAClusterThatWasRestoredAtNewAddresses(t *testing.T) {
	rig.LongTest(t)
	r := rig.StartBare(t, cluster.Config{})
	c := startManager(r)
	c.expect("PUT 50", 201, "")
	next := r.ReplaceBy(rig.StartCluster(t, cluster.Config{Servers: 1}))
	for _, p := range r.Servers() {
		p.Args[slices.Index(p.Args, "--store")+1] = next.StoreFlag()
		r.Must(p.Start())
	}
	c.insist("PUT 51", 201)
	next.Get(51)
}

func TestStoreThatAwaitsItsRestoreDeniesNoTenant(t *testing.T) {
	rig.LongTest(t)
	r := rig.StartBare(t, cluster.Config{})
	empty := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	id, _ := empty.ClusterID()
	var calling sync.WaitGroup
	for _, flags := range [][]string{{"--manage"}, {"--manage", "--cluster", id}} {
		agent := empty.StartAgent(flags...)
		rig.AwaitLog(t, agent, "agent started")
		c := callerOf(t, agent)
		for _, call := range []string{"GET 1", "PUT 2", "DELETE 3", `PUT 4/limit {"values": 1}`, fmt.Sprintf(`POST 5/advance {"to": "%d"}`, ahead(time.Hour))} {
			calling.Go(func() { c.expect(call, 503, "") })
		}
		defer c.insist("GET 1", 200)
	}
	calling.Wait()
	r.ReplaceBy(empty.Cluster)
}

func TestAgentManagesWithItsRenewedCertificate(t *testing.T) {
	r := rig.StartBare(t, cluster.Config{Secure: true})
	holder := trust.Identity{Role: trust.Operator, Name: "plane"}
	dir := assert.Must(r.Certify(holder))
	c, old := callerOf(t, r.RunAgent("--manage", "--tls", dir)), filepath.Join(t.TempDir(), "old.crt")
	r.Must(os.WriteFile(old, []byte(rig.ReadFile(t, rig.CertificateIn(dir))), 0o600))
	for range 2 { // The first call's connections may end once it has learned of the store.
		c.expect("GET 1", 200, "")
	}
	assert.Must(r.Certify(holder))
	time.Sleep(rig.FilesReloaded)
	r.Operate("cert revoke %s", old)
	c.expect("GET 1", 200, "")
}

// A command keeps its connections, as a long call does.
func TestCommandOutlastsTheKeyWithWhichItBegan(t *testing.T) {
	rig.LongTest(t)
	r := rig.StartBare(t, cluster.Config{Secure: true})
	holder := trust.Identity{Role: trust.Operator, Name: "plane"}
	dir := assert.Must(r.Certify(holder))
	old := filepath.Join(t.TempDir(), "old.crt")
	r.Must(os.WriteFile(old, []byte(rig.ReadFile(t, rig.CertificateIn(dir))), 0o600))
	store, disconnect := hedged.Client{Members: r.Store(), Credentials: rig.LoadCredentials(dir, nil)}.Connected()
	defer disconnect()
	command := admin.Over(store)
	assert.Must(command.CreateTenants(rig.Deadline(t, rig.Patience), admin.CreateOptions{}, 50))
	assert.Must(r.Certify(holder))
	time.Sleep(rig.FilesReloaded)
	r.Operate("cert revoke %s", old)
	if _, err := command.CreateTenants(rig.Deadline(t, rig.Patience), admin.CreateOptions{MustBeNew: true}, 51); err != nil {
		t.Error(err)
	}
}

// The store is away, so the first change is still being tried when its caller has given up and made another.
func TestAbandonedChangeUndoesNoLaterOne(t *testing.T) {
	rig.LongTest(t)
	r := rig.StartBare(t, cluster.Config{})
	atPort, atSocket := callerOf(t, r.RunAgent("--manage")), startManager(r)
	for _, pair := range [][2]*controlPlane{{atPort, atPort}, {atSocket, atSocket}, {atPort, atSocket}} {
		first, c := pair[0], pair[1]
		for range 3 {
			first.insist("GET 1", 200)
			c.insist("GET 1", 200)
			leader := r.Leader()
			leader.Pause()
			var changing sync.WaitGroup
			for _, tenant := range rig.UpTo(9) {
				changing.Go(func() {
					const body = `{"values": 1}`
					first.write("PUT /v1/tenants/%d/limit HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", tenant, len(body), body).Close()
					time.Sleep(100 * time.Millisecond)
					c.expect(fmt.Sprintf(`PUT %d/limit {"values": 2000}`, tenant), 200, "")
				})
			}
			changing.Wait()
			leader.Resume()
			time.Sleep(time.Second) // The agent keeps an abandoned call for so long.
			for _, tenant := range rig.UpTo(9) {
				if shown := c.expect(fmt.Sprint("GET ", tenant), 200, ""); !strings.Contains(shown.field("limit"), "values:2000") {
					t.Errorf("an abandoned change has undone a later one: %s", shown.text)
				}
			}
		}
	}
}
