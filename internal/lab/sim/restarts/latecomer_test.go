package restarts

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// The leader alone has applied the entry that forms the cluster when its disk hangs, and the others lose power.
func TestNewStoreFormsThoughTheOnlyMemberThatKnowsItsNameHasAHungDisk(t *testing.T) {
	for _, members := range []int{4, 6} {
		t.Run(fmt.Sprint(members, " members"), func(t *testing.T) {
			t.Parallel()
			size := sim.Size{Servers: 3, Groups: 1, Tenants: 1, Clients: 1}
			s := scene.Scenario{World: sim.NewWorld(sim.Setup{Size: size, Seed: *scene.ScenarioSeed, Members: members, Latency: sim.Milli / 4, Sync: sim.Milli}), T: t}
			scene.Each(s.Members, func(m *sim.Machine) { m.SlowDisk(100 * sim.Milli) })
			knows := func(m *sim.Machine) bool { return m.Member().Catalog().Cluster != 0 }
			s.Until("the cluster has formed", func() bool { return slices.ContainsFunc(s.Members, knows) })
			leader, others := sim.Where(s.Members, knows)[0], sim.Where(s.Members, func(m *sim.Machine) bool { return !knows(m) })
			leader.HangDisk()
			scene.Each(others, (*sim.Machine).PowerOff)
			s.Run(time.Second)
			scene.Each(others, (*sim.Machine).Start)
			s.Until("the store serves", func() bool { return others[0].Member().Serving() })
			s.Form()
			s.Served()
			s.Expect(s.Verdict() == nil, "%v", s.Verdict())
		})
	}
}

// A bare majority restarts the store. The other members start at some moment during that, and the restart's leader may die
// just before it opens its era. The 10 s count from when the majority that is left was complete.
func TestMemberThatStartsDuringARestartDelaysNobody(t *testing.T) {
	for name, setup := range map[string]func(*sim.Setup){"four": scene.WithMembers(4), "six": scene.WithMembers(6)} {
		for late := 250 * sim.Milli; late < 4*time.Second; late += 500 * sim.Milli {
			for _, leaderDies := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, %v late, leader dies: %v", name, late, leaderDies), func(t *testing.T) {
					s := scene.NewStory(t, setup, scene.WithLease(3*time.Second))
					scene.Each(s.Members, func(m *sim.Machine) { m.SlowDisk(sim.TolerableSync) })
					era := s.Catalog().Era
					s.Blackout()
					first, latecomers := s.Members[:s.Majority()], s.Members[s.Majority():]
					s.PowerOn(first...)
					began := s.Now()
					for i, m := range latecomers {
						s.After(late+time.Duration(i)*300*sim.Milli, m.Start)
					}
					if leaderDies {
						s.Until("the era's first entry is committed", func() bool { return ids.EraOf(s.Catalog().Applied.Term) > era })
						s.Run(max(began+3300*sim.Milli-s.Now(), 0))
						s.Until("there is a leader", func() bool { return s.Leader() != nil })
						s.Leader().PowerOff()
						began += late
					}
					s.Get(s.Clients[0], 2)
					t.Log(s.Now() - began)
					s.Expect(s.Now()-began <= sim.RecoveryLimit, "service took %v", s.Now()-began)
				})
			}
		}
	}
}
