package cells

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/test/rig"
)

const heldUp = "a tenant of the healthy cell is not served"

// servesFirstCallAlone kills cell b, and demands that a client of both cells is served a tenant of a's that it has never asked for.
func (p *pair) servesFirstCallAlone(tenant uint64) {
	client := assert.Must(tso.Dial(rig.Deadline(p.t, rig.Patience), p.a.Store(), tso.WithCell(p.b.Store())))
	defer client.Close()
	p.a.Must(p.next(rig.Deadline(p.t, rig.Patience), client, 1))
	rig.KillAll(p.b.Processes())
	if err := p.next(rig.Deadline(p.t, rig.Promise), client, tenant); err != nil {
		p.t.Errorf(heldUp+": %v", err)
	}
}

func TestDeadCellHoldsUpNoTenantBetweenTwoIDsInCommon(t *testing.T) {
	if knownbug.ExpectSlow(t, heldUp) {
		return
	}
	p := startPair(t, cluster.Config{}, 8)
	p.b.Operate("tenant create 2 6")
	p.linkAndHear("2 IDs in common")
	p.servesFirstCallAlone(4)
}

const createsNothing = "the cell creates no tenant"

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
	p.t.Errorf(createsNothing+": %v", err)
}

// It follows "Returning to a replaced cluster" in docs/recovery.md.
func TestCellThatReturnsToItsReplacedClusterIsLinkedAgain(t *testing.T) {
	if knownbug.ExpectSlow(t, createsNothing) {
		return
	}
	p := startPair(t, cluster.Config{}, 4).link()
	later := p.startEmpty()
	backup := p.a.TakeBackup()
	rig.KillAll(p.a.Processes())
	later.Operate(rig.RestoreCommand, backup, "none")
	p.b.Prints("cell list", later.Store()[0])
	rig.KillAll(later.Processes())

	p.a.Restart(p.a.Processes()...)
	p.serves(p.a, 1)
	_, _ = p.b.Run(rig.Deadline(t, rig.Patience), "cell", "add", "a", p.a.StoreFlag()) // The link may need no such step.
	p.creates(p.b, "900")
}

// It follows "Renewing" in docs/security.md, in a cell with an authority of its own.
func TestReplacingACellsAuthorityKeepsItsLinks(t *testing.T) {
	if knownbug.ExpectSlow(t, createsNothing) {
		return
	}
	p := startPair(t, rig.Secure, 4)
	p.a.Must(cluster.Link(rig.Deadline(t, rig.Patience), []*cluster.Cluster{p.a.Cluster, p.b.Cluster}, nameOf))
	rig.KillAll(p.b.Processes())
	next := assert.Must(trust.OpenAuthority(t.TempDir()))
	holders := []string{p.b.Credentials().Dir()}
	for _, process := range p.b.Processes() {
		holders = append(holders, rig.CertificatesOf(process))
	}
	for _, dir := range holders {
		renewed := assert.Must(next.Issue(assert.Must(rig.LoadCredentials(dir, nil).Self())))
		for _, name := range []string{trust.AuthorityFile, trust.CertificateFile, trust.KeyFile} {
			p.b.Must(os.WriteFile(filepath.Join(dir, name), assert.Must(os.ReadFile(filepath.Join(renewed, name))), 0o600))
		}
	}
	time.Sleep(rig.FilesReloaded)
	p.b.Restart(p.b.Processes()...)
	p.creates(p.a, "900")
}

func TestRunningClientFollowsAThirdRestoreOfTheFirstBackup(t *testing.T) {
	knownbug.OnlyOnRequest(t) // Its three restores take a minute.
	t.Parallel()
	p := &pair{t: t, config: cluster.Config{Servers: 2}, highest: map[uint64]tso.Timestamp{}}
	r := p.startEmpty()
	r.Operate("init --groups 2 --tenants 4")
	client := dialAlone(r)
	defer client.Close()
	r.Must(p.next(rig.Deadline(t, rig.Patience), client, 1))
	restores := 0
	restore := func(backup string) {
		rig.KillAll(r.Processes())
		emptyDisks(r, false)
		r.Operate(rig.RestoreCommand, backup, "none")
		restores++
		if err := p.next(rig.Deadline(t, rig.Promise), client, 1); err != nil {
			t.Fatalf("the client does not follow restore %d: %v", restores, err)
		}
	}
	first := r.TakeBackup()
	restore(first)
	restore(r.TakeBackup())
	restore(first)
}

func TestDryRunOfACellsRemovalRecordsNoBackup(t *testing.T) {
	p := startPair(t, cluster.Config{}, 4).link()
	p.a.Operate("cell remove b --dry-run")
	for _, r := range []*rig.Rig{p.a, p.b} {
		if events := r.Operate("events"); strings.Contains(events, "backup") {
			t.Errorf("the history lists a backup, and none was saved:\n%s", events)
		}
	}
}

func TestBackupThatCannotBeSavedIsNotListedAsDone(t *testing.T) {
	rig.LongTest(t)
	r := rig.StartBare(t, cluster.Config{})
	rig.Rejects(t, r.Cluster, "backup "+t.TempDir()+"/unmounted/tso.backup", "unmounted")
	if events := r.Operate("events"); strings.Contains(events, "backup") {
		t.Errorf("the history lists a backup, and none was saved:\n%s", events)
	}
}

// To a cell's proxies, the other cell's members are clients. An election on a busy machine ends the fault, and so hides the bug.
func TestCellsWorkTogetherThoughOneLeaderDoesNotReachTheOther(t *testing.T) {
	knownbug.OnlyOnRequest(t)
	p := startPair(t, cluster.Config{Network: true}, 4).link()
	p.b.Network().Cut([]string{cluster.Clients}, []string{p.b.Leader().Address})
	p.creates(p.a, "900")
}
