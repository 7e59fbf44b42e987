package tso

import (
	"context"
	"errors"
	"math"
	"net"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/patience"
)

// The counter of dialCounter stands still in 1970, so these tests also show that no call goes by the wall clock.

func TestNextAboveAsksUntilTheTenantHasPassedTheValue(t *testing.T) {
	c, _ := dialCounter(t.Context(), t)
	for distance := range Timestamp(6) {
		value := assert.Must(c.Next(t.Context(), 1)) + distance
		if got, err := c.NextAbove(t.Context(), 1, value); got <= value || err != nil {
			t.Errorf("NextAbove(%d) = %d, %v", value, got, err)
		}
	}
}

func TestNextAboveFailsAfterOneCallIfTheValueIsOutOfReach(t *testing.T) {
	c, _ := dialCounter(t.Context(), t)
	hour, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	for value, ctx := range map[stamp.Timestamp]context.Context{
		stamp.Span(2 * time.Minute): t.Context(), stamp.Span(2 * time.Hour): hour, stamp.Max: hour, math.MaxUint64: hour,
	} {
		before := c.Stats().Calls
		got, err := c.NextAbove(ctx, 1, Timestamp(value))
		if calls := c.Stats().Calls - before; got != 0 || !errors.Is(err, ErrAhead) || ctx.Err() != nil || calls != 1 {
			t.Errorf("NextAbove(%d) = %d, %v, after %d calls", value, got, err, calls)
		}
	}
}

func TestWaitOfNextAboveEndsWithAnAdvanceItsContextOrItsClient(t *testing.T) {
	value := Timestamp(stamp.Span(50 * time.Minute))
	for _, want := range []error{nil, context.Canceled, ErrClosed} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		c, last := dialCounter(t.Context(), t)
		c.observe = func(context.Context, Call) {
			switch want {
			case nil:
				last.Add(uint64(value))
			case context.Canceled:
				cancel()
			default:
				c.Close()
			}
		}
		if got, err := c.NextAbove(ctx, 1, value); !errors.Is(err, want) || (got > value) != (want == nil) {
			t.Errorf("NextAbove = %d, %v; want %v", got, err, want)
		}
	}
}

func TestNextAboveDoesNotWaitInAnAgentsLastPlaces(t *testing.T) {
	c, _ := dialCounter(t.Context(), t)
	if _, err := c.NextAbove(patience.Impatient(t.Context()), 1, 1e6+10); err != wire.Overloaded {
		t.Errorf("with no place to spare, NextAbove gave %v", err)
	}
	if _, err := c.NextAbove(patience.ImpatientBeyond(t.Context(), 1), 1, 1e6+10); err != nil {
		t.Errorf("with a place to spare, NextAbove gave %v", err)
	}
}

func TestRecentAsksOnlyIfItHasNothingYoungEnough(t *testing.T) {
	c, _ := dialCounter(t.Context(), t)
	highest := StaleTimestamp(assert.Must(c.Reserve(t.Context(), 1, 10)) + 9)
	for _, age := range []time.Duration{time.Hour, math.MaxInt64} {
		if got, err := c.Recent(t.Context(), 1, age); got != highest || err != nil || c.Stats().Calls != 1 {
			t.Errorf("Recent(%v) = %d, %v, after %d calls; want %d, after one", age, got, err, c.Stats().Calls, highest)
		}
	}
	if got := assert.Must(c.Recent(t.Context(), 2, time.Hour)); got <= highest {
		t.Errorf("another tenant got %d", got)
	}
	for _, age := range []time.Duration{time.Millisecond, 0, math.MinInt64} {
		time.Sleep(time.Millisecond)
		got := assert.Must(c.Recent(t.Context(), 1, age))
		if got <= highest {
			t.Errorf("Recent(%v) repeated %d", age, got)
		}
		highest = got
	}
}

// A reply may have been on its way for long, and the tenant has given later timestamps to others meanwhile.
func TestAgeCountsFromTheRequest(t *testing.T) {
	const delay = 50 * time.Millisecond
	c, _ := dialAnswering(t.Context(), t, func(stamp.Timestamp) { time.Sleep(delay) })
	first := assert.Must(c.Recent(t.Context(), 1, delay))
	if second := assert.Must(c.Recent(t.Context(), 1, delay)); second == first {
		t.Errorf("a timestamp that had taken %v to arrive passed for younger than that", delay)
	}
}

func TestValidateAcceptsJustWhatTheTenantHasReached(t *testing.T) {
	c, last := dialCounter(t.Context(), t)
	own := assert.Must(c.Next(t.Context(), 1))
	if !assert.Must(c.Validate(t.Context(), 1, own)) {
		t.Error("the client's own timestamp is not safe")
	}
	if others := Timestamp(last.Add(1000)); !assert.Must(c.Validate(t.Context(), 1, others)) {
		t.Error("another client's timestamp is not safe")
	}
	for _, value := range []Timestamp{Timestamp(last.Load() + 1000), math.MaxUint64} {
		if assert.Must(c.Validate(t.Context(), 1, value)) {
			t.Errorf("%d is safe while the tenant is at %d", value, last.Load())
		}
	}
	before := c.Stats().Calls
	assert.Must(c.Validate(t.Context(), 1, own))
	if c.Stats().Calls != before {
		t.Error("Validate asked about a timestamp that the client had returned")
	}
}

func TestValueThatMayBeAThiefsIsNeitherRecentNorSafe(t *testing.T) {
	const forged = 1 << 62
	c, last := dialCounter(t.Context(), t)
	last.Store(forged)
	assert.Must(c.Next(t.Context(), 1))
	assert.Must(c.Next(t.Context(), 2))
	handler{c.cell}.StartOver(c.config.Store)
	last.Store(1e6)
	impatient := patience.ImpatientBeyond(t.Context(), 1)
	if got, err := c.Recent(impatient, 1, time.Hour); !errors.Is(err, ErrWentBack) {
		t.Errorf("Recent = %d, %v", got, err)
	}
	if safe, err := c.Validate(impatient, 2, forged); safe || !errors.Is(err, ErrWentBack) {
		t.Errorf("the thief's value is safe: %v, %v", safe, err)
	}
	if steps := c.Stats().StepsBack; steps != 2 {
		t.Errorf("the client counts %d steps back; want one for each tenant", steps)
	}
}

func TestRememberedTimestampHidesNoMistakeOfTheCallers(t *testing.T) {
	c, _ := dialCounter(t.Context(), t)
	assert.Must(c.Next(t.Context(), 1))
	wantError := func(ctx context.Context, tenant TenantID, want error) {
		stale, recentErr := c.Recent(ctx, tenant, time.Hour)
		safe, validateErr := c.Validate(ctx, tenant, 0)
		if stale != 0 || safe || !errors.Is(recentErr, want) || !errors.Is(validateErr, want) {
			t.Errorf("Recent = %d, %v, and Validate = %t, %v; want %v", stale, recentErr, safe, validateErr, want)
		}
	}
	wantError(t.Context(), 0, ErrUnknownTenant)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	wantError(ended, 1, context.Canceled)
	c.Close()
	wantError(t.Context(), 1, ErrClosed)
}

// The first answer takes over half of the call's time, and the tenant has passed the value by then.
func TestLateAnswerPutsNoValueOutOfReach(t *testing.T) {
	t.Parallel()
	const gap = 5 * time.Second
	late := time.After(gap + time.Second)
	arrived := make(chan struct{})
	c, last := dialAnswering(t.Context(), t, func(stamp.Timestamp) { <-arrived })
	go func() {
		<-late
		last.Add(uint64(stamp.Span(2 * gap)))
		close(arrived)
	}()
	if _, err := c.NextAbove(promised(t), 1, Timestamp(stamp.Span(gap))); err != nil {
		t.Error(err)
	}
}

// A tenant's time stands still while the store cannot save.
func TestPastValueIsNeverAheadOfATenantThatLags(t *testing.T) {
	c, last := dialCounter(t.Context(), t)
	last.Store(uint64(stamp.At(time.Now().Add(-time.Minute))))
	value := Timestamp(stamp.At(time.Now()))
	if _, err := c.NextAbove(within(t, 300*time.Millisecond), 1, value); errors.Is(err, ErrAhead) || !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("NextAbove gave %v", err)
	}
	c.observe = func(context.Context, Call) { last.Add(uint64(stamp.Span(time.Minute))) }
	if _, err := c.NextAbove(promised(t), 1, value); err != nil {
		t.Error(err)
	}
}

func TestValueIsNotAheadOfAnAdvancedTenantThatIsSaidToLag(t *testing.T) {
	member, server := assert.Must(net.ListenPacket("udp", "127.0.0.1:0")), assert.Must(net.ListenPacket("udp", "127.0.0.1:0"))
	defer member.Close()
	defer server.Close()
	route := wire.Route{Group: 1, Seen: ids.Position{Term: 1, Revision: 1}, Members: []ids.Address{ids.Address(server.LocalAddr().String())}}
	go answerRequests(member, func(wire.Request) wire.Reply { return wire.Reply{Verdict: wire.Redirected, Route: route} })
	usual, requests := stamp.At(time.Now().Add(time.Hour)), stamp.Timestamp(0)
	go answerRequests(server, func(wire.Request) wire.Reply {
		if requests++; requests < 8 {
			return wire.Reply{Verdict: wire.Issued, Max: stamp.Span(time.Minute), First: usual - stamp.Span(time.Minute) + requests}
		}
		return wire.Reply{Verdict: wire.Issued, First: usual + requests}
	})
	c := assert.Must(Dial(t.Context(), []string{member.LocalAddr().String()}))
	defer c.Close()
	if _, err := c.NextAbove(promised(t), 1, Timestamp(usual+stamp.Span(5*time.Minute))); !errors.Is(err, ErrAhead) || c.Stats().Calls != 1 {
		t.Errorf("for a value beyond the lag, NextAbove gives %v after %d calls", err, c.Stats().Calls)
	}
	if _, err := c.NextAbove(promised(t), 1, Timestamp(usual)); err != nil {
		t.Error(err)
	}
	if _, err := c.NextAbove(promised(t), 1, Timestamp(usual+stamp.Span(time.Minute))); !errors.Is(err, ErrAhead) {
		t.Errorf("once the tenant has caught up, NextAbove gives %v", err)
	}
}

func TestValueIsNotAheadBecauseItsCallerSeemsToHaveLeft(t *testing.T) {
	c, _ := dialCounter(t.Context(), t)
	caller, leave := context.WithCancel(t.Context())
	leave()
	if _, err := c.NextAbove(patience.OnBehalfOf(caller), 1, Timestamp(stamp.Span(2*time.Second))); errors.Is(err, ErrAhead) || err == nil {
		t.Errorf("NextAbove gave %v", err)
	}
}

func TestRecentAsksAgainAfterAForwardStepOfTheWallClock(t *testing.T) {
	c, _ := dialCounter(t.Context(), t)
	first := assert.Must(c.Recent(t.Context(), 1, time.Hour))
	c.steps.last.Load().lead -= time.Minute
	if got := assert.Must(c.Recent(t.Context(), 1, time.Hour)); got == first {
		t.Errorf("Recent repeated %d", got)
	}
}
