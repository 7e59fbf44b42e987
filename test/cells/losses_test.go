package cells

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

func TestRemovalOfACellThatRanOnIsRepeatedOnlyByForce(t *testing.T) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{}, 3).link()
	p.b.Operate("cell remove a --force")
	rig.Rejects(t, p.b.Cluster, "cell remove a", "cell a has 3 tenants")
	rig.KillAll(p.a.Processes())
	rig.Rejects(t, p.b.Cluster, "cell remove a", "cannot be asked whether it is empty")
	p.b.Operate("cell remove a --force")
	p.b.Operate("cell remove a")
}

func TestRestoredTenantGoesOnAboveANamesakeThatAnotherCellHasDeleted(t *testing.T) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{}, 2).link()
	rig.Eventually(t, "the IDs have been compared", func() bool { return !cellsOf(p.a)[0].Comparing && !cellsOf(p.b)[0].Comparing })
	restore := func(backup string) {
		rig.KillAll(p.a.Processes())
		emptyDisks(p.a, false)
		p.a.Operate(rig.RestoreCommand, backup, "none")
	}
	old := p.a.TakeBackup()
	p.a.Operate("tenant delete 1")
	restore(p.a.TakeBackup()) // It forgets the deletion, as 200,000 later ones would make it.
	p.b.Operate("tenant create 1 --above %d", inAnHour())
	p.serves(p.b, 1)
	p.b.Operate("tenant delete 1")
	restore(old)
	p.serves(p.a, 1, 2)

	rig.KillAll(p.a.Processes()) // The namesake's past stands still, and the tenant has run on.
	emptyDisks(p.a, false)
	rig.Rejects(t, p.a.Cluster, fmt.Sprintf(rig.RestoreCommand, old, "none"), "would go back")
}

func TestBoundOfADeleteCoversALostCell(t *testing.T) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{}, 1).link()
	p.b.Operate("tenant create 50")
	p.b.Operate("tenant delete 50")
	p.a.Operate("tenant create 50")
	p.deleteAhead(50)
	p.a.Operate("tenant transfer 1 --to b") // Cell b has heard of the advance by now.
	rig.KillAll(p.a.Processes())
	p.b.Operate("cell remove a --force")
	p.expectBound(p.b, 50)
}

func TestRestoreIsHeldToAnAdvanceThatACreateMadeByItself(t *testing.T) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{}, 3).link()
	p.deleteAhead(1)
	p.a.Operate("tenant transfer 3 --to b") // Cell b has heard of the advance by now.
	rig.KillAll(p.a.Processes())
	p.b.Operate("cell remove a --force")
	backup := p.b.TakeBackup()
	p.b.Prints("tenant create 1 700", "advanced tenant 1 to")
	rig.KillAll(p.b.Processes())
	notes := p.b.OperatorHome() + ".kept"
	p.b.Must(os.Rename(p.b.OperatorHome(), notes))
	emptyDisks(p.b, false)
	p.b.Must(os.Rename(notes, p.b.OperatorHome()))
	rig.Rejects(t, p.b.Cluster, fmt.Sprintf(rig.RestoreCommand, backup, "none"), "would go back")
}

func TestRemovalThatIsRefusedRetiresNoCell(t *testing.T) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{}, 1).link()
	p.a.Operate("tenant transfer --all --to b")
	rig.Rejects(t, p.b.Cluster, "cell remove a --force --above 12", "cannot bound")
	p.a.Operate("tenant create 70")
}

func TestIDIsCreatedAgainAtOnceAfterACellThatHasJustRestartedIsLost(t *testing.T) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{}, 2).link()
	p.a.Operate("tenant transfer 2 --to b") // Cell b has a summary by now.
	rig.KillAll(p.a.Processes())
	p.a.Restart(p.a.Processes()...)
	p.serves(p.a, 1)
	rig.KillAll(p.a.Processes())
	p.b.Operate("cell remove a --force")
	p.b.Operate("tenant create 1")
	p.serves(p.b, 1)
}

// The restored cluster is paused while the other restarts, which puts that one's tenants some seconds ahead.
func TestRestoredTenantGoesOnAboveTheUsualLeadOfACellThatIsGivenUp(t *testing.T) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{}, 2).link()
	backup := p.a.TakeBackup()
	p.a.Operate("tenant transfer 1 --to b")
	rig.KillAll(slices.Concat(p.a.Processes(), p.b.Processes()))
	emptyDisks(p.a, false)
	rig.Rejects(t, p.a.Cluster, fmt.Sprintf(rig.RestoreCommand, backup, "none"), "until it hears from cell b")
	for _, member := range p.a.Members() {
		member.Pause()
	}
	p.b.Restart(p.b.Processes()...)
	p.serves(p.b, 1)
	rig.KillAll(p.b.Processes())
	for _, member := range p.a.Members() {
		member.Resume()
	}
	p.a.Operate("cell remove b --force")
	p.serves(p.a, 1)
}
