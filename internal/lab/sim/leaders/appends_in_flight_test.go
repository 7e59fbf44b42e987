package leaders

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// A real link drops what does not fit its queue, and the leader then encodes those entries again.
func TestLeaderSendsASlowFollowerNoMoreThanALinkQueues(t *testing.T) {
	knownbug.OnlyOnRequest(t) // It takes minutes under the race detector.
	const linkQueue = 8 << 20 // As in package transport.
	s := scene.NewStory(t, func(s *sim.Setup) { s.Groups, s.Tenants, s.Transfers = 100, 100, true })
	sent := map[uint64]int{} // The size of each entry.
	s.Disturb([]*sim.Machine{s.A}, []*sim.Machine{s.B}, sim.Noise{Stall: true, Only: func(m *msg.Message) bool {
		if !sim.Connections(m) {
			return false
		}
		for _, entry := range sim.RaftOf(m).GetEntries() {
			sent[entry.GetIndex()] = len(entry.GetData())
		}
		return true
	}})
	for range 12 {
		tenants := make([]ids.TenantID, 100_000)
		for i := range tenants {
			tenants[i] = ids.TenantID(s.Rand.Int64())
		}
		s.Perform(scene.Create(tenants...))
	}
	total := 0
	for _, size := range sent {
		total += size
	}
	s.Expect(total <= linkQueue, "%d MiB are on their way to one follower", total>>20)
}
