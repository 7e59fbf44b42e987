package transport

import (
	"crypto/tls"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/net/udp"
)

// stuckReader is a handler of clients' datagrams that reads no more until it is closed.
type stuckReader struct {
	Requests
	stuck chan string
	freed chan struct{}
}

func (r stuckReader) Take([]udp.Packet) {
	select {
	case r.stuck <- "a datagram":
	default:
	}
	<-r.freed
}

func (stuckReader) Finish(bool) {}

// The crowd never stops dialing. A host that is short of CPU can only make its handshakes fewer.
func TestClientsHandshakesGetATenthOfAProcessThatIsBehindWithItsDatagrams(t *testing.T) {
	const cost, begun = 5 * time.Millisecond, 16
	authority, reader := assert.Must(trust.OpenAuthority(t.TempDir())), stuckReader{stuck: make(chan string, 1), freed: make(chan struct{})}
	defer close(reader.freed)
	var handshakes atomic.Int64
	member := slowMember(t, authority, func(hello *tls.ClientHelloInfo) {
		time.Sleep(cost)
		handshakes.Add(1)
	}, func(e *Endpoint) {
		e.requests, e.handshakes = func(*udp.Socket, func()) Requests { return reader }, newHandshakeSlots(1)
	})
	client := connect(t, "udp", member)
	assert.Must(client.Write([]byte{1}))
	next(t, reader.stuck)
	assert.Must(client.Write([]byte{1}))
	await(t, "the second datagram has waited", func() bool { return member.clientsWait() >= behindWait })

	var crowd sync.WaitGroup
	defer crowd.Wait()
	began := time.Now()
	for range 4 {
		crowd.Go(func() {
			for handshakes.Load() < begun && time.Since(began) < patience {
				_ = shakeHands(t.Context(), member, patience) // It may be refused.
			}
		})
	}
	await(t, "clients that have no other way have had their handshakes", func() bool { return handshakes.Load() >= begun })
	// The tests around this one use CPU too, which counts as the readers'. So half of the bound is left as slack.
	if most := 2 * time.Since(began) / ((1 + yieldFactor) * cost); begun > most {
		t.Errorf("%d handshakes took place in a time that has room for %d", begun, most)
	}
}

func TestPeerBacklogShowsOnlyWhatPeersDatagramsWaitFor(t *testing.T) {
	receiver, sender := listen(t, anyPort), start(t, anyPort)
	assert.Must(connect(t, "udp", receiver).Write([]byte{1}))
	await(t, "the client's datagram has waited", func() bool { return receiver.clientsWait() >= behindWait })
	if backlog := receiver.PeerBacklog(); backlog.Wait != 0 {
		t.Errorf("no peer has sent anything, and the backlog is %+v", backlog)
	}
	sender.post(receiver.Address(), []byte("hello"))
	await(t, "the peer's datagram has waited", func() bool { return receiver.PeerBacklog().Wait >= behindWait })
	receiver.Start()
	receiver.expect(t, sender, "hello") // To look at it has not taken it.
	await(t, "the backlog has gone", func() bool { return receiver.PeerBacklog().Wait == 0 })
}
