package walltime

import (
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

const hour = 3600 * stamp.Second

// heard returns the clocks of the first of four members, which has read so many of theirs.
func heard(walls ...stamp.Timestamp) *Clocks {
	c, members := New("a"), []ids.Address{"a", "b", "c", "d"}
	c.SetPeers(members, func(ids.Address) bool { return true })
	c.NoteOwn(someInstant, walls[0])
	for range 2 { // A first reading counts as a jump, and must be taken anew.
		for i, wall := range walls[1:] {
			c.NotePeer(someInstant, members[1+i], Reading{wall, someInstant}, someInstant+1, 0)
		}
	}
	return c
}

func TestOneWrongClockCannotMoveTheTime(t *testing.T) {
	for _, members := range []int{3, 4} {
		for wrong := range members {
			for _, wall := range []stamp.Timestamp{someTime - hour, someTime + hour} {
				walls := slices.Repeat([]stamp.Timestamp{someTime}, members)
				walls[wrong] = wall
				if got := heard(walls...).Time(someInstant); got != someTime {
					t.Errorf("the clocks %v give the time %v", walls, got)
				}
			}
		}
	}
}

func TestThereIsNoTimeWithoutFreshReadingsOfAMajority(t *testing.T) {
	forgetful := heard(someTime, someTime, someTime)
	forgetful.Forget(someInstant)
	forgetful.NotePeer(someInstant, "b", Reading{someTime, someInstant}, someInstant, 0) // These were on their way meanwhile.
	forgetful.NotePeer(someInstant, "c", Reading{someTime, someInstant}, someInstant, 0)
	for name, got := range map[string]stamp.Timestamp{
		"half":      heard(someTime, someTime).Time(someInstant),
		"old":       heard(someTime, someTime, someTime).Time(someInstant.Add(Timeout)),
		"forgotten": forgetful.Time(someInstant),
	} {
		if got != 0 {
			t.Errorf("%s readings give the time %v", name, got.Time())
		}
	}
}

func TestRestoreWaitsUntilMostServersSettleADisagreement(t *testing.T) {
	c := heard(someTime, someTime, someTime+hour)
	servers := []Server{{"s", 1, someInstant}, {"s", 2, someInstant}, {"t", 3, someInstant}, {"u", 4, someInstant}}
	restore := &catalog.Command{Submit: &catalog.Submit{Operations: []catalog.Operation{{Kind: catalog.Restore}}}}
	for i, s := range servers[:3] { // The first two are at one address.
		if c.Stamp(someInstant, restore, new(Stopwatch)) || !c.WantsServer(someInstant, s.Incarnation) {
			t.Fatalf("after %d answers the restore has a time, or the next server is not asked", i)
		}
		c.NoteServer(someInstant, s.Incarnation, someInstant, someTime)
		c.Tally(someInstant, slices.Values(servers), nil)
	}
	if !c.Stamp(someInstant, restore, new(Stopwatch)) || restore.Time != someTime {
		t.Errorf("two servers of three agree, and the restore has the time %v", restore.Time.Time())
	}
}

// BenchmarkTime times what a member works out for its grants after a step.
func BenchmarkTime(b *testing.B) {
	c := heard(someTime+2, someTime, someTime+3, someTime+1)
	b.ReportAllocs()
	for b.Loop() {
		c.Time(someInstant + 5000)
	}
}
