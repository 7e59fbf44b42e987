package transport

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/net/udp"
)

// resting is a handler of clients' datagrams whose every rest is equally long.
type resting time.Duration

func (resting) Take([]udp.Packet)        {}
func (resting) Full() bool               { return false }
func (resting) Finish(bool)              {}
func (r resting) Rest() time.Duration    { return time.Duration(r) }
func (resting) RunTimers() time.Duration { return time.Hour }
func (r resting) Idle() bool             { return r < 0 }

func TestACycleReceivesPeersDatagramsWhetherItWaitsRestsOrParks(t *testing.T) {
	for _, rest := range []resting{0, resting(time.Hour), -1} {
		received := make(chan string, 2)
		receiver, err := Listen(Config{
			Listen: anyPort, Cycles: true, Requests: func(*udp.Socket, func()) Requests { return rest },
			Receive: func(arrivals []Arrival) { received <- string(arrivals[0].Payload) },
		})
		must(t, err)
		defer receiver.Close()
		receiver.Start()
		sender := start(t, anyPort)
		for text, express := range map[string]bool{"ordinary": false, "express": true} {
			batch := sender.NewBatch()
			batch.Post(receiver.Address(), []byte(text), express)
			batch.Finish()
			if got := next(t, received); got != text {
				t.Errorf("received %q; want %q", got, text)
			}
		}
	}
}

// stuck is a handler that waits for its turn until the test ends, or else takes every batch for a whole turn's work.
type stuck struct {
	resting
	until   <-chan struct{}
	waiting chan<- string
	takes   int
	longest *atomic.Int32 // The most Takes in a turn.
}

func (s *stuck) Take([]udp.Packet) { s.takes++ }
func (s *stuck) Full() bool        { return true }
func (s *stuck) Finish(bool) {
	s.longest.Store(max(s.longest.Load(), int32(s.takes)))
	s.takes = 0
	if s.until != nil {
		s.waiting <- "the first reader waits"
		<-s.until
	}
}

func TestInAFloodTurnsAreShortAndPeersAreHeardWhileTheFirstReaderWaits(t *testing.T) {
	received, waiting := make(chan string, 1), make(chan string, 1)
	var receiver *Endpoint
	var longest atomic.Int32
	receiver, err := Listen(Config{
		Listen: anyPort, Cycles: true, Readers: 2, Receive: func(arrivals []Arrival) { received <- string(arrivals[0].Payload) },
		Requests: func(socket *udp.Socket, _ func()) Requests {
			if socket == receiver.udp[PeerSockets] {
				return &stuck{until: t.Context().Done(), waiting: waiting, longest: &longest}
			}
			return &stuck{longest: &longest}
		},
	})
	must(t, err)
	t.Cleanup(func() { receiver.Close() })
	flooder, err := net.Dial("udp", receiver.Address())
	must(t, err)
	defer flooder.Close()
	flood := func(batches int) {
		for range batches * udp.BatchSize {
			flooder.Write([]byte{0})
		}
	}
	flood(2) // The first reader's backlog gives the second a share of what follows.
	go receiver.readInCycles(receiver.udp[PeerSockets], true)
	next(t, waiting)
	if got := longest.Load(); got != 1 {
		t.Errorf("a turn took %d batches, though the first was enough", got)
	}
	flood(4)
	batch := start(t, anyPort).NewBatch()
	batch.Post(receiver.Address(), []byte("forwarded"), false)
	batch.Finish()
	go receiver.readInCycles(receiver.udp[PeerSockets+1], false)
	next(t, received)
}
