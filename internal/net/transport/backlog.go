package transport

import (
	"bytes"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/core/fallback"
)

// To others, a process that is behind with its datagrams looks like one whose UDP is blocked, so they turn to TCP. That costs it
// far more than the datagrams did, and would keep it behind for good. Only the process itself can tell the two apart, by the queues in
// its own sockets. So while it is behind, its clients' handshakes yield to their datagrams, and it is slow to ask its peers for
// copies (package fallback). See journal/decisions/behind-is-not-blocked.md.

const (
	// behindWait is far more than a reader's rest, and far less than the silence after which a client dials.
	behindWait = 20 * time.Millisecond
	// behindTime is how long the process then counts as behind. Clients slow down behind a queue, so it is often short for a moment.
	behindTime = 250 * time.Millisecond
	// yieldFactor leaves handshakes a tenth of the CPU in any overload, for the clients that have no other way.
	yieldFactor = 9
	// longestYield keeps a stall in the middle of a handshake from counting as its work.
	longestYield, yieldCheck = behindTime, 5 * time.Millisecond
)

// PeerBacklog returns the state of the sockets that receive peers' datagrams.
func (e *Endpoint) PeerBacklog() (b fallback.Backlog) {
	for _, socket := range e.udp[:min(1+e.lanes, len(e.udp))] {
		b.Wait = max(b.Wait, socket.OldestWait())
		b.Overflows += socket.Overflows()
	}
	return b
}

// clientsWait returns how long the oldest unread datagram of a client has waited.
func (e *Endpoint) clientsWait() (wait time.Duration) {
	for _, socket := range e.udp[min(1+e.lanes, len(e.udp)):] {
		wait = max(wait, socket.OldestWait())
	}
	return wait
}

// checkBehind looks at the clients' sockets, and reports whether their readers have lately been behind, and have not kept up since.
// They do at once after a stall of a process that has CPU to spare.
func (e *Endpoint) checkBehind() bool {
	now, wait := clock.Now(), e.clientsWait()
	//plant:handshakes-never-yield cond = false
	if wait >= behindWait {
		e.behindAt.Store(int64(now))
	}
	if wait >= yieldCheck {
		e.queuedAt.Store(int64(now))
	}
	return clock.Instant(e.behindAt.Load()).Within(behindTime, now) && clock.Instant(e.queuedAt.Load()).Within(behindWait, now)
}

// helloStart has room for the names of protocols in a process's ClientHello.
type helloStart [1 << 10]byte

var spareHelloStarts = sync.Pool{New: func() any { return new(helloStart) }}

// mayBeProcess reports whether the ClientHello that waits in a socket may be that of one of the cluster's processes.
func mayBeProcess(conn net.Conn) bool {
	tcp, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return true
	}
	start := spareHelloStarts.Get().(*helloStart)
	defer spareHelloStarts.Put(start)
	n, _ := peek(tcp, start[:])
	return n <= 0 || bytes.Contains(start[:n], []byte(trust.ProcessHint))
}

// yieldToDatagrams follows some work on a client's handshake. It returns once the readers have caught up, or have had their share.
// That is counted in the process's CPU time. A tenth of the clock's time may be all that a starved process gets.
func (e *Endpoint) yieldToDatagrams(worked time.Duration) {
	began, enough := time.Now(), cpuTime()+yieldFactor*worked*time.Duration(e.handshakes.clientSlots)
	for dial.Sleep(e.life, yieldCheck) {
		if cpuTime() >= enough || time.Since(began) >= longestYield || !e.checkBehind() {
			return
		}
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for bad arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
