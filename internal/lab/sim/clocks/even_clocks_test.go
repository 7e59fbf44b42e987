package clocks

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// A store of three that trusts its clocks waits in these stories for as long as two clocks differ: see clock_test.go.
// A store of four or six must keep the 10 s in each, from a bare majority, however wrong the clock is.

// forWrongClocks tells a story in each even store, with each error of one wall clock.
func forWrongClocks(t *testing.T, tell func(s scene.Scenario, wrongBy time.Duration)) {
	scene.ForEvenStores(t, func(t *testing.T, members int) {
		for _, wrongBy := range []time.Duration{-sim.Day, -9 * time.Second, 12 * time.Second, sim.Day} {
			t.Run(wrongBy.String(), func(t *testing.T) { tell(scene.NewScenario(t, scene.WithMembers(members)), wrongBy) })
		}
	})
}

func TestOneServerIsEnoughForServiceThoughTheMembersClocksDisagree(t *testing.T) {
	forWrongClocks(t, func(s scene.Scenario, wrongBy time.Duration) {
		survivor := s.Standby(2)
		s.Members[0].SetWall(wrongBy)
		scene.Each(slices.Concat(s.Members, s.Servers), (*sim.Machine).PowerOff)
		scene.Each(append(slices.Clone(s.Members[:s.Majority()]), survivor), (*sim.Machine).Start)
		s.Get(s.Clients[0], 2)
	})
}

// The member that starts has never heard the clocks of those that are lost. The others forget them during the restart.
func TestEvenStoreThatForgetsAClockDuringARestartDoesNotWait(t *testing.T) {
	forWrongClocks(t, func(s scene.Scenario, wrongBy time.Duration) {
		starter, lost, survivor := s.Followers()[0], s.Followers()[s.Majority()-1:], s.Standby(2)
		starter.SetWall(wrongBy)
		starter.PowerOff()
		s.Run(10 * time.Second)
		scene.Each(append(sim.Where(s.Servers, func(m *sim.Machine) bool { return m != survivor }), lost...), (*sim.Machine).PowerOff)
		scene.Each(s.Members, func(m *sim.Machine) { m.SlowDisk(2 * sim.TolerableSync) })
		starter.Start()
		s.Get(s.Clients[0], 2)
	})
}

// A machine is reverted, disk and clock, in a blackout. Half of the servers share its clock, so their vote is tied. Only
// one of the members that return has what was committed since the copy.
func TestEvenStoreServesInTimeThoughHalfTheServersShareARevertedMembersClock(t *testing.T) {
	scene.ForEvenStores(t, func(t *testing.T, members int) {
		for _, alone := range []time.Duration{0, 3 * time.Second, time.Minute} {
			t.Run(fmt.Sprint("they are alone for ", alone), func(t *testing.T) {
				s := scene.NewScenario(t, scene.WithMembers(members))
				present := s.Followers()[:s.Majority()]
				reverted, down, sharers := present[0], present[2:], s.Servers[2:]
				scene.Each(sharers, func(m *sim.Machine) { m.ShareWall(reverted) })
				snapshot, taken := reverted.Backup(), s.Now()
				scene.Each(down, (*sim.Machine).PowerOff)
				s.Run(2 * time.Minute)
				s.Served()

				scene.Each(slices.Concat(s.Members, s.Servers), (*sim.Machine).PowerOff)
				s.Run(time.Second)
				reverted.SwapDisk(snapshot)
				reverted.SetWall(taken - s.Now())
				scene.Each(slices.Concat(present, sharers), (*sim.Machine).Start)
				s.Run(alone)
				scene.Each(s.Servers, (*sim.Machine).Start)
				s.Served()
			})
		}
	})
}
