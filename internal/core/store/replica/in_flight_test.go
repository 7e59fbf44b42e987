package replica

import (
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
)

// A real link drops what does not fit its queue, and the leader then encodes those entries again.
func TestLeaderSendsASlowFollowerNoMoreThanALinkQueues(t *testing.T) {
	const linkQueue, entries = 8 << 20, 12 // As in package transport.
	s := newStore(t)
	leader, follower := s.leaderAndFollower()
	sent := map[uint64]int{} // The size of each entry.
	s.holds = func(e msg.Addressed) bool {
		if e.To != follower.config.Self || e.Message.Raft == nil {
			return false
		}
		var message pb.Message
		assert.NoError(proto.Unmarshal(e.Message.Raft.Data, &message))
		for _, entry := range message.Entries {
			sent[entry.GetIndex()] = len(entry.Data)
		}
		return message.GetType() == pb.MsgApp
	}
	for range entries {
		leader.propose(catalog.Command{Note: &catalog.Event{What: strings.Repeat("x", 900<<10)}})
		leader.endEvent()
		for range 6 {
			s.step()
		}
	}
	total := 0
	for _, size := range sent {
		total += size
	}
	if len(leader.notes) != entries || total == 0 || total > linkQueue {
		t.Errorf("%d entries are committed, and %d KiB are on their way to one follower", len(leader.notes), total>>10)
	}
}
