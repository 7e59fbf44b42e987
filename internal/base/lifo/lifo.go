// Package lifo is a semaphore that admits the newest waiter first.
//
// The semaphore guards work for callers that give up after a timeout and then try again. In a first-come, first-served
// queue that is longer than the timeout, each caller reaches the front just as it gives up. All the work is then
// wasted, and the retries keep the queue long after the overload has passed. The newest waiter has nearly all of
// its timeout left, however long the queue is. So work that is begun is finished, and the queue shrinks.
package lifo

import (
	"container/list"
	"context"
	"sync"
)

// Semaphore hands out a fixed number of slots, and is safe for concurrent use. Callers must bound the number of
// waiters, and how long each one waits.
type Semaphore struct {
	mu   sync.Mutex
	free int // Invariant: zero while anyone waits.

	// Each waiter is a chan struct{}, which Release closes. The front of a list is admitted first.
	resuming, beginning list.List
}

// New returns a semaphore whose slots are all free.
func New(slots int) *Semaphore { return &Semaphore{free: slots} }

// Begin takes a slot for new work, ahead of all new work that has waited longer. It fails only if ctx ends first.
func (s *Semaphore) Begin(ctx context.Context) error {
	return s.acquire(ctx, &s.beginning, s.beginning.PushFront)
}

// Resume takes a slot for work that is half done. Such work is admitted in order of arrival, and before any new work.
func (s *Semaphore) Resume(ctx context.Context) error {
	return s.acquire(ctx, &s.resuming, s.resuming.PushBack)
}

func (s *Semaphore) acquire(ctx context.Context, queue *list.List, join func(any) *list.Element) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.free > 0 {
		s.free--
		return nil
	}
	admitted := make(chan struct{})
	place := join(admitted)

	s.mu.Unlock()
	select {
	case <-admitted:
	case <-ctx.Done():
	}
	s.mu.Lock()

	select {
	case <-admitted: // If ctx has ended too, the slot is still the caller's to release.
		return nil
	default:
		queue.Remove(place)
		return ctx.Err()
	}
}

// Release gives back a slot that Begin or Resume took.
func (s *Semaphore) Release() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, queue := range []*list.List{&s.resuming, &s.beginning} {
		if next := queue.Front(); next != nil {
			close(queue.Remove(next).(chan struct{}))
			return
		}
	}
	s.free++
}
