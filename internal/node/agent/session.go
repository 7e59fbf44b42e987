package agent

import (
	"context"
	"io"
	"sync"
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
	// A session may send so many wrong frames a second, after a burst of all that it can have in flight. They wait for no
	// reply, so nothing else would keep a caller from taking a whole core with them. A call that fails for its tenant's
	// sake does not count, since the session's other tenants would be slowed with it.
	failureRate  = 20_000
	failureBurst = frame.MaxCalls * time.Second / failureRate
	// sweepGap is the least time between two searches of a session's calls for those that have timed out.
	// It is longer by sweepGapPerCall for each call, so that searching a backlog leaves the CPU to the replies that end it.
	sweepGap        = time.Millisecond
	sweepGapPerCall = time.Microsecond
)

// session is one connection of a frameServer. Nothing in it waits for the caller: a session that is beyond a limit is
// not read, and answers that the socket will not take are left to a goroutine.
type session struct {
	server  *frameServer
	cluster ids.ClusterID // The hello's.
	told    told
	life    context.Context // Ends with the connection.
	end     context.CancelFunc

	mu       sync.Mutex
	stream   socket.Stream
	closed   bool    // The stream must not be used.
	broken   bool    // It has been shut down, and is yet to be closed.
	paused   bool    // The poller does not watch it.
	draining bool    // A goroutine runs drain, and no other may write.
	partial  []byte  // The start of a frame.
	waiting  []*call // In no order.
	inFlight int     // Calls that have been read, and whose answers have not been written.
	out      []byte  // Answers to be written.
	failures rate.Bucket
	sweeper  *time.Timer
	sweepAt  clock.Instant // When sweeper will fire, or clock.Never.

	owesNotice bool // A frame.Notice must precede the next bounds.
}

func newSession(server *frameServer, stream socket.Stream, hello frame.Hello) *session {
	s := &session{server: server, stream: stream, cluster: hello.Cluster, sweepAt: clock.Never}
	s.owesNotice = hello.Cluster == 0 && hello.Version >= frame.FirstWithNotice
	s.life, s.end = context.WithCancel(context.Background())
	s.sweeper = time.AfterFunc(frame.MaxTimeout, s.sweep)
	return s
}

// read reads as many frames as the limits allow, and appends their calls to begun. It reports whether the connection goes on.
func (s *session) read(now clock.Instant, buffer []byte, begun []*async.Call) (_ []*async.Call, open bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	room, excess := s.room(), s.failures.Debt(now)-failureBurst
	switch {
	case s.broken:
		return begun, false
	case excess > 0:
		s.sweepBy(now, now.Add(excess))
		fallthrough
	case room <= 0:
		s.paused = true
		s.server.poller.Unwatch(s.stream)
		return begun, true
	}
	held := copy(buffer, s.partial)
	n, err := s.stream.TryRead(buffer[held:min(room*frame.Size, len(buffer))])
	now = clock.Now() // The agent may have been paused meanwhile, and the calls written since.
	frames, before := buffer[:held+n], len(s.waiting)
	for ; len(frames) >= frame.Size; frames = frames[frame.Size:] {
		begun = s.admit(now, (*frame.Frame)(frames), begun)
	}
	s.partial = append(s.partial[:0], frames...)
	s.server.waiting.Add(int64(len(s.waiting) - before))
	s.write()
	return begun, err == nil
}

// room returns how many more calls may be in flight.
func (s *session) room() int {
	return min(frame.MaxCalls-s.inFlight, max(maxWaiting-int(s.server.waiting.Load()), assuredCalls-s.inFlight))
}

// resume has a paused session read again. If it is still beyond a limit, read pauses it again.
func (s *session) resume() {
	if s.paused && !s.closed {
		s.paused = s.server.poller.Watch(s.stream) != nil
	}
}

// admit refuses a frame, or appends its call to begun.
func (s *session) admit(now clock.Instant, f *frame.Frame, begun []*async.Call) []*async.Call {
	s.inFlight++
	asked, status := frame.ParseCall(f)
	if status == frame.OK && asked.Kind != frame.Bounds && asked.Tenant == 0 {
		status = frame.UnknownTenant
	}
	if status != frame.OK {
		s.out = frame.Answer{Kind: asked.Kind, Status: status, Count: asked.Count, ID: asked.ID}.Append(s.out)
		s.failures.Spend(now, rate.Cost(1, failureRate))
		return begun
	}
	c := &call{session: s, id: asked.ID, began: time.Now(), deadline: now.Add(asked.Timeout()), index: len(s.waiting)}
	c.call.Tenant, c.call.Count, c.call.Patience, c.call.Owner = asked.Tenant, max(asked.Count, 1), asked.Timeout(), c
	inAgent := int(s.server.waiting.Load())
	c.call.Impatient = len(s.waiting) >= patience.Crowd || inAgent >= maxWaiting/2
	c.call.Backlog = len(s.waiting)
	if c.call.Impatient { // Zero would then mean that the backlog is not known.
		c.call.Backlog = max(c.call.Backlog, 1)
	}
	c.call.Spare = min(patience.Spare(frame.MaxCalls, len(s.waiting)), patience.Spare(maxWaiting, inAgent))
	s.waiting = append(s.waiting, c)
	if asked.Kind.HasArgument() { // Its context ends it, so to be cancelled changes nothing.
		go c.runSnapshot(asked)
		return begun
	}
	s.sweepBy(now, c.deadline)
	return append(begun, &c.call)
}

// close ends the connection, and gives up its calls. They must all have begun.
func (s *session) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	s.server.poller.Unwatch(s.stream)
	s.stream.Close()
	s.server.connections.Add(-1)
	s.sweeper.Stop()
	s.end()
	if len(s.waiting) > 0 {
		go func() { s.server.calls.Cancel(context.Canceled, s.find(func(*call) bool { return true })...) }()
	}
}

// sweepBy makes the sweeper fire no later than an instant. It is left set when calls end, so most calls touch no timer.
func (s *session) sweepBy(now, at clock.Instant) {
	if at < s.sweepAt {
		s.sweepAt = at
		s.sweeper.Reset(at.Sub(now))
	}
}

// sweep cancels the calls that have timed out. One that has yet to reach the client is found again by the next sweep.
// It also ends a pause for too many wrong frames.
func (s *session) sweep() {
	now := clock.Now()
	if late := s.find(func(c *call) bool { return c.deadline <= now }); len(late) > 0 {
		s.server.calls.Cancel(context.DeadlineExceeded, late...)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.resume()
	now, next := clock.Now(), clock.Never
	for _, c := range s.waiting {
		next = min(next, c.deadline)
	}
	s.sweepAt = clock.Never
	s.sweepBy(now, max(next, now.Add(sweepGap+time.Duration(len(s.waiting))*sweepGapPerCall)))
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
	s.server.waiting.Add(-1)
	s.mu.Lock()
	defer s.mu.Unlock()
	last := len(s.waiting) - 1
	s.waiting[c.index], s.waiting[last].index = s.waiting[last], c.index
	s.waiting[last], s.waiting = nil, s.waiting[:last]
	queued := len(s.out) > 0
	if s.owesNotice && answer.Kind == frame.Bounds && answer.Status == frame.OK {
		s.owesNotice, s.out = false, frame.Notice{Cluster: answer.Cluster}.Append(s.out)
		s.inFlight++ // noteWritten takes every frame for an answer.
	}
	s.out = answer.Append(s.out)
	if queued {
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
	if len(s.out) == 0 || s.draining || s.broken || s.closed {
		return
	}
	n := s.stream.TryWrite(s.out)
	if n == len(s.out) {
		s.noteWritten(n, nil)
		s.out = s.out[:0]
		return
	}
	writer, err := s.stream.Writer()
	if err != nil {
		s.noteWritten(0, err)
		return
	}
	s.draining = true
	go s.drain(writer, s.out, n)
	s.out = nil
}

// drain writes answers of which some bytes have gone, however long the caller takes to read them.
func (s *session) drain(writer io.WriteCloser, answers []byte, written int) {
	_, err := writer.Write(answers[written:])
	writer.Close()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.draining = false
	s.noteWritten(len(answers), err)
	s.write()
}

// noteWritten makes room for more calls. After a failure it has the server's reader close the session.
func (s *session) noteWritten(bytes int, err error) {
	s.inFlight -= bytes / frame.Size
	if err != nil && !s.closed {
		s.broken = true
		s.stream.Shutdown()
	}
	s.resume()
}
