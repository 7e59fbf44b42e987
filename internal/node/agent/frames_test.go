package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/rate"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/async"
	"github.com/ledgerline/tso/internal/net/frame"
)

const (
	testCluster ids.ClusterID = 7
	// The fake client keeps the calls of tenants from firstKept on. It answers any other with the tenant's own number.
	firstKept ids.TenantID = 1000
	// endless is longer than a test takes, even on a busy machine.
	endless = time.Minute
)

// fakeClient implements async.Client.
type fakeClient struct {
	mu   sync.Mutex
	kept map[*async.Call]bool
}

func (*fakeClient) Serverless() bool { return false }

func (c *fakeClient) Begin(calls ...*async.Call) {
	c.mu.Lock()
	for _, call := range calls {
		c.kept[call] = true
	}
	c.mu.Unlock()
	c.end(calls, nil, func(call *async.Call) bool { return call.Tenant < firstKept })
}

func (c *fakeClient) Cancel(why error, calls ...*async.Call) {
	c.end(calls, why, func(*async.Call) bool { return true })
}

func (c *fakeClient) end(calls []*async.Call, err error, wanted func(*async.Call) bool) {
	var ended async.Flushers
	for _, call := range calls {
		c.mu.Lock()
		ends := c.kept[call] && wanted(call)
		if ends {
			delete(c.kept, call)
		}
		c.mu.Unlock()
		if ends {
			call.First, call.Err, call.Cluster = stamp.Timestamp(call.Tenant), err, testCluster
			ended.End(call.Owner.(async.Receiver))
		}
	}
	ended.Flush()
}

func (c *fakeClient) waiting() (calls []*async.Call) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for call := range c.kept {
		calls = append(calls, call)
	}
	return calls
}

// fixture is a frameServer in front of a fakeClient.
type fixture struct {
	testing.TB
	*fakeClient
	server *frameServer
}

func newFixture(t testing.TB) fixture {
	client := &fakeClient{kept: map[*async.Call]bool{}}
	server := assert.Must(newFrameServer(client, fakeSnapshot, func(tso.Call) {}))
	go server.run(t.Context())
	return fixture{t, client, server}
}

// connect returns a connection on which nothing has been sent.
func (f fixture) connect() net.Conn {
	var ends [2]net.Conn
	for i, fd := range assert.Must(syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)) {
		file := os.NewFile(uintptr(fd), "end")
		ends[i] = assert.Must(net.FileConn(file))
		file.Close()
	}
	go f.server.accept(ends[1], nil)
	assert.NoError(ends[0].SetDeadline(time.Now().Add(endless)))
	f.Cleanup(func() { ends[0].Close() })
	return ends[0]
}

// open returns a connection that has been welcomed.
func (f fixture) open(cluster ids.ClusterID) net.Conn {
	conn := f.connect()
	assert.Must(conn.Write(frame.Hello{Version: frame.Version, Cluster: cluster}.Append(nil)))
	if welcome, is := frame.ParseWelcome(f.next(conn)); !is || welcome.Version != frame.Version {
		f.Fatalf("the welcome is %+v", welcome)
	}
	return conn
}

func (f fixture) next(conn net.Conn) *frame.Frame {
	f.Helper()
	var in frame.Frame
	if _, err := io.ReadFull(conn, in[:]); err != nil {
		f.Fatalf("no frame came: %v", err)
	}
	return &in
}

func (f fixture) ask(conn net.Conn, call frame.Call) frame.Answer {
	f.Helper()
	assert.Must(conn.Write(call.Append(nil)))
	return frame.ParseAnswer(f.next(conn))
}

func (f fixture) expectServed(conn net.Conn) {
	f.Helper()
	want := frame.Answer{Kind: frame.Reserve, Status: frame.OK, Count: 1, ID: 99, First: 5, Cluster: testCluster}
	if got := f.ask(conn, reserve(99, 5)); got != want {
		f.Errorf("the answer is %+v; want %+v", got, want)
	}
}

func (f fixture) awaitWaiting(want int) {
	f.Helper()
	for began := time.Now(); len(f.waiting()) != want; time.Sleep(time.Millisecond) {
		if time.Since(began) > endless {
			f.Fatalf("%d calls wait; want %d", len(f.waiting()), want)
		}
	}
}

func reserve(id uint64, tenant ids.TenantID) frame.Call {
	return frame.Call{Kind: frame.Reserve, Count: 1, ID: id, Tenant: tenant, TimeoutMillis: uint32(endless.Milliseconds())}
}

// burst returns the frames of many calls, whose IDs count from zero.
func burst(count int, tenant ids.TenantID) (frames []byte) {
	for id := range uint64(count) {
		frames = reserve(id, tenant).Append(frames)
	}
	return frames
}

func (f fixture) expectEachAnsweredOnce(conn net.Conn, count int) {
	f.Helper()
	answered := make([]bool, count)
	for range count {
		a := frame.ParseAnswer(f.next(conn))
		if a.Status != frame.OK || answered[a.ID] {
			f.Fatalf("got %+v", a)
		}
		answered[a.ID] = true
	}
}

func TestFramesMayBeCutAnywhere(t *testing.T) {
	f := newFixture(t)
	for _, piece := range []int{1, 7, frame.Size + 1, 1 << 20} {
		conn := f.connect()
		go func() {
			for part := range slices.Chunk(append(frame.Hello{Version: frame.Version}.Append(nil), burst(20, 1)...), piece) {
				conn.Write(part)
				time.Sleep(10 * time.Microsecond)
			}
		}()
		f.next(conn)
		f.expectEachAnsweredOnce(conn, 20)
	}
}

func TestWrongGreetingEndsTheConnection(t *testing.T) {
	f := newFixture(t)
	for hello, want := range map[string]int{string(frame.Hello{}.Append(nil)): frame.Size, "\x89" + string(make([]byte, frame.Size-1)): 0} {
		conn := f.connect()
		assert.Must(conn.Write([]byte(hello)))
		if got, err := io.ReadAll(conn); len(got) != want || err != nil {
			t.Errorf("the hello %x got %x, %v", hello, got, err)
		}
	}
}

func TestWrongCallIsRefusedAndTheConnectionGoesOn(t *testing.T) {
	f := newFixture(t)
	conn := f.open(0)
	for call, want := range map[frame.Call]frame.Status{
		{Kind: frame.Reserve, ID: 1, Tenant: 1}:                            frame.Invalid,
		{Kind: frame.Reserve, ID: 2, Tenant: 1, Count: stamp.MaxCount + 1}: frame.Invalid,
		{Kind: frame.Reserve, ID: 3, Count: 1}:                             frame.UnknownTenant,
		{Kind: frame.Bounds, ID: 4, Tenant: 1}:                             frame.Invalid,
		{Kind: frame.Bounds, ID: 6, Count: 1}:                              frame.Invalid,
		{Kind: 200, ID: 5, Tenant: 1, Count: 1}:                            frame.Unsupported,
	} {
		if got := f.ask(conn, call); got != (frame.Answer{Kind: call.Kind, Status: want, Count: call.Count, ID: call.ID}) {
			t.Errorf("%+v got %+v; want %v", call, got, want)
		}
	}
	f.expectServed(conn)
}

func TestCallerThatNamesAnotherClusterGetsNoValue(t *testing.T) {
	f := newFixture(t)
	if got := f.ask(f.open(testCluster+1), reserve(1, 5)); got.Status != frame.WrongCluster || got.First != 0 {
		t.Errorf("got %+v", got)
	}
	f.expectServed(f.open(testCluster))
}

func TestCallerLearnsTheClusterBeforeItsFirstBounds(t *testing.T) {
	f := newFixture(t)
	call, answer := frame.Call{Kind: frame.Bounds, ID: 1}, frame.Answer{Kind: frame.Bounds, Status: frame.OK, ID: 1}
	for hello, notice := range map[frame.Hello][]byte{
		{Version: 2}: frame.Notice{Cluster: testCluster}.Append(nil), {Version: 2, Cluster: testCluster}: nil, {Version: 1}: nil,
	} {
		conn := f.connect()
		assert.Must(conn.Write(call.Append(call.Append(hello.Append(nil)))))
		f.next(conn)
		for want := range slices.Chunk(answer.Append(answer.Append(notice)), frame.Size) {
			if got := f.next(conn); *got != frame.Frame(want) {
				t.Fatalf("after the hello %+v came %x; want %x", hello, *got, want)
			}
		}
	}
}

func TestEachCallKeepsItsOwnTimeout(t *testing.T) {
	f := newFixture(t)
	conn, short := f.open(0), reserve(2, firstKept)
	assert.Must(conn.Write(reserve(1, firstKept).Append(nil)))
	for _, short.TimeoutMillis = range []uint32{50, 1, 20} {
		began := time.Now()
		got := f.ask(conn, short)
		if took := time.Since(began); got.ID != 2 || got.Status != frame.TimedOut || got.First != 0 || took < short.Timeout() {
			t.Errorf("a call of %v got %+v after %v", short.Timeout(), got, took)
		}
	}
	f.expectServed(conn)
	f.awaitWaiting(1)
}

func TestFullConnectionIsNotReadAndLosesNothing(t *testing.T) {
	const calls = 2 * frame.MaxCalls
	f := newFixture(t)
	conn := f.open(0)
	go conn.Write(burst(calls, firstKept))
	for range 2 {
		f.awaitWaiting(frame.MaxCalls)
		for range 10 { // The full one has as many turns.
			f.expectServed(f.open(0))
		}
		kept := f.waiting()
		if len(kept) != frame.MaxCalls {
			t.Fatalf("%d calls wait", len(kept))
		}
		f.Cancel(nil, kept...)
		for range kept {
			if a := frame.ParseAnswer(f.next(conn)); a.Status != frame.OK {
				t.Fatalf("got %+v", a)
			}
		}
	}
	f.expectServed(conn)
}

func TestFullAgentStillServesACallerWithFewCalls(t *testing.T) {
	f := newFixture(t)
	f.server.waiting.Store(maxWaiting)
	greedy := f.open(0)
	assert.Must(greedy.Write(burst(2*assuredCalls, firstKept)))
	f.awaitWaiting(assuredCalls)
	f.expectServed(f.open(0))
	if waiting := len(f.waiting()); waiting != assuredCalls {
		t.Errorf("%d calls wait", waiting)
	}
}

func TestCallerThatDoesNotReadHoldsUpOnlyItself(t *testing.T) {
	const calls = 100_000 // Far more than the sockets hold.
	f := newFixture(t)
	deaf, frames := f.open(0), burst(calls, 1)
	assert.NoError(deaf.SetWriteDeadline(time.Now().Add(300 * time.Millisecond)))
	n, err := deaf.Write(frames)
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the agent has taken %d calls, whose answers were not read: %v", n/frame.Size, err)
	}
	f.expectServed(f.open(0))

	assert.NoError(deaf.SetWriteDeadline(time.Time{}))
	go deaf.Write(frames[n:])
	f.expectEachAnsweredOnce(deaf, calls)
}

func TestFailuresComeNoFasterThanTheirLimit(t *testing.T) {
	const calls = frame.MaxCalls + failureRate/5
	f := newFixture(t)
	conn, began := f.open(0), time.Now()
	go conn.Write(burst(calls, 0))
	assert.Must(io.CopyN(io.Discard, conn, calls*frame.Size))
	if took := time.Since(began); took < time.Second/10 {
		t.Errorf("%d calls were refused in %v", calls, took)
	}
}

func TestOneTenantsFailuresDoNotSlowItsConnection(t *testing.T) {
	f := newFixture(t)
	conn := f.open(0)
	for _, why := range []error{wire.OverLimit, tso.ErrUnknownTenant, wire.NoPrimary, context.DeadlineExceeded} {
		assert.Must(conn.Write(burst(100, firstKept)))
		f.awaitWaiting(100)
		s := f.waiting()[0].Owner.(*call).session
		f.Cancel(why, f.waiting()...)
		assert.Must(io.CopyN(io.Discard, conn, 100*frame.Size))
		s.mu.Lock()
		if s.failures != (rate.Bucket{}) {
			t.Errorf("the connection is charged for calls that fail with %q", why)
		}
		s.mu.Unlock()
	}
}

func TestConnectionThatEndsLeavesNothingBehind(t *testing.T) {
	f := newFixture(t)
	waits, deaf := f.open(0), f.open(0)
	assert.Must(waits.Write(append(burst(100, firstKept), "half a frame"...)))
	f.awaitWaiting(100)
	assert.NoError(deaf.SetWriteDeadline(time.Now().Add(100 * time.Millisecond)))
	deaf.Write(burst(100_000, 1))
	waits.Close()
	deaf.Close()

	left := func() int {
		f.server.mu.Lock()
		defer f.server.mu.Unlock()
		return len(f.server.sessions) + int(f.server.waiting.Load())
	}
	for began := time.Now(); left() != 0; time.Sleep(time.Millisecond) {
		if time.Since(began) > endless/2 { // Sooner than the calls would time out.
			t.Fatalf("%d sessions and calls are left", left())
		}
	}
}

func TestEveryFailureOfTheClientHasItsStatus(t *testing.T) {
	timedOut := func(why error) error { return fmt.Errorf("as %w: %w", why, context.DeadlineExceeded) }
	for err, want := range map[error]frame.Status{
		tso.ErrUnknownTenant:               frame.UnknownTenant,
		tso.ErrForbidden:                   frame.Forbidden,
		fmt.Errorf("%w!", tso.ErrRejected): frame.Rejected,
		tso.ErrClosed:                      frame.Unavailable,
		timedOut(tso.ErrWrongCluster):      frame.WrongCluster,
		timedOut(wire.OverShare):           frame.Throttled,
		timedOut(wire.NoPrimary):           frame.TimedOut,
		wire.OverLimit:                     frame.Throttled,
		wire.Sealed:                        frame.Unavailable,
	} {
		if got, _ := statusOf(err); got != want {
			t.Errorf("%q has the status %v; want %v", err, got, want)
		}
	}
}

// Whatever follows a hello, each whole frame gets one answer, and only a valid call gets a value.
func FuzzSession(fuzz *testing.F) {
	fuzz.Add(burst(3, 1), uint8(5))
	for cut := range uint8(2) {
		fuzz.Add(frame.Call{Kind: frame.Bounds, ID: 9}.Append(burst(1, 1)), cut)
	}
	fuzz.Add([]byte("POST /v1/tenants/1/timestamps HTTP/1.1\r\nHost: localhost\r\n\r\n"), uint8(255))
	fuzz.Fuzz(func(t *testing.T, stream []byte, cut uint8) {
		f := newFixture(t)
		named := cut%2 == 0 // Whether the hello names the cluster.
		conn, want := f.open(map[bool]ids.ClusterID{true: testCluster}[named]), map[frame.Answer]int{}
		for i := 0; i+frame.Size <= len(stream); i += frame.Size {
			call, status := frame.ParseCall((*frame.Frame)(stream[i:]))
			answer := frame.Answer{Kind: call.Kind, Status: status, Count: call.Count, ID: call.ID}
			switch {
			case status != frame.OK, call.Kind == frame.Bounds:
			case call.Tenant >= firstKept:
				return
			case call.Tenant == 0:
				answer.Status = frame.UnknownTenant
			default:
				answer.First, answer.Cluster = stamp.Timestamp(call.Tenant), testCluster
			}
			want[answer]++
		}
		go func() {
			for part := range slices.Chunk(stream, int(cut)+1) {
				conn.Write(part)
			}
		}()
		for range len(stream) / frame.Size {
			in := f.next(conn)
			if notice := (frame.Notice{Cluster: testCluster}); !named && slices.Equal(in[:], notice.Append(nil)) {
				named, in = true, f.next(conn)
			}
			got := frame.ParseAnswer(in)
			if want[got] == 0 {
				t.Fatalf("no frame should have got %+v", got)
			}
			want[got]--
		}
	})
}

// The session's lock stands for a pause of the agent, between its wake-up and its read.
func TestTimeoutBeginsWhenTheCallIsRead(t *testing.T) {
	const timeout = 200 * time.Millisecond
	f := newFixture(t)
	conn := f.open(0)
	assert.Must(conn.Write(reserve(1, firstKept).Append(nil)))
	f.awaitWaiting(1)
	s := f.waiting()[0].Owner.(*call).session
	within := func(id uint64, limit time.Duration) frame.Call {
		return frame.Call{Kind: frame.Reserve, Count: 1, ID: id, Tenant: firstKept, TimeoutMillis: uint32(limit.Milliseconds())}
	}
	calls := within(3, timeout).Append(within(2, time.Millisecond).Append(nil))
	s.mu.Lock()
	assert.Must(conn.Write(calls[:1]))
	time.Sleep(timeout)
	sent := time.Now()
	assert.Must(conn.Write(calls[1:]))
	s.mu.Unlock()
	f.next(conn)
	if a := frame.ParseAnswer(f.next(conn)); a.Status != frame.TimedOut || time.Since(sent) < timeout {
		t.Errorf("got %+v after %v; want a timeout after %v", a, time.Since(sent), timeout)
	}
}
