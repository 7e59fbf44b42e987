package cells

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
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

func TestCellsThatAreBothRestoredFromBeforeAMoveShareItsAdvance(t *testing.T) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{}, 4).link()
	oldA, oldB, to := p.a.TakeBackup(), p.b.TakeBackup(), inAnHour()
	p.a.Operate("tenant transfer 1 --to b")
	p.b.Operate("tenant advance 1 --to %d", to)
	p.serves(p.b, 1)

	rig.KillAll(slices.Concat(p.a.Processes(), p.b.Processes()))
	emptyDisks(p.a, false)
	emptyDisks(p.b, false)
	rig.Rejects(t, p.b.Cluster, fmt.Sprintf(rig.RestoreCommand, oldB, fmt.Sprint("1=", to)), "until it hears from cell a")
	p.a.Operate(rig.RestoreCommand, oldA, "none")
	p.serves(p.a, 1)
	p.a.Prints("events --all", "took over the advances of cell b")
}

// retireSource empties cell a, one of whose tenants is ahead, and stops it for good. It returns a backup of cell b from before that.
func retireSource(t *testing.T) (_ *pair, backup string) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{}, 4).link()
	backup = p.b.TakeBackup()
	p.a.Operate("tenant advance 1 --to %d", inAnHour())
	p.a.Operate("tenant transfer --all --to b")
	p.serves(p.b, 1)
	rig.KillAll(p.a.Processes())
	return p, backup
}

// replaceB puts an empty cluster in cell b's place, whose operator has the notes in a directory.
func (p *pair) replaceB(home string) {
	rig.KillAll(p.b.Processes())
	p.b = p.startEmpty()
	p.b.Must(os.Rename(home, p.b.OperatorHome()))
}

// askedAdvances returns the value of --advanced-to that cell b's refusal of a command asks for.
func (p *pair) askedAdvances(command string) string {
	said, err := p.b.Run(rig.Deadline(p.t, rig.Patience), strings.Fields(command)...)
	asked := regexp.MustCompile(`give --advanced-to (1=\d+);`).FindStringSubmatch(fmt.Sprint(said, err))
	if err == nil || asked == nil {
		p.t.Fatalf("tso %s: got %q, %v; want it to ask for the advance of tenant 1", command, said, err)
	}
	return asked[1]
}

func (p *pair) restoreWithoutA(backup, advances string) {
	rig.Rejects(p.t, p.b.Cluster, fmt.Sprintf(rig.RestoreCommand, backup, advances), "until it hears from cell a")
	rig.Rejects(p.t, p.b.Cluster, "cell remove a", "--advanced-to")
}

func (p *pair) giveUpAAndCreateAgain() {
	p.b.Operate("cell remove a --force")
	p.b.Operate("tenant create 1")
	p.serves(p.b, 1)
}

func TestMachineThatRemovedACellHoldsARestoreToItsArrivals(t *testing.T) {
	p, backup := retireSource(t)
	p.b.Operate("cell remove a --force")
	p.replaceB(p.b.OperatorHome())
	p.restoreWithoutA(backup, p.askedAdvances(fmt.Sprintf(rig.RestoreCommand, backup, "none")))
	p.giveUpAAndCreateAgain()
}

func TestMachineThatEmptiedACellGivesItUpOnlyIfTheRestoreCoversItsTenants(t *testing.T) {
	p, backup := retireSource(t)
	p.replaceB(p.a.OperatorHome())
	p.restoreWithoutA(backup, "none")
	advances := p.askedAdvances("cell remove a --force")
	p.replaceB(p.b.OperatorHome())
	p.restoreWithoutA(backup, advances)
	p.giveUpAAndCreateAgain()
}
