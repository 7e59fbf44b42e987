package cluster

import (
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/lab/eventloop"
)

const (
	// coresPerRelayThread leaves the relay up to a quarter of the machine. An idle thread sleeps.
	coresPerRelayThread = 4
	// A thread wakes wakeEarly before a datagram is due, since waking takes about so long, and then polls.
	wakeEarly = 60 * time.Microsecond
	// maxDelayed is how many datagrams a thread may hold. It drops the rest, as a real network would.
	maxDelayed = 1 << 16

	latenessStep  = 5 * time.Microsecond
	latenessSteps = 10_000
)

// relay carries the datagrams of a network with zones, in place of the proxies' goroutines, whose timers are
// wrong by more than a zone's delay. A delay counts from when the kernel queued the datagram, so the time that the
// relay takes to notice it is not added. See journal/decisions/zones-on-one-machine.md.
type relay struct {
	threads []*relayThread
	sockets []eventloop.Socket
	stopped atomic.Bool
	running sync.WaitGroup
}

// lane is one direction through a proxy.
type lane struct {
	*proxy
	from, to eventloop.Socket
	inward   bool
}

// relayed is a datagram on its way.
type relayed struct {
	*lane
	outsider netip.AddrPort // Whoever sent it to the proxy's process, or is to get it from there.
	data     []byte
}

type relayThread struct {
	loop     *eventloop.Loop[*lane]
	began    time.Time
	cpuTime  func() time.Duration
	lateness [latenessSteps]atomic.Int64

	delayed eventloop.Timers[relayed]
	spare   [][]byte
	buffer  [maxDatagramBytes]byte
}

func startRelay() (*relay, error) {
	r := new(relay)
	for range max(runtime.NumCPU()/coresPerRelayThread, 1) {
		loop, err := eventloop.New[*lane]()
		if err != nil {
			r.close()
			return nil, err
		}
		t, started := &relayThread{loop: loop, began: time.Now()}, make(chan struct{})
		r.threads = append(r.threads, t)
		r.running.Go(func() {
			defer eventloop.Dedicate()()
			t.cpuTime = eventloop.ThreadClock()
			close(started)
			for !r.stopped.Load() {
				t.turn()
			}
		})
		<-started
	}
	return r, nil
}

// attach takes on the datagrams of a proxy. The caller holds the network's lock.
func (r *relay) attach(p *proxy, address netip.AddrPort) error {
	for _, at := range []netip.AddrPort{address, netip.AddrPortFrom(netip.IPv4Unspecified(), 0)} { // The second has every alias.
		socket, err := eventloop.Listen(at)
		if err != nil {
			return err
		}
		r.sockets = append(r.sockets, socket)
		if err := socket.TraceArrivals(); err != nil {
			return err
		}
	}
	i := len(r.sockets) - 2
	front, back := r.sockets[i], r.sockets[i+1]
	if err := r.threads[i%len(r.threads)].loop.Add(front, &lane{p, front, back, true}); err != nil {
		return err
	}
	return r.threads[(i+1)%len(r.threads)].loop.Add(back, &lane{p, back, front, false})
}

// close may be repeated.
func (r *relay) close() {
	if r.stopped.Swap(true) {
		return
	}
	for _, t := range r.threads {
		t.loop.Wake()
	}
	r.running.Wait()
	for _, t := range r.threads {
		t.loop.Close()
	}
	for _, socket := range r.sockets {
		socket.Close()
	}
}

func (t *relayThread) turn() {
	ready := t.loop.Ready()
	for _, l := range ready {
		for i := 0; i < datagramBatch && t.read(l); i++ {
			t.sendDue()
		}
	}
	t.sendDue()
	idle := t.delayed.Next() - time.Since(t.began) - wakeEarly
	if len(ready) == 0 && idle > 0 {
		t.loop.Wait(idle)
	}
}

// read takes in a datagram, and reports whether one was waiting.
func (t *relayThread) read(l *lane) bool {
	data, arrival, found := l.from.ReadTraced(t.buffer[:])
	if !found {
		return false
	}
	outsider, way := arrival.From, path{hostOf(arrival.From), l.host}
	if !l.inward {
		outsider = unalias(arrival.To.AsSlice())
		way = path{l.host, hostOf(outsider)}
	}
	condition, stray := l.network.condition(way), !l.inward && arrival.From.Addr() != l.process.Addr()
	if stray || condition.NoDatagrams || condition.drawLoss() || t.delayed.Len() == maxDelayed {
		return true
	}
	l.count(way, len(data))
	var memory []byte
	if last := len(t.spare) - 1; last >= 0 {
		memory, t.spare = t.spare[last], t.spare[:last]
	}
	now := time.Now()
	arrived := now.Sub(t.began) - max(now.Sub(arrival.At), 0)
	t.delayed.Add(arrived+condition.drawLatency(), relayed{l, outsider, append(memory, data...)})
	return true
}

func (t *relayThread) sendDue() {
	for now := time.Since(t.began); t.delayed.Next() <= now; now = time.Since(t.began) {
		due, d := t.delayed.Pop()
		if d.inward {
			d.to.SendFrom(d.data, netip.AddrFrom4([4]byte(alias(d.outsider))), d.process)
		} else {
			d.to.Send(d.data, d.outsider)
		}
		t.lateness[min((now-due)/latenessStep, latenessSteps-1)].Add(1)
		t.spare = append(t.spare, d.data[:0])
	}
}

// Lateness is a histogram of how long after their time the relay has sent datagrams. It ends at 50 ms.
type Lateness []int64

func (r *relay) takeLateness() Lateness {
	counts := make(Lateness, latenessSteps)
	for _, t := range r.threads {
		for i := range counts {
			counts[i] += t.lateness[i].Swap(0)
		}
	}
	return counts
}

// Percentile returns a lateness that some fraction of the datagrams stayed below.
func (l Lateness) Percentile(fraction float64) time.Duration {
	var all, below int64
	for _, count := range l {
		all += count
	}
	steps := 0
	for ; float64(below) < fraction*float64(all); steps++ {
		below += l[steps]
	}
	return time.Duration(steps) * latenessStep
}
