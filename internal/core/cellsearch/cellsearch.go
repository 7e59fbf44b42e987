// Package cellsearch decides, for a client of several cells, which of them to ask for a tenant, and when no cell has it.
//
// Values end a search only once no other cell can have a tenant of that ID: each has said so, or is vouched for (see Alone). The
// hard case is that absence: a tenant that is moving can be missed in every cell. Two facts about cells decide that case:
//
//   - A cell that a tenant has left says where it went, until the tenant comes back.
//   - The destination says that the tenant is arriving from before it leaves the source.
//
// So the search asks every cell again after any news. If all then repeat themselves, none says "arriving", and their answers do
// not lead in a circle, the tenant is in none of them. spec/search.pml models this.
package cellsearch

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
)

// A cell that has no news is asked again after a pause that grows with the search. While one cell is down, the others get
// these questions for each of its tenants from every client, so only an arrival is polled quickly.
const (
	firstPause   = 100 * time.Millisecond
	longestPause = 2 * time.Second

	firstArrivalPause = 4 * time.Millisecond
	// arrivalPausePart is the most that polling adds to the wait for an arrival.
	arrivalPausePart = 4
)

// Event numbers a client's calls and questions, in the order in which they began. The first is 1.
type Event uint64

// Answer is what a cell has said of a tenant. If only From is set, it knows nothing of the tenant.
// Cells are named by their founders.
type Answer struct {
	From     ids.ClusterID
	MovedTo  ids.ClusterID
	Arriving bool
	Serves   bool
	Rejects  bool // It refuses the client's certificate, and so tells nothing of the tenant.
}

// Search is the search for one tenant. Cells are numbered from 0.
type Search struct {
	cells  []cell
	latest Event         // The last question.
	news   Event         // The last question before the latest change of an answer.
	since  clock.Instant // That change, or the start of the search.
}

type cell struct {
	answer   Answer
	answered Event // The question that answer is to, or zero.
	open     Event // The question that is under way, or zero.
	again    clock.Instant
	unsure   bool // Its last reply was no answer.
}

// New begins a search of so many cells.
func New(now clock.Instant, cells int) Search { return Search{cells: make([]cell, cells), since: now} }

// Omit leaves out a cell that will never have the tenant.
func (s *Search) Omit(i int) { s.cells[i] = cell{answered: math.MaxUint64, again: clock.Never} }

// Due returns when a cell should next be asked, given the oldest call that waits for the search, or zero.
func (s *Search) Due(i int, oldest Event) clock.Instant {
	c := &s.cells[i]
	switch _, _, decided := s.Verdict(); {
	case c.open != 0:
		return clock.Never
	case c.unsure:
	case c.answered <= s.news || decided && c.answered < oldest:
		return 0
	}
	return c.again
}

// NoteAsked records a question to a cell that was due.
func (s *Search) NoteAsked(i int, question Event) { s.cells[i].open, s.latest = question, question }

// Hear takes in the answer to a cell's open question.
func (s *Search) Hear(now clock.Instant, i int, a Answer) {
	c := &s.cells[i]
	if c.open == 0 { // It has been omitted since.
		return
	}
	rival := a.Serves && !c.answer.Serves && slices.ContainsFunc(s.cells, func(other cell) bool { return other.answer.Serves })
	//plant:search-ignores-news cond = false
	if a.MovedTo != c.answer.MovedTo || a.Arriving != c.answer.Arriving || rival {
		s.news, s.since = s.latest, now
	}
	*c = cell{answer: a, answered: c.open, again: now.Add(s.pause(now, a.Arriving))}
}

// HearNothing closes a cell's open question, to which only a server has replied. If the tenant is expected, it is asked again soon.
func (s *Search) HearNothing(now clock.Instant, i int, expected bool) {
	if c := &s.cells[i]; c.open != 0 {
		c.open, c.unsure, c.again = 0, true, now.Add(s.pause(now, expected))
	}
}

func (s *Search) pause(now clock.Instant, expected bool) time.Duration {
	pause := max(now.Sub(s.since), firstPause)
	if expected {
		pause = max(now.Sub(s.since)/arrivalPausePart, firstArrivalPause)
	}
	return min(pause, longestPause)
}

// Verdict reports whether the tenant is in none of the cells, or has Namesakes. That holds for the calls before an event. If the tenant
// has left for a cell that the client lacks, leftFrom is the cell that says so, and otherwise -1.
func (s *Search) Verdict() (before Event, leftFrom int, decided bool) {
	if before, two := s.Namesakes(); two {
		return before, -1, true
	}
	return s.absence(func(int) bool { return false })
}

// Namesakes reports whether two cells serve the ID. Both have said so twice, since a tenant that is moving can be met in both.
// A client may have one cell twice: it was given it twice, or two of its clusters have followed one restore.
func (s *Search) Namesakes() (before Event, two bool) {
	before = math.MaxUint64
	var first *cell
	for i := range s.cells {
		if c := &s.cells[i]; c.answer.Serves && c.answered > s.news {
			first = cmp.Or(first, c)
			before, two = min(before, c.answered), two || c.answer.From != first.answer.From
		}
	}
	return before, two
}

// Alone reports whether a cell that serves the ID has the only such tenant. Vouched says which of the others need not answer. If the
// tenant has left one of the rest for a cell that the client lacks, this may be its namesake.
func (s *Search) Alone(i int, vouched func(other int) bool) bool {
	skip := func(other int) bool {
		return other == i || s.find(s.cells[other].answer.MovedTo) == i || vouched(other)
	}
	for other := range s.cells {
		if !skip(other) && s.cells[other].answer.Rejects {
			return false
		}
	}
	_, leftFrom, absent := s.absence(skip)
	return s.cells[i].answer.Serves && absent && leftFrom < 0
}

// absence is Verdict for a tenant without namesakes, and leaves some cells out.
func (s *Search) absence(skip func(int) bool) (before Event, leftFrom int, absent bool) {
	before, leftFrom = math.MaxUint64, -1
	for i := range s.cells {
		c := &s.cells[i]
		if skip(i) {
			continue
		}
		//plant:search-ignores-arrival drop term2
		//plant:search-ignores-circle drop term3
		//plant:search-ignores-namesake drop term4
		if c.answered <= s.news || c.answer.Arriving || s.leadsInCircle(i) || c.answer.Serves {
			return 0, -1, false
		}
		if c.answer.MovedTo != 0 && s.find(c.answer.MovedTo) < 0 {
			leftFrom = i
		}
		before = min(before, c.answered)
	}
	return before, leftFrom, true
}

func (s *Search) leadsInCircle(i int) bool {
	for range s.cells {
		i = s.find(s.cells[i].answer.MovedTo)
		if i < 0 {
			return false
		}
	}
	return true
}

// find returns the number of the cell with a founder, or -1.
func (s *Search) find(founder ids.ClusterID) int {
	for i := range s.cells {
		if founder != 0 && s.cells[i].answer.From == founder {
			return i
		}
	}
	return -1
}
