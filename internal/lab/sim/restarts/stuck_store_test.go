package restarts

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// A dead member has been removed, and its successor is not added yet. One of the three others comes back with an empty
// disk. The other two have never stopped, and hold every committed entry.
func TestStoreOfThreeSurvivesOneEmptyDisk(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, fault bool) {
		s := scene.NewStory(t)
		s.C.Retire()
		s.Perform(scene.RemoveDead(s.C))
		s.B.Kill()
		scene.RevertIf(fault, s.B, nil)
		s.B.Start()
		s.Run(5 * time.Minute)
		s.ExpectServed(s.Clients[0], 2)
	})
}

// The store once restarted while all clocks were a day fast, so for a day the clocks number no era. Two restarts
// that know nothing of each other then must not take the same term, or Raft would take their logs for one. A would keep a
// catalog of its own for good, and call a tenant unknown that is being served.
func TestTwoRestartsInOneEraLeaveNoMemberWithACatalogOfItsOwn(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, fault bool) {
		for seed := range uint64(4) { // About half of all seeds take that course.
			t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
				s := scene.NewStory(t, func(s *sim.Setup) { s.Seed += seed })
				if fault {
					scene.Each(s.Machines, func(m *sim.Machine) { m.SetWall(sim.Day) })
				}
				s.RestartStore()
				scene.Each(s.Machines, func(m *sim.Machine) { m.SetWall(0) })
				s.Run(5 * time.Second)
				s.Blackout()
				disk := s.Pair.Backup()
				s.PowerOn(s.Pair.And(s.A)...)
				s.Run(5 * time.Second)

				heal := s.CutOff(s.A)
				scene.Each(s.Servers, (*sim.Machine).Kill)
				s.Pair.SwapDisk(disk)
				s.Run(time.Second)
				s.PowerOn(s.Pair.And(s.C)...)
				s.Unjudged(sim.RecoveryLimit, s.C.Member().Serving)
				s.Expect(s.C.Member().Serving(), "the store has not restarted, so this test proves nothing")
				s.Begin(scene.Create(99))
				s.Unjudged(5*time.Second, nil)
				heal()
				s.Unjudged(5*time.Minute, nil)

				outcomes := map[history.Outcome]int{}
				for _, m := range s.Members {
					client := s.AddMachine(fmt.Sprint("client of ", m), sim.StartClient)
					client.StoreFlag = []ids.Address{m.Address}
					client.Start()
					call := client.Call(99, 1, sim.RecoveryLimit)
					s.Unjudged(2*sim.RecoveryLimit, func() bool { return call.Ended })
					outcomes[call.Outcome]++
				}
				if outcomes[history.Issued] > 0 && outcomes[history.Unknown] > 0 {
					t.Errorf("four clients, which each ask another member first, get %v for tenant 99", outcomes)
				}
			})
		}
	})
}

// Every disk is wiped, and a new cluster forms at the same addresses. Then three of the old cluster's heartbeats arrive.
func TestLateHeartbeatsOfAnEarlierClusterStopNoMember(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, fault bool) {
		s := scene.NewStory(t)
		old := s.Catalog().Cluster
		late := func(m *msg.Message) bool { return fault && m != nil && m.Heartbeat != nil && m.Cluster == old }
		release := s.Disturb(s.Pair.And(s.C), []*sim.Machine{s.A}, sim.Noise{Stall: true, Only: late})
		s.Run(60 * sim.Milli)
		scene.Each(s.Clients, (*sim.Machine).Kill)
		s.Blackout()
		scene.Each(s.Members, func(m *sim.Machine) { m.SwapDisk(nil) })
		s.Judge = sim.NewJudge() // It would not follow a second cluster.
		s.PowerOn(s.Members...)
		s.Form()
		release()
		s.Run(time.Second)
	})
}
