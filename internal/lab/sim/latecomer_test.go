package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
)

// The leader alone has applied the entry that forms the cluster when its disk hangs, and the others lose power.
func TestNewStoreFormsThoughTheOnlyMemberThatKnowsItsNameHasAHungDisk(t *testing.T) {
	for _, members := range []int{4, 6} {
		t.Run(fmt.Sprint(members, " members"), func(t *testing.T) {
			t.Parallel()
			size := Size{Servers: 3, Groups: 1, Tenants: 1, Clients: 1}
			s := scenario{NewWorld(Setup{Size: size, Seed: *scenarioSeed, Members: members, Latency: ms / 4, Sync: ms}), t}
			each(s.Members, func(m *Machine) { m.SlowDisk(100 * ms) })
			knows := func(m *Machine) bool { return m.member().Catalog().Cluster != 0 }
			s.until("the cluster has formed", func() bool { return slices.ContainsFunc(s.Members, knows) })
			leader, others := where(s.Members, knows)[0], where(s.Members, func(m *Machine) bool { return !knows(m) })
			leader.HangDisk()
			each(others, (*Machine).PowerOff)
			s.Run(time.Second)
			each(others, (*Machine).Start)
			s.until("the store serves", func() bool { return others[0].member().Serving() })
			s.Form()
			s.served()
			s.expect(s.Verdict() == nil, "%v", s.Verdict())
		})
	}
}

// A bare majority restarts the store. The other members start at some moment during that, and the restart's leader may die
// just before it opens its era. The 10 s count from when the majority that is left was complete.
func TestMemberThatStartsDuringARestartDelaysNobody(t *testing.T) {
	for name, setup := range map[string]func(*Setup){"four": withMembers(4), "six": withMembers(6)} {
		for late := 250 * ms; late < 4*time.Second; late += 500 * ms {
			for _, leaderDies := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, %v late, leader dies: %v", name, late, leaderDies), func(t *testing.T) {
					s := newStory(t, setup, withLease(3*time.Second))
					each(s.Members, func(m *Machine) { m.SlowDisk(tolerableSync) })
					era := s.Catalog().Era
					s.blackout()
					first, latecomers := s.Members[:s.majority()], s.Members[s.majority():]
					s.powerOn(first...)
					began := s.now
					for i, m := range latecomers {
						s.After(late+time.Duration(i)*300*ms, m.Start)
					}
					if leaderDies {
						s.until("the era's first entry is committed", func() bool { return ids.EraOf(s.Catalog().Applied.Term) > era })
						s.Run(max(began+3300*ms-s.now, 0))
						s.until("there is a leader", func() bool { return s.Leader() != nil })
						s.Leader().PowerOff()
						began += late
					}
					s.get(s.Clients[0], 2)
					t.Log(s.now - began)
					s.expect(s.now-began <= recoveryLimit, "service took %v", s.now-began)
				})
			}
		}
	}
}
