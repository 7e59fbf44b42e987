package bench

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/history"
)

// counter is the least that a Load can be pointed at, with faults to order.
type counter struct {
	last   atomic.Uint64
	before func(ctx context.Context, value uint64) error
}

func (c *counter) dial(context.Context) (Client, error) { return c, nil }
func (c *counter) Messages() uint64                     { return c.last.Load() }
func (c *counter) Close() error                         { return nil }

func (c *counter) Next(ctx context.Context, _ uint64) (uint64, history.Outcome, error) {
	value := c.last.Add(1)
	if c.before != nil {
		if err := c.before(ctx, value); err != nil {
			return 0, history.GaveUp, err
		}
	}
	return value, history.Issued, nil
}

// oneTenant makes exactly one call before the scheduled load begins.
func oneTenant() Workload { return NewWorkload(1, 1, 2000) }

func TestAStallDoesNotSlowTheOfferedLoad(t *testing.T) {
	const pileUp = 100
	recovered := make(chan struct{})
	stalled := &counter{before: func(_ context.Context, value uint64) error {
		if value == 1+pileUp {
			close(recovered)
		}
		if value > 1 {
			<-recovered
		}
		return nil
	}}
	load, err := Start(t.Context(), stalled.dial, oneTenant())
	if err != nil {
		t.Fatal(err)
	}
	<-recovered // A generator that waited for answers would never get here.
	calls := load.Stop()
	if v := history.Check(calls); v != nil {
		t.Error(v)
	}
	if made := stalled.last.Load(); uint64(len(calls)) != made {
		t.Errorf("%d calls were made, but %d recorded", made, len(calls))
	}
	if len(calls) < pileUp*3/2 {
		t.Errorf("%d starts piled up, but only %d calls were made: the overdue commits are missing", pileUp, len(calls))
	}
	for _, call := range calls {
		if call.Sent < call.Due {
			t.Fatalf("sent before it was due at %v: %v", call.Due, call)
		}
	}
}

func TestAnUnansweredRequestCountsWithItsWholeWait(t *testing.T) {
	w := oneTenant()
	w.Patience = 50 * time.Millisecond
	lost := make(chan struct{})
	lossy := &counter{before: func(ctx context.Context, value uint64) error {
		if value != 10 {
			return nil
		}
		close(lost)
		<-ctx.Done()
		return ctx.Err()
	}}
	load, err := Start(t.Context(), lossy.dial, w)
	if err != nil {
		t.Fatal(err)
	}
	<-lost
	s := summarize(load.Stop())
	if worst := percentile(s.waits, 1); s.unanswered != 1 || worst < w.Patience {
		t.Errorf("%d unanswered, the worst wait %v; want 1, and at least %v", s.unanswered, worst, w.Patience)
	}
}

func TestStartFailsIfAFirstRequestDoes(t *testing.T) {
	refusal := errors.New("refused")
	broken := &counter{before: func(context.Context, uint64) error { return refusal }}
	if _, err := Start(t.Context(), broken.dial, NewWorkload(200, 10, 100)); !errors.Is(err, refusal) {
		t.Errorf("Start = %v; want %v", err, refusal)
	}
}

// reserving is a counter that can also hand out several values at once, once it has been repaired.
type reserving struct {
	counter
	repaired chan struct{}
	calls    atomic.Int64
}

func (r *reserving) Reserve(_ context.Context, _ uint64, count int) (uint64, history.Outcome, error) {
	<-r.repaired
	r.calls.Add(1)
	return r.last.Add(uint64(count)) - uint64(count) + 1, history.Issued, nil
}

func TestABacklogSharesCallsAndEveryRequestIsStillRecorded(t *testing.T) {
	w := oneTenant()
	w.BatchAbove = 10
	stalled := &reserving{repaired: make(chan struct{})}
	stalled.before = func(_ context.Context, value uint64) error {
		if value > 1 {
			<-stalled.repaired
		}
		return nil
	}
	load, err := Start(t.Context(), func(context.Context) (Client, error) { return stalled, nil }, w)
	if err != nil {
		t.Fatal(err)
	}
	const pileUp = 100
	for node, waiting := load.nodes[0], 0; waiting < pileUp; time.Sleep(time.Millisecond) {
		node.mu.Lock()
		waiting = len(node.backlog[1])
		node.mu.Unlock()
	}
	repair := Now()
	close(stalled.repaired)
	calls := load.Stop()
	if v := history.Check(calls); v != nil {
		t.Error(v)
	}
	if made := stalled.last.Load(); uint64(len(calls)) != made || len(calls) < 2*pileUp {
		t.Errorf("%d values were issued and %d recorded; want both the same, and two for each of %d transactions", made, len(calls), pileUp)
	}
	if shared := stalled.calls.Load(); shared > pileUp/2 {
		t.Errorf("a backlog of %d transactions took %d calls", pileUp, shared)
	}
	overdue := 0
	for _, call := range calls {
		if call.Sent < call.Due {
			t.Fatalf("sent before it was due at %v: %v", call.Due, call)
		}
		if call.Due < repair {
			overdue++
		}
	}
	if overdue < pileUp {
		t.Errorf("%d requests count as due before the repair, of at least %d", overdue, pileUp)
	}
}
