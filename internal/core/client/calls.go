package client

import (
	"cmp"
	"slices"

	"github.com/ledgerline/tso/internal/base/stamp"
)

// place numbers the values that a tenant's calls have asked for, from zero: a call for three values takes three places.
type place uint64

// span is the places of the calls that one request is for. It is fixed when the request is built, so no later call can join
// that request. The request asks values only for the calls that wait then. Those that still wait at the reply are among
// them, so the values are enough.
type span struct{ from, to place }

// callList is a tenant's waiting calls, oldest first.
type callList struct {
	slots []slot // Invariant: the first slot holds a call.
	live  int    // Slots that hold a call.
	end   place  // Where the next call will start.
}

// slot is a call's places. It is left empty when the call ends, until that is worth tidying.
type slot struct {
	span
	call *Call
}

func (l *callList) empty() bool { return l.live == 0 }

// oldest returns the first place of the oldest call. There must be one.
func (l *callList) oldest() place { return l.slots[0].from }

func (l *callList) push(call *Call) {
	call.start = l.end
	l.end += place(call.Count)
	l.slots = append(l.slots, slot{span{call.start, l.end}, call})
	l.live++
}

// search returns the index of the first slot that starts at or after a place.
func (l *callList) search(at place) int {
	i, _ := slices.BinarySearchFunc(l.slots, at, func(s slot, at place) int { return cmp.Compare(s.from, at) })
	return i
}

// within returns the slots that lie in a span.
func (l *callList) within(s span) []slot { return l.slots[l.search(s.from):l.search(s.to)] }

// wanted returns how many values the calls in a span wait for, and how many clients' requests they stand for. Calls that
// have ended count for nothing, since a limited tenant pays for all that it asks for.
func (l *callList) wanted(s span) (values, requests uint32) {
	for _, slot := range l.within(s) {
		if slot.call != nil {
			values, requests = values+slot.call.Count, requests+slot.call.Requests
		}
	}
	return values, requests
}

// next returns as many whole calls, from a place on, as one request can ask for. The span is empty if there are none.
func (l *callList) next(from place) span {
	rest := l.slots[l.search(from):]
	for len(rest) > 0 && rest[0].call == nil {
		rest = rest[1:]
	}
	if len(rest) == 0 {
		return span{}
	}
	from = rest[0].from
	tooMany, _ := slices.BinarySearchFunc(rest, from+stamp.MaxCount+1, func(s slot, limit place) int { return cmp.Compare(s.to, limit) })
	return span{from, rest[tooMany-1].to}
}

// markConfirming sets Confirming in the calls of a span.
func (l *callList) markConfirming(s span, confirming bool) {
	for _, slot := range l.within(s) {
		if slot.call != nil {
			slot.call.Confirming = confirming
		}
	}
}

func (l *callList) remove(call *Call) {
	l.slots[l.search(call.start)].call, call.tenant = nil, nil
	l.live--
	l.tidy()
}

// finish appends the calls in a span to done, each with its share of the values from first on, or with an error.
func (l *callList) finish(done []*Call, s span, first stamp.Timestamp, err error) []*Call {
	slots := l.within(s)
	for i := range slots {
		call := slots[i].call
		if call == nil {
			continue
		}
		call.First, call.Err = 0, err
		if err == nil {
			call.First, first = first, first+stamp.Timestamp(call.Count)
		}
		slots[i].call, call.tenant = nil, nil
		l.live--
		done = append(done, call)
	}
	l.tidy()
	return done
}

// tidy drops the empty slots at the front, and all of them once they are the majority.
func (l *callList) tidy() {
	if 2*l.live <= len(l.slots) {
		l.slots = slices.DeleteFunc(l.slots, func(s slot) bool { return s.call == nil })
	}
	for len(l.slots) > 0 && l.slots[0].call == nil {
		l.slots = l.slots[1:]
	}
}
