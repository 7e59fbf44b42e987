package replica

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// A congested connection can carry nothing for a while, and its receiver then cannot tell that a log is on its way.
func TestALogOnACongestedLinkIsSentOnce(t *testing.T) {
	s := newStore(t)
	s.stop("d:1")
	s.start("d:1", raftlog.Image{})
	copies := 0
	for step := range 800 { // 4 s, in which the link moves for the first half of each second.
		s.now = s.now.Add(5 * time.Millisecond)
		s.running["d:1"].outbox.Links = movingTo{self: "d:1"}
		if copies > 0 && step%200 < 100 {
			s.running["d:1"].outbox.Links = movingTo{"d:1", "d:1"}
		}
		for _, address := range addresses {
			p := s.running[address]
			s.tick(p)
			p.outbox.Messages = slices.DeleteFunc(p.outbox.Messages, func(m msg.Addressed) bool {
				if m.Message.JoinReply != nil {
					copies++
					p.outbox.Links = movingTo{address, "d:1"}
				}
				return m.Message.JoinReply != nil
			})
			s.deliverFrom(p)
		}
	}
	if copies > 1 {
		t.Errorf("%d copies of the log were sent", copies)
	}
}

// A shell encodes under the core's lock whatever is not marked as large.
func TestALogThatIsRelayedIsStillMarkedAsLarge(t *testing.T) {
	const size = 4 * msg.MinLargeBytes
	relay := newStore(t).running["b:1"]
	log := (&msg.Message{Cluster: relay.cluster, JoinReply: make([]byte, size)}).Large(size, nil)
	sent := &msg.Message{Cluster: relay.cluster, Detour: &msg.Detour{From: "a:1", To: "c:1", Message: log}}
	relay.outbox.Messages = nil
	relay.Step("a:1", assert.Must(msg.Decode(sent.Encode())))
	if len(relay.outbox.Messages) != 1 {
		t.Fatalf("the relay sent %d messages", len(relay.outbox.Messages))
	}
	if relay.outbox.Messages[0].Message.LargeBytes() == 0 {
		t.Errorf("the relay would encode %d bytes under its lock", size)
	}
}

// The sender needs one copy to send, and the receiver one to keep.
func TestALogIsNotCopiedAgainAndAgainOnItsWay(t *testing.T) {
	if knownbug.Expect(t, `the log was copied \d+ times`) {
		return
	}
	const size = 8 << 20
	image := raftlog.Write(newStore(t).running["a:1"].Image()).WithData()
	image.Snapshot.Data = make([]byte, size)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	sent := &msg.Message{JoinReply: raftlog.Encode(image)}
	_, _, err := raftlog.Decode(assert.Must(msg.Decode(sent.Encode())).JoinReply)
	assert.NoError(err)
	runtime.ReadMemStats(&after)
	if copies := (after.TotalAlloc - before.TotalAlloc) / size; copies > 2 {
		t.Errorf("the log was copied %d times", copies)
	}
}
