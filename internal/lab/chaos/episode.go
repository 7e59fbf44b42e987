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

// Episode is a few overlapping faults, the transfers made meanwhile, and what clients felt of it.
type Episode struct {
	span
	Number int
	Faults []*Fault

	Calls       int
	LongestWait time.Duration
	// Recovery is the longest that a call waited while its tenant was owed service. The promise bounds it.
	Recovery time.Duration
	Slowest  string // Who made that call.

	members    map[uint64][]string // Of each tenant's group throughout; nil if transfers leave that in doubt.
	firstError error               // Of a call that failed.

	mu         sync.Mutex
	Transfers  []Transfer
	Violations []error
	absences   []absence
	advances   []history.Call // Each as if its tenant had received the value that it must exceed.
}

// Transfer is one operator's command.
type Transfer struct {
	span
	Kind string
	Done bool // Otherwise it was refused, or given up on; that breaks no promise.
}

// absence is the time from asking for a tenant's deletion until it was created again.
type absence struct {
	span
	tenant uint64
}

func (e *Episode) violate(err error) {
	if err != nil {
		record(e, &e.Violations, fmt.Errorf("episode %d: %w", e.Number, err))
	}
}

func record[T any](e *Episode, list *[]T, item T) {
	e.mu.Lock()
	defer e.mu.Unlock()
	*list = append(*list, item)
}

// Story lists the faults, with their times from the start of the episode.
func (e *Episode) Story() string {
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

	// Impaired are the processes that count as unreachable during the span. Those that
	// remain can all reach each other and the clients, as far as this fault goes.
	Impaired []string

	delay, length time.Duration
	inflict       action
}

// action breaks something, calls hold, and mends it. An error is the product's failure.
type action func(ctx context.Context, hold func()) error

func (f *Fault) play(ctx context.Context) error {
	sleep(ctx, f.delay)
	f.Start = bench.Now()
	err := f.inflict(ctx, func() { sleep(ctx, f.length) })
	f.End = bench.Now()
	return err
}
