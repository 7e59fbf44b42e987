package stream

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/convert"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

var (
	errIdle     = errors.New("the connection is not needed")
	errSilent   = errors.New("the process does not answer")
	errAnswered = errors.New("the process has answered")
)

// link is the way to one address. It outlives its connections.
type link struct {
	to   ids.Address
	wake chan struct{} // Holds a token when queue may have something in it.

	replies uint64                  // So far. Only the goroutine that maintains the link uses it.
	report  context.CancelCauseFunc // Tells those who wait on a scout how it has fared. Only the first word counts.

	mu         sync.Mutex
	queue      []wire.Request
	unanswered int       // Requests queued or sent.
	quietSince time.Time // The last reply, or the request that ended an idle spell.
	// The tenants asked about since the last reply. It is kept only for the store, which gives a route once
	// for all of a tenant's calls: a stream loses nothing, so asking again would only slow it further.
	asked map[ids.TenantID]bool
}

func (l *link) enqueue(req wire.Request) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queue) >= maxQueued || l.asked[req.Tenant] {
		return
	}
	if l.asked != nil {
		l.asked[req.Tenant] = true
	}
	if l.unanswered == 0 {
		l.quietSince = time.Now()
	}
	l.unanswered++
	l.queue = append(l.queue, req)
	l.signal()
}

func (l *link) signal() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// take returns the queue, and makes the memory of spare the next one.
func (l *link) take(spare []wire.Request) []wire.Request {
	l.mu.Lock()
	defer l.mu.Unlock()
	spare, l.queue = l.queue, spare[:0]
	return spare
}

func (l *link) answered() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unanswered, l.quietSince = max(l.unanswered-1, 0), time.Now()
	clear(l.asked)
}

// abandon gives up on all requests so far, and reports whether there were any.
func (l *link) abandon() (lost bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	lost = l.unanswered > 0
	l.queue, l.unanswered = nil, 0
	clear(l.asked)
	select {
	case <-l.wake:
	default:
	}
	return lost
}

// awaitRequest returns once there is something to send, or after limit.
func (l *link) awaitRequest(ctx context.Context, limit time.Duration) {
	select {
	case <-l.wake:
		l.signal()
	case <-ctx.Done():
	case <-time.After(limit):
	}
}

func (l *link) activity() (waiting bool, quiet time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.unanswered > 0, time.Since(l.quietSince)
}

// converse is the life of one connection. It returns why that ended.
func (l *link) converse(p *Pool) error {
	conn, err := Connect(string(l.to), p.credentials, p.roles)
	if err != nil {
		return err
	}
	ctx, end := context.WithCancelCause(p.life)
	var helpers sync.WaitGroup
	stream, err := tsov1.NewOracleClient(conn).ReserveStream(ctx)
	if err == nil {
		helpers.Go(func() { end(l.watch(ctx)) })
		helpers.Go(func() { l.write(ctx, stream) })
		err = l.read(stream, p.receive)
	}
	end(err)
	conn.Close()
	helpers.Wait()
	return context.Cause(ctx)
}

// write leaves it to read to notice a broken stream, after the replies that came before the break.
func (l *link) write(ctx context.Context, stream tsov1.Oracle_ReserveStreamClient) {
	var batch []wire.Request
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.wake:
		}
		batch = l.take(batch)
		for _, req := range batch {
			if stream.Send(convert.RequestToProto(req)) != nil {
				return
			}
		}
	}
}

func (l *link) read(stream tsov1.Oracle_ReserveStreamClient, receive func(ids.Address, wire.Reply)) error {
	for {
		p, err := stream.Recv()
		if err != nil {
			return err
		}
		l.replies++
		l.report(errAnswered)
		l.answered()
		receive(l.to, convert.ReplyFromProto(p))
	}
}

// watch returns when the connection should be dropped. After a partition, a new
// connection works at once; TCP would wait ever longer to try the old one again.
func (l *link) watch(ctx context.Context) error {
	for wait := silenceLimit; ; { // The time that it took to open is not held against it.
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(wait):
		}
		wait = silenceLimit
		switch waiting, quiet := l.activity(); {
		case waiting && quiet >= silenceLimit:
			return errSilent
		case waiting:
			wait -= quiet
		case quiet >= idleLimit:
			return errIdle
		}
	}
}
