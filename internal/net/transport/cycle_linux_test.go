package transport

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/net/udp"
)

// resting is a handler of clients' datagrams whose every rest is equally long.
type resting time.Duration

func (resting) Take([]udp.Packet)        {}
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
