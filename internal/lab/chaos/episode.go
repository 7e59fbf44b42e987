package chaos

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/history"
)

// span is a stretch of time on the clock of the calls.
type span struct{ Start, End time.Duration }

func (s span) overlaps(other span) bool { return s.Start <= other.End && other.Start <= s.End }

// Episode is a few overlapping faults, the transfers made meanwhile, and the waits that clients saw.
type Episode struct {
	span
	Number int
	Faults []*Fault

	Calls       int
	LongestWait time.Duration
	// Recovery is the longest that a call waited while its tenant was owed service. It must not exceed recoveryLimit.
	Recovery time.Duration
	Slowest  string // The name of the load that made that call.

	members     map[uint64][]string // The servers that were in each tenant's group throughout. Nil if transfers leave that in doubt.
	storeBefore []string            // The store's members when the episode began, if they may have changed since.
	firstError  error               // The error of the first call that failed.

	mu         sync.Mutex
	Transfers  []Transfer
	Violations []error
	absences   []absence
	// Each advance is recorded as a call that received the advance's target, which later calls must exceed.
	advances []history.Call
}

// Transfer is one operator's command.
type Transfer struct {
	span
	Kind string
	Done bool // False if the command was refused or timed out, which breaks no promise.
}

// absence is the time from asking for a tenant's deletion until it was created again.
type absence struct {
	span
	tenant uint64
}

func (e *Episode) addViolation(err error) {
	if err != nil {
		record(e, &e.Violations, fmt.Errorf("episode %d: %w", e.Number, err))
	}
}

func record[T any](e *Episode, list *[]T, item T) {
	e.mu.Lock()
	defer e.mu.Unlock()
	*list = append(*list, item)
}

// Describe lists the faults, with their times from the start of the episode.
func (e *Episode) Describe() string {
	var parts []string
	for _, f := range e.Faults {
		parts = append(parts, fmt.Sprintf("%s (%s) %.1f–%.1f s", f.Kind, f.Victims, (f.Start-e.Start).Seconds(), (f.End-e.Start).Seconds()))
	}
	return strings.Join(parts, "; ")
}

// Fault is one thing that goes wrong for a while.
type Fault struct {
	span
	Kind    string
	Family  string
	Victims string // In words.

	// Impaired are the processes that count as unreachable during the span. This fault leaves all other processes able
	// to reach each other and the clients.
	Impaired []string

	agent         string // The victim's address, if the victim is an agent.
	delay, length time.Duration
	inflict       action
}

// action injects a fault, calls hold to let it last, and then heals it. An error means that the product failed.
type action func(ctx context.Context, hold func()) error

func (f *Fault) play(ctx context.Context) error {
	sleep(ctx, f.delay)
	f.Start = bench.Now()
	err := f.inflict(ctx, func() { sleep(ctx, f.length) })
	f.End = bench.Now()
	return err
}
