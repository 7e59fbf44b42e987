package eventloop

import (
	"container/heap"
	"math"
	"time"
)

// Never is later than every reading of a clock.
const Never = time.Duration(math.MaxInt64)

// Timers holds items until they are due. The zero value is empty.
type Timers[T any] struct{ heap timerHeap[T] }

// Add adds an item.
func (t *Timers[T]) Add(due time.Duration, item T) {
	t.heap = append(t.heap, timer[T]{due, item})
	heap.Fix(&t.heap, len(t.heap)-1) // heap.Push would allocate.
}

// Len returns the number of items.
func (t *Timers[T]) Len() int { return len(t.heap) }

// Next returns when the first item is due, or Never.
func (t *Timers[T]) Next() time.Duration {
	if len(t.heap) == 0 {
		return Never
	}
	return t.heap[0].due
}

// Pop removes the first item.
func (t *Timers[T]) Pop() (due time.Duration, item T) {
	first := t.heap[0]
	heap.Pop(&t.heap)
	return first.due, first.item
}

type timer[T any] struct {
	due  time.Duration
	item T
}

// timerHeap is for package heap. No item passes through an interface.
type timerHeap[T any] []timer[T]

func (h timerHeap[T]) Len() int           { return len(h) }
func (h timerHeap[T]) Less(i, j int) bool { return h[i].due < h[j].due }
func (h timerHeap[T]) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *timerHeap[T]) Push(any)          { panic("use Timers.Add") }

func (h *timerHeap[T]) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}
