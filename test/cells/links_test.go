package cells

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// creates demands that a cell creates a tenant, for which it must ask the other.
func (p *pair) creates(in *rig.Rig, tenant string) {
	p.t.Helper()
	var err error
	for began := time.Now(); time.Since(began) < rig.Promise; time.Sleep(100 * time.Millisecond) {
		_, err = in.Run(rig.Deadline(p.t, rig.Patience), "tenant", "create", tenant)
		if err == nil {
			return
		}
	}
	p.t.Fatalf("the cell creates no tenant: %v", err)
}

// worksTogether demands a create in each cell, and a transfer of one of a's tenants there and back.
func (p *pair) worksTogether(tenant uint64) {
	p.t.Helper()
	p.creates(p.b, "900")
	p.creates(p.a, "901")
	p.a.Operate("tenant transfer %d --to b", tenant)
	p.serves(p.b, tenant)
	p.b.Operate("tenant transfer %d --to a", tenant)
	p.serves(p.a, tenant)
}

// It follows "Returning to a replaced cluster" in docs/recovery.md.
func TestCellThatReturnsToItsReplacedClusterIsLinkedAgain(t *testing.T) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{}, 4).link()
	later := p.startEmpty()
	backup := p.a.TakeBackup()
	rig.KillAll(p.a.Processes())
	later.Operate(rig.RestoreCommand, backup, "none")
	p.b.Prints("cell list", later.Store()[0])
	later.Operate("tenant transfer 2 --to b")
	rig.KillAll(later.Processes())

	p.a.Restart(p.a.Processes()...)
	p.serves(p.a, 1)
	p.b.Operate("cell add a %s", p.a.StoreFlag())
	p.worksTogether(1)
	p.hasLeft(p.a, 2, "b")
}

func TestReplacedClusterIsNotAddedAgainWhileTheLaterOneRuns(t *testing.T) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{}, 4).link()
	later := p.startEmpty()
	backup := p.a.TakeBackup()
	rig.KillAll(p.a.Processes())
	later.Operate(rig.RestoreCommand, backup, "none")
	later.Operate("member forget-replaced")
	p.a.Restart(p.a.Processes()...)
	p.serves(p.a, 1)
	rig.Rejects(t, p.b.Cluster, "cell add a "+p.a.StoreFlag(), "still runs at")
	rig.Rejects(t, p.a.Cluster, "cell add b "+p.b.StoreFlag(), "still runs at")
	p.creates(later, "900")
}

func startSecuredPair(t *testing.T, config cluster.Config) *pair {
	p := startPair(t, config, 4)
	p.a.Must(cluster.Link(rig.Deadline(t, rig.Patience), []*cluster.Cluster{p.a.Cluster, p.b.Cluster}, nameOf))
	return p
}

// replaceAuthority follows "Renewing" in docs/security.md. It calls between when every holder trusts both authorities.
func replaceAuthority(r *rig.Rig, between func()) {
	next := assert.Must(trust.OpenAuthority(r.T.TempDir()))
	renewed := map[string]string{r.Credentials().Dir(): ""}
	for _, process := range r.Processes() {
		renewed[rig.CertificatesOf(process)] = ""
	}
	read := func(dir, name string) []byte { return assert.Must(os.ReadFile(filepath.Join(dir, name))) }
	for dir := range renewed {
		renewed[dir] = assert.Must(next.Issue(assert.Must(rig.LoadCredentials(dir, nil).Self())))
		r.Must(os.WriteFile(filepath.Join(dir, trust.AuthorityFile), slices.Concat(read(dir, trust.AuthorityFile), read(renewed[dir], trust.AuthorityFile)), 0o600))
	}
	time.Sleep(rig.FilesReloaded)
	between()
	for _, names := range [][]string{{trust.KeyFile, trust.CertificateFile}, {trust.AuthorityFile}} {
		for dir, from := range renewed {
			for _, name := range names {
				r.Must(os.WriteFile(filepath.Join(dir, name), read(from, name), 0o600))
			}
		}
		time.Sleep(rig.FilesReloaded)
	}
}

func TestReplacingACellsAuthorityKeepsItsLinks(t *testing.T) {
	rig.LongTest(t)
	p := startSecuredPair(t, rig.Secure)
	hasFollowed := func(steps int) {
		rig.Eventually(t, "the other cell follows", func() bool { return strings.Count(p.a.Operate("events --all"), "change of the authorities") >= steps })
	}
	p.creates(p.b, "800") // Its leader keeps these connections.
	replaceAuthority(p.b, func() { hasFollowed(1) })
	hasFollowed(2)
	p.b.Operate("tenant create 801")
	for _, r := range []*rig.Rig{p.a, p.b} { // No connection is left from before.
		rig.KillAll(r.Processes())
		r.Restart(r.Processes()...)
	}
	p.worksTogether(1)
}

// Cell a follows no authority that it has not been told of under the old one, and the connections of the link outlast the change.
func TestLinkOnWhichNoConnectionCanBeMadeShowsAsBroken(t *testing.T) {
	rig.LongTest(t)
	p := startSecuredPair(t, rig.Secure)
	p.creates(p.a, "900")
	next := assert.Must(trust.OpenAuthority(t.TempDir()))
	for _, member := range p.b.Members() {
		dir := rig.CertificatesOf(member)
		renewed := assert.Must(next.Issue(assert.Must(rig.LoadCredentials(dir, nil).Self())))
		for _, name := range []string{trust.AuthorityFile, trust.KeyFile, trust.CertificateFile} {
			p.b.Must(os.WriteFile(filepath.Join(dir, name), assert.Must(os.ReadFile(filepath.Join(renewed, name))), 0o600))
		}
	}
	rig.Eventually(t, "the status names the link", func() bool { return cellsOf(p.a)[0].Trouble != "" })
}

// To a cell's proxies, the other cell's members are clients.
func TestCellsWorkTogetherThoughOneLeaderDoesNotReachTheOther(t *testing.T) {
	rig.LongTest(t)
	for name, config := range map[string]cluster.Config{"without TLS": {}, "under two authorities": rig.Secure} {
		t.Run(name, func(t *testing.T) {
			config.Network = true
			p := startSecuredPair(t, config)
			p.b.Network().Cut([]string{cluster.Clients}, []string{p.b.Leader().Address})
			p.creates(p.a, "900")
			p.a.Operate("tenant transfer 1 2 --to b")
			p.serves(p.b, 1, 2)
		})
	}
}

func TestRemovedCellOfAnotherAuthorityEndsItsReservations(t *testing.T) {
	rig.LongTest(t)
	p := startSecuredPair(t, rig.Secure)
	rig.KillAll(p.b.Servers())
	p.b.StatusSays("No live primary")
	rig.Rejects(t, p.a.Cluster, "tenant transfer 1 --to b --timeout 6s", "it has no live server")
	rig.Eventually(t, "the ID is reserved", func() bool { return cellsOf(p.b)[0].Reserved == 1 })
	p.a.Operate("cell remove b --force")
	rig.Eventually(t, "the reservation ends", func() bool { return cellsOf(p.b)[0].Reserved == 0 })
}
