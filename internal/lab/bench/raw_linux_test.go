package bench

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/history"
)

// fakeOracle is a member and two servers of one group. They speak the datagram protocol, with faults to order.
type fakeOracle struct {
	member string
	watch  func(history.Call) // For loadUntil.

	mu    sync.Mutex
	route wire.Route
	last  stamp.Timestamp
	dead  ids.Address
	// alter may change a reply that has values, and returns how many times to send it. It is called with mu held.
	alter func(*wire.Reply) (copies int)
}

func startFakeOracle(t *testing.T, alter func(*wire.Reply) int) *fakeOracle {
	o := &fakeOracle{alter: alter, watch: func(history.Call) {}}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.member = string(o.listen(t))
	o.route = wire.Route{Group: 1, Seen: ids.Position{Revision: 1}, Members: []ids.Address{o.listen(t), o.listen(t)}}
	return o
}

func (o *fakeOracle) listen(t *testing.T) ids.Address {
	conn, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	self := ids.Address(conn.LocalAddr().String())
	go func() {
		for buffer := make([]byte, wire.MaxDatagramBytes); ; {
			n, from, err := conn.ReadFrom(buffer)
			if err != nil {
				return
			}
			requests, room, _ := wire.ParseRequests(nil, buffer[:n])
			for _, request := range requests {
				reply, copies := o.answer(self, request)
				for range copies {
					var encoder wire.ReplyEncoder
					encoder.Reset(nil)
					encoder.Add(&reply, room)
					conn.WriteTo(encoder.Finish(), from)
				}
			}
		}
	}()
	return self
}

func (o *fakeOracle) answer(self ids.Address, request wire.Request) (_ wire.Reply, copies int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	reply := wire.Reply{ID: request.ID, Cluster: 7, Verdict: wire.Redirected, Route: o.route}
	switch self {
	case o.dead:
		return reply, 0
	case o.route.Members[0]:
		reply.Verdict, reply.First = wire.Issued, o.last+1
		o.last += stamp.Timestamp(request.Count)
		if request.Seen == o.route.Seen {
			reply.Route = wire.Route{}
		}
		copies = o.alter(&reply)
		return reply, copies
	}
	return reply, 1
}

// failOver kills the primary, and promotes the standby. The caller holds mu.
func (o *fakeOracle) failOver() {
	was := o.route.Members
	o.dead, o.route.Members = was[0], []ids.Address{was[1], was[0]}
	o.route.Seen.Revision++
}

func rawWorkload() Workload {
	w := NewWorkload(20, 1, 4000)
	w.RawThreads = 2
	return w
}

// loadUntil offers a raw load until the oracle has issued some value.
func (o *fakeOracle) loadUntil(t *testing.T, w Workload, value stamp.Timestamp) (*Load, []history.Call) {
	t.Helper()
	load, err := Start(t.Context(), RawOracle([]string{o.member}, nil), w)
	if err != nil {
		t.Fatal(err)
	}
	load.Watch(o.watch)
	issued := func() stamp.Timestamp {
		o.mu.Lock()
		defer o.mu.Unlock()
		return o.last
	}
	for issued() < value {
		time.Sleep(time.Millisecond)
	}
	return load, load.Stop()
}

// By this value, every client has long been using its shortcut.
const faultAt = 1000

func TestARawLoadCatchesOneWrongAnswerAmongThousands(t *testing.T) {
	const offset = 1 << 20 // The values up to here are never issued rightly.
	for want, wrong := range map[history.Kind]stamp.Timestamp{"": 0, history.Duplicate: offset + 1, history.Backward: 1} {
		t.Run(string(want), func(t *testing.T) {
			var received atomic.Bool // A reply to a request that has been repeated may reach no caller.
			o := startFakeOracle(t, func(r *wire.Reply) int {
				r.First += offset
				if wrong != 0 && r.First >= offset+faultAt && r.First%100 == 0 && !received.Load() {
					r.First = wrong
				}
				return 1
			})
			o.watch = func(c history.Call) { received.CompareAndSwap(false, c.First == uint64(wrong)) }
			load, calls := o.loadUntil(t, rawWorkload(), 2*faultAt)
			result := (&run{log: logger{out: io.Discard}}).judge(calls, nil, load.Err())
			got := new(history.Violation)
			if result.Verdict != nil && !errors.As(result.Verdict, &got) || got.Kind != want {
				t.Errorf("the verdict on %d calls is %v; want %q", len(calls), result.Verdict, want)
			}
		})
	}
}

func TestARawLoadGetsRoundLostAndRepeatedRepliesAndAFailover(t *testing.T) {
	o := startFakeOracle(t, nil)
	o.mu.Lock()
	o.alter = func(r *wire.Reply) int {
		if r.First >= faultAt && o.dead == "" {
			o.failOver()
		}
		if r.First%50 == 0 {
			return 0
		}
		return 2
	}
	o.mu.Unlock()
	load, calls := o.loadUntil(t, rawWorkload(), 3*faultAt)
	if v, s := history.Check(calls), summarize(calls); v != nil || s.unanswered != 0 || load.Err() != nil {
		t.Errorf("%d unanswered; violation: %v; failure: %v", s.unanswered, v, load.Err())
	}
}

func TestARawLoadGoesOnThroughAStallAndCountsWaitsFromWhenCallsWereDue(t *testing.T) {
	w := rawWorkload()
	w.Patience = time.Second
	var stalled time.Duration
	o := startFakeOracle(t, func(r *wire.Reply) int {
		if r.First >= faultAt && stalled == 0 {
			stalled = Now()
		}
		if stalled != 0 && Now() < stalled+2*w.Patience {
			return 0
		}
		return 1
	})
	load, err := Start(t.Context(), RawOracle([]string{o.member}, nil), w)
	if err != nil {
		t.Fatal(err)
	}
	gaveUp := make(chan struct{})
	once := sync.OnceFunc(func() { close(gaveUp) })
	load.Watch(func(c history.Call) {
		if c.Outcome == history.GaveUp {
			once()
		}
	})
	<-gaveUp
	calls := load.Stop()
	for _, c := range calls {
		if c.Sent < c.Due || c.Outcome != history.Issued && c.Wait() < w.Patience {
			t.Fatalf("due at %v: %v", c.Due, c)
		}
	}
	if starts, unanswered := w.Rate/requestsPerTransaction, summarize(calls).unanswered; float64(unanswered) < 0.8*starts {
		t.Errorf("%d calls gave up; about %v transactions were due in the stall's first second", unanswered, starts)
	}
}

func TestARawThreadThatFallsBehindChargesItsLagToTheCalls(t *testing.T) {
	const hiccup = 200 * time.Millisecond
	w := rawWorkload()
	w.RawThreads = 1
	load, err := Start(t.Context(), RawOracle([]string{startFakeOracle(t, func(*wire.Reply) int { return 1 }).member}, nil), w)
	if err != nil {
		t.Fatal(err)
	}
	over := make(chan struct{})
	block := sync.OnceFunc(func() { time.Sleep(hiccup); close(over) })
	load.Watch(func(history.Call) { block() })
	<-over
	late := filter(load.Stop(), func(c history.Call) bool { return c.Wait() >= hiccup/2 })
	if want := w.Rate / requestsPerTransaction * (hiccup / 2).Seconds(); float64(len(late)) < want/2 {
		t.Errorf("%d calls waited for half of the hiccup; want about %v", len(late), want)
	}
}

func TestARawLoadReportsAnUnknownTenant(t *testing.T) {
	o := startFakeOracle(t, func(r *wire.Reply) int {
		if r.First >= faultAt {
			r.Verdict = wire.UnknownTenant
		}
		return 1
	})
	load, calls := o.loadUntil(t, rawWorkload(), faultAt+100)
	if !errors.Is(load.Err(), tso.ErrUnknownTenant) || !slices.ContainsFunc(calls, func(c history.Call) bool { return c.Outcome == history.Unknown }) {
		t.Errorf("the load's error is %v; want %v, and a call with that outcome", load.Err(), tso.ErrUnknownTenant)
	}
}

func TestAnAbandonedRawLoadDoesNotWaitOutItsPatience(t *testing.T) {
	w := rawWorkload()
	w.Patience = time.Hour
	ctx, abandon := context.WithCancel(t.Context())
	defer abandon()
	o := startFakeOracle(t, func(r *wire.Reply) int {
		if r.First < faultAt {
			return 1
		}
		abandon()
		return 0
	})
	load, err := Start(ctx, RawOracle([]string{o.member}, nil), w)
	if err != nil {
		t.Fatal(err)
	}
	<-ctx.Done()
	if summarize(load.Stop()).unanswered == 0 {
		t.Error("the call that was never answered is not in the record")
	}
}
