package bench

import (
	"context"
	"errors"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/eventloop"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/raw"
)

// A raw load has a few threads in place of the pacers and the calls' goroutines. Each thread has some of the clients,
// and offers their part of the workload. See journal/decisions/raw-generator.md.

const (
	// rawRate is the most requests a second that a thread is given, unless the workload sets the number of threads.
	rawRate = 75_000
	// rawFaultRate replaces rawRate in a run with a fault, which sends calls through the clients' cores.
	rawFaultRate = 20_000
	// rawBatch is the most calls that a thread begins before it looks for replies. A thread that is behind wakes each
	// server once for a batch, so this is several times the number of servers. The replies fit in one socket's buffer.
	rawBatch = 256
)

// RawOracle is Oracle for a raw load.
func RawOracle(store []string, credentials *trust.Credentials) Dialer {
	return rawDialer(raw.Config{Store: store, Credentials: credentials})
}

func rawDialer(config raw.Config) Dialer {
	return func(ctx context.Context) (Client, error) {
		own, place := config, placeOf(ctx)
		own.Zone, own.Source = place.Name, place.IP
		return newRawClient(raw.Dial(ctx, own))
	}
}

// RawEcho is Echo for a raw load.
func RawEcho(addresses []string) Dialer {
	return func(ctx context.Context) (Client, error) {
		return newRawClient(raw.DialEcho(addresses, placeOf(ctx).IP))
	}
}

// rawClient is a Client whose calls are carried by a thread, once a Load has adopted it.
type rawClient struct {
	client *raw.Client
	thread *rawThread
}

func newRawClient(client *raw.Client, err error) (Client, error) {
	if err != nil {
		return nil, err
	}
	return &rawClient{client: client}, nil
}

// Messages leaves the counting to the thread.
func (c *rawClient) Messages() uint64 { return 0 }

func (c *rawClient) Close() error {
	c.client.Close()
	return nil
}

// Next serves the few calls that are not on the schedule. Its context must have a deadline.
func (c *rawClient) Next(ctx context.Context, tenant uint64) (uint64, history.Outcome, error) {
	deadline, _ := ctx.Deadline()
	call := &rawCall{ended: make(chan struct{})}
	call.Call = raw.Call{Deadline: Now() + time.Until(deadline), Owner: call}
	c.thread.do(func() {
		call.Tenant = c.client.Tenant(ids.TenantID(tenant))
		c.thread.Begin(Now(), &call.Call)
	})
	<-call.ended
	return call.First, call.outcome(), call.Err
}

// rawCall is a transaction's start, and then its commit.
type rawCall struct {
	raw.Call
	request
	ended chan struct{} // Only for a call of rawClient.Next.
}

// request is what a schedule asks for.
type request struct {
	client    uint32
	tenant    uint64
	due       time.Duration
	commitDue time.Duration // Zero in a commit.
}

func (c *rawCall) outcome() history.Outcome {
	switch {
	case c.Err == nil:
		return history.Issued
	case errors.Is(c.Err, tso.ErrUnknownTenant):
		return history.Unknown
	case c.Err == context.DeadlineExceeded || c.Err == context.Canceled:
		return history.GaveUp
	}
	return history.Failed
}

// rawThread is one thread of a raw load.
type rawThread struct {
	*raw.Thread
	load     *Load
	jobs     chan func()
	messages atomic.Uint64
	stop     func() // Returns once the thread has ended. It may be repeated.

	// Only the thread's goroutine uses the rest, until it has ended.
	stopped  bool
	arrivals *schedule // Nil unless the thread is offering load, or waiting for the last answers.
	nodes    []rawNode // By the schedule's numbers for them.
	batch    []*raw.Call
	began    time.Duration
	next     arrival
	commits  eventloop.Timers[*rawCall]
	inFlight int64
	reported int64 // Of inFlight, what the Load's count includes.
	spare    []*rawCall
	record   record
}

// rawNode is a node as its thread sees it.
type rawNode struct {
	id         uint32
	workingSet []*raw.Tenant
}

// rawThreads returns how many threads should play some of a workload's clients.
func (w Workload) rawThreads(clients int) int {
	if w.RawThreads > 0 {
		return min(w.RawThreads, clients)
	}
	return min(threadsFor(w.Rate*float64(clients)/float64(w.Clients), rawRate), clients)
}

// threadsFor returns how many threads offer a rate, if each offers no more than some part. Each needs a core.
func threadsFor(rate, part float64) int { return min(int(math.Ceil(rate/part)), runtime.NumCPU()) }

func (l *Load) startRawThreads() error {
	for range l.workload.rawThreads(len(l.nodes)) {
		thread, err := raw.NewThread(Now)
		if err != nil {
			return err
		}
		t, ended := &rawThread{Thread: thread, load: l, jobs: make(chan func(), maxConnecting)}, make(chan struct{})
		t.stop = sync.OnceFunc(func() {
			t.do(func() { t.stopped = true })
			<-ended
			t.Close()
		})
		go func() {
			defer close(ended)
			t.run()
		}()
		l.threads = append(l.threads, t)
	}
	return nil
}

// adopt gives the client of the i'th node to its thread.
func (l *Load) adopt(i int, c *rawClient) error {
	if err := l.needThreads(); err != nil {
		return err
	}
	c.thread = l.threads[i%len(l.threads)]
	added := make(chan error, 1)
	c.thread.do(func() { added <- c.thread.Add(c.client) })
	return <-added
}

// offerRaw has each thread offer its clients' part of the schedule, until the load's end.
func (l *Load) offerRaw() {
	for i, t := range l.threads {
		part := l.arrivals.everyNth(i, len(l.threads))
		if part == nil {
			continue
		}
		l.running.Add(1)
		t.do(func() { t.offer(part, everyNth(l.nodes, i, len(l.threads))) })
	}
}

func (t *rawThread) offer(arrivals *schedule, nodes []*node) {
	for i, n := range nodes {
		own := rawNode{id: n.id}
		for _, tenant := range arrivals.workingSets[i] {
			own.workingSet = append(own.workingSet, n.client.(*rawClient).client.Tenant(ids.TenantID(tenant)))
		}
		t.nodes = append(t.nodes, own)
	}
	t.arrivals, t.began, t.next = arrivals, Now(), arrivals.next()
}

// do has the thread's goroutine run a job soon.
func (t *rawThread) do(job func()) {
	t.jobs <- job
	t.Wake()
}

func (t *rawThread) run() {
	defer eventloop.Dedicate()()
	for !t.stopped {
		for range len(t.jobs) {
			(<-t.jobs)()
		}
		t.beginDue()
		t.messages.Add(uint64(t.Send()))
		t.Receive()
		t.messages.Add(uint64(t.Send()))
		if err := t.load.ctx.Err(); err != nil {
			t.Abandon(err)
		}
		t.finishDone()
		if t.arrivals != nil && t.inFlight == 0 && t.nextDue() == never {
			t.arrivals = nil
			t.load.running.Done()
		}
		t.rest(t.nextDue() - Now())
	}
}

// rest waits for the next call. A short rest is not cut short by replies, since a server would pay for waking the thread.
func (t *rawThread) rest(idle time.Duration) {
	switch {
	case idle > minSleep:
		t.Wait(min(idle, maxSleep))
	case idle > 0:
		eventloop.Nap(minSleep)
	}
}

// nextDue returns when the next call is due, or never if there is none that may begin.
func (t *rawThread) nextDue() time.Duration {
	if t.arrivals == nil || t.inFlight >= maxInFlight || t.load.ctx.Err() != nil {
		return never
	}
	if due := min(t.began+t.next.at, t.commits.Next()); due < time.Duration(t.load.end.Load()) {
		return due
	}
	return never
}

func (t *rawThread) beginDue() {
	now := Now()
	t.batch = t.batch[:0]
	for due := t.nextDue(); due <= now && len(t.batch) < rawBatch; due = t.nextDue() {
		if due == t.commits.Next() {
			_, start := t.commits.Pop()
			t.addToBatch(start, start.Tenant, request{start.client, start.tenant, max(due, start.Received), 0})
			continue
		}
		n := &t.nodes[t.next.client]
		t.addToBatch(t.newCall(), n.workingSet[t.next.slot], request{n.id, t.next.tenant, due, due + t.load.workload.Hold})
		t.next = t.arrivals.next()
	}
	t.Begin(now, t.batch...)
}

func (t *rawThread) newCall() (call *rawCall) {
	if last := len(t.spare) - 1; last >= 0 {
		call, t.spare = t.spare[last], t.spare[:last]
		return call
	}
	return new(rawCall)
}

func (t *rawThread) addToBatch(call *rawCall, tenant *raw.Tenant, r request) {
	call.Call, call.request = raw.Call{Tenant: tenant, Deadline: r.due + t.load.workload.Patience, Owner: call}, r
	t.batch = append(t.batch, &call.Call)
	t.inFlight++
}

// finishDone records the calls that have ended, and schedules the commits of the transactions that they started.
func (t *rawThread) finishDone() {
	var answered int64
	for _, done := range t.Done {
		c := done.Owner.(*rawCall)
		if c.ended != nil {
			close(c.ended)
			continue
		}
		t.inFlight--
		call := history.Call{
			Client: c.client, Tenant: c.tenant, Count: 1, First: c.First, Due: c.due, Sent: c.Sent, Received: c.Received, Outcome: c.outcome(),
		}
		t.record.add(call)
		t.load.observe(call, c.Err)
		if c.Err == nil {
			answered++
		}
		if c.Err == nil && c.commitDue != 0 {
			t.commits.Add(c.commitDue, c)
		} else {
			t.spare = append(t.spare, c)
		}
	}
	t.Done = t.Done[:0]
	t.load.answered.Add(answered)
	t.load.inFlight.Add(t.inFlight - t.reported)
	t.reported = t.inFlight
}
