package stream_test

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/api/apitest"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/stream"
)

// story is one pool and one server.
type story struct {
	*testing.T
	pool    *stream.Pool
	replies chan wire.Reply
	broken  chan ids.Address

	oracle apitest.Oracle
	server ids.Address
	stop   func()
}

func begin(t *testing.T) *story {
	t.Parallel()
	s := &story{T: t, replies: make(chan wire.Reply, 1), broken: make(chan ids.Address, 8), oracle: apitest.NewOracle()}
	s.start(apitest.AnyPort)
	s.pool = stream.NewPool(nil, trust.Process, func(_ ids.Address, reply wire.Reply) { s.replies <- reply }, func(at ids.Address) { s.broken <- at })
	t.Cleanup(s.pool.Close)
	return s
}

func (s *story) start(listen string) {
	address, stop := apitest.Serve(s.T, listen, api.Config{Oracle: s.oracle})
	s.server, s.stop = ids.Address(address), stop
}

// served expects a single Send to be answered.
func (s *story) served(id wire.RequestID) {
	s.Helper()
	s.pool.Send(s.server, wire.Request{ID: id})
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
		s.pool.Send(s.server, wire.Request{ID: 2})
		<-s.broken
	}
	s.start(string(s.server))
	s.served(3)
}

func TestSilentConnectionIsReplaced(t *testing.T) {
	s := begin(t)
	s.pool.Send(s.server, wire.Request{ID: 1})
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
		s.pool.Send(ids.Address(paused.Addr().String()), wire.Request{})
	}
	s.served(1)
	if at := <-s.broken; string(at) != paused.Addr().String() {
		t.Errorf("broken(%s); want the paused server", at)
	}
}

func TestNewClientWaitsOnOneMemberAndThenTriesAnother(t *testing.T) {
	s := begin(t)
	paused, err := net.Listen("tcp", apitest.AnyPort)
	if err != nil {
		t.Fatal(err)
	}
	defer paused.Close()
	s.pool = stream.NewPool(nil, trust.Store, func(_ ids.Address, reply wire.Reply) { s.replies <- reply }, func(at ids.Address) { s.broken <- at })
	defer s.pool.Close()
	start := time.Now()
	s.pool.Send(ids.Address(paused.Addr().String()), wire.Request{})
	s.served(1)
	if took := time.Since(start); took < time.Second {
		t.Errorf("it dialled another after %v; a crowd of such clients would swamp every member", took)
	}
}

func TestCloseWaitsForCallbacksThatSend(t *testing.T) {
	s := begin(t)
	var pool *stream.Pool
	var closed atomic.Bool
	busy := make(chan struct{})
	pool = stream.NewPool(nil, trust.Process, func(ids.Address, wire.Reply) {
		close(busy)
		for range 10_000 {
			pool.Send(s.server, wire.Request{})
		}
		if closed.Load() {
			t.Error("a callback was running after Close")
		}
	}, func(ids.Address) { t.Error("Close was reported as a break") })
	pool.Send(s.server, wire.Request{})
	(<-s.oracle).Answer(wire.Reply{Verdict: wire.Issued})
	<-busy
	pool.Close()
	closed.Store(true)
}

func TestDeadServerIsDialledLessAndLess(t *testing.T) {
	s := begin(t)
	s.stop()
	start := time.Now()
	for range 6 {
		s.pool.Send(s.server, wire.Request{ID: 1})
		<-s.broken
	}
	if took := time.Since(start); took < 600*time.Millisecond {
		t.Errorf("six dials took only %v; a fleet of such clients would swamp a server as it restarts", took)
	}
}
