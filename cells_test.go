package tso

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/async"
	"github.com/ledgerline/tso/internal/net/patience"
)

// startTwoCells returns a cell of tenants 1 and 2, and one of tenant 3.
func startTwoCells(t testing.TB) (a, b *fakeCell) {
	return startFakeCell(t, clusterOf(1, 1e6, 1, 2)), startFakeCell(t, clusterOf(3, 1000, 3))
}

func await(t *testing.T, what string, so func() bool) {
	t.Helper()
	for ctx := promised(t); !so(); time.Sleep(time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatal("still waiting until", what)
		}
	}
}

func TestNoCallFailsOrGoesBackWhileItsTenantMovesAmongThreeCells(t *testing.T) {
	a, b := startTwoCells(t)
	cells := []*fakeCell{a, b, startFakeCell(t, clusterOf(5, 0))}
	c := dialFakeCells(t, a, cells[1:]...)
	var calls atomic.Uint64
	var callers sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	for i := range 8 {
		callers.Go(func() {
			for last := Timestamp(0); ctx.Err() == nil; calls.Add(1) {
				call, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				got, err := c.Reserve(call, 1, 1+i)
				if err == nil && got > last {
					last = got + Timestamp(i)
					got, err = c.NextAsync(call, 1).Wait()
				}
				cancel()
				if err != nil || got <= last {
					t.Errorf("after %d came %d, %v", last, got, err)
					stop()
				}
				last = got
			}
		})
	}
	for i := range 200 {
		from, to := cells[i%3], cells[(i+1)%3]
		to.reserve(1)
		bound := from.send(1, to)
		time.Sleep(time.Duration(i%4) * time.Millisecond)
		to.arrive(1, bound)
		before := calls.Load()
		await(t, "a call is served", func() bool { return i%2 == 0 || calls.Load() > before || ctx.Err() != nil })
	}
	stop()
	callers.Wait()
	if stats := c.Stats(); stats.StepsBack != 0 || stats.Calls != 2*calls.Load() {
		t.Errorf("after %d calls: %+v", 2*calls.Load(), stats)
	}
}

func TestSearchTakesNoValuesBeyondThoseOfItsCall(t *testing.T) {
	a, b := startTwoCells(t)
	if got := assert.Must(dialFakeCells(t, a, b).Reserve(promised(t), 3, 10)); (got-1001)%10 != 0 { // The request may have been repeated.
		t.Errorf("got %d", got)
	}
}

func TestTenantIsUnknownOnlyIfNoCellHasIt(t *testing.T) {
	a, b := startTwoCells(t)
	c := dialFakeCells(t, a, b)
	a.move(2, b)
	mustGet(t, c, 2)
	b.change(func() { b.serves[2] = false })
	for _, tenant := range []TenantID{2, 9} {
		if _, err := c.Next(promised(t), tenant); err != ErrUnknownTenant {
			t.Errorf("tenant %d: %v", tenant, err)
		}
	}

	b.reserve(1)
	a.send(1, b)
	b.change(func() { b.down = true })
	for _, tenant := range []TenantID{1, 9} {
		if _, err := c.Next(within(t, 300*time.Millisecond), tenant); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("with a cell down, tenant %d: %v", tenant, err)
		}
	}
}

func TestCallerIsToldOfACellThatItLacks(t *testing.T) {
	a, b := startTwoCells(t)
	third := startFakeCell(t, clusterOf(5, 0))
	a.move(1, third)
	for _, c := range []*Client{dialFakeCells(t, a), dialFakeCells(t, b, a)} {
		_, blocking := c.Next(promised(t), 1)
		_, pending := c.NextAsync(promised(t), 1).Wait()
		for _, err := range []error{blocking, pending} {
			moved, _ := errors.AsType[*MovedError](err)
			if moved == nil || moved.Cell != "at-"+third.address || moved.Tenant != 1 || !errors.Is(err, ErrMoved) || errors.Is(err, ErrUnknownTenant) {
				t.Errorf("got %v", err)
			}
		}
	}
}

func TestCertificateThatOneCellLimitsStopsNoTenantOfAnother(t *testing.T) {
	a, b := startTwoCells(t)
	a.change(func() {
		a.absent[3], a.absent[9] = wire.Reply{Verdict: wire.Forbidden}, wire.Reply{Verdict: wire.Forbidden}
	})
	c := dialFakeCells(t, a, b)
	mustGet(t, c, 3)
	if _, err := c.Next(promised(t), 9); err != ErrForbidden {
		t.Errorf("got %v", err)
	}
}

func TestTenantIsFoundThoughTheCellThatItLeftIsDown(t *testing.T) {
	a, b := startTwoCells(t)
	c := dialFakeCells(t, a, b)
	before := mustGet(t, c, 1)
	a.move(1, b)
	a.change(func() { a.down = true })
	for _, c := range []*Client{c, dialFakeCells(t, a, b)} {
		if got := mustGet(t, c, 1); got <= before {
			t.Errorf("after %d came %d", before, got)
		}
		mustGet(t, c, 3)
	}
}

func TestCallersWithShortDeadlinesGetTheirTenantFoundToo(t *testing.T) {
	a, b := startTwoCells(t)
	c := dialFakeCells(t, a, b)
	mustGet(t, c, 1)
	a.move(1, b)
	a.change(func() { a.down = true })
	await(t, "a call is served", func() bool {
		_, err := c.Next(within(t, 20*time.Millisecond), 1)
		return err == nil
	})
}

func TestTenantThatIsCreatedWhileAnotherCellIsDownIsFound(t *testing.T) {
	a, b := startTwoCells(t)
	b.change(func() { b.down = true })
	c := dialFakeCells(t, a, b)
	early := c.NextAsync(promised(t), 9)
	awaitRequests(t, a, 1)
	a.arrive(9, 0)
	assert.Must(early.Wait())
}

func awaitRequests(t *testing.T, c *fakeCell, least int) {
	await(t, "a cell is asked", func() (asked bool) {
		c.change(func() { asked = c.requests >= least })
		return asked
	})
}

func TestTenantThatIsCreatedDuringASearchIsNotUnknownToLaterCalls(t *testing.T) {
	a, b := startTwoCells(t)
	c := dialFakeCells(t, a, b)
	var late *Pending
	b.change(func() { // It answers only afterwards.
		c.NextAsync(promised(t), 9)
		awaitRequests(t, a, 7) // This one is now asked only seldom, so the other's answer comes first.
		a.arrive(9, 0)
		late = c.NextAsync(promised(t), 9)
	})
	if _, err := late.Wait(); err != nil {
		t.Error(err)
	}
}

func TestGuardAndSnapshotsHoldAcrossCells(t *testing.T) {
	a, b := startTwoCells(t)
	c := dialFakeCells(t, a, b)
	before := mustGet(t, c, 1)
	a.send(1, b)
	b.arrive(1, 0)
	awaitStepBack(t, c)
	if recent, err := c.Recent(within(t, time.Second), 1, time.Hour); err == nil {
		t.Errorf("Recent gives %d, though the tenant has gone back from %d", recent, before)
	}
	b.arrive(1, 2e6)
	above := assert.Must(c.NextAbove(promised(t), 1, 2e6+2))
	if above <= 2e6+2 {
		t.Errorf("NextAbove gives %d", above)
	}
	if recent := assert.Must(c.Recent(promised(t), 1, time.Hour)); Timestamp(recent) != above {
		t.Errorf("Recent gives %d after %d", recent, above)
	}
	if !assert.Must(c.Validate(promised(t), 1, before)) || assert.Must(c.Validate(promised(t), 1, 3e6)) {
		t.Error("Validate is wrong")
	}
}

func TestBoundsEncloseThoseOfEveryCell(t *testing.T) {
	a, b := startTwoCells(t)
	c := dialFakeCells(t, a, b)
	for _, slow := range []*fakeCell{a, b} {
		slow.mu.Lock()
		time.AfterFunc(20*time.Millisecond, slow.mu.Unlock)
		if got := assert.Must(c.Bounds(promised(t))); got != (Bounds{Min: 500, Max: 1e6}) {
			t.Errorf("got %+v", got)
		}
	}
	b.change(func() { b.down = true })
	if got, err := c.Bounds(within(t, 100*time.Millisecond)); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("with a cell down: %+v, %v", got, err)
	}
}

func TestCellThatWasRestoredIntoAnotherIsNeverUsedAgain(t *testing.T) {
	lost, standby := startFakeCell(t, clusterOf(1, 1000, 1, 2)), startFakeCell(t, fakeCluster{down: true})
	c := dialUnlinked(t, lost, standby)
	c.all[0].takeNeighbors(&wire.Reply{Cluster: 1, Neighbors: new(wire.Neighbors)})
	c.all[1].takeNeighbors(&wire.Reply{Neighbors: &wire.Neighbors{Vacant: true}})
	mustGet(t, c, 1)
	mustGet(t, c, 2)
	lost.change(func() { lost.down = true })
	late := c.NextAsync(promised(t), 2)
	successor := restored(3, 1, 50, 1)
	successor.absent[2] = wire.Reply{Verdict: wire.Refused, Reason: wire.Arriving}
	standby.become(successor)
	mustGet(t, c, 1)
	if _, err := c.Next(promised(t), 9); err != ErrUnknownTenant {
		t.Errorf("an unknown tenant got %v", err)
	}

	lost.change(func() { lost.down, lost.last = false, 2000 })
	await(t, "the old cluster has answered", func() (answered bool) {
		lost.change(func() { answered = lost.last > 2000 })
		return answered
	})
	time.Sleep(50 * time.Millisecond) // For its answer to come first.
	standby.arrive(2, 0)
	if got := assert.Must(late.Wait()); got < 3000 {
		t.Errorf("got %d, from the old cluster", got)
	}
}

func TestCallsForADeadCellGiveUpAnAgentsLastPlaces(t *testing.T) {
	a, b := startTwoCells(t)
	c := dialFakeCells(t, a, b)
	mustGet(t, c, 1)
	a.change(func() { a.down = true })
	patient := c.NextAsync(promised(t), 1)
	for _, tenant := range []TenantID{1, 2} { // One has a home, and one has none.
		if _, err := c.Next(patience.Impatient(promised(t)), tenant); !errors.Is(err, wire.NoStore) || errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("tenant %d: %v", tenant, err)
		}
	}
	a.change(func() { a.down = false })
	assert.Must(patient.Wait())
	assert.Must(c.Next(patience.Impatient(promised(t)), 1))
}

func TestCloseEndsCallsInEveryState(t *testing.T) {
	a, b := startTwoCells(t)
	c := dialFakeCells(t, a, b)
	mustGet(t, c, 1)
	a.change(func() { a.down = true })
	calls := []*Pending{c.NextAsync(t.Context(), 1), c.NextAsync(t.Context(), 9)}
	c.Close()
	for _, call := range append(calls, c.NextAsync(t.Context(), 3)) {
		if _, err := call.Wait(); !errors.Is(err, ErrClosed) {
			t.Errorf("got %v", err)
		}
	}
}

func TestEachCellHasTheClientsOptionsButItsOwnCluster(t *testing.T) {
	c := assert.Must(Dial(t.Context(), []string{"127.0.0.1:1"},
		WithCell([]string{"127.0.0.1:2"}), WithCell([]string{"127.0.0.1:3"}, WithZone("west"), WithCluster(5)), WithZone("east"), WithCluster(3)))
	defer c.Close()
	var got []string
	for i, cell := range async.CellsOf(c) {
		got = append(got, fmt.Sprintf("%v %s %d", c.all[i].config.Store, c.all[i].config.Zone, cell.Identity().Cluster))
	}
	if want := "[127.0.0.1:1] east 3, [127.0.0.1:2] east 0, [127.0.0.1:3] west 5"; strings.Join(got, ", ") != want {
		t.Errorf("got %q; want %s", got, want)
	}
	for mention, option := range map[string]Option{"WithCell needs": WithCell(nil), "not to another": WithCell([]string{"b"}, WithCell([]string{"c"}))} {
		if _, err := Dial(t.Context(), []string{"a"}, option); err == nil || !strings.Contains(err.Error(), mention) {
			t.Errorf("got %v; want a mention of %q", err, mention)
		}
	}
}

// BenchmarkCells is like BenchmarkQuickCall, with calls for many tenants.
func BenchmarkCells(b *testing.B) {
	tenants := make([]ids.TenantID, 16)
	for i := range tenants {
		tenants[i] = ids.TenantID(i + 1)
	}
	for _, others := range [][]*fakeCell{nil, {startFakeCell(b, clusterOf(3, 0))}} {
		b.Run(fmt.Sprint(1+len(others)), func(b *testing.B) {
			c := dialFakeCells(b, startFakeCell(b, clusterOf(1, 0, tenants...)), others...)
			b.ReportAllocs()
			pending := make([]*Pending, 1024)
			for n := 0; n < b.N; n += len(pending) {
				for i := range pending {
					pending[i] = c.NextAsync(context.Background(), TenantID(tenants[i%len(tenants)]))
				}
				for _, p := range pending {
					assert.Must(p.Wait())
				}
			}
		})
	}
}
