package cluster

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/lab/eventloop"
)

const (
	retransmitPause = 200 * time.Millisecond // What a lost segment costs: TCP's least timeout.
	segmentBytes    = 16 << 10
	maxSegments     = 64                   // In flight on one connection, in one direction.
	timerError      = 2 * time.Millisecond // More than Go's timers are usually late.
)

// proxy listens at the address that one process advertises, and forwards traffic to the process.
type proxy struct {
	network *Network
	process netip.AddrPort // Where the process really listens.
	host    host
	meter   meter

	ctx      context.Context
	close    context.CancelFunc
	listener *net.TCPListener

	mu      sync.Mutex
	callers map[*net.TCPConn]host
}

func startProxy(network *Network, front, process netip.AddrPort) (p *proxy, err error) {
	p = &proxy{network: network, process: process, host: hostOf(process), callers: map[*net.TCPConn]host{}}
	p.ctx, p.close = context.WithCancel(context.Background())
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false) // Such sockets take no filter.
	listener, err := config.Listen(p.ctx, "tcp4", front.String())
	if err == nil {
		p.listener = listener.(*net.TCPListener)
		p.own(listener)
		err = p.forwardDatagrams(front)
	}
	if err != nil {
		p.close()
		return nil, err
	}
	go p.accept()
	return p, nil
}

// own closes a socket when the proxy closes, or when release is called.
func (p *proxy) own(socket io.Closer) (release func()) {
	stop := context.AfterFunc(p.ctx, func() { socket.Close() })
	return func() { stop(); socket.Close() }
}

func (p *proxy) accept() {
	for {
		conn, err := p.listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			p.sleep(pollInterval)
			continue
		}
		go p.connect(conn)
	}
}

// connect joins one caller's connection to the process.
func (p *proxy) connect(caller *net.TCPConn) {
	defer p.own(caller)()
	from := hostOf(caller.RemoteAddr().(*net.TCPAddr).AddrPort())
	defer p.track(caller, from)()
	in, out := path{from, p.host}, path{p.host, from}
	if !p.cross(in) || !p.cross(out) || !p.sleep(p.network.condition(in).and(p.network.condition(out)).drawLatency()) {
		return
	}
	dialer := net.Dialer{KeepAlive: -1}
	// DialTCP would bind first, and with thousands of connections the kernel's search for a port takes whole cores.
	conn, err := dialer.DialContext(p.ctx, "tcp4", p.process.String())
	if err != nil {
		_ = caller.SetLinger(0) // The nearest thing to a refusal, now that we have accepted.
		return
	}
	process := conn.(*net.TCPConn)
	defer p.own(process)()
	var pumps sync.WaitGroup
	pumps.Go(func() { p.pump(in, caller, process) })
	p.pump(out, process, caller)
	pumps.Wait()
}

// segment is what one read returned.
type segment struct {
	data []byte
	err  error
	due  time.Time
}

// pump copies one direction of a connection. A close or a reset is delayed and blocked just as data is.
func (p *proxy) pump(way path, from, to *net.TCPConn) {
	segments := make(chan segment, maxSegments)
	go func() {
		defer close(segments)
		for buffer := make([]byte, segmentBytes); ; {
			n, err := from.Read(buffer)
			p.count(way, n)
			segments <- segment{append([]byte(nil), buffer[:n]...), err, time.Now().Add(p.network.condition(way).drawLatency())}
			if err != nil {
				return
			}
		}
	}()
	for s := range segments {
		switch {
		case !p.sleep(time.Until(s.due)) || !p.cross(way):
		case s.err == nil:
			_, _ = to.Write(s.data) // If to is broken, the other pump finds out.
		case s.err == io.EOF:
			_ = to.CloseWrite()
		default:
			_ = to.SetLinger(0)
			to.Close()
		}
	}
}

// cross models TCP's retransmissions: it waits until a packet gets through a path. It returns false if the proxy
// closes first.
func (p *proxy) cross(way path) bool {
	for p.network.condition(way).NoStreams || p.network.condition(way).drawLoss() {
		if !p.sleep(retransmitPause) {
			return false
		}
	}
	return true
}

func (p *proxy) sleep(d time.Duration) bool {
	if p.network.zones == nil || d <= 0 {
		return p.sleepRoughly(d)
	}
	until := time.Now().Add(d)
	if !p.sleepRoughly(d - timerError) {
		return false
	}
	eventloop.Nap(time.Until(until))
	return true
}

func (p *proxy) sleepRoughly(d time.Duration) bool {
	if d <= 0 {
		return true
	}
	select {
	case <-time.After(d):
		return true
	case <-p.ctx.Done():
		return false
	}
}

func (p *proxy) track(caller *net.TCPConn, from host) (forget func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.callers[caller] = from
	p.filter(caller, from)
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.callers, caller)
	}
}

// refilter makes the kernel drop packets that come over a cut path, so that the sender sees no handshake and no
// acknowledgement, and backs off as in a real partition. Where the kernel has no socket filters, pump still
// withholds the data.
func (p *proxy) refilter() {
	p.mu.Lock()
	defer p.mu.Unlock()
	var unheard []host
	for h := clientHost; h <= lastHost; h++ {
		if p.network.condition(path{h, p.host}).cut() || p.network.condition(path{p.host, h}).cut() {
			unheard = append(unheard, h)
		}
	}
	dropFrom(p.listener, unheard...)
	for caller, from := range p.callers {
		p.filter(caller, from)
	}
}

func (p *proxy) filter(caller *net.TCPConn, from host) {
	if p.network.condition(path{from, p.host}).cut() {
		dropFrom(caller, from)
	} else {
		dropFrom(caller)
	}
}
