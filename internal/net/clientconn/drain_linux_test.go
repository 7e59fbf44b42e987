package clientconn

import (
	"net"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/client"
	"github.com/ledgerline/tso/internal/core/wire"
)

// onDatagram is a Handler that passes the ID of each datagram's first reply to a function.
type onDatagram struct {
	streamedReplies
	receive func(wire.RequestID)
}

func (o onDatagram) ReceiveDatagram(_ trust.Role, _ *ticket.Held, replies []wire.Reply) {
	o.receive(replies[0].ID)
}

func sendReply(from *net.UDPConn, to net.Addr, id wire.RequestID) {
	var reply wire.ReplyEncoder
	reply.Reset(make([]byte, 0, wire.UsualRoom))
	reply.Add(&wire.Reply{ID: id, Verdict: wire.Parked}, wire.UsualRoom)
	assert.Must(from.WriteTo(reply.Finish(), to))
}

// In a busy process the socket's reader may wait for seconds to run.
func TestDrainDeliversRepliesWhileTheReaderIsHeldUp(t *testing.T) {
	server, held, release := listen(t), make(chan struct{}), make(chan struct{})
	var drained []wire.RequestID
	c := assert.Must(New(Config{}, onDatagram{receive: func(id wire.RequestID) {
		if id == 1 {
			close(held)
			<-release
			return
		}
		drained = append(drained, id)
	}}))
	defer c.Close()
	defer close(release)
	c.Send(client.Send{To: ids.Address(server.LocalAddr().String()), Requests: []wire.Request{{ID: 1, Tenant: 1, Count: 1}}, Datagram: true})
	_, from, err := server.ReadFrom(make([]byte, wire.MaxDatagramBytes))
	assert.NoError(err)
	sendReply(server, from, 1)
	<-held

	sendReply(server, from, 2)
	sendReply(server, from, 3)
	for deadline := time.Now().Add(10 * time.Second); len(drained) < 2; c.Drain() {
		if time.Now().After(deadline) {
			t.Fatalf("Drain delivered only %v", drained)
		}
	}
}
