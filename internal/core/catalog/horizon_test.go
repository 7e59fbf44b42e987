package catalog

import (
	"math/rand/v2"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

// highest returns the highest ceiling.
func (s *fixture) highest() (highest stamp.Timestamp) {
	for _, g := range s.Groups {
		highest = max(highest, g.Ceiling)
	}
	return highest
}

func TestLostEntriesCannotOutrunTheRestartThatFollowsThem(t *testing.T) {
	for name, step := range map[string]func(s *fixture, i int){
		"a tenant is moved to and fro": func(s *fixture, i int) { s.do(move(ids.GroupID(2-i%2), 1)) },
		"a group counts faster than the clock": func(s *fixture, _ int) {
			s.countFlatOut(1)
		},
		"the store keeps restarting": func(s *fixture, i int) {
			if i%200 == 0 {
				s.newEra()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := small(t)
			oldDisk := s.Snapshot()
			for i := range 4000 {
				s.wait(3 * stamp.Millisecond)
				step(s, i)
			}
			past := s.highest()

			s.Catalog, _ = Load(oldDisk)
			s.newEra()
			for _, g := range s.Groups {
				if g.Floor < past {
					t.Fatalf("group %d restarts %d ms below what was lost", g.ID, past.Past(g.Floor)/stamp.Millisecond)
				}
			}
		})
	}
}

func TestCountingGoesOnAfterEveryClockIsSetBack(t *testing.T) {
	s := small(t)
	s.now -= 24 * hour
	for range 10 {
		before := s.Groups[1].Ceiling
		s.wait(stamp.Second)
		s.countFlatOut(1)
		if s.Groups[1].Ceiling < before+stamp.Second/2 {
			t.Fatal("a group that counts at half the speed of the clock was held back")
		}
	}
}

func TestClocksThatWanderBehindTrueTimeNeverTakeTheHorizonBeyondIt(t *testing.T) {
	s := small(t)
	random, trueTime := rand.New(rand.NewPCG(1, 0)), s.now
	for range 1000 {
		elapsed := stamp.Timestamp(random.Uint64N(uint64(10 * stamp.Second)))
		trueTime += elapsed
		s.now = trueTime - []stamp.Timestamp{0, stamp.Second / 2, 60 * stamp.Second, hour}[random.IntN(4)]
		s.commit(Command{Elapsed: elapsed})
		if over := s.Horizon.Limit.Past(trueTime + Lead + burst); over > 0 {
			t.Fatalf("the horizon is %d ms too far ahead", over/stamp.Millisecond)
		}
	}
}

func TestOldDiskOfARestoredClusterKnowsTheHorizonThoughAClockWasSlow(t *testing.T) {
	s := formed(t, "")
	b := small(t).backup()
	b.Limit += hour
	s.do(Operation{Kind: Restore, Backup: b})
	oldDisk := s.Snapshot()
	s.now -= hour
	s.wait(600 * stamp.Second)
	s.now += hour
	s.newEra()
	past := s.highest()

	s.Catalog, _ = Load(oldDisk)
	s.now += 2 * stamp.Second
	s.newEra()
	if s.Groups[1].Floor < past {
		t.Fatalf("the second restart ends %d ms below the first", past.Past(s.Groups[1].Floor)/stamp.Millisecond)
	}
}
