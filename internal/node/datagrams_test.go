package node

import (
	"log/slog"
	"math"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/entropy"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/server"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/transport"
	"github.com/ledgerline/tso/internal/net/udp"
)

// testPatience is how long a test waits for a packet on loopback.
const testPatience = 10 * time.Second

var (
	quiet = slog.New(slog.DiscardHandler)
	// anyPort suits a process that only sends: nothing needs to reach it at its advertised address.
	anyPort = Network{Listen: "127.0.0.1:0", Advertise: "127.0.0.1:1"}
)

// newTestReader returns a reader for a server that has not reached the store. Such a server answers a malformed
// request at once, and parks any other until it expires.
func newTestReader(t *testing.T) (*reader, *server.Server) {
	core := assert.Must(server.New(server.Config{Store: []ids.Address{"127.0.0.1:1"}, Rand: entropy.NewRand(), Log: quiet}))
	s := &Shell{Core: core, Outbox: &core.Outbox, AfterEvent: func() {}, Log: quiet}
	s.Endpoint = assert.Must(transport.Listen(transport.Config{Listen: anyPort.Listen, Log: quiet}))
	r := s.newReader(assert.Must(udp.Open()), nil).(*reader)
	t.Cleanup(func() { s.Endpoint.Close(); r.replier.socket.Close() })
	return r, core
}

// handle is one turn of a reader.
func (r *reader) handle(packets []udp.Packet, backlog bool) {
	r.Take(packets)
	r.Finish(backlog)
}

func malformed(id wire.RequestID, tenant ids.TenantID) wire.Request {
	return wire.Request{ID: id, Tenant: tenant}
}

func parking(id wire.RequestID) wire.Request {
	return wire.Request{ID: id, Tenant: 1, Count: 1, Mode: wire.Direct, Acknowledge: true, Seen: ids.Position{Term: 1}}
}

// testClient is a socket that replies are sent to.
type testClient struct {
	t    *testing.T
	conn *net.UDPConn
}

func newTestClient(t *testing.T) testClient {
	conn := assert.Must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	t.Cleanup(func() { conn.Close() })
	return testClient{t, conn}
}

func (c testClient) packet(requests ...wire.Request) udp.Packet {
	return udp.Packet{Data: wire.EncodeRequests(nil, 0, requests...), Peer: c.conn.LocalAddr().(*net.UDPAddr).AddrPort()}
}

type verdicts map[wire.RequestID]wire.Verdict

// expect reads the next datagram, which must hold exactly the wanted replies.
func (c testClient) expect(want verdicts) {
	c.t.Helper()
	buffer := make([]byte, wire.MaxDatagramBytes)
	c.conn.SetReadDeadline(time.Now().Add(testPatience))
	n, err := c.conn.Read(buffer)
	if err != nil {
		c.t.Fatalf("waiting for %v: %v", want, err)
	}
	replies := assert.Must(wire.ParseReplies(nil, buffer[:n]))
	if len(replies) != len(want) || slices.ContainsFunc(replies, func(r wire.Reply) bool { return want[r.ID] != r.Verdict }) {
		c.t.Fatalf("got the datagram %+v; want %v", replies, want)
	}
}

func TestRepliesThatAreReadyTogetherShareADatagramAndFindTheirOwnClient(t *testing.T) {
	r, core := newTestReader(t)
	first, second := newTestClient(t), newTestClient(t)

	r.handle([]udp.Packet{first.packet(parking(1), malformed(2, 1), parking(3)), {Data: []byte("junk")}, first.packet(parking(4))}, false)
	first.expect(verdicts{1: wire.Parked, 2: wire.Malformed, 3: wire.Parked})
	first.expect(verdicts{4: wire.Parked})

	// These datagrams take the slots of those whose requests are still parked.
	r.handle([]udp.Packet{second.packet(malformed(5, 1)), second.packet(parking(6))}, false)
	second.expect(verdicts{5: wire.Malformed})
	second.expect(verdicts{6: wire.Parked})

	r.shell.Do(func(now clock.Instant) { core.Tick(now.Add(time.Minute), 0) })
	first.expect(verdicts{1: wire.Refused, 3: wire.Refused})
	first.expect(verdicts{4: wire.Refused})
	second.expect(verdicts{6: wire.Refused})
}

// Forwarded requests end in the order of their tenants, and not in that of their datagrams.
func TestLateAnswersShareADatagramInWhateverOrderTheyCome(t *testing.T) {
	r, _ := newTestReader(t)
	clients := []testClient{newTestClient(t), newTestClient(t)}
	var senders []*sender
	for _, c := range clients {
		to := r.replier.newSender()
		to.peer, to.room, to.requests, to.holds = c.packet(parking(0)).Peer, wire.LeastRoom, maxInlineAnswers/2+1, maxInlineAnswers/2+1
		senders = append(senders, to)
	}
	var answers []msg.Answer
	want := []verdicts{{}, {}}
	for id := range wire.RequestID(maxInlineAnswers + 2) {
		answers = append(answers, msg.Answer{Asker: senders[id%2], Reply: wire.Reply{ID: id, Verdict: wire.Issued}}, msg.Answer{Asker: func(wire.Reply) {}})
		want[id%2][id] = wire.Issued
	}
	deliver(answers, nil)
	clients[0].expect(want[0])
	clients[1].expect(want[1])
}

func TestOnlyADatagramThatIsShedWholeGoesUnanswered(t *testing.T) {
	const flood, neighbour = 1, 2
	r, _ := newTestReader(t)
	now := clock.Now().Add(time.Hour) // Later than any reading in handle, so that the last interval never ends.
	for range 50 {
		now = now.Add(10 * time.Millisecond)
		r.shedder.NoteRead(now, true)
		for range 100 {
			r.shedder.Admit(flood)
		}
	}

	c := newTestClient(t)
	r.handle([]udp.Packet{
		c.packet(malformed(1, flood), malformed(2, flood)),
		c.packet(malformed(3, flood), malformed(4, neighbour), malformed(5, flood)),
	}, true)
	c.expect(verdicts{3: wire.Refused, 4: wire.Malformed, 5: wire.Refused})
	if got := r.shell.counts; got.shed != 4 || got.datagrams != 2 || got.requests != 5 {
		t.Errorf("counted %d shed, of %d requests in %d datagrams; want 4 of 5 in 2", got.shed, got.requests, got.datagrams)
	}
}

func TestAFloodOfForbiddenRequestsIsShedAndUsesNoTenantsShare(t *testing.T) {
	const own, victim, datagrams = 1, 2, 1000
	r, _ := newTestReader(t)
	from := &sender{session: &ticket.Session{Tenants: trust.Tenants{{First: own, Last: own}}}, room: wire.LeastRoom}
	var now clock.Instant
	dropped := 0
	for range 20 {
		now, dropped = now.Add(10*time.Millisecond), 0
		r.shedder.NoteRead(now, true)
		for range datagrams {
			var replies wire.ReplyEncoder
			replies.Reset(make([]byte, 0, wire.MaxDatagramBytes))
			if _, drop := r.screen([]wire.Request{{Tenant: victim, Count: 1}}, from, &replies); drop {
				dropped++
			}
		}
	}
	if dropped < datagrams/2 {
		t.Errorf("under overload, %d of %d datagrams were dropped", dropped, datagrams)
	}
	if !r.shedder.Admit(victim) {
		t.Error("the tenant that the flood named was shed")
	}
}

func TestRequestsThatAreAnsweredAtOnceAllocateNothing(t *testing.T) {
	r, _ := newTestReader(t)
	c := newTestClient(t)
	requests := []wire.Request{malformed(1, 1), malformed(2, 2), malformed(3, 3)}
	packets := []udp.Packet{c.packet(requests...), c.packet(requests...)}
	if n := testing.AllocsPerRun(100, func() {
		for i := range packets {
			packets[i].Data = wire.EncodeRequests(packets[i].Data, 0, requests...) // The last replies overwrote it.
		}
		r.handle(packets, false)
	}); n != 0 {
		t.Errorf("a batch makes %v allocations", n)
	}
}

// On the TCP link, one lost packet would hold up every batch behind it, and the catalog's deltas too.
func TestTheLargestBatchesTravelAsDatagrams(t *testing.T) {
	const most = math.MaxInt64
	long := ids.Address(strings.Repeat("x", ids.MaxNameBytes))
	position := ids.Position{Term: most, Revision: most}
	request := wire.Request{
		ID: most, Cluster: most, Tenant: most, Count: math.MaxUint32, Group: most, Seen: position,
		Mode: wire.Direct, Acknowledge: true,
	}
	reply := wire.Reply{
		ID: most, Cluster: most, Verdict: wire.Issued, First: most, WasParked: true, Held: most,
		Route: wire.Route{Group: most, Seen: position, Members: []ids.Address{long, long, long}},
	}
	arrivals := make(chan int, 2*msg.MaxBatch)
	peer := assert.Must(transport.Listen(transport.Config{Listen: anyPort.Listen, Log: quiet, Receive: func(batch []transport.Arrival) {
		for _, a := range batch {
			if !a.Datagram || len(a.Payload) > transport.MaxPostBytes {
				t.Errorf("a message of %d bytes came, as a datagram: %t; want datagrams of %d at most", len(a.Payload), a.Datagram, transport.MaxPostBytes)
			}
			message := assert.Must(ReadMessage(trust.Unchecked.Role, a.Payload))
			if message.Replies != nil && message.Descent == nil {
				t.Error("some replies came without the cluster's descent")
			}
			arrivals <- len(message.Requests) + len(message.Replies)
		}
	}}))
	defer peer.Close()
	peer.Start()

	r, _ := newTestReader(t)
	r.shell.postAll(1, []msg.Addressed{{To: ids.Address(peer.Address()), Message: &msg.Message{Cluster: most, Requests: slices.Repeat([]wire.Request{request}, msg.MaxBatch)}}})
	r.shell.postAll(1, []msg.Addressed{{To: ids.Address(peer.Address()), Message: &msg.Message{Cluster: most, Descent: &catalog.Descent{Live: true}, Replies: slices.Repeat([]wire.Reply{reply}, msg.MaxBatch)}}})
	for missing := 2 * msg.MaxBatch; missing > 0; {
		select {
		case n := <-arrivals:
			missing -= n
		case <-time.After(testPatience):
			t.Fatalf("%d requests and replies never arrived", missing)
		}
	}
}
