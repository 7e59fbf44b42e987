package clientconn

import (
	"net"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/client"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/faulty"
)

// Two zones have lost power. The kernel keeps the datagrams for their 40 servers while it waits for ARP, and charges them to the socket.
func TestDeadNeighboursCostALiveServerNoRequestAndNoReply(t *testing.T) {
	dead := faulty.DeadNeighbours(t, 40)
	if dead == nil {
		return
	}
	live := assert.Must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.ParseIP(faulty.BridgeHost)}))
	replies := make(chan wire.RequestID, 1)
	c := assert.Must(New(Config{}, onDatagram{receive: func(id wire.RequestID) { replies <- id }}))
	defer c.Close()
	deadline := time.Now().Add(10 * time.Second)
	assert.NoError(live.SetReadDeadline(deadline))

	packet := make([]byte, wire.MaxDatagramBytes)
	for id := wire.RequestID(1); id <= 300; id++ {
		for _, to := range append(dead, live.LocalAddr().String()) {
			c.Send(client.Send{To: ids.Address(to), Requests: []wire.Request{{ID: id, Tenant: 1, Count: 1}}, Datagram: true})
		}
		_, from, err := live.ReadFrom(packet)
		if err != nil {
			t.Fatalf("request %d did not reach the live server: %v", id, err)
		}
		sendReply(live, from, id)
		select {
		case <-replies:
		case <-time.After(time.Until(deadline)):
			t.Fatalf("reply %d did not reach the client", id)
		}
	}
}
