package transport

import (
	"crypto/tls"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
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

// memberThatIsBehind is a slowMember with one slot for clients, in whose socket a client's datagram waits until the test ends.
func memberThatIsBehind(t *testing.T, by *trust.Authority, compute func(*tls.ClientHelloInfo)) *peer {
	reader := stuckReader{stuck: make(chan string, 1), freed: make(chan struct{})}
	member := slowMember(t, by, compute, func(e *Endpoint) {
		e.requests, e.handshakes = func(*udp.Socket, func()) Requests { return reader }, newHandshakeSlots(1)
	})
	t.Cleanup(func() { close(reader.freed) })
	client := connect(t, "udp", member)
	assert.Must(client.Write([]byte{1}))
	next(t, reader.stuck)
	assert.Must(client.Write([]byte{1}))
	await(t, "the second datagram has waited", func() bool { return member.clientsWait() >= behindWait })
	return member
}

func TestProcessThatIsBehindQueuesClientsBeforeTheirHellosAreParsedButNoPeer(t *testing.T) {
	authority := assert.Must(trust.OpenAuthority(t.TempDir()))
	member := memberThatIsBehind(t, authority, func(*tls.ClientHelloInfo) {})
	defer assert.Must(member.handshakes.others.Begin(t.Context(), "a crowd"))()

	client := connect(t, "tcp", member)
	assert.Must(client.Write(append([]byte{kindTLS}, make([]byte, 100)...))) // To parse this would fail at once.
	await(t, "the client has been refused for want of a slot", func() bool { return member.pools.Dropped(ids.ShortOfHandshakes) > 0 })

	server := certified(t, authority, anyPort, trust.Server, "")
	await(t, "the server has the member's secrets", func() bool {
		server.Send(member.Address(), nil)
		return server.keyring.Informed()
	})
}

// The crowd never stops dialing. A host that is short of CPU can only make its handshakes fewer.
func TestClientsHandshakesGetATenthOfAProcessThatIsBehindWithItsDatagrams(t *testing.T) {
	const cost, begun = 5 * time.Millisecond, 8
	var handshakes atomic.Int64
	member := memberThatIsBehind(t, assert.Must(trust.OpenAuthority(t.TempDir())), func(*tls.ClientHelloInfo) {
		time.Sleep(cost)
		handshakes.Add(1)
	})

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

// A stall leaves old datagrams in the socket of a process that has CPU to spare. Its clients' handshakes need not yield for long.
func TestProcessIsBehindNoLongerOnceItsReadersHaveKeptUp(t *testing.T) {
	receiver := listen(t, anyPort)
	stalledAt := clock.Now().Add(-2 * behindWait)
	receiver.behindAt.Store(int64(stalledAt))
	if receiver.checkBehind() {
		t.Error("it is behind though no datagram has waited since its stall")
	}
}
