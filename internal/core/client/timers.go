package client

import (
	"container/heap"

	"github.com/ledgerline/tso/internal/base/clock"
)

// timer is embedded in whatever it is for, so that setting it allocates nothing.
type timer struct {
	fire func()
	at   clock.Instant
	slot int // In timers, counted from 1. Zero while the timer is stopped.
}

func (t *timer) running() bool { return t.slot != 0 }

// timers is a heap of the running timers, the earliest first.
type timers []*timer

func (h *timers) set(t *timer, at clock.Instant) {
	t.at = at
	if t.running() {
		heap.Fix(h, t.slot-1)
	} else {
		heap.Push(h, t)
	}
}

func (h *timers) stop(t *timer) {
	if t.running() {
		heap.Remove(h, t.slot-1)
	}
}

func (h timers) next() clock.Instant {
	if len(h) == 0 {
		return clock.Never
	}
	return h[0].at
}

func (h *timers) pop() *timer { return heap.Pop(h).(*timer) }

// The methods below are for package heap.

func (h timers) Len() int           { return len(h) }
func (h timers) Less(i, j int) bool { return h[i].at < h[j].at }

func (h timers) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].slot, h[j].slot = i+1, j+1
}

func (h *timers) Push(item any) {
	t := item.(*timer)
	*h = append(*h, t)
	t.slot = len(*h)
}

func (h *timers) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], t.slot = nil, 0
	*h = (*h)[:last]
	return t
}
