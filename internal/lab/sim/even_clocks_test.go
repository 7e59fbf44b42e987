package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// A store of three that trusts its clocks waits in these stories for as long as two clocks differ: see clock_test.go.
// A store of four or six must keep the 10 s in each, from a bare majority, however wrong the clock is.

// forWrongClocks tells a story in each even store, with each error of one wall clock.
func forWrongClocks(t *testing.T, tell func(s scenario, wrongBy time.Duration)) {
	forEvenStores(t, func(t *testing.T, members int) {
		for _, wrongBy := range []time.Duration{-day, -9 * time.Second, 12 * time.Second, day} {
			t.Run(wrongBy.String(), func(t *testing.T) { tell(newScenario(t, withMembers(members)), wrongBy) })
		}
	})
}

func TestOneServerIsEnoughForServiceThoughTheMembersClocksDisagree(t *testing.T) {
	forWrongClocks(t, func(s scenario, wrongBy time.Duration) {
		survivor := s.standby(2)
		s.Members[0].SetWall(wrongBy)
		each(slices.Concat(s.Members, s.Servers), (*Machine).PowerOff)
		each(append(slices.Clone(s.Members[:s.majority()]), survivor), (*Machine).Start)
		s.get(s.Clients[0], 2)
	})
}

// The member that starts has never heard the clocks of those that are lost. The others forget them during the restart.
func TestEvenStoreThatForgetsAClockDuringARestartDoesNotWait(t *testing.T) {
	forWrongClocks(t, func(s scenario, wrongBy time.Duration) {
		starter, lost, survivor := s.followers()[0], s.followers()[s.majority()-1:], s.standby(2)
		starter.SetWall(wrongBy)
		starter.PowerOff()
		s.Run(10 * time.Second)
		each(append(where(s.Servers, func(m *Machine) bool { return m != survivor }), lost...), (*Machine).PowerOff)
		each(s.Members, func(m *Machine) { m.SlowDisk(2 * tolerableSync) })
		starter.Start()
		s.get(s.Clients[0], 2)
	})
}

// A machine is reverted, disk and clock, in a blackout. Half of the servers share its clock, so their vote is tied. Only
// one of the members that return has what was committed since the copy.
func TestEvenStoreServesInTimeThoughHalfTheServersShareARevertedMembersClock(t *testing.T) {
	forEvenStores(t, func(t *testing.T, members int) {
		for _, alone := range []time.Duration{0, 3 * time.Second, time.Minute} {
			t.Run(fmt.Sprint("they are alone for ", alone), func(t *testing.T) {
				s := newScenario(t, withMembers(members))
				present := s.followers()[:s.majority()]
				reverted, down, sharers := present[0], present[2:], s.Servers[2:]
				each(sharers, func(m *Machine) { m.ShareWall(reverted) })
				snapshot, taken := reverted.Backup(), s.now
				each(down, (*Machine).PowerOff)
				s.Run(2 * time.Minute)
				s.served()

				each(slices.Concat(s.Members, s.Servers), (*Machine).PowerOff)
				s.Run(time.Second)
				reverted.SwapDisk(snapshot)
				reverted.SetWall(taken - s.now)
				each(slices.Concat(present, sharers), (*Machine).Start)
				s.Run(alone)
				each(s.Servers, (*Machine).Start)
				s.served()
			})
		}
	})
}
