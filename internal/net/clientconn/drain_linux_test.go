package clientconn

import (
	"net"
	"slices"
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

// inBursts is an onDatagram that is given the ID zero at each EndBurst.
type inBursts struct{ onDatagram }

func (b inBursts) EndBurst() { b.receive(0) }

// The agent's answers wait for the end of a burst.
func TestBurstEndsAtItsLimitAndAfterAMalformedDatagram(t *testing.T) {
	server, events, release := listen(t), make(chan wire.RequestID, 4*maxBurst), make(chan struct{})
	c := assert.Must(New(Config{}, inBursts{onDatagram{receive: func(id wire.RequestID) {
		events <- id
		<-release
	}}}))
	defer c.Close()
	c.Send(client.Send{To: ids.Address(server.LocalAddr().String()), Requests: []wire.Request{{ID: 1, Tenant: 1, Count: 1}}, Datagram: true})
	_, from, err := server.ReadFrom(make([]byte, wire.MaxDatagramBytes))
	assert.NoError(err)
	sendReply(server, from, 1)
	got := []wire.RequestID{<-events}
	for id := wire.RequestID(2); id <= maxBurst+1; id++ {
		sendReply(server, from, id)
	}
	assert.Must(server.WriteTo([]byte("malformed"), from))
	close(release)
	for !slices.Contains(got, maxBurst+1) || got[len(got)-1] != 0 {
		got = append(got, <-events)
	}
	if first := slices.Index(got, 0); first > maxBurst {
		t.Errorf("the handler was given %v; want a zero after %d datagrams at most", got, maxBurst)
	}
}
