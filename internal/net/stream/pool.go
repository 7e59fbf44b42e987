// Package stream is the client library's side of the Oracle stream: one connection
// a process, made when it is needed and dropped when it fails or falls idle.
package stream

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

const (
	maxQueued = 8192 // Requests that wait for one connection.

	// silenceLimit is well beyond the second that a process may hold a request for.
	silenceLimit = 2 * time.Second
	// idleLimit is shorter than the time after which a process pings a quiet client.
	idleLimit = time.Minute
	// The pause between connections doubles while none brings a reply. In an outage every
	// client has a caller waiting, and their dials must not swamp a process as it returns.
	redialPause    = 50 * time.Millisecond
	maxRedialPause = time.Second
	// Any member of the store will do. One that is slow may be paused, but it may be busy with
	// a crowd of new clients, so the others are dialled only after one or two busyAfter.
	busyAfter = time.Second
)

// Pool holds one client's connections. It shares nothing with other pools.
type Pool struct {
	credentials *trust.Credentials
	roles       trust.Role // Of the processes that it will talk to.

	receive func(ids.Address, wire.Reply)
	broken  func(ids.Address)

	life    context.Context
	end     context.CancelFunc
	running sync.WaitGroup

	mu    sync.Mutex // Taken before a link's, and never held during a callback.
	links map[ids.Address]*link
	scout context.Context // Lasts while the first member to be dialled is waited for.
}

// NewPool returns a pool that passes every reply to receive. It calls broken when a dial
// fails or a stream ends, unless it was closed for being idle: requests sent there will
// not be answered. Both are called from any goroutine, and may call Send but not Close.
func NewPool(credentials *trust.Credentials, roles trust.Role, receive func(ids.Address, wire.Reply), broken func(ids.Address)) *Pool {
	life, end := context.WithCancel(context.Background())
	return &Pool{credentials: credentials, roles: roles, receive: receive, broken: broken, life: life, end: end, links: map[ids.Address]*link{}}
}

// Send never blocks. It may drop the request, so the caller needs a timer of its own.
func (p *Pool) Send(to ids.Address, req wire.Request) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life.Err() != nil {
		return
	}
	l, known := p.links[to]
	if !known {
		l = &link{to: to, wake: make(chan struct{}, 1), report: func(error) {}}
		if p.links[to] = l; p.roles == trust.Store {
			l.asked = map[ids.TenantID]bool{}
		}
	}
	l.enqueue(req)
	if !known {
		p.start(l)
	}
}

// start is for callers that hold p.mu.
func (p *Pool) start(l *link) {
	switch scout := p.scout; {
	case p.roles == trust.Store && len(p.links) == 1:
		p.scout, l.report = context.WithCancelCause(p.life)
		time.AfterFunc(busyAfter+rand.N(busyAfter), func() { l.report(errSilent) })
	case scout != nil && scout.Err() == nil:
		p.running.Go(func() { p.follow(scout, l) })
		return
	}
	p.running.Go(func() { p.maintain(l) })
}

// follow dials only if the scout brings no reply.
func (p *Pool) follow(scout context.Context, l *link) {
	if <-scout.Done(); context.Cause(scout) == errAnswered {
		if l.abandon(); p.retire(l) {
			return
		}
	}
	p.maintain(l)
}

// Close ends all connections. No callback runs after it returns.
func (p *Pool) Close() {
	p.mu.Lock()
	p.end()
	p.mu.Unlock()
	p.running.Wait()
}

// maintain makes one connection after another, for as long as there is something to send.
func (p *Pool) maintain(l *link) {
	for pause := redialPause; ; pause = min(2*pause, maxRedialPause) {
		replies := l.replies
		idle := l.converse(p) == errIdle
		if l.report(errSilent); l.replies != replies {
			pause = redialPause
		}
		if lost := l.abandon(); (lost || !idle) && p.life.Err() == nil {
			p.broken(l.to)
		}
		select {
		case <-p.life.Done():
			return
		case <-time.After(pause - rand.N(pause/2)):
		}
		l.awaitRequest(p.life, maxRedialPause) // Or the next retry would begin with a short pause again.
		if p.life.Err() != nil || p.retire(l) {
			return
		}
	}
}

// retire forgets a link that nobody waits for, and reports whether it did.
func (p *Pool) retire(l *link) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if waiting, _ := l.activity(); waiting {
		return false
	}
	delete(p.links, l.to)
	return true
}
