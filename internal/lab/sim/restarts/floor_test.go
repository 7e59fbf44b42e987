package restarts

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store"
	"github.com/ledgerline/tso/internal/core/trail"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// diskAt returns a member's disk as if its cluster were at an old version. Package upgrades has the disks of real releases.
func diskAt(m *sim.Machine, v version.Cluster) []byte {
	image, _, err := raftlog.Decode(m.Backup())
	assert.NoError(err)
	last := image.Entries[len(image.Entries)-1]
	image.HardState.Commit = last.Index
	c := assert.Must(store.Replay(image))
	c.Version, c.Trail = v, trail.Trail{}
	c.Applied.Revision += 100 // The judge knows what the catalog was at every entry that any member has written.
	image.HardState.Commit = new(uint64(c.Applied.Revision))
	metadata := &pb.SnapshotMetadata{ConfState: image.Snapshot.Metadata.ConfState, Term: last.Term, Index: image.HardState.Commit}
	return raftlog.Encode(raftlog.Write{Snapshot: &pb.Snapshot{Metadata: metadata, Data: c.Snapshot()}, HardState: image.HardState})
}

// Each fault comes when the leader has opened its era, and has yet to raise the version.
func TestStoreServesNothingUntilItHasRaisedItsVersionThoughThatIsInterrupted(t *testing.T) {
	t.Parallel()
	faults := map[string]func(s scene.Story, leader *sim.Machine, old []byte){
		"the leader dies":         func(_ scene.Story, leader *sim.Machine, _ []byte) { leader.PowerOff() },
		"the leader is cut off":   func(s scene.Story, leader *sim.Machine, _ []byte) { s.CutOff(leader) },
		"the leader's disk hangs": func(_ scene.Story, leader *sim.Machine, _ []byte) { leader.HangDisk() },
		"every member loses power, and the leader's disk goes back": func(s scene.Story, leader *sim.Machine, old []byte) {
			scene.Each(s.Members, (*sim.Machine).PowerOff)
			leader.SwapDisk(old)
			scene.Each(s.Members, (*sim.Machine).Start)
		},
	}
	for name, fault := range faults {
		for v := version.First; v < version.Floor; v++ {
			t.Run(fmt.Sprintf("%s, from version %d", name, v), func(t *testing.T) {
				s := scene.NewStory(t)
				s.Perform(s.Advance(1, time.Hour))
				before, leader, era := s.Get(s.Clients[0], 1), s.Leader(), s.Catalog().Era
				scene.Each(slices.Concat(s.Members, s.Servers), (*sim.Machine).PowerOff)
				old := diskAt(leader, v)
				for _, m := range s.Members {
					m.SwapDisk(old)
				}
				scene.Each(slices.Concat(s.Members, s.Servers), (*sim.Machine).Start)

				anyMember := func(match func(*sim.Member) bool) bool {
					return slices.ContainsFunc(s.Members, func(m *sim.Machine) bool {
						p := m.Member()
						s.Expect(p == nil || !p.Serving() || p.Catalog().Version == version.Floor, "%v serves at another version than the floor", m)
						leader = m
						return p != nil && match(p)
					})
				}
				s.Until("a leader opens its era", func() bool {
					return anyMember(func(p *sim.Member) bool { return p.Leading() && p.Catalog().Era > era })
				})
				s.Expect(leader.Member().Catalog().Version == v, "the version has risen already")
				fault(s, leader, old)
				s.Until("a member serves", func() bool { return anyMember((*sim.Member).Serving) })
				s.Expect(s.Get(s.Clients[0], 1) > before, "the advanced tenant has gone back")
				s.Served()
			})
		}
	}
}
