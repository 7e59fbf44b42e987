package leaders

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// snapshots selects Raft's snapshots, and the logs that are copied to members that join.
func snapshots(m *msg.Message) bool {
	if m != nil && m.Detour != nil {
		m = m.Detour.Message
	}
	var raft pb.Message
	return m != nil && (m.JoinReply != nil || m.Raft != nil && proto.Unmarshal(m.Raft.Data, &raft) == nil && raft.GetType() == pb.MsgSnap)
}

// Two members of six return from a long absence just as a third dies, so nothing is committed until one of the two has a
// snapshot. That is not the leader's fault, and every new leader would have to begin again.
func TestLeaderKeepsItsPlaceWhileASlowSnapshotIsOnItsWay(t *testing.T) {
	for _, transit := range []time.Duration{2 * time.Second, 5 * time.Second} {
		t.Run(fmt.Sprint(transit), func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithMembers(6))
			scene.Each(s.Clients, (*sim.Machine).Kill)
			followers := s.Followers()
			heal := s.Disturb(s.Members, followers[:2], sim.Noise{Loss: 1})
			for compacted := s.Catalog().Applied.Revision + 500; s.Catalog().Applied.Revision < compacted; {
				s.Run(time.Second)
			}
			s.Disturb(s.Members, s.Members, sim.Noise{Lag: transit, Only: snapshots})
			followers[2].Kill()
			s.Primary(2).Kill()
			heal()
			began := s.Now()
			s.Get(s.NewClient(), 2)
			s.Expect(s.Now()-began >= transit, "no snapshot was needed, so this test proves nothing")
		})
	}
}
