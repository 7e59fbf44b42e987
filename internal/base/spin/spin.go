// Package spin has a lock for the few threads that every request waits for. See journal/decisions/phases.md.
package spin

import (
	"sync"
	"time"
)

// limit is about what it takes to put a thread to sleep and wake it.
const limit = 50 * time.Microsecond

// Mutex is a sync.Mutex that spins before it sleeps. It is for a lock that is mostly held for less than limit.
type Mutex struct{ sync.Mutex }

// Lock takes the lock.
func (m *Mutex) Lock() {
	if m.TryLock() {
		return
	}
	for began := time.Now(); time.Since(began) < limit; {
		if m.TryLock() {
			return
		}
	}
	m.Mutex.Lock()
}
