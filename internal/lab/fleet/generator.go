// Package fleet runs one benchmark from many machines. Each generator offers its
// share of the load, judges its own history, and writes a small Report. Merge
// adds the reports up, and judges order across machines. Start reading at
// [Generate] and [Merge]. Order across machines is checked in two ways: by passing
// timestamps between machines (chain.go), and by bounding their clocks (clock.go).
package fleet

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
)

const (
	// linger is how long clock probes continue after the last call, so that the call has a clock bound on both sides.
	linger = 3 * probeInterval
	// minReportBytes leaves room for a verdict and a short timeline.
	minReportBytes = 4 << 10
)

// Config describes one generator. All generators of a run have the same Config, except for Workload.Share.
type Config struct {
	Workload bench.Workload
	Dial     bench.Dialer
	ThinEcho bench.ThinEcho
	Busiest  int // How many of the most popular tenants have their waits reported separately.

	Peers    []string  // Every generator's UDP address, in the order of their shares.
	Start    time.Time // The load begins at once, and is timed from here.
	Duration time.Duration

	Handoffs    float64       // Chains to begin each second.
	Slow        time.Duration // A wait at least this long is attributed to a fault.
	ReportBytes int
	Progress    io.Writer
}

func (c Config) validate() error {
	switch shares := c.Workload.Share.Of; {
	case len(c.Peers) != shares:
		return fmt.Errorf("generators lists %d addresses, and must list one for each of the %d shares", len(c.Peers), shares)
	case c.Duration < time.Second || c.Duration%time.Second != 0:
		return fmt.Errorf("duration is %v, and must be a whole number of seconds", c.Duration)
	case time.Since(c.Start) >= c.Duration:
		return fmt.Errorf("start is %v, so the run is already over", c.Start.Format(time.RFC3339))
	case c.ReportBytes < minReportBytes:
		return fmt.Errorf("a report must be allowed at least %d KiB", minReportBytes>>10)
	case c.Handoffs <= 0 || c.Slow <= 0:
		return errors.New("handoffs and slow must be more than 0")
	}
	return nil
}

// Plan is what a run's generators must agree on.
type Plan struct {
	Seed             uint64
	StartUnixMillis  int64
	Seconds, Shares  int
	Clients, Tenants int
	Rate             float64
	Busiest          int
}

func (c Config) plan() Plan {
	w := c.Workload
	return Plan{w.Seed, c.Start.UnixMilli(), int(c.Duration / time.Second), w.Share.Of, w.Clients, len(w.Tenants), w.Rate, c.Busiest}
}

func (p Plan) id() uint64 {
	hash := fnv.New64a()
	hash.Write(codec.Encode(p))
	return hash.Sum64()
}

// generator offers one share of the load.
type generator struct {
	Config
	start  time.Duration // A reading of bench.Now. The wall clock is not read again, so it may be stepped.
	report Report
	chains atomic.Pointer[chains] // Nil until the clients are ready.

	thinCalls []history.Call
}

func (g *generator) now() time.Duration { return bench.Now() - g.start }

func (g *generator) logf(format string, args ...any) {
	fmt.Fprintf(g.Progress, "%6.1fs  %s\n", g.now().Seconds(), fmt.Sprintf(format, args...))
}

// Generate offers one share of a run. It never waits for another generator. If
// ctx ends early, it reports on what was done until then.
func Generate(ctx context.Context, config Config) (*Report, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	g := &generator{Config: config, start: bench.Now() + time.Until(config.Start)}
	g.report = Report{Plan: config.plan(), Index: config.Workload.Share.Index}
	stopThin, err := g.ThinEcho.Start(ctx, g.Workload)
	if err != nil {
		return nil, err
	}
	defer stopThin()
	peers, err := newPeers(g.Peers, g.report.Index, g.report.Plan.id(), g.now)
	if err != nil {
		return nil, err
	}
	stopTalking := peers.talk(func(n message) {
		if c := g.chains.Load(); c != nil {
			c.follow(n)
		}
	})
	g.logf("share %v: connecting", g.Workload.Share)
	load, err := bench.Start(ctx, g.Dial, g.Workload)
	if err != nil {
		stopTalking()
		return nil, err
	}
	c := &chains{ask: load.Ask, send: func(n message) { peers.send(peers.next, n) }, slow: g.Slow}
	c.gap = time.Duration(float64(time.Second) / g.Handoffs)
	g.chains.Store(c)
	load.Watch(c.offer)
	messages := g.measure(ctx, load)
	thinStopped := make(chan []history.Call)
	go func() { thinStopped <- stopThin() }() // Neither load may go on while the other waits for its last answers.
	calls := g.finish(load)
	g.thinCalls = g.sinceStart(<-thinStopped)
	sleep(ctx, linger)
	g.judge(calls, messages, stopTalking())
	return &g.report, nil
}

// measure lets the load run to its end, and returns the messages of each timed second.
func (g *generator) measure(ctx context.Context, load *bench.Load) []int64 {
	g.report.Late = g.now() > 0
	g.logf("warming up")
	sleep(ctx, -g.now())
	messages := make([]int64, g.report.Plan.Seconds)
	sent := load.Messages()
	cpuBefore, _ := cluster.OwnUsage()
	load.TakeProgress() // Forget the warm-up.
	for second := range messages {
		if !sleep(ctx, time.Duration(second+1)*time.Second-g.now()) {
			g.report.Early = true
			break
		}
		before, p := sent, load.TakeProgress()
		sent = load.Messages()
		messages[second] = int64(sent - before)
		g.logf("%8d answered  %6d waiting  worst %8.2f ms", p.Answered, p.InFlight, millis(p.Worst))
	}
	cpuAfter, _ := cluster.OwnUsage()
	g.report.CPU = cpuAfter - cpuBefore
	return messages
}

// finish stops the load, and returns its calls, timed from the run's start.
func (g *generator) finish(load *bench.Load) []history.Call {
	load.Drain()
	c := g.chains.Load()
	c.close()
	g.report.Handoffs = c.checked
	if c.violation != "" {
		g.report.Violations = append(g.report.Violations, c.violation)
	}
	calls := load.Stop()
	if err := load.Err(); err != nil {
		g.report.Failure = err.Error()
	}
	return g.sinceStart(calls)
}

// sinceStart rewrites the calls' times to count from the run's start.
func (g *generator) sinceStart(calls []history.Call) []history.Call {
	for i := range calls {
		calls[i].Due -= g.start
		calls[i].Sent -= g.start
		calls[i].Received -= g.start
	}
	return calls
}

func (g *generator) judge(calls []history.Call, messages []int64, clock *offsets) {
	r, timeline := &g.report, newTimeline(calls, messages)
	for _, p := range g.Workload.SplitCalls(calls, g.Busiest, g.thinCalls) {
		r.Parts = append(r.Parts, newPart(p.Name, p.Calls, len(timeline)))
	}
	r.Clock = clock.summary(r.Plan.Seconds)
	g.logf("checking %d calls", len(calls))
	r.Calls = len(calls)
	if violation := history.Check(calls); violation != nil {
		r.Violations = append(r.Violations, violation.Error())
	}
	r.fill(timeline, newSampler(calls, r.Plan.Seed, g.Slow), clock, g.ReportBytes)
	g.logf("the report takes %d of %d bytes", len(r.Encode()), g.ReportBytes)
}

// sleep waits for d or until ctx ends, and reports whether ctx is still live.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
