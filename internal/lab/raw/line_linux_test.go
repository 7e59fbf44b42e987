package raw

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/eventloop"
)

// stage is one client with a shortcut to a server whose part the test plays, by a clock that the test sets.
type stage struct {
	t      *testing.T
	now    time.Duration
	thread *Thread
	tenant *Tenant
	server *net.UDPConn
}

func newStage(t *testing.T) *stage {
	s := &stage{t: t, now: time.Second, server: assert.Must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))}
	s.thread = assert.Must(NewThread(func() time.Duration { return s.now }))
	t.Cleanup(func() { s.thread.Close(); s.server.Close() })
	address := s.server.LocalAddr().String()
	client := assert.Must(Dial(t.Context(), Config{Store: []string{address}}))
	if err := s.thread.Add(client); err != nil {
		t.Fatal(err)
	}
	s.tenant = client.Tenant(1)
	s.tenant.shortcut = shortcut{
		until: eventloop.Never, line: client.protocol.(*oracle).findOrAddLine(s.thread.findOrAddPeer(address)), timeout: time.Minute,
		bytes: wire.UsualDatagramBytes, request: wire.Request{Tenant: 1, Count: 1, Mode: wire.Direct},
	}
	return s
}

func (s *stage) begin(calls int) {
	for range calls {
		s.thread.Begin(s.now, &Call{Tenant: s.tenant, Deadline: time.Hour})
	}
}

// expect runs the thread, which must send datagrams with so many requests each. It returns all the requests.
func (s *stage) expect(counts ...int) (all []wire.Request) {
	s.t.Helper()
	sent := s.thread.Send()
	s.thread.Receive()
	if sent += s.thread.Send(); sent != len(counts) {
		s.t.Fatalf("sent %d datagrams; want %d", sent, len(counts))
	}
	for _, count := range counts {
		requests, _ := s.read()
		if len(requests) != count {
			s.t.Fatalf("a datagram has %d requests; want %d", len(requests), count)
		}
		all = append(all, requests...)
	}
	return all
}

func (s *stage) read() ([]wire.Request, netip.AddrPort) {
	packet := make([]byte, wire.MaxDatagramBytes)
	_ = s.server.SetReadDeadline(time.Now().Add(10 * time.Second))
	n, from, _ := s.server.ReadFromUDPAddrPort(packet)
	requests, _, _ := wire.ParseRequests(nil, packet[:n])
	return requests, from
}

// answer gives values to some requests, after a time.
func (s *stage) answer(after time.Duration, requests []wire.Request) {
	s.now += after
	for _, request := range requests {
		var encoder wire.ReplyEncoder
		encoder.Reset(nil)
		encoder.Add(&wire.Reply{ID: request.ID, Verdict: wire.Issued, First: 1}, wire.UsualRoom)
		s.thread.protocol.receive(s.now, encoder.Finish())
	}
}

func TestCallsThatFindTheWindowShutShareTheNextDatagram(t *testing.T) {
	s := newStage(t)
	s.begin(window + 5)
	inFlight := s.expect(1, 1)
	s.answer(time.Millisecond, inFlight[:1])
	s.answer(time.Millisecond, append(s.expect(5), inFlight[1]))
	if len(s.thread.Done) != window+5 {
		t.Errorf("%d calls have ended; want %d", len(s.thread.Done), window+5)
	}
}

func TestCallsGatherForAGapBehindAQueue(t *testing.T) {
	s := newStage(t)
	for _, roundTrip := range []time.Duration{time.Millisecond, 80 * time.Millisecond, 80 * time.Millisecond, 80 * time.Millisecond} {
		s.now += 100 * time.Millisecond
		s.begin(1)
		s.answer(roundTrip, s.expect(1))
	}
	s.now += 100 * time.Millisecond
	s.begin(1)
	s.answer(30*time.Millisecond, s.expect(1))
	s.begin(3)
	s.expect()
	s.now += 100 * time.Millisecond
	s.expect(3)
}

func TestABatchDoesNotLeaveByOneSocket(t *testing.T) {
	const datagrams = 60
	s := newStage(t)
	for range datagrams {
		s.thread.post(datagram{from: s.tenant.client.host, to: s.tenant.line.to, data: []byte{0}, requests: 1})
	}
	bySender := map[netip.AddrPort]int{}
	for range s.thread.Send() {
		_, from := s.read()
		bySender[from]++
	}
	if len(bySender) != datagrams/requestsPerTurn {
		t.Errorf("the batch came from %v", bySender)
	}
}

func TestCallsLeaveTheirShortcutsOnceTheirServerIsSaidToBeOusted(t *testing.T) {
	s := newStage(t)
	s.begin(window + 3)
	var encoder wire.ReplyEncoder
	encoder.Reset(nil)
	ousted := wire.Ousted("").With(s.tenant.shortcut.line.to.tag)
	encoder.Add(&wire.Reply{ID: s.expect(1, 1)[0].ID, Verdict: wire.Issued, First: 1, Ousted: ousted}, wire.UsualRoom)
	s.thread.protocol.receive(s.now, encoder.Finish())
	s.begin(1)
	if got := s.thread.inCores.length; got != window+3 {
		t.Errorf("the core has %d calls; want %d", got, window+3)
	}
}
