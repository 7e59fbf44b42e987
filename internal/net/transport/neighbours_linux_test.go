package transport

import (
	"fmt"
	"testing"

	"github.com/ledgerline/tso/internal/lab/faulty"
)

// A server goes on renewing with members that have lost power, and forwarding to servers that have. The kernel keeps
// those datagrams while it waits for ARP, and charges them to the socket by which the other renewals leave.
func TestDeadNeighboursCostALivePeerNoDatagram(t *testing.T) {
	dead := faulty.DeadNeighbours(t, 40)
	if dead == nil {
		return
	}
	listen := func() (*Endpoint, chan string) {
		received := make(chan string, 1)
		e, err := Listen(Config{Listen: faulty.BridgeHost + ":0", Receive: func(arrivals []Arrival) { received <- string(arrivals[0].Payload) }})
		must(t, err)
		t.Cleanup(func() { e.Close() })
		e.Start()
		return e, received
	}
	server, atServer := listen()
	member, atMember := listen()

	for round := range 300 {
		payload := fmt.Append(nil, round)
		batch := server.Express()
		for _, to := range append(dead, member.Address()) {
			batch.Post(to, payload)
		}
		batch.Finish()
		next(t, atMember)
		member.Post(server.Address(), payload)
		next(t, atServer)
	}
}
