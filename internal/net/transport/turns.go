package transport

import (
	"crypto/tls"
	"net"
	"time"

	"github.com/ledgerline/tso/internal/base/dial"
)

// Hundreds of servers may need the whole view at once. If every link wrote it then, the machine's own queue would hold seconds of
// data. Heartbeats and grants would wait behind that, and TCP would time out and send much of it again. So such messages take turns.

const (
	// minTurnBytes is more than a failover's delta takes, which callers wait for.
	minTurnBytes = 256 << 10
	// maxTurns is how many links may have such a message on its way. That is enough to fill a fast network.
	maxTurns = 16
	// longestTurn keeps peers that are slow, or dead, from holding up the rest.
	longestTurn, turnCheck = 250 * time.Millisecond, 2 * time.Millisecond
)

// SendInTurn is SendLarge for a view, or another message that a member sends to many servers.
func (e *Endpoint) SendInTurn(to string, bytes int, encode func() *[]byte) {
	e.enqueue(to, message{encode: encode, bytes: bytes, takesTurns: true})
}

// awaitTurn returns once a connection may write such a message. The caller then calls written, and the turn ends when the peer has it.
func (e *Endpoint) awaitTurn(conn net.Conn) (written func()) {
	select {
	case e.turns <- struct{}{}:
	case <-e.life.Done():
		return func() {}
	}
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	done, limit := make(chan struct{}), time.After(longestTurn)
	go func() {
		defer func() { <-e.turns }()
		select {
		case <-done:
		case <-limit:
			return
		}
		for unacknowledgedBytes(conn) >= minTurnBytes/2 && dial.Sleep(e.life, turnCheck) {
			select {
			case <-limit:
				return
			default:
			}
		}
	}()
	return func() { close(done) }
}
