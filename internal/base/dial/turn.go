package dial

import (
	"context"
	"math/rand/v2"
	"runtime"
	"time"
)

// Handshakes that all begin at once share the CPU, and so all end late, after their timeouts. So a dial waits for its
// turn, which comes when the process has CPU to spare. All the clients in a process share the turns.

const (
	// A dial may go ahead without a turn after a random time between these two. Other work may keep a process busy for ever,
	// and each turn then lasts as long as the run queue. The times differ so that a crowd's handshakes still do not begin together.
	minTurnWait, maxTurnWait = time.Second, 3 * time.Second
	// maxOutOfTurn is how many such dials may be under way. One thread can finish them well within handshakeDelay.
	maxOutOfTurn = 256
)

var (
	turns     = make(chan struct{}, runtime.GOMAXPROCS(0))
	outOfTurn = make(chan struct{}, maxOutOfTurn)
	firstLine = make(chan struct{}, maxOutOfTurn) // See AwaitFirstTurn.
)

// AwaitTurn returns when a handshake may begin, or when ctx ends. The caller must call done when the handshake has ended.
// A turn holds nothing while a handshake waits for the network, so a paused process at the other end delays nobody else.
func AwaitTurn(ctx context.Context) (done func()) {
	var ahead chan struct{} // Nil until the dial may go ahead.
	for patience := time.After(minTurnWait + rand.N(maxTurnWait-minTurnWait)); ; {
		select {
		case turns <- struct{}{}:
			time.Sleep(time.Millisecond) // The scheduler now polls the network,
			runtime.Gosched()            // and the handshakes that it woke run first.
			<-turns
			return func() {}
		case <-patience:
			ahead = outOfTurn
		case ahead <- struct{}{}:
			return func() { <-outOfTurn }
		case <-ctx.Done():
			return func() {}
		}
	}
}

// AwaitFirstTurn is AwaitTurn for the handshake that gets a client its ticket. The client needs another before it is served, and
// its timers run meanwhile. So only some first handshakes join the line at a time, and the second does not stand behind a whole crowd.
func AwaitFirstTurn(ctx context.Context) (done func()) {
	select {
	case firstLine <- struct{}{}:
		defer func() { <-firstLine }()
	case <-ctx.Done():
	}
	return AwaitTurn(ctx)
}
