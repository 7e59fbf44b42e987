package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
)

// A is cut off, and keeps running, while the pair and C restart the store without entries that A has applied. When the cut
// heals, Raft would have A acknowledge its commit index without comparing the logs. A leader with a shorter log would
// then take itself for a copy and leave, and one with a longer log would never bring A up to date.
func TestRunningMemberGivesUpCommittedEntriesThatARestartHasLost(t *testing.T) {
	for name, overtaken := range map[string]bool{"the new log is shorter": false, "the new log is longer": true} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			disk := s.pair.Backup()
			s.c.PowerOff()
			for tenant := range ids.TenantID(100) {
				s.begin(create(100 + tenant))
				s.Run(10 * ms)
			}
			heal := s.cutOff(s.a)
			each(s.Others(s.a), (*Machine).PowerOff) // No witness is left in reach.
			s.Run(time.Second)
			lost := s.a.member().Catalog().Applied
			s.pair.SwapDisk(disk)
			s.powerOn(s.pair.and(s.c)...)
			s.until("the store has restarted", func() bool { return s.pair[0].member().Serving() && s.c.member().Serving() })
			for tenant := ids.TenantID(200); overtaken && s.Catalog().Applied.Revision <= lost.Revision; tenant++ {
				s.begin(create(tenant))
				s.Run(10 * ms)
			}
			s.Run(time.Second)
			restarted := s.Catalog().Applied
			differ := s.Catalog().Owners[100] == 0 && s.a.member().Catalog().Owners[100] != 0
			s.expect(differ && overtaken == (restarted.Revision > lost.Revision),
				"A is at %v and the store at %v, so this test proves nothing", lost, restarted)

			// A member that hears of the restart before it hears the leader asks for the later log anyway. That is lost.
			s.After(300*ms, s.disturb(s.a, Noise{Loss: 1, Only: joins}))
			heal()
			// The wait is short, because a leader and a member whose logs never match trade ever more messages.
			hasNewLog := func() bool { return !s.a.member().Catalog().Applied.Before(restarted) }
			s.expect(s.Await(time.Second, hasNewLog), "A has not taken the new log")
			s.expect(s.a.member().Catalog().Owners[100] == 0, "A still has a tenant that the restart lost")
			s.do(create(99))
			s.expect(s.Catalog().Applied.Term == restarted.Term, "A's return cost the store its leader")
		})
	}
}

func joins(m *msg.Message) bool {
	return m != nil && (m.Join != nil || m.Detour != nil && joins(m.Detour.Message))
}
