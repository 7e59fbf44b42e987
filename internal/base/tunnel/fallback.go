package tunnel

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/base/dial"
)

const (
	// suspectAfter is how long TCP may take to connect before the path is examined. It is also the least time between the
	// starts of two examinations of one path.
	suspectAfter = 500 * time.Millisecond
	// TCP counts as blocked once so many attempts have failed to connect, each begun together with a datagram that the process
	// answered, and trialInterval after the last. Even if a third of all packets are lost, that seldom happens by chance.
	trials, trialInterval = 10, 75 * time.Millisecond
	// retryInterval is how often TCP is tried on a blocked path, and forgetAfter how long that goes on without a tunnel.
	retryInterval, forgetAfter = time.Second, 30 * time.Second
)

// Fallback makes TCP connections, and tunnels in their place where it has seen that only UDP reaches a process.
//
// Silence alone makes no tunnel: the process may be dead or cut off, and TCP must be what brings it back. So no attempt
// waits for an examination, and the first that TCP connects closes every tunnel on its path.
type Fallback struct {
	life    context.Context
	blocked func(address string)

	mu    sync.Mutex
	paths map[string]*path // Those that are being examined, or are blocked.
}

type path struct {
	suspect context.Context // Ends when TCP connects, or the path is forgotten.
	acquit  context.CancelFunc
	blocked atomic.Bool
	tunnels atomic.Int64 // How many are open.
}

// NewFallback returns a Fallback that works until life ends. It calls blocked, unless that is nil, when it finds such a path.
func NewFallback(life context.Context, blocked func(address string)) *Fallback {
	return &Fallback{life: life, blocked: blocked, paths: map[string]*path{}}
}

// Connect is a dial.Connect. It makes one attempt.
func (f *Fallback) Connect(ctx context.Context, tcp net.Dialer, address string) (net.Conn, error) {
	if p := f.pathTo(address); p != nil && p.blocked.Load() && p.suspect.Err() == nil {
		return p.openTunnel(ctx, tcp, address)
	}
	defer time.AfterFunc(suspectAfter, func() { f.watch(tcp, address) }).Stop()
	conn, err := tcp.DialContext(ctx, "tcp", address)
	switch p := f.pathTo(address); {
	case p != nil && err == nil:
		p.acquit()
	case p == nil && err != nil && ctx.Err() == nil && !errors.As(err, new(*net.DNSError)):
		go f.watch(tcp, address)
	}
	return conn, err
}

func (f *Fallback) pathTo(address string) *path {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.paths[address]
}

func (p *path) openTunnel(ctx context.Context, tcp net.Dialer, address string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(p.suspect, cancel)()
	inUse, ended := context.WithCancel(p.suspect)
	conn, err := open(ctx, tcp, address, ended)
	if err != nil {
		ended()
		return nil, err
	}
	p.tunnels.Add(1)
	context.AfterFunc(inUse, func() {
		conn.update(func() { conn.end(net.ErrClosed) })
		p.tunnels.Add(-1)
	})
	return conn, nil
}

// watch examines a path, unless that is being done. If TCP is blocked there, watch goes on trying it while tunnels are in use.
func (f *Fallback) watch(tcp net.Dialer, address string) {
	p, began := new(path), time.Now()
	f.mu.Lock()
	if f.paths[address] != nil {
		f.mu.Unlock()
		return
	}
	p.suspect, p.acquit = context.WithCancel(f.life)
	f.paths[address] = p
	f.mu.Unlock()

	tcp.Timeout = maxRoundTrip
	if p.onlyUDPPasses(tcp, address) {
		p.blocked.Store(true)
		if f.blocked != nil {
			f.blocked(address)
		}
		for used := time.Now(); time.Since(used) < forgetAfter && dial.Sleep(p.suspect, retryInterval); {
			go p.tryTCP(tcp, address)
			if p.tunnels.Load() > 0 {
				used = time.Now()
			}
		}
	}
	p.acquit()
	dial.Sleep(f.life, suspectAfter-time.Since(began))
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.paths, address)
}

// onlyUDPPasses holds the trials. A process that is dead, paused or cut off is sent one datagram in each stallTimeout, and nothing else.
// No trial waits for the one before it, so a verdict takes three round trips however many trials there are.
func (p *path) onlyUDPPasses(tcp net.Dialer, address string) bool {
	c, _, err := newCaller(p.suspect, tcp, address)
	if err != nil {
		return false
	}
	_, roundTrip, err := c.hello(stallTimeout)
	if err != nil {
		return false
	}
	if c.greetUntilAnswered(trials, trialInterval, func() { go p.tryTCP(tcp, address) }) != nil {
		return false
	}
	return dial.Sleep(p.suspect, roundTrip+trialInterval)
}

func (p *path) tryTCP(tcp net.Dialer, address string) {
	conn, err := tcp.DialContext(p.suspect, "tcp", address)
	if err == nil {
		p.acquit()
		conn.Close()
	}
}
