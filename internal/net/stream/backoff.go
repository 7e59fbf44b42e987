package stream

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
)

// A process that accepts a connection and then says nothing is paused, or else behind. If it is behind, every client finds it so, and
// their dials alone can keep it behind. So while a client's datagrams still get some answers, each such dial holds up the next for
// longer. A client that hears none may have no other way, and is not held up. See journal/decisions/behind-is-not-blocked.md.

const (
	// firstHold is the usual wait for a handshake. With longestHold, four processes are still tried well within the promised 10 s.
	firstHold, longestHold = silenceLimit / 2, 3 * time.Second
	// heardLife spans two of a waiting client's questions to the store.
	heardLife = 2500 * time.Millisecond
)

// dialBackoff spaces a client's dials while they connect and get no answer.
type dialBackoff struct {
	until atomic.Int64 // When the next dial may begin. It is read for each of the client's events.

	mu        sync.Mutex
	began     clock.Instant // When the first of them connected,
	connected clock.Instant // and the last.
}

// noteConnected takes in that TCP has connected. Heard is when a datagram last came from any process.
func (b *dialBackoff) noteConnected(now, heard clock.Instant) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.connected.Within(2*longestHold, now) {
		b.began = now
	}
	b.connected = now
	b.until.Store(0)
	//plant:dials-never-slow cond = false
	if heard.Within(heardLife, now) {
		b.until.Store(int64(now.Add(min(firstHold+now.Sub(b.began), longestHold))))
	}
}

// noteAnswered takes in a stream's first reply.
func (b *dialBackoff) noteAnswered() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.connected = 0
	b.until.Store(0)
}

// noteFailed takes in that a connection, made at some time, has ended with no reply. One that ends soon met no queue: most likely a
// proxy accepted it for a process that is dead.
func (b *dialBackoff) noteFailed(now, connected clock.Instant) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if connected == b.connected && connected.Within(firstHold, now) {
		b.connected = 0
		b.until.Store(0)
	}
}
