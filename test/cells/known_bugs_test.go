package cells

import (
	"strings"
	"testing"

	"github.com/ledgerline/tso"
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

func TestDeadCellHoldsUpNoTenantOfOneThatWasNeverLinkedToIt(t *testing.T) {
	if knownbug.ExpectSlow(t, heldUp) {
		return
	}
	startPair(t, cluster.Config{}, 8).servesFirstCallAlone(4)
}

func TestDeadCellHoldsUpNoTenantBetweenTwoIDsInCommon(t *testing.T) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{}, 8)
	p.b.Operate("tenant create 2 6")
	p.linkAndHear("2 IDs in common")
	p.servesFirstCallAlone(4)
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
