package node

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/udp"
)

// newCyclingReader returns a reader whose loop the test plays, and a count of its wake-ups.
func newCyclingReader(t *testing.T) (r *reader, wakes *int) {
	r, core := newTestReader(t)
	r.shell.OnTick = func(now clock.Instant) { core.Tick(now, 0) }
	wakes = new(int)
	r.replier.wake = func() { *wakes++ }
	return r, wakes
}

// A reply that was larger than its request would let a forged request flood a third party.
func TestAcknowledgementAndAnswerDoNotShareTheRoomOfOneRequest(t *testing.T) {
	r, _ := newCyclingReader(t)
	c, to := newTestClient(t), r.replier.newSender()
	to.peer, to.room, to.requests, to.holds = c.packet(parking(1)).Peer, wire.LeastRoom, 1, 1
	deliver([]msg.Answer{{Asker: to, Reply: wire.Reply{ID: 1, Verdict: wire.Parked}}, {Asker: to, Reply: wire.Reply{ID: 1, Verdict: wire.Issued}}}, nil)
	r.Rest()
	c.expect(verdicts{1: wire.Parked})
	c.expect(verdicts{1: wire.Issued})
}

func TestReaderIsWokenForLateAnswersAndReadsNothingUntilAllAreSent(t *testing.T) {
	r, wakes := newCyclingReader(t)
	crowd, last := newTestClient(t), newTestClient(t)
	for id := range wire.RequestID(datagramsPerFlush) {
		r.handle([]udp.Packet{crowd.packet(parking(id))}, true)
	}
	r.handle([]udp.Packet{last.packet(parking(1))}, true)
	last.expect(verdicts{1: wire.Parked})
	r.shell.Do(func(now clock.Instant) { r.shell.OnTick(now.Add(time.Minute)) })
	if *wakes != 1 || r.Rest() <= 0 || *wakes != 2 {
		t.Fatalf("after %d wake-ups, the reader would read on while replies wait", *wakes)
	}
	if rest := r.Rest(); rest > 0 {
		t.Errorf("with a backlog in its socket, the reader would rest for %v", rest)
	}
	last.expect(verdicts{1: wire.Refused})
}

func TestRestEndsThoughNoRoundCanEverBegin(t *testing.T) {
	r, _ := newCyclingReader(t)
	r.shell.nextRound.Store(int64(clock.Never))
	r.handle([]udp.Packet{newTestClient(t).packet(parking(1))}, false)
	time.Sleep(maxUnread)
	if rest := r.Rest(); rest > 0 {
		t.Errorf("the reader would rest for %v more", rest)
	}
}
