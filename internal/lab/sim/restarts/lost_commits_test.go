package restarts

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// A is cut off, and keeps running, while the pair and C restart the store without entries that A has applied. When the cut
// heals, Raft would have A acknowledge its commit index without comparing the logs. A leader with a shorter log would
// then take itself for a copy and leave, and one with a longer log would never bring A up to date.
func TestRunningMemberGivesUpCommittedEntriesThatARestartHasLost(t *testing.T) {
	for name, overtaken := range map[string]bool{"the new log is shorter": false, "the new log is longer": true} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewStory(t)
			disk := s.Pair.Backup()
			s.C.PowerOff()
			for tenant := range ids.TenantID(100) {
				s.Begin(scene.Create(100 + tenant))
				s.Run(10 * sim.Milli)
			}
			heal := s.CutOff(s.A)
			scene.Each(s.Others(s.A), (*sim.Machine).PowerOff) // No witness is left in reach.
			s.Run(time.Second)
			lost := s.A.Member().Catalog().Applied
			s.Pair.SwapDisk(disk)
			s.PowerOn(s.Pair.And(s.C)...)
			s.Until("the store has restarted", func() bool { return s.Pair[0].Member().Serving() && s.C.Member().Serving() })
			for tenant := ids.TenantID(200); overtaken && s.Catalog().Applied.Revision <= lost.Revision; tenant++ {
				s.Begin(scene.Create(tenant))
				s.Run(10 * sim.Milli)
			}
			s.Run(time.Second)
			restarted := s.Catalog().Applied
			differ := s.Catalog().Owners.Of(100) == 0 && s.A.Member().Catalog().Owners.Of(100) != 0
			s.Expect(differ && overtaken == (restarted.Revision > lost.Revision),
				"A is at %v and the store at %v, so this test proves nothing", lost, restarted)

			// A member that hears of the restart before it hears the leader asks for the later log anyway. That is lost.
			s.After(300*sim.Milli, s.AddNoise(s.A, sim.Noise{Loss: 1, Only: joins}))
			heal()
			// The wait is short, because a leader and a member whose logs never match trade ever more messages.
			hasNewLog := func() bool { return !s.A.Member().Catalog().Applied.Before(restarted) }
			s.Expect(s.Await(time.Second, hasNewLog), "A has not taken the new log")
			s.Expect(s.A.Member().Catalog().Owners.Of(100) == 0, "A still has a tenant that the restart lost")
			s.Perform(scene.Create(99))
			s.Expect(s.Catalog().Applied.Term == restarted.Term, "A's return cost the store its leader")
		})
	}
}

func joins(m *msg.Message) bool {
	return m != nil && (m.Join != nil || m.Detour != nil && joins(m.Detour.Message))
}
