package stream

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/convert"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

const (
	// maxQueued bounds the batches of requests that wait to be written to one process.
	maxQueued = 256
	// silenceLimit is how long a connection may bring no reply to a request. It is well beyond the second for which
	// a process may park one.
	silenceLimit = 2 * time.Second
	// idleLimit is how long an unused connection stays open. It is shorter than the time after which a process
	// pings a quiet client.
	idleLimit = time.Minute
)

var errQuiet = errors.New("the process does not answer")

// link holds the requests for one address. It outlives its connections.
type link struct {
	pool   *Pool
	to     ids.Address
	role   trust.Role
	wanted dial.Signal         // A connection is wanted.
	queue  chan []wire.Request // It is filled only under mu, and never when full.

	mu sync.Mutex
	// Any reply shows that the connection works, even Parked, which is not an answer. So the link does not match
	// replies to requests: the core repeats whatever stays unanswered.
	waiting bool // A request has been queued since the last reply.
	// quiet closes a connection that is silent or idle. After a partition a new connection works at once, whereas TCP
	// would wait ever longer to try the old one again. It is nil between connections: the time taken to connect is not silence.
	quiet *time.Timer
}

func (l *link) enqueue(requests []wire.Request) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queue) >= maxQueued {
		return
	}
	if !l.waiting && l.quiet != nil {
		l.quiet.Reset(silenceLimit)
	}
	l.waiting = true
	l.queue <- slices.Clone(requests)
	l.wanted.Raise()
}

func (l *link) noteReply() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = false
	l.quiet.Reset(idleLimit)
}

// abandon drops all requests so far, and reports whether any was waiting for a reply.
func (l *link) abandon() (lost bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	lost = l.waiting
	l.queue, l.waiting, l.quiet = make(chan []wire.Request, maxQueued), false, nil
	l.wanted.Clear()
	return lost
}

// connect opens one connection and uses it until it ends. It reports whether the connection brought any reply.
func (l *link) connect() (answered bool) {
	answered, why := l.runStream()
	if !answered {
		l.pool.expectStream(0)
	}
	lost := l.abandon()
	if (lost || why != errQuiet) && l.pool.life.Err() == nil {
		l.pool.handler.Unreachable(l.to, why)
	}
	return answered
}

// runStream returns whether the stream brought any reply, and why it ended.
func (l *link) runStream() (answered bool, why error) {
	l.pool.expectStream(dial.HandshakeTimeout)
	dial.AwaitTurn(l.pool.life)
	l.pool.expectStream(dial.HedgeDelay)
	conn, err := connect(string(l.to), l.pool.credentials, l.role, func() { l.pool.expectStream(silenceLimit / 2) })
	if err != nil {
		return false, err
	}
	ctx, end := context.WithCancelCause(l.pool.life)
	var writer sync.WaitGroup
	stream, err := tsov1.NewOracleClient(conn).ReserveStream(ctx)
	if err == nil {
		l.pool.expectStream(silenceLimit)
		l.mu.Lock()
		l.quiet = time.AfterFunc(silenceLimit, func() { end(errQuiet) })
		l.mu.Unlock()
		writer.Go(func() { l.write(ctx, stream) })
		answered, err = l.read(stream)
	}
	end(err)
	conn.Close()
	writer.Wait()
	return answered, context.Cause(ctx)
}

// write sends the queued requests. It leaves a broken stream for read to report, after the replies that came before
// the break.
func (l *link) write(ctx context.Context, stream tsov1.Oracle_ReserveStreamClient) {
	for {
		select {
		case <-ctx.Done():
			return
		case batch := <-l.queue:
			for _, request := range batch {
				_ = stream.Send(convert.RequestToProto(request))
			}
		}
	}
}

func (l *link) read(stream tsov1.Oracle_ReserveStreamClient) (answered bool, _ error) {
	for {
		message, err := stream.Recv()
		if err != nil {
			return answered, err
		}
		if !answered {
			l.pool.expectStream(0)
		}
		answered = true
		l.noteReply()
		l.pool.handler.ReceiveStreamed(l.to, convert.ReplyFromProto(message))
	}
}
