package allocator

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// takeAll takes for a tenant until even one value is refused, and returns how many values the tenant got.
func takeAll(a *Allocator, at clock.Instant, tenant ids.TenantID) (taken stamp.Timestamp) {
	for count := uint32(stamp.MaxCount); count > 0; {
		if _, err := a.Take(at, now, tenant, count); err == nil {
			taken += stamp.Timestamp(count)
		} else {
			count /= 2
		}
	}
	return taken
}

func TestGreedyTenantsThatAskInTurnGetEqualShares(t *testing.T) {
	const warmUp, measured = 5 * time.Second, 5 * time.Second
	for _, greedy := range []int{1, 2, 19} {
		a, taken := New(now, now+hour), make([]stamp.Timestamp, greedy)
		for elapsed := time.Duration(0); elapsed < warmUp+measured; elapsed += time.Millisecond {
			for i := range taken {
				if _, err := a.Take(clock.Instant(elapsed), now, ids.TenantID(i+1), stamp.MaxCount); err == nil && elapsed >= warmUp {
					taken[i] += stamp.MaxCount
				}
			}
		}
		fair := stamp.Span(measured) * 4 / 10 / stamp.Timestamp(greedy+budgetParts)
		for i, got := range taken {
			if got < fair*9/10 || got > fair*11/10 {
				t.Errorf("of %d greedy tenants, number %d got %d values; want about %d", greedy, i+1, got, fair)
			}
		}
	}
}

// The worst order for the others is that each greedy tenant takes all it can before the next one asks.
func TestGreedyTenantsLeaveAModestOneItsValuesAndNeverOutrunHalfTheClock(t *testing.T) {
	for _, greedy := range []ids.TenantID{1, 19, 1000} {
		a, taken := New(now, now+hour), stamp.Timestamp(0)
		for elapsed := time.Duration(0); elapsed < 5*time.Second; elapsed += 50 * time.Millisecond {
			at := clock.Instant(elapsed)
			for tenant := range greedy {
				taken += takeAll(a, at, tenant+2)
			}
			if taken > budget+stamp.Span(elapsed)*4/10 {
				t.Fatalf("%d greedy tenants took %d values in %v", greedy, taken, elapsed)
			}
			if _, err := a.Take(at, now, 1, 1000); err != nil && greedy < 20 {
				t.Fatalf("beside %d greedy tenants, after %v, a modest one is refused: %v", greedy, elapsed, err)
			}
		}
	}
}

func TestDozensOfGreedyTenantsLeaveAQuietOneItsValues(t *testing.T) { askBesideGreedyTenants(t, 100) }

func TestHundredsOfGreedyTenantsLeaveAQuietOneItsValues(t *testing.T) {
	if knownbug.Expect(t, `a quiet one is refused`) {
		return
	}
	askBesideGreedyTenants(t, 1000)
}

func askBesideGreedyTenants(t *testing.T, greedy ids.TenantID) {
	a := New(now, now+hour)
	for elapsed := time.Duration(0); elapsed < 5*time.Second; elapsed += 50 * time.Millisecond {
		for tenant := range greedy {
			takeAll(a, clock.Instant(elapsed), tenant+2)
		}
		if _, err := a.Take(clock.Instant(elapsed), now, 1, 100); err != nil {
			t.Fatalf("after %v, a quiet one is refused: %v", elapsed, err)
		}
	}
}

// For a second after a restart of the store, no ceiling can rise.
func TestGreedyTenantLeavesRoomBelowACeilingThatCannotRise(t *testing.T) {
	a := New(now, now+32*stamp.Millisecond)
	for elapsed := time.Duration(0); elapsed <= time.Second; elapsed += 10 * time.Millisecond {
		takeAll(a, clock.Instant(elapsed), 1)
	}
	if _, err := a.Take(clock.Instant(time.Second), now, 2, stamp.MaxCount); err != nil {
		t.Errorf("the neighbour is refused: %v", err)
	}
}

// The server throttles a tenant that is over its share, and its clients then pause. It parks one that waits for a ceiling.
func TestTenantThatLacksOnlyRoomIsNotCalledGreedy(t *testing.T) {
	a := New(now, now+8*stamp.Millisecond)
	takeAll(a, 0, 1)
	if _, err := a.Take(0, now, 1, 1); err != ErrCeiling {
		t.Errorf("with little room, Take says: %v", err)
	}
	a.Lift(0, now+hour)
	takeAll(a, 0, 1)
	if _, err := a.Take(0, now, 1, 1); err != ErrOverShare {
		t.Errorf("with plenty of room, Take says: %v", err)
	}
}

func TestIdleTenantsAreForgotten(t *testing.T) {
	a := New(now, now+hour)
	takeAll(a, 0, 1)
	a.Take(clock.Instant(time.Minute), now, 2, 1)
	a.EndPeriod()
	if len(a.shares.byTenant) != 0 {
		t.Errorf("the allocator still counts %v", a.shares.byTenant)
	}
}
