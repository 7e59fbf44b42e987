package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// movingTo is a process's links while a large message is on its way to an address.
type movingTo struct{ self, to ids.Address }

func (m movingTo) Sending(to ids.Address) bool { return to == m.to }
func (m movingTo) Receiving() bool             { return m.self == m.to }

// crawl runs the store for longer than any fixed allowance, while the messages that match stay on a thin link to one member.
// It returns them by their senders, and leaves the link moving.
func (s *store) crawl(to ids.Address, matches func(*msg.Message) bool) map[*process][]msg.Addressed {
	held := map[*process][]msg.Addressed{}
	for end := s.now.Add(4 * time.Second); s.now < end; s.now = s.now.Add(5 * time.Millisecond) {
		for _, address := range addresses {
			p := s.running[address]
			s.tick(p)
			p.outbox.Messages = slices.DeleteFunc(p.outbox.Messages, func(m msg.Addressed) bool {
				if m.To != to || !matches(m.Message) {
					return false
				}
				held[p] = append(held[p], m)
				p.outbox.Links, s.running[to].outbox.Links = movingTo{address, to}, movingTo{to, to}
				return true
			})
			s.deliverFrom(p)
		}
	}
	return held
}

func TestALogOnAThinLinkIsAskedForAndSentOnce(t *testing.T) {
	s := newStore(t)
	s.stop("d:1")
	s.start("d:1", raftlog.Image{})
	copies := 0
	for _, held := range s.crawl("d:1", func(m *msg.Message) bool { return m.JoinReply != nil }) {
		copies += len(held)
	}
	if copies != 1 {
		t.Errorf("%d copies of the log were sent", copies)
	}
}

func TestAnAppendOnAThinLinkIsSentOnceAndIsNotTooLate(t *testing.T) {
	s := newStore(t)
	leader := s.running[s.running["a:1"].Leader().Address]
	slow := s.running[addresses[slices.IndexFunc(addresses, func(a ids.Address) bool { return s.running[a] != leader })]]
	before := slow.log.Last()
	leader.propose(catalog.Command{Note: &catalog.Event{What: "large"}})
	held := s.crawl(slow.config.Self, func(m *msg.Message) bool {
		var inner pb.Message
		if m.Raft != nil {
			assert.NoError(proto.Unmarshal(m.Raft.Data, &inner))
		}
		return len(inner.Entries) > 0
	})[leader]
	if len(held) != 1 {
		t.Fatalf("the entry was sent %d times", len(held))
	}
	leader.outbox.Messages = held
	s.deliverFrom(leader)
	if !before.Before(slow.log.Last()) {
		t.Error("the entry was dropped when it arrived")
	}
}

// The link is so congested that the receiver sees the first bytes of the log, and then nothing for 4 s.
func TestALogThatHasBegunToArriveIsSentOnceAndHasTheLinkToItself(t *testing.T) {
	s := newStore(t)
	s.stop("d:1")
	s.start("d:1", raftlog.Image{})
	copies, probes := 0, 0
	for range 800 {
		s.now = s.now.Add(5 * time.Millisecond)
		joiner := s.running["d:1"]
		joiner.outbox.Links = nil
		if copies > 0 && joiner.peers.Receiving == 0 {
			joiner.outbox.Links = movingTo{"d:1", "d:1"}
		}
		for _, address := range addresses {
			p := s.running[address]
			s.tick(p)
			p.outbox.Messages = slices.DeleteFunc(p.outbox.Messages, func(m msg.Addressed) bool {
				if m.Message.JoinReply != nil {
					copies++
					p.outbox.Links = movingTo{address, "d:1"}
				}
				if m.Message.Probe != nil && copies > 0 && (m.To == "d:1" || address == "d:1") {
					probes++
				}
				return m.Message.JoinReply != nil
			})
			s.deliverFrom(p)
		}
	}
	if copies != 1 || probes > 30 {
		t.Errorf("%d copies of the log were sent, and %d probes beside them", copies, probes)
	}
}

// A link that has lost its connection keeps what it is given for a second, and does not count as sending meanwhile.
func TestALargeAppendIsNotQueuedManyTimesWhileItsLinkReconnects(t *testing.T) {
	s := newStore(t)
	leader := s.running[s.running["a:1"].Leader().Address]
	slow := addresses[slices.IndexFunc(addresses, func(a ids.Address) bool { return s.running[a] != leader })]
	const bytes = 32 << 10
	leader.propose(catalog.Command{Note: &catalog.Event{What: strings.Repeat("x", bytes)}})
	copies := 0
	for end := s.now.Add(time.Second); s.now < end; s.now = s.now.Add(5 * time.Millisecond) {
		for _, address := range addresses {
			p := s.running[address]
			s.tick(p)
			p.outbox.Messages = slices.DeleteFunc(p.outbox.Messages, func(m msg.Addressed) bool {
				queued := m.To == slow && m.Message.Raft != nil && len(m.Message.Raft.Data) > bytes
				if queued {
					copies++
				}
				return queued
			})
			s.deliverFrom(p)
		}
	}
	if copies == 0 {
		t.Fatal("the entry was never sent")
	}
	if copies > 2 {
		t.Errorf("the entry was queued %d times", copies)
	}
}

// Late probes are the sign of a crowded link, and more messages crowd it further.
func TestMembersQueueNoMoreMessagesWhileAllTheirLinksAreLate(t *testing.T) {
	if knownbug.Expect(t, `messages a second, and then`) {
		return
	}
	s := newStore(t)
	count := func(late bool) (queued int) {
		s.holds = func(m msg.Addressed) bool {
			if !m.Hedge && !m.Message.Urgent() {
				queued++
			}
			return late && m.Message.Probe != nil
		}
		s.run(3 * time.Second)
		return queued / 3
	}
	if calm, late := count(false), count(true); late > calm*11/10 {
		t.Errorf("the members queued %d messages a second, and then %d", calm, late)
	}
}
