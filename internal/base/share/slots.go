package share

import (
	"context"
	"slices"
	"sync"
	"time"
)

// Slots is a semaphore that shares the time of its slots equally among parties, and is safe for concurrent use. Callers
// must bound the number of waiters, and how long each one waits.
//
// A free slot goes to the waiting party that has had the least time, as in start-time fair queueing. Among equals,
// half-done work goes first, and then the newest. The newest is preferred because callers give up after a timeout and
// try again. In a first-come, first-served queue that is longer than the timeout, each caller reaches the front just as it
// gives up, all the work is wasted, and the retries keep the queue long after the overload has passed.
type Slots struct {
	mu       sync.Mutex
	free     int                // Invariant: zero while anyone waits.
	accounts map[Party]*account // Of the parties that hold or await a slot.
	level    time.Duration      // What the party that was admitted last had used. A new account starts from here.
	waiters  []*waiter          // In order of arrival.
}

type account struct {
	party Party
	used  time.Duration
	users int // The party's holders and waiters.
}

type waiter struct {
	account  *account
	resumes  bool
	admitted chan struct{}
}

// NewSlots returns a semaphore whose slots are all free.
func NewSlots(slots int) *Slots { return &Slots{free: slots, accounts: map[Party]*account{}} }

// Begin takes a slot for new work. It fails only if ctx ends first. Otherwise the caller must call release, once.
func (s *Slots) Begin(ctx context.Context, party Party) (release func(), err error) {
	return s.acquire(ctx, party, false)
}

// Resume is like Begin, for work that is half done.
func (s *Slots) Resume(ctx context.Context, party Party) (release func(), err error) {
	return s.acquire(ctx, party, true)
}

func (s *Slots) acquire(ctx context.Context, party Party, resumes bool) (release func(), err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	w := &waiter{s.enter(party), resumes, make(chan struct{})}
	s.waiters = append(s.waiters, w)
	s.admitNext()

	s.mu.Unlock()
	select {
	case <-w.admitted:
	case <-ctx.Done():
	}
	s.mu.Lock()

	select {
	case <-w.admitted: // If ctx has ended too, the slot is still the caller's to release.
		began := time.Now()
		return func() { s.release(w.account, time.Since(began)) }, nil
	default:
		s.remove(w)
		s.leave(w.account)
		return nil, ctx.Err()
	}
}

func (s *Slots) release(a *account, held time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	a.used += held
	s.leave(a)
	s.free++
	s.admitNext()
}

// admitNext gives a slot to one waiter, if there is a free slot and a waiter.
func (s *Slots) admitNext() {
	if s.free == 0 || len(s.waiters) == 0 {
		return
	}
	next := s.waiters[0]
	for _, w := range s.waiters {
		if w.account.used < next.account.used || w.account.used == next.account.used && !next.resumes {
			next = w
		}
	}
	s.remove(next)
	s.free--
	s.level = max(s.level, next.account.used)
	close(next.admitted)
}

func (s *Slots) remove(w *waiter) {
	at := slices.Index(s.waiters, w)
	s.waiters = slices.Delete(s.waiters, at, at+1)
}

func (s *Slots) enter(party Party) *account {
	if s.accounts[party] == nil {
		s.accounts[party] = &account{party: party, used: s.level}
	}
	s.accounts[party].users++
	return s.accounts[party]
}

func (s *Slots) leave(a *account) {
	a.users--
	if a.users == 0 {
		delete(s.accounts, a.party)
	}
}
