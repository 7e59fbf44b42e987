package libraries

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/test/libraries/drivers"
	"github.com/ledgerline/tso/test/rig"
)

const (
	callers     = 8
	firstClient = 200 // In the history, after the rig's own.
	callerPause = 10 * time.Millisecond
)

func TestCKeepsThePromisesThroughFaults(t *testing.T)    { each(t, all[:2], throughFaults) }
func TestRustKeepsThePromisesThroughFaults(t *testing.T) { each(t, []library{rust}, throughFaults) }
func TestJavaKeepsThePromisesThroughFaults(t *testing.T) { each(t, []library{java}, throughFaults) }

// throughFaults puts a library's calls in one history with those of the rig's Go and HTTP clients, for the rig to judge.
func throughFaults(t *testing.T, l library) {
	r := rig.Start(t, rig.Shape{Ahead: true})
	socket := newSocket(t)
	agent := r.StartAgent("--listen", "unix:"+socket)
	d := l.start(t, socket, 0)
	wantError(t, d.Call(drivers.Blocking, 1<<63+1, 1, ample), "unknown_tenant", final, "no such tenant")

	var served [callers]atomic.Int64
	var agentHarmed atomic.Bool
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for i := range callers {
		asking.Go(func() {
			call := history.Call{Client: uint32(firstClient + i), Tenant: uint64(1 + i/4), Count: uint32(1 + i)}
			for ; ctx.Err() == nil; time.Sleep(callerPause) {
				call.Sent = bench.Now()
				reply := <-d.Call(l.modes[i%len(l.modes)], call.Tenant, int(call.Count), ample)
				if reply.Status == "disconnected" && agentHarmed.Load() { // The caller's one retry. Its wait counts from the first try.
					reply = <-d.Call(drivers.Blocking, call.Tenant, int(call.Count), ample)
				}
				if reply.Status != "ok" {
					t.Errorf("caller %d got %+v", i, reply)
					return
				}
				call.First = reply.First
				r.Record(call)
				served[i].Add(1)
			}
		})
	}
	allServed := func(after string) {
		for i := range served {
			enough := served[i].Load() + 2 // The first may have been answered already.
			rig.Eventually(t, "every caller is served after "+after, func() bool { return t.Failed() || served[i].Load() >= enough })
		}
	}
	r.Must(r.Disturb(rig.Deadline(t, 2*rig.Patience), allServed))

	// The agent's answers to these calls come after their deadlines, and after later calls have begun.
	agent.Pause()
	for await(t, d.Call(drivers.Blocking, 1, 1, brief)).Status == "ok" { // A signal takes a moment to stop every thread.
	}
	for _, mode := range l.modes {
		wantError(t, d.Call(mode, 1, 1, brief), "timed_out", retryable, "in time")
	}
	agent.Resume()
	allServed("a pause of the agent")

	agentHarmed.Store(true)
	for range 3 {
		agent.Kill()
		r.Must(agent.Start())
		allServed("the death of the agent")
	}
	stop()
	asking.Wait()

	low := await(t, d.Call(drivers.Min, 0, 0, ample))
	value := await(t, d.Call(drivers.Blocking, 1, 1, ample))
	high := await(t, d.Call(drivers.Max, 0, 0, ample))
	if low.First == 0 || low.First >= value.First || value.First > high.First || high.First-low.First > uint64(stamp.Span(24*time.Hour)) {
		t.Errorf("%+v is not between the bounds %+v and %+v", value, low, high)
	}

	// The driver's own clock judges more sharply than one on the other side of a pipe.
	for _, mode := range []drivers.Mode{drivers.Blocking, drivers.Async} {
		calls, err := d.Load(mode, 32, 2, 500*time.Millisecond)
		r.Must(err)
		if violation := history.Check(calls); violation != nil || len(calls) < 32 {
			t.Errorf("%d %s calls: %v", len(calls), mode, violation)
		}
	}
}
