// Package batch is safety rule 4, "ask after the call": a call gets its values only from a request that was built after
// the call began, and no value goes to two calls. It knows nothing of servers, retries or time, so no change to those can
// break the rule.
//
// Each call takes the next places in its tenant's list, and a request is for a span of places that are already taken.
package batch

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/ledgerline/tso/internal/base/stamp"
)

// Place numbers the values that a tenant's calls have asked for, from zero: a call for three values takes three places.
type Place uint64

// Span is the places of the calls that one request is for. It is fixed when the request is built, so no later call can join
// that request. The request asks values only for the calls that wait then. Those that still wait at the reply are among
// them, so the values are enough.
type Span struct{ From, To Place }

// All is the span of every call, for errors. No request is for it.
func All() Span { return Span{To: math.MaxUint64} }

// List is a tenant's waiting calls, oldest first.
type List[Call any] struct {
	slots []slot[Call] // Invariant: the first slot holds a call.
	live  int          // Slots that hold a call.
	end   Place
	array []slot[Call] // All of the array that slots is part of.
}

// slot is a call's places. It is left empty when the call ends, until that is worth tidying.
type slot[Call any] struct {
	Span
	call *Call
}

// Len returns how many calls wait.
func (l *List[Call]) Len() int { return l.live }

// Empty reports whether none does.
func (l *List[Call]) Empty() bool { return l.live == 0 }

// Oldest returns the first place of the oldest call. There must be one.
func (l *List[Call]) Oldest() Place { return l.slots[0].From }

// End returns where the next call will start.
func (l *List[Call]) End() Place { return l.end }

// Push adds a call for so many values, and returns its first place.
func (l *List[Call]) Push(call *Call, count uint32) Place {
	start := l.end
	l.end += Place(count)
	if len(l.slots) == cap(l.slots) {
		l.makeRoom()
	}
	l.slots = append(l.slots, slot[Call]{Span{start, l.end}, call})
	l.live++
	return start
}

// makeRoom moves the slots to the start of an array that they at most half fill. So a busy tenant leaves no garbage.
func (l *List[Call]) makeRoom() {
	if len(l.array) <= 2*len(l.slots) {
		l.array = make([]slot[Call], 3*len(l.slots)+1)
	}
	l.slots = l.array[:copy(l.array, l.slots)]
	clear(l.array[len(l.slots):])
}

// search returns the index of the first slot that starts at or after a place.
func (l *List[Call]) search(at Place) int {
	i, _ := slices.BinarySearchFunc(l.slots, at, func(s slot[Call], at Place) int { return cmp.Compare(s.From, at) })
	return i
}

func (l *List[Call]) within(s Span) []slot[Call] { return l.slots[l.search(s.From):l.search(s.To)] }

// Forgot reports whether the calls of a span have all ended, and been tidied away.
func (l *List[Call]) Forgot(s Span) bool { return len(l.within(s)) == 0 }

// Waiting yields the calls that wait in a span, each with its own places.
func (l *List[Call]) Waiting(s Span) iter.Seq2[Span, *Call] {
	return func(yield func(Span, *Call) bool) {
		for _, slot := range l.within(s) {
			if slot.call != nil && !yield(slot.Span, slot.call) {
				return
			}
		}
	}
}

// Wanted returns how many values the calls in a span wait for. Calls that have ended count for nothing, since a limited
// tenant pays for all that it asks for.
func (l *List[Call]) Wanted(s Span) (values uint32) {
	for _, slot := range l.within(s) {
		if slot.call != nil {
			values += uint32(slot.To - slot.From)
		}
	}
	return values
}

// Next returns as many whole calls, from a place on, as one request can ask for. The span is empty if there are none.
func (l *List[Call]) Next(from Place) Span { return l.First(from, stamp.MaxCount) }

// First returns as many whole calls, from a place on, as fit so many places, and at least one if there is any.
func (l *List[Call]) First(from Place, places uint32) Span {
	rest := l.slots[l.search(from):]
	for len(rest) > 0 && rest[0].call == nil {
		rest = rest[1:]
	}
	if len(rest) == 0 {
		return Span{}
	}
	from = rest[0].From
	tooMany, _ := slices.BinarySearchFunc(rest, from+Place(places)+1, func(s slot[Call], limit Place) int { return cmp.Compare(s.To, limit) })
	return Span{from, rest[max(tooMany, 1)-1].To}
}

// Last returns as many of the newest calls as fit so many values, and at least one if there is any.
func (l *List[Call]) Last(values uint32) (s Span) {
	wanted := Place(0)
	for _, slot := range slices.Backward(l.slots) {
		if slot.call == nil {
			continue
		}
		wanted += slot.To - slot.From
		if wanted > Place(values) && s != (Span{}) {
			break
		}
		s = Span{slot.From, max(s.To, slot.To)}
	}
	return s
}

// Remove takes out the waiting call that starts at a place.
func (l *List[Call]) Remove(start Place) {
	l.slots[l.search(start)].call = nil
	l.live--
	l.tidy()
}

// Finish takes out the calls that wait in a span, and hands each to end, with its share of the values from first on.
func (l *List[Call]) Finish(s Span, first stamp.Timestamp, end func(*Call, stamp.Timestamp)) {
	slots := l.within(s)
	for i, slot := range slots {
		if slot.call != nil {
			end(slot.call, first)
			first += stamp.Timestamp(slot.To - slot.From)
			slots[i].call = nil
			l.live--
		}
	}
	l.tidy()
}

// tidy drops the empty slots at the front, and all of them once they are the majority.
func (l *List[Call]) tidy() {
	if 2*l.live <= len(l.slots) {
		l.slots = slices.DeleteFunc(l.slots, func(s slot[Call]) bool { return s.call == nil })
	}
	for len(l.slots) > 0 && l.slots[0].call == nil {
		l.slots = l.slots[1:]
	}
}
