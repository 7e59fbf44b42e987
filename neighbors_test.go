package tso

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/async"
	"github.com/ledgerline/tso/internal/net/patience"
)

// startNamesakes returns two cells that both have tenant 1. The second's is far ahead.
func startNamesakes(t *testing.T) (a, b *fakeCell) {
	return startFakeCell(t, clusterOf(1, 1000, 1, 2)), startFakeCell(t, clusterOf(3, 1e9, 1, 3))
}

func mustWait(t *testing.T, c *Client, tenant TenantID) {
	t.Helper()
	if got, err := c.Next(within(t, 400*time.Millisecond), tenant); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("tenant %d got %d, %v; want it to wait", tenant, got, err)
	}
}

func TestIDThatTwoCellsHaveIsServedByNeitherUntilOneDeletesIt(t *testing.T) {
	a, b := startNamesakes(t)
	c := dialUnlinked(t, a, b)
	mustGet(t, c, 2)
	mustGet(t, c, 3)
	for range 3 {
		if got, err := c.Next(promised(t), 1); !errors.Is(err, ErrNamesakes) {
			t.Fatalf("got %d, %v", got, err)
		}
	}
	b.change(func() { b.serves[1] = false })
	mustGet(t, c, 1) // The other's values have left no mark.
}

func TestCellThatIsDownHoldsUpOnlyTheIDsThatItMayHave(t *testing.T) {
	a, b := startNamesakes(t)
	a.change(func() { a.down = true })
	mustWait(t, dialUnlinked(t, a, b), 3)
	c := vouch(dialUnlinked(t, a, b), ids.Span{First: 1, Last: 1}, a, b)
	mustWait(t, c, 1)
	mustGet(t, c, 3)
	c.all[0].takeNeighbors(&wire.Reply{Neighbors: &wire.Neighbors{Vacant: true}}) // It has been wiped, and will be restored.
	mustWait(t, c, 1)
}

func TestNamesakeDoesNotStandInForATenantThatIsSilentOrHasLeft(t *testing.T) {
	a, b := startTwoCells(t)
	c := dialUnlinked(t, a, b)
	mustGet(t, c, 1)
	b.arrive(1, 1e9)
	a.change(func() { a.down = true })
	mustWait(t, c, 1)
	a.change(func() { a.down = false })
	if got := mustGet(t, c, 1); got > 1e9 {
		t.Errorf("got %d, of the namesake", got)
	}
	a.move(1, startFakeCell(t, clusterOf(5, 0)))
	mustWait(t, c, 1)
}

func TestTenantIsFoundThoughItCameByWayOfACellThatTheClientLacks(t *testing.T) {
	a, b := startTwoCells(t)
	between := startFakeCell(t, clusterOf(5, 0))
	a.move(1, between)
	between.move(1, b)
	c := dialUnlinked(t, a, b)
	pending := c.NextAsync(promised(t), 1)
	awaitRequests(t, a, 3)
	vouch(c, ids.Span{}, a, b)
	assert.Must(pending.Wait())
}

func TestFirstCallLeavesAMarkLikeAnyOther(t *testing.T) {
	a, b := startTwoCells(t)
	c := dialUnlinked(t, a, b)
	first := mustGet(t, c, 1)
	if recent := assert.Must(c.Recent(promised(t), 1, time.Hour)); Timestamp(recent) != first {
		t.Errorf("Recent gives %d after %d", recent, first)
	}
}

func TestCellThatTheClientHasTwiceIsNotItsOwnNamesake(t *testing.T) {
	a, b := startTwoCells(t)
	b.change(func() { b.down = true })
	c := dialUnlinked(t, a, a, b)
	mustWait(t, c, 1)
	b.change(func() { b.down = false })
	mustGet(t, c, 1)
}

func TestTenantsCellIsFoundHoweverSlowAnotherIs(t *testing.T) {
	a, b := startTwoCells(t)
	c := dialUnlinked(t, a, b)
	b.mu.Lock()
	time.AfterFunc(time.Second, b.mu.Unlock)
	if _, err := c.router.Find(promised(t), 99); err != ErrUnknownTenant {
		t.Errorf("Find gave %v", err)
	}
}

// say gives one of a client's cells a store's word.
func say(c *Client, cell int, word wire.Neighbors) {
	c.all[cell].neighbors.Store(&neighbors{word, c.all[cell].identity.Load().Cluster, clock.Now()})
}

func TestRestoreIntoAnotherCellPutsEarlierMarksInDoubt(t *testing.T) {
	old, spare := startFakeCell(t, clusterOf(1, stamp.Span(72*time.Hour), 1, 2)), startFakeCell(t, fakeCluster{down: true})
	c := dialUnlinked(t, old, spare)
	c.all[0].takeNeighbors(&wire.Reply{Cluster: 1, Neighbors: new(wire.Neighbors)})
	c.all[1].takeNeighbors(&wire.Reply{Neighbors: &wire.Neighbors{Vacant: true}})
	before := mustGet(t, c, 1)
	old.become(fakeCluster{down: true})
	spare.become(restored(3, 1, 50, 1))
	assert.Must(c.Bounds(promised(t)))
	if safe, _ := c.Validate(within(t, time.Second), 1, before); safe {
		t.Errorf("%d is safe, though the restore has sent the tenant back", before)
	}
	c.startOvers.Add(1)
	awaitStepBack(t, c)
}

func TestStoreAccountsForASilentCellsIDOnlyIfTheClientWasGivenThatCell(t *testing.T) {
	a, silent := startFakeCell(t, clusterOf(1, 1000, 1)), startFakeCell(t, fakeCluster{id: 5, down: true})
	c := dialUnlinked(t, a, silent)
	mustWait(t, c, 99)
	say(c, 0, wire.Neighbors{Former: []ids.ClusterID{11}, Cells: []wire.Neighbor{
		{Founder: 3, Cluster: 5, Store: []ids.Address{ids.Address(silent.address)}},
		{Founder: 7, Cluster: 9, Store: []ids.Address{"elsewhere:7001"}},
	}})
	for name, want := range map[ids.ClusterID]bool{3: true, 5: true, 7: false, 9: false, 11: true} {
		if got, _ := (asyncClient{c.cell}).Accounts(name); got != want {
			t.Errorf("the store accounts for cluster %d: %t", name, got)
		}
	}
}

func TestTryingACellLeavesNoMarkOfANamesake(t *testing.T) {
	a, b := startNamesakes(t)
	c := dialUnlinked(t, a, b)
	assert.NoError(async.Try(promised(t), asyncClient{c.all[1]}, 1).Err)
	b.change(func() { b.serves[1] = false })
	if got := assert.Must(c.Recent(promised(t), 1, time.Hour)); got > 1e9 {
		t.Errorf("got %d, of the namesake", got)
	}
}

// The first region is rebuilt as the spare, and the cluster is restored there again.
func TestClientReturnsToACellThatWasReplacedOnceItHasTheSuccessor(t *testing.T) {
	first, spare := startFakeCell(t, clusterOf(1, 1000, 1)), startFakeCell(t, fakeCluster{down: true})
	c := dialUnlinked(t, first, spare)
	c.all[0].takeNeighbors(&wire.Reply{Cluster: 1, Neighbors: new(wire.Neighbors)})
	c.all[1].takeNeighbors(&wire.Reply{Neighbors: &wire.Neighbors{Vacant: true}})
	mustGet(t, c, 1)
	first.become(fakeCluster{down: true})
	spare.become(restored(3, 1, 50, 1))
	if _, err := c.Bounds(promised(t)); err != nil { // No tenant has been looked for since.
		t.Error(err)
	}
	mustGet(t, c, 1)
	spare.become(fakeCluster{down: true})
	mustWait(t, c, 1)
	first.become(restored(5, 1, 60, 2))
	mustGet(t, c, 1)
}

// The calls end one after another, so each would otherwise have to find the cell silent by itself.
func TestFirstCallsForASilentCellGiveUpAnAgentsLastPlacesAtOnce(t *testing.T) {
	a, b := startTwoCells(t)
	b.change(func() { b.down = true })
	c := dialFakeCells(t, a, b)
	mustWait(t, c, 99)
	ctx := patience.Impatient(promised(t))
	for tenant := range TenantID(50) {
		if _, err := c.Next(ctx, 100+tenant); !errors.Is(err, wire.NoStore) {
			t.Fatalf("call %d got %v", tenant, err)
		}
	}
}

func TestStoreAccountsForTheFounderOfASilentCellThatWasGivenItsID(t *testing.T) {
	silent, b := startFakeCell(t, fakeCluster{down: true}), startFakeCell(t, clusterOf(1, 1000, 1))
	c := assert.Must(Dial(t.Context(), []string{silent.address}, WithCluster(5), WithCell([]string{b.address})))
	defer c.Close()
	mustWait(t, c, 99)
	say(c, 1, wire.Neighbors{Cells: []wire.Neighbor{{Founder: 3, Cluster: 5, Store: []ids.Address{ids.Address(silent.address)}}}})
	if accounts, _ := (asyncClient{c.all[1]}).Accounts(3); !accounts {
		t.Error("the founder is taken for a stranger")
	}
}

func TestCrowdOfCallsIsKeptThroughAFailoverBesideAnotherCell(t *testing.T) {
	a, b := startTwoCells(t)
	c := dialFakeCells(t, a, b)
	mustGet(t, c, 1)
	a.change(func() { a.down = true })
	time.AfterFunc(600*time.Millisecond, func() { a.change(func() { a.down = false }) })
	c.NextAsync(promised(t), 1)
	if _, err := c.Next(patience.Impatient(promised(t)), 1); err != nil {
		t.Error(err)
	}
}

func TestIdleClientThatHasHeardTheSuccessorDoesNotUseTheOldCluster(t *testing.T) {
	old, spare := startFakeCell(t, clusterOf(1, 1000, 1)), startFakeCell(t, fakeCluster{down: true})
	c := dialUnlinked(t, old, spare)
	c.all[0].takeNeighbors(&wire.Reply{Cluster: 1, Neighbors: new(wire.Neighbors)})
	c.all[1].takeNeighbors(&wire.Reply{Neighbors: &wire.Neighbors{Vacant: true}})
	mustGet(t, c, 1)
	time.Sleep(500 * time.Millisecond) // For the search's last probe to be withdrawn, and the router to fall idle.
	spare.become(restored(3, 1, 50, 1))
	assert.NoError(async.Try(promised(t), asyncClient{c.all[1]}, 1).Err)
	time.Sleep(500 * time.Millisecond) // If it has not, its next sweep must notice.
	if got := mustGet(t, c, 1); got < 3000 {
		t.Errorf("got %d, from the old cluster", got)
	}
}
