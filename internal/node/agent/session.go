package agent

import (
	"context"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/rate"
	"github.com/ledgerline/tso/internal/base/socket"
	"github.com/ledgerline/tso/internal/net/async"
	"github.com/ledgerline/tso/internal/net/frame"
	"github.com/ledgerline/tso/internal/net/patience"
)

// docs/agent-protocol.md states these limits.
const (
	// maxWaiting is how many calls of all sessions may wait, beyond assuredCalls for each. It bounds the agent's memory.
	maxWaiting   = 1 << 17
	assuredCalls = 64
	// maxBatch is how many calls a session begins in one event of the client, which other sessions must wait for.
	maxBatch = 256
	// A session may have so many calls a second refused at once, after a burst. Those wait for no reply, so a caller that
	// sent nothing else could take a whole core.
	refusalRate  = 100_000
	refusalBurst = 10 * time.Millisecond
	// sweepGap is the least time between two searches of a session's calls for those that have timed out.
	sweepGap = time.Millisecond
	// shedGap is how often a crowded session looks for calls of tenants that have come to be held back since the calls
	// began. A burst for one such tenant would otherwise fill the connection until its calls timed out.
	shedGap = 20 * time.Millisecond
	// helloTimeout is how long a caller may take over the rest of its hello.
	helloTimeout = 10 * time.Second
)

// session serves one connection in the protocol of fixed frames. It has one goroutine, which reads. Whichever goroutine
// ends calls also writes their answers, but never waits for the caller: what the socket will not take is left to drain.
type session struct {
	agent   *agent
	conn    net.Conn
	raw     syscall.RawConn
	cluster ids.ClusterID   // The hello's.
	life    context.Context // Ends with the connection.

	mu       sync.Mutex
	waiting  []*call   // In no order.
	inFlight int       // Calls that have been read, and whose answers have not been written.
	room     sync.Cond // Signalled when inFlight falls.
	out      []byte    // Answers to be written.
	draining bool      // A goroutine runs drain, and no other may write.
	broken   bool      // A write has failed.
	refusals rate.Bucket
	sweeper  *time.Timer
	sweepAt  clock.Instant // When sweeper will fire, or clock.Never. Invariant: no later than a deadline that is still ahead.
}

// serveFrames serves a connection that began with some bytes, until it or ctx ends.
func (a *agent) serveFrames(ctx context.Context, conn net.Conn, opening []byte) {
	life, end := context.WithCancel(ctx)
	defer end()
	context.AfterFunc(life, func() { conn.Close() })
	hello, welcomed := greet(conn, opening)
	raw, err := conn.(syscall.Conn).SyscallConn()
	if !welcomed || err != nil {
		return
	}
	s := &session{agent: a, conn: conn, raw: raw, cluster: hello.Cluster, life: life, sweepAt: clock.Never}
	s.room.L = &s.mu
	s.sweeper = time.AfterFunc(frame.MaxTimeout, s.sweep)
	s.read()
	end()
	a.calls.Cancel(context.Canceled, s.find(func(*call) bool { return true })...)
	s.sweeper.Stop()
}

// greet reads a hello and answers it, and reports whether calls may follow.
func greet(conn net.Conn, opening []byte) (frame.Hello, bool) {
	var f frame.Frame
	_ = conn.SetReadDeadline(time.Now().Add(helloTimeout)) // It fails only if the connection is closed, and then so does the read.
	_, err := io.ReadFull(conn, f[copy(f[:], opening):])
	_ = conn.SetReadDeadline(time.Time{})
	hello, isHello := frame.ParseHello(&f)
	if err != nil || !isHello {
		return hello, false
	}
	welcome := hello.Welcome()
	_, err = conn.Write(welcome.Append(nil))
	return hello, err == nil && welcome.Version != 0
}

// read begins the connection's calls, until it ends.
func (s *session) read() {
	reader, in, held := socket.NewReader(s.raw), make([]byte, maxBatch*frame.Size), 0
	var begun []*async.Call
	for {
		room := s.awaitRoom()
		if room == 0 {
			return
		}
		n, err := reader.Read(in[held : room*frame.Size])
		if err != nil || n == 0 {
			return
		}
		held += n
		whole := held - held%frame.Size
		begun = s.admit(in[:whole], begun[:0])
		held = copy(in, in[whole:held])
		if len(begun) > 0 {
			s.agent.calls.Begin(begun...)
			clear(begun)
		}
	}
}

// awaitRoom returns how many calls may be read, once any may. It returns zero if the connection is broken.
func (s *session) awaitRoom() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	for !s.broken {
		room := min(frame.MaxCalls-s.inFlight, max(maxWaiting-int(s.agent.framed.Load()), assuredCalls-s.inFlight))
		if room > 0 {
			return min(room, maxBatch)
		}
		s.room.Wait()
	}
	return 0
}

// admit answers those of some frames that are refused, and appends the calls of the others to begun.
func (s *session) admit(frames []byte, begun []*async.Call) []*async.Call {
	now := s.pace()
	s.mu.Lock()
	defer s.mu.Unlock()
	for ; len(frames) > 0; frames = frames[frame.Size:] {
		s.inFlight++
		asked, status := frame.ParseCall((*frame.Frame)(frames))
		if status == frame.OK && asked.Tenant == 0 {
			status = frame.UnknownTenant
		}
		if status != frame.OK {
			s.out = frame.Answer{Kind: asked.Kind, Status: status, Count: asked.Count, ID: asked.ID}.Append(s.out)
			s.refusals.Spend(now, rate.Cost(1, refusalRate))
			continue
		}
		c := &call{session: s, id: asked.ID, began: time.Now(), deadline: now.Add(asked.Timeout()), index: len(s.waiting)}
		c.call.Tenant, c.call.Count, c.call.Patience, c.call.Owner = asked.Tenant, asked.Count, asked.Timeout(), c
		c.call.Impatient = len(s.waiting) >= patience.Crowd
		s.waiting, begun = append(s.waiting, c), append(begun, &c.call)
		s.sweepBy(now, c.deadline)
	}
	if len(s.waiting) > patience.Crowd {
		s.sweepBy(now, now.Add(shedGap))
	}
	s.agent.framed.Add(int64(len(begun)))
	s.write()
	return begun
}

// pace waits until the session is within its rate of refusals, and returns the time.
func (s *session) pace() clock.Instant {
	now := clock.Now()
	s.mu.Lock()
	excess := s.refusals.Debt(now) - refusalBurst
	s.mu.Unlock()
	if excess <= 0 {
		return now
	}
	time.Sleep(excess)
	return clock.Now()
}

// sweepBy makes the sweeper fire no later than an instant. It is left set when calls end, so most calls touch no timer.
func (s *session) sweepBy(now, at clock.Instant) {
	if at < s.sweepAt {
		s.sweepAt = at
		s.sweeper.Reset(at.Sub(now))
	}
}

// sweep cancels the calls that have timed out, and sheds those beyond the crowd. One that has yet to reach the client is
// found again by the next sweep.
func (s *session) sweep() {
	now := clock.Now()
	if late := s.find(func(c *call) bool { return c.deadline <= now }); len(late) > 0 {
		s.agent.calls.Cancel(context.DeadlineExceeded, late...)
	}
	if crowd := s.find(func(c *call) bool { return c.call.Impatient && !c.arrived().Within(shedGap, now) }); len(crowd) > 0 {
		s.agent.calls.Shed(crowd...)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now, next := clock.Now(), clock.Never
	if len(s.waiting) > patience.Crowd {
		next = now.Add(shedGap)
	}
	for _, c := range s.waiting {
		next = min(next, c.deadline)
	}
	s.sweepAt = clock.Never
	s.sweepBy(now, max(next, now.Add(sweepGap)))
}

// find returns some of the waiting calls.
func (s *session) find(wanted func(*call) bool) (found []*async.Call) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.waiting {
		if wanted(c) {
			found = append(found, &c.call)
		}
	}
	return found
}

// finish queues the answer to a call. It returns the session, unless an earlier answer is queued, and so will be written.
func (s *session) finish(c *call, answer frame.Answer) async.Flusher {
	s.agent.framed.Add(-1)
	s.mu.Lock()
	defer s.mu.Unlock()
	last := len(s.waiting) - 1
	s.waiting[c.index], s.waiting[last].index = s.waiting[last], c.index
	s.waiting[last], s.waiting = nil, s.waiting[:last]
	s.out = answer.Append(s.out)
	if c.call.Impatient && c.call.Relayed { // It was refused without a request.
		s.refusals.Spend(c.arrived(), rate.Cost(1, refusalRate))
	}
	if len(s.out) > frame.Size {
		return nil
	}
	return s
}

func (s *session) Flush() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.write()
}

// write writes the queued answers, or has them written. It does not wait. The caller holds mu.
func (s *session) write() {
	if len(s.out) == 0 || s.draining {
		return
	}
	n := socket.TryWrite(s.raw, s.out)
	if n < len(s.out) {
		s.draining = true
		go s.drain(s.out, n)
		s.out = nil
		return
	}
	s.inFlight -= n / frame.Size
	s.out = s.out[:0]
	s.room.Signal()
}

// drain writes answers of which some bytes have gone, however long the caller takes to read them.
func (s *session) drain(answers []byte, written int) {
	_, err := s.conn.Write(answers[written:])
	s.mu.Lock()
	defer s.mu.Unlock()
	s.inFlight -= len(answers) / frame.Size
	s.room.Signal()
	if err != nil {
		s.broken = true // It stays draining, so that nothing follows a part of a frame.
		return
	}
	s.draining = false
	s.write()
}
