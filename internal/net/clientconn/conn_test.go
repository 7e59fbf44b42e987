package clientconn

import (
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/api/apitest"
	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/client"
	"github.com/ledgerline/tso/internal/core/wire"
)

// streamedReplies is a Handler that passes on the replies from streams.
type streamedReplies chan wire.Reply

func (streamedReplies) ReceiveDatagram(trust.Role, *ticket.Held, []wire.Reply) {}
func (s streamedReplies) ReceiveStreamed(_ ids.Address, _ *trust.Identity, reply wire.Reply) {
	s <- reply
}
func (streamedReplies) EndBurst()                      {}
func (streamedReplies) Unreachable(ids.Address, error) {}
func (streamedReplies) NoteAnswering([]ids.Address)    {}
func (streamedReplies) StartOver([]ids.Address)        {}
func (streamedReplies) Contact() Contact               { return Contact{} }
func (streamedReplies) Failed(ids.Address, error)      {}

func newConn(t *testing.T) (*Conn, streamedReplies) {
	replies := make(streamedReplies, 8)
	c := assert.Must(New(Config{}, replies))
	t.Cleanup(c.Close)
	return c, replies
}

func listen(t *testing.T) *net.UDPConn {
	socket := assert.Must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	t.Cleanup(func() { socket.Close() })
	return socket
}

func expectDatagram(t *testing.T, at *net.UDPConn, want ...wire.Request) {
	t.Helper()
	assert.NoError(at.SetReadDeadline(time.Now().Add(10 * time.Second)))
	packet := make([]byte, wire.MaxDatagramBytes)
	n, err := at.Read(packet)
	if err != nil {
		t.Fatalf("no datagram came: %v", err)
	}
	got, _, err := wire.ParseRequests(nil, packet[:n])
	if err != nil || !slices.Equal(got, want) {
		t.Fatalf("the server got %+v, %v; want %+v", got, err, want)
	}
}

func TestStreamCarriesOnlyWhatTheCoreSendsOnIt(t *testing.T) {
	oracle := apitest.NewOracle()
	server, _ := apitest.Serve(t, apitest.AnyPort, api.Config{Oracle: oracle}) // Its port drops clients' datagrams.
	c, replies := newConn(t)
	c.Send(client.Send{To: ids.Address(server), Requests: []wire.Request{{ID: 1, Tenant: 1, Count: 1}}, Datagram: true, Ignored: true})
	c.Send(client.Send{To: ids.Address(server), Requests: []wire.Request{{ID: 2, Tenant: 1, Count: 1}}, Datagram: true, Stream: true})
	(<-oracle).Answer(wire.Reply{Verdict: wire.Issued})
	if reply := <-replies; reply.ID != 2 {
		t.Fatalf("got %+v; want the reply to the second request", reply)
	}
}

func TestFirstRequestToANameNeedsNoRetry(t *testing.T) {
	server := listen(t)
	c, _ := newConn(t)
	request := wire.Request{ID: 1, Tenant: 1, Count: 1}
	name := fmt.Sprint("localhost:", server.LocalAddr().(*net.UDPAddr).Port)
	c.Send(client.Send{To: ids.Address(name), Requests: []wire.Request{request}, Datagram: true})
	expectDatagram(t, server, request)
}

// A reply says only where its values begin. If a request's ID went out with another request's count, its caller would
// use values that were never reserved.
func TestRequestsThatWaitedForATicketAreSentAsTheyWere(t *testing.T) {
	first, second := listen(t), listen(t)
	c, _ := newConn(t)
	c.tickets = new(ticket.Cache)        // It has no ticket.
	reused := make([]wire.Request, 0, 2) // As the client reuses the memory of its requests.
	delay := func(to *net.UDPConn, requests ...wire.Request) {
		c.delay(client.Send{To: ids.Address(to.LocalAddr().String()), Requests: append(reused, requests...), Datagram: true})
	}
	latest := []wire.Request{{ID: 2, Tenant: 7, Count: 100}, {ID: 3, Tenant: 8, Count: 5}}
	elsewhere := wire.Request{ID: 4, Tenant: 7, Count: 2}
	delay(first, wire.Request{ID: 1, Tenant: 7, Count: 1})
	delay(first, latest...)
	delay(second, elsewhere)

	c.tickets = nil
	c.sendDelayed()

	expectDatagram(t, first, latest...)
	expectDatagram(t, second, elsewhere)
}
