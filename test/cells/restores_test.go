package cells

import (
	"fmt"
	"os"
	"testing"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

func TestRestoresBringBackNoTenantAndLoseNoArrival(t *testing.T) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{}, 4).link()
	p.a.Operate("tenant advance 1 --to %d", inAnHour())
	oldA, oldB := p.a.TakeBackup(), p.b.TakeBackup()
	p.a.Operate("tenant transfer 1 --to b")
	p.serves(p.b, 1)

	rig.KillAll(p.a.Processes())
	p.a = p.startEmpty()
	p.a.Operate(rig.RestoreCommand, oldA, "none")
	p.hasLeft(p.a, 1, "b")
	p.serves(p.a, 2)
	p.b.Prints("cell list", p.a.Store()[0])

	rig.KillAll(p.b.Processes())
	p.b = p.startEmpty()
	rig.Rejects(t, p.b.Cluster, fmt.Sprintf(rig.RestoreCommand, oldB, "none"), "until it hears from cell a") // Its backup has a's old addresses.
	p.b.Operate("cell add a %s", p.a.StoreFlag())
	p.serves(p.b, 1)
}

func TestBackupFromBeforeTheLinkBringsBackNoTenant(t *testing.T) {
	rig.LongTest(t)
	lose := func(t *testing.T) (_ *pair, backup string) {
		p := startPair(t, cluster.Config{}, 4)
		backup = p.a.TakeBackup()
		p.link().a.Operate("tenant transfer 1 --to b")
		p.serves(p.b, 1)
		p.a.AwaitMemories()
		rig.KillAll(p.a.Processes())
		return p, backup
	}
	t.Run("the other cell calls", func(t *testing.T) {
		p, backup := lose(t)
		emptyDisks(p.a, false)
		p.a.Operate(rig.RestoreCommand, backup, "none")
		p.hasLeft(p.a, 1, "")
		p.serves(p.a, 2)
	})
	t.Run("only the operator's machine remembers", func(t *testing.T) {
		p, backup := lose(t)
		home := p.a.OperatorHome()
		p.a = p.startEmpty()
		p.a.Must(os.Rename(home, p.a.OperatorHome()))
		rig.KillAll(p.b.Processes())
		rig.Rejects(t, p.a.Cluster, fmt.Sprintf(rig.RestoreCommand, backup, "none"), "nothing was restored: the backup is older than the link with cell b")
		p.b.Restart(p.b.Processes()...)
		p.a.Operate(rig.RestoreCommand, backup, "none")
		p.hasLeft(p.a, 1, "b")
		p.serves(p.a, 2)
	})
	t.Run("the operator's machine remembers a cell that the backup has as removed", func(t *testing.T) {
		p := startPair(t, cluster.Config{}, 4)
		p.link().a.Operate("cell remove b")
		backup, home := p.a.TakeBackup(), p.a.OperatorHome()
		p.link().a.Operate("tenant transfer 1 --to b")
		p.serves(p.b, 1)
		rig.KillAll(p.a.Processes())
		p.a = p.startEmpty()
		p.a.Must(os.Rename(home, p.a.OperatorHome()))
		p.a.Operate(rig.RestoreCommand, backup, "none")
		p.hasLeft(p.a, 1, "b")
		p.serves(p.a, 2)
	})
	t.Run("servers remember a cell that is down", func(t *testing.T) {
		p, backup := lose(t)
		rig.KillAll(p.b.Processes())
		emptyDisks(p.a, true)
		rig.Rejects(t, p.a.Cluster, fmt.Sprintf(rig.RestoreCommand, backup, "none"), "until it hears from cell b")
		p.a.StatusSays("withholds its 4 tenants")
		p.b.Restart(p.b.Processes()...)
		p.serves(p.a, 2)
		p.hasLeft(p.a, 1, "b")
	})
}
