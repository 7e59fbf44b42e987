package stream_test

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/api/apitest"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/stream"
)

// scenario is one pool and one server.
type scenario struct {
	*testing.T
	pool    *stream.Pool
	replies chan wire.Reply
	broken  chan ids.Address

	oracle apitest.Oracle
	server ids.Address
	stop   func()
}

func begin(t *testing.T) *scenario {
	t.Parallel()
	s := &scenario{T: t, replies: make(chan wire.Reply, 1), broken: make(chan ids.Address, 8), oracle: apitest.NewOracle()}
	s.start(apitest.AnyPort)
	s.pool = stream.NewPool(nil, s)
	t.Cleanup(s.pool.Close)
	return s
}

func (s *scenario) ReceiveStreamed(_ ids.Address, _ *trust.Identity, reply wire.Reply) {
	s.replies <- reply
}
func (s *scenario) Unreachable(at ids.Address, _ error) { s.broken <- at }

func (s *scenario) start(listen string) {
	address, stop := apitest.Serve(s.T, listen, api.Config{Oracle: s.oracle})
	s.server, s.stop = ids.Address(address), stop
}

// served expects a single Send to be answered.
func (s *scenario) served(id wire.RequestID) {
	s.Helper()
	s.pool.Send(s.server, trust.Server, wire.Request{ID: id})
	select {
	case asked := <-s.oracle:
		asked.Answer(wire.Reply{Verdict: wire.Issued})
	case <-s.broken:
		s.Fatalf("request %d broke its connection", id)
	}
	if reply := <-s.replies; reply.ID != id {
		s.Fatalf("request %d got %+v", id, reply)
	}
}

func TestRestartedServerIsUsedAtTheFirstAttempt(t *testing.T) {
	s := begin(t)
	s.served(1)
	s.stop()
	if at := <-s.broken; at != s.server {
		t.Fatalf("broken(%s); want %s", at, s.server)
	}
	for range 3 { // However often dials have failed, the next request is not turned away.
		s.pool.Send(s.server, trust.Server, wire.Request{ID: 2})
		<-s.broken
	}
	s.start(string(s.server))
	s.served(3)
}

func TestSilentConnectionIsReplaced(t *testing.T) {
	s := begin(t)
	s.pool.Send(s.server, trust.Server, wire.Request{ID: 1})
	stalled := <-s.oracle
	<-s.broken
	stalled.Answer(wire.Reply{Verdict: wire.Issued})
	s.served(2)
}

func TestPausedServerBlocksNeitherSendNorOtherServers(t *testing.T) {
	s := begin(t)
	paused, err := net.Listen("tcp", apitest.AnyPort) // The kernel accepts, and nobody reads.
	if err != nil {
		t.Fatal(err)
	}
	defer paused.Close()
	for range 100_000 {
		s.pool.Send(ids.Address(paused.Addr().String()), trust.Server, wire.Request{})
	}
	s.served(1)
	if at := <-s.broken; string(at) != paused.Addr().String() {
		t.Errorf("broken(%s); want the paused server", at)
	}
}

func TestParkedReplyIsFollowedByTheAnswer(t *testing.T) {
	s := begin(t)
	s.pool.Send(s.server, trust.Server, wire.Request{ID: 1, Acknowledge: true})
	asked := <-s.oracle
	for _, verdict := range []wire.Verdict{wire.Parked, wire.Issued} {
		asked.Answer(wire.Reply{Verdict: verdict})
		if reply := <-s.replies; reply.ID != 1 || reply.Verdict != verdict {
			t.Fatalf("got %+v; want verdict %d", reply, verdict)
		}
	}
}

// resender is a Handler that sends many requests when it is given a reply.
type resender struct {
	*testing.T
	pool   *stream.Pool
	busy   chan struct{}
	closed atomic.Bool
}

func (r *resender) ReceiveStreamed(from ids.Address, _ *trust.Identity, _ wire.Reply) {
	close(r.busy)
	for range 10_000 {
		r.pool.Send(from, trust.Server, wire.Request{})
	}
	if r.closed.Load() {
		r.Error("the handler was running after Close")
	}
}

func (r *resender) Unreachable(ids.Address, error) { r.Error("Close was reported as a break") }

func TestCloseWaitsForAHandlerThatSends(t *testing.T) {
	s := begin(t)
	r := &resender{T: t, busy: make(chan struct{})}
	r.pool = stream.NewPool(nil, r)
	r.pool.Send(s.server, trust.Server, wire.Request{})
	(<-s.oracle).Answer(wire.Reply{Verdict: wire.Issued})
	<-r.busy
	r.pool.Close()
	r.closed.Store(true)
}

func TestDeadServerIsDialledLessAndLess(t *testing.T) {
	s := begin(t)
	s.stop()
	start := time.Now()
	for range 6 {
		s.pool.Send(s.server, trust.Server, wire.Request{ID: 1})
		<-s.broken
	}
	if took := time.Since(start); took < 600*time.Millisecond {
		t.Errorf("six dials took only %v; a fleet of such clients would swamp a server as it restarts", took)
	}
}

// The kernel of a paused process still accepts connections.
func TestAPausedProcessHoldsUpOtherDialsForOnlyASecond(t *testing.T) {
	s := begin(t)
	paused := assert.Must(net.Listen("tcp", apitest.AnyPort))
	defer paused.Close()
	s.pool.Send(ids.Address(paused.Addr().String()), trust.Server, wire.Request{})
	conn := assert.Must(paused.Accept())
	defer conn.Close()
	assert.Must(conn.Read(make([]byte, 1)))
	if left := s.pool.Expected().Sub(clock.Now()); s.pool.Expected() == 0 || left > time.Second {
		t.Errorf("the stream is expected for another %v", left)
	}

	s.served(1)
	if left := s.pool.Expected().Sub(clock.Now()); left > 0 {
		t.Errorf("a stream has answered, but is expected for another %v", left)
	}
}
