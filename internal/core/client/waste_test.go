package client

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// These tests are about the most that a client adds to an overload.

// overloadedFleet plays servers that answer late, or not at all.
type overloadedFleet struct {
	*fixture
	rand      *rand.Rand
	due       map[clock.Instant][]func()
	delay     func() time.Duration
	loss      float64
	answer    func(wire.Request)
	calls     int
	datagrams int // To servers.
	copies    int
	dials     int
	tenants   int
}

func newOverloadedFleet(t *testing.T, servers int) *overloadedFleet {
	f := &overloadedFleet{fixture: newFixture(t, Config{}), rand: rand.New(rand.NewPCG(3, 4)), due: map[clock.Instant][]func(){}, tenants: 5000}
	f.callFleet(servers)
	f.live(10*ms, f.serveAll)
	for i := range f.tenants {
		f.know(ids.TenantID(1000+i), server(i%servers), server((i+1+i/servers%3)%servers), server((i+5)%servers))
	}
	f.answer = func(r wire.Request) {
		if r.Mode == wire.Direct {
			f.issue(r, 200)
		} else {
			f.park(r, wire.Forwarding)
		}
	}
	return f
}

// offer makes calls at a rate, and counts afresh.
func (f *overloadedFleet) offer(d time.Duration, perSecond float64) {
	f.calls, f.datagrams, f.copies, f.dials = 0, 0, 0, 0
	for range d / ms {
		if f.rand.Float64() < perSecond/1000 {
			f.calls++
			f.call(ids.TenantID(1000 + f.rand.IntN(f.tenants)))
		}
		f.pass(ms)
		for _, send := range f.take() {
			f.carry(send)
		}
		for _, do := range f.due[f.at] {
			do()
		}
		delete(f.due, f.at)
	}
}

func (f *overloadedFleet) carry(send Send) {
	if send.ToStore {
		return
	}
	f.datagrams++
	if send.Stream {
		f.dials++
	}
	at, lost := f.at.Add(f.delay()), f.rand.Float64() < f.loss || !send.Datagram
	for _, r := range send.Requests {
		if r.Mode != wire.Direct {
			f.copies++
		}
		if send.To == f.core.tenants[tenantKey{id: r.Tenant}].Primary().address {
			r.Mode = wire.Direct // A primary issues in any mode.
		}
		if !lost {
			f.due[at] = append(f.due[at], func() { f.answer(r) })
		}
	}
}

// Most replies are quick, and each of those once earned two retries. The others all come in the end, so every retry is wasted.
func TestWasteIsAFixedShareOfTheCallsAndATrickle(t *testing.T) {
	f := newOverloadedFleet(t, 24)
	f.delay = func() time.Duration {
		if f.rand.IntN(2) == 0 {
			return ms
		}
		return 190 * ms
	}
	f.offer(5*time.Second, 400)
	f.offer(20*time.Second, 400)
	if extra, most := f.datagrams-f.calls, f.calls/8+20*12; extra > most || f.copies > most {
		t.Errorf("%d calls brought %d more datagrams, and %d copies; want %d of each at most", f.calls, extra, f.copies, most)
	}
}

// A quiet client's backlog meets servers whose queues are long, and overflow.
func TestClientSeldomCopiesOrDialsInTheOverloadAfterAnOutage(t *testing.T) {
	f := newOverloadedFleet(t, 24)
	f.delay, f.loss = func() time.Duration { return time.Duration(600+f.rand.IntN(900)) * ms }, 1
	f.offer(20*time.Second, 15)
	f.loss = 0.3
	f.offer(3*time.Second, 15)
	f.offer(20*time.Second, 15)
	t.Logf("%d calls, %d datagrams, %d copies, %d dials", f.calls, f.datagrams, f.copies, f.dials)
	if f.dials > 0 || f.copies > 20*3 {
		t.Errorf("in 20 s, %d calls brought %d copies and %d dials", f.calls, f.copies, f.dials)
	}
}

// A thousand tenants wait at a server, and their retries once left for free ahead of each new call.
func TestNewCallsBringNoFreeDatagramsOfRetries(t *testing.T) {
	s := begin(t)
	s.neighbours(1000)
	network := func(to ids.Address, r wire.Request) {
		if r.Tenant == 1 {
			s.issue(r, 200)
		} else if to != "store" {
			s.park(r, wire.Sealed)
		}
	}
	s.live(time.Second, network)
	const calls = 80
	datagrams := 0
	for range calls {
		s.call(1)
		for _, send := range s.record(50*ms, network) {
			if !send.ToStore {
				datagrams++
			}
		}
	}
	if datagrams > 2*calls {
		t.Errorf("%d calls in 4 s brought %d datagrams", calls, datagrams)
	}
}

// Each doubt costs a handshake, and after an outage every client of the fleet would have it.
func TestSilenceOfAnOutageCastsNoDoubtOnTheTicketOnceAMemberHasAnswered(t *testing.T) {
	s := newFixture(t, Config{Store: []ids.Address{"a", "b", "c", "d"}})
	s.call(1)
	s.live(10*time.Second, silence)
	for answered := false; !answered; {
		s.live(ms, func(_ ids.Address, r wire.Request) {
			s.refuse(r, wire.NoStore)
			answered = true
		})
	}
	for _, send := range s.record(900*ms, silence) {
		if send.Ignored {
			t.Fatalf("%s counts as ignoring the client", send.To)
		}
	}
}

// A zone has been cut off, so its clients have given up on every primary. Then the servers answer again.
func TestBacklogOfAPartitionBringsNoBurstOfCopies(t *testing.T) {
	f := newOverloadedFleet(t, 24)
	f.delay, f.loss = func() time.Duration { return time.Duration(300+f.rand.IntN(600)) * ms }, 1
	f.offer(20*time.Second, 15)
	f.loss = 0
	f.offer(5*time.Second, 15)
	if f.copies > 3*24 { // Each server may get one as a probe, and the rations add fewer than that.
		t.Errorf("sent %d copies in 5 s", f.copies)
	}
}

// The client calls twice a second, as do thousands of others, and its callers give up after 2 s. Each such client once sent
// ten datagrams a second, which kept the queue going for good.
func TestQuietClientAddsLittleToAQueueThatItHasMet(t *testing.T) {
	f := newOverloadedFleet(t, 18)
	f.delay = func() time.Duration { return time.Duration(1000+f.rand.IntN(600)) * ms }
	var calls []*Call
	sent := 0
	for tick := range 60_000 {
		if tick%500 == 0 {
			calls = append(calls, f.call(ids.TenantID(1000+f.rand.IntN(10))))
			f.cancel(calls[max(len(calls)-5, 0)])
		}
		f.pass(ms)
		for _, send := range f.take() {
			f.carry(send)
			if tick >= 10_000 {
				sent++
			}
		}
		for _, do := range f.due[f.at] {
			do()
		}
		delete(f.due, f.at)
	}
	t.Logf("100 calls brought %d datagrams", sent)
	if sent > 150 {
		t.Errorf("100 calls brought %d datagrams, to the servers and the store; want 150 at most", sent)
	}
}

// A path with no queue loses 15% each way. Its lost retries once used up the budget, and calls then waited for the trickle.
func TestLossWithoutAQueueHoldsBackNoRetry(t *testing.T) {
	f := newOverloadedFleet(t, 9)
	f.delay, f.loss = func() time.Duration { return ms }, 0.28
	f.answer = func(r wire.Request) { f.issue(r, 200) }
	waited := 0
	for range 2000 {
		f.offer(10*ms, 100)
		waited += f.waiting
	}
	if mean := float64(waited) / 2000; mean > 1.5 {
		t.Errorf("%.1f calls wait on average, of 100 a second; want 1.5 at most", mean)
	}
}
