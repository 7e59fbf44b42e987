package allocator

import (
	"math/rand/v2"
	"testing"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

const (
	now  = 1_800_000_000 * stamp.Second
	hour = 3600 * stamp.Second
)

func TestValuesFollowRealTimeButNeverFollowItBack(t *testing.T) {
	a := New(0, now+catalog.Lead)
	if first, _ := a.Issue(now, 10); first != now {
		t.Fatalf("Issue = %d; want real time, %d", first, now)
	}
	if first, _ := a.Issue(now-hour, 1); first != now+10 {
		t.Fatalf("Issue with the clock set back = %d; want %d", first, now+10)
	}
}

func TestSuccessorStartsAboveItsFloorAndStopsAtItsCeiling(t *testing.T) {
	a := New(now+hour, now+hour+5)
	if first, ok := a.Issue(now, 6); ok {
		t.Fatalf("Issue gave 6 values from %d, with room for 5", first)
	}
	if first, ok := a.Issue(now, 5); !ok || first != now+hour+1 {
		t.Fatalf("Issue = %d, %v; want the 5 above the floor", first, ok)
	}
	if first, ok := a.Issue(now+2*hour, 1); ok || !a.Low() {
		t.Fatalf("Issue at the ceiling = %d, %v; want a refusal and an early raise", first, ok)
	}
}

func TestGroupServesOnWhileTheStoreCannotSave(t *testing.T) {
	a := New(0, now+catalog.Lead)
	for i := range catalog.MinReserve {
		if _, ok := a.Issue(now+hour, 1); !ok {
			t.Fatalf("the clock used up the reserve: refused after %d values", i)
		}
	}
}

func TestWantedCeilingIsNotUsedUntilItIsSaved(t *testing.T) {
	a := New(now, now+1)
	a.Issue(now, 1)
	want := a.WantedCeiling()
	if first, ok := a.Issue(now, 1); ok {
		t.Fatalf("issued %d, above the saved ceiling", first)
	}
	a.Lift(0, want)
	if _, ok := a.Issue(now, stamp.MaxCount); !ok || a.Low() {
		t.Fatal("the ceiling that it wanted left it no room")
	}
}

func TestReserveGrowsWithTheRateAndShrinksAgain(t *testing.T) {
	a := New(now, now+hour)
	for range 100 {
		a.Issue(now, stamp.MaxCount)
	}
	if room := a.WantedCeiling() - a.last; room != reservePeriods*100*stamp.MaxCount {
		t.Fatalf("a busy group wants room for %d", room)
	}
	for range 10 {
		a.EndPeriod()
	}
	if room := a.WantedCeiling() - a.last; room != catalog.MinReserve {
		t.Fatalf("an idle group wants room for %d", room)
	}
}

// A group that is ahead of real time has only its reserve for room, and a slow store takes a while to give it more.
func TestGroupAsksForRoomAsSoonAsItIsBusyAndEarlyRaisesDoNotShrinkIt(t *testing.T) {
	a := New(now+hour, now+hour+catalog.MinReserve)
	for range 4 {
		a.Issue(now, stamp.MaxCount)
	}
	if !a.Low() {
		t.Error("the group would wait for the routine raise, with room for only seven times what it has just issued")
	}
	if first, again := a.WantedCeiling(), a.WantedCeiling(); again < first {
		t.Errorf("it asks for %d, and at once for only %d", first, again)
	}
}

func TestValuesRiseBetweenFloorAndCeilingWhateverHappens(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	near := func(ts stamp.Timestamp) stamp.Timestamp {
		return ts - 2*catalog.MinReserve + stamp.Timestamp(r.Uint64N(uint64(4*catalog.MinReserve)))
	}
	past, ceiling := now, now+1
	a := New(past, ceiling)
	for range 100_000 {
		switch count := 1 + r.Uint32N(stamp.MaxCount); r.IntN(50) {
		case 0:
			floor := near(past) // As often stale as not.
			saved := max(floor+1, near(ceiling))
			past, ceiling = max(past, floor), max(ceiling, saved)
			a.Lift(floor, saved)
		case 1:
			a.EndPeriod()
		default:
			first, ok := a.Issue(near(ceiling), count)
			last := first + stamp.Timestamp(count) - 1
			if ok && (first <= past || last > ceiling) || !ok && past+stamp.Timestamp(count) <= ceiling {
				t.Fatalf("Issue of %d in (%d, %d] = %d, %v", count, past, ceiling, first, ok)
			}
			if ok {
				past = last
			}
		}
	}
}

func TestIssueAllocatesNothing(t *testing.T) {
	a := New(0, stamp.Max)
	if n := testing.AllocsPerRun(100, func() { a.Issue(now, 1) }); n != 0 {
		t.Fatalf("Issue allocates %v times", n)
	}
}

func BenchmarkIssue(b *testing.B) {
	a := New(0, stamp.Max)
	b.ReportAllocs()
	for b.Loop() {
		a.Issue(now, 1)
	}
}
