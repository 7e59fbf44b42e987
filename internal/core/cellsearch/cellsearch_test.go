package cellsearch

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
)

// world is some cells, one tenant, and a search whose questions are answered, and heard, at any later moment.
type world struct {
	Search
	random *rand.Rand
	now    clock.Instant
	event  Event

	holder, reserved int // -1 for none. While the tenant is between cells, it has no holder.
	deleted          bool
	wentTo           []ids.ClusterID
	asked            []bool
	replies          []*Answer
}

func founder(cell int) ids.ClusterID { return ids.ClusterID(cell + 1) }

// newWorld has so many cells, of which the client is given the first few.
func newWorld(seed uint64, cells, given int) *world {
	return &world{
		Search: New(1, given), random: rand.New(rand.NewPCG(seed, 0)), now: 1, reserved: -1,
		wentTo: make([]ids.ClusterID, cells), asked: make([]bool, given), replies: make([]*Answer, given),
	}
}

// stepMove takes the next step of a move.
func (w *world) stepMove() {
	switch {
	case w.reserved < 0:
		w.reserved = (w.holder + 1 + w.random.IntN(len(w.wentTo)-1)) % len(w.wentTo)
	case w.holder >= 0:
		w.wentTo[w.holder], w.holder = founder(w.reserved), -1
	default:
		w.holder, w.reserved = w.reserved, -1
		w.wentTo[w.holder] = 0
	}
}

// stepQuestion takes the next step of a question to some cell. One that would be served is held up, so that the search goes on.
func (w *world) stepQuestion() {
	w.now = w.now.Add(time.Duration(w.random.Int64N(int64(time.Second))))
	switch i := w.random.IntN(len(w.asked)); {
	case w.replies[i] != nil:
		w.Hear(w.now, i, *w.replies[i])
		w.asked[i], w.replies[i] = false, nil
	case w.asked[i] && w.random.IntN(8) == 0:
		w.HearNothing(w.now, i, true)
		w.asked[i] = false
	case w.asked[i] && i == w.reserved:
		w.replies[i] = &Answer{From: founder(i), Arriving: true}
	case w.asked[i] && (i != w.holder || w.deleted):
		w.replies[i] = &Answer{From: founder(i), MovedTo: w.wentTo[i]}
	case w.Due(i, 0) <= w.now:
		w.event++
		w.NoteAsked(i, w.event)
		w.asked[i] = true
	}
}

func TestTenantThatMovesAtAnyMomentIsNeverMissed(t *testing.T) {
	for seed := range uint64(20_000) {
		cells := 2 + int(seed%3)
		w := newWorld(seed, cells, cells)
		for range 200 {
			if w.random.IntN(3) == 0 {
				w.stepMove()
			} else {
				w.stepQuestion()
			}
			if _, _, decided := w.Verdict(); decided {
				t.Fatalf("seed %d: the tenant is in none of the cells, by %+v", seed, w.cells)
			}
		}
	}
}

func TestSearchEndsOnceTheTenantIsDeletedOrRestsInAnotherCell(t *testing.T) {
	for seed := range uint64(2000) {
		w := newWorld(seed, 4, 3)
		for range 3 * w.random.IntN(6) {
			w.stepMove()
		}
		w.deleted = w.holder < 3
		for range 200 {
			w.stepQuestion()
		}
		_, leftFrom, decided := w.Verdict()
		if !decided || !w.deleted && leftFrom < 0 || leftFrom >= 0 && w.wentTo[leftFrom] != founder(3) {
			t.Fatalf("seed %d: the tenant went to %v; the verdict is %d, %t", seed, w.wentTo, leftFrom, decided)
		}
	}
}

func TestCellsThatAnswerAreSeldomAskedWhileAnotherIsDown(t *testing.T) {
	s, questions := New(1, 2), 0
	s.NoteAsked(1, 1)
	for now := clock.Instant(1); now < clock.Instant(10*time.Second); now = now.Add(time.Millisecond) {
		if s.Due(0, Event(now)) <= now { // New calls keep coming.
			questions++
			s.NoteAsked(0, Event(now)+1)
			s.Hear(now, 0, Answer{From: 1})
		}
	}
	if questions < 5 || questions > 10 {
		t.Errorf("%d questions in 10 s", questions)
	}
}
