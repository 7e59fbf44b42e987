package member

import (
	"sync"
	"time"
)

// After it has made a shared value, a member rests for restFactor times as long as that took. So readers who never stop
// take a tenth of a core, unless that would keep each of them waiting for over maxRest.
const (
	restFactor = 9
	maxRest    = 100 * time.Millisecond
)

// shared is a value that costs a pass over every group, and so is made once for all the readers who are waiting.
type shared[T any] struct {
	mu     sync.Mutex
	latest *making[T]
}

// making is one value of a shared, from the time that it is first asked for.
type making[T any] struct {
	began time.Time // Zero until then. Guarded by the shared's lock.

	done   chan struct{} // Closed once the fields below are set.
	value  T
	rested time.Time // When the next value may begin.
}

// get returns a value that began to be made at most maxAge before the call. The caller must not change it.
func (s *shared[T]) get(maxAge time.Duration, work func() T) T {
	s.mu.Lock()
	m := s.latest
	if m == nil || !m.began.IsZero() && time.Since(m.began) >= maxAge {
		m = &making[T]{done: make(chan struct{})}
		go s.make(m, s.latest, work)
		s.latest = m
	}
	s.mu.Unlock()
	<-m.done
	return m.value
}

func (s *shared[T]) make(m, previous *making[T], work func() T) {
	if previous != nil {
		<-previous.done
		time.Sleep(time.Until(previous.rested))
	}
	s.mu.Lock()
	m.began = time.Now()
	s.mu.Unlock()
	m.value = work()
	m.rested = time.Now().Add(min(restFactor*time.Since(m.began), maxRest))
	close(m.done)
}
