package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// In these scenarios a store member is missing, so one wrong wall clock is not outvoted by the other
// members; see journal/store-time.md. The judge fails any scenario whose timestamps get 7.5 s ahead.

func TestMachineRevertedWithItsDiskAndItsClockSendsNoTimestampBack(t *testing.T) {
	for _, members := range []int{3, 5} {
		t.Run(fmt.Sprint(members, " members"), func(t *testing.T) {
			s := newScenario(t, func(s *Setup) { s.Members = members })
			followers := s.followers()
			down, reverted := followers[:s.majority()-1], followers[s.majority()-1]
			snapshot, taken := reverted.Backup(), s.now
			each(down, (*Machine).PowerOff)
			s.Run(time.Minute)

			each(slices.Concat(s.Members, s.Servers), (*Machine).PowerOff)
			s.Run(time.Second)
			reverted.SwapDisk(snapshot)
			reverted.SetWall(taken - s.now)
			each(append(slices.Clone(down), reverted), (*Machine).Start)
			s.Run(5 * time.Second) // No server is up, so the members cannot tell which clock is right.
			each(s.Servers, (*Machine).Start)
			s.served()
		})
	}
}

func TestRestartOfABareMajorityWithOneWrongClockKeepsToRealTime(t *testing.T) {
	for _, wrongBy := range []time.Duration{day, -day} {
		t.Run(wrongBy.String(), func(t *testing.T) {
			s := newScenario(t)
			s.Members[0].SetWall(wrongBy)
			s.restartWith(s.Members[:2]...)
			s.served()
			s.Run(20 * time.Second)
			if s.Primary(2).timeBias == 0 {
				lag := origin.Add(s.now).Sub(s.get(s.Clients[0], 2).Time())
				s.expect(lag < time.Second, "timestamps are %v behind real time", lag)
			}
		})
	}
}

func TestSlowClocksPutRightAtARebootDragNothingAndKeepTheBackupsBound(t *testing.T) {
	for name, slowOnes := range map[string]int{"one of two": 1, "both": 2} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			backup, _ := s.Catalog().Backup()
			leader, followers := s.Leader(), s.followers()
			followers[0].PowerOff()
			slow := []*Machine{followers[1], leader}[:slowOnes]
			each(slow, func(m *Machine) { m.SetWall(-time.Hour) })
			s.Run(8 * time.Second)
			s.served()
			each(slow, (*Machine).PowerOff)
			s.Run(20 * time.Second)
			each(slow, func(m *Machine) { m.SetWall(0); m.Start() })
			s.Run(5 * time.Second)

			issued := s.get(s.Clients[0], 2)
			floor := backup.Floor(stamp.At(origin.Add(s.now))) - catalog.RestoreSlack
			s.expect(floor > issued, "a restore would start %v too low", issued.Time().Sub(floor.Time()))
		})
	}
}

func TestServerOnTheMachineOfAFastMemberDoesNotVouchForIt(t *testing.T) {
	s := newScenario(t)
	neighbour := s.addMachine(string(s.Members[0].Address)+":2", startServer)
	s.Servers = append(s.Servers, neighbour)
	s.Members[0].SetWall(day)
	neighbour.wallError = day // One clock with the member's, so the judge must allow nothing for it.
	s.restartWith(s.Members[:2]...)
	s.served()
}

// One virtual machine, which runs a member and a server, is reverted. Only one wall clock is wrong.
// The other servers take 8 s longer to boot after the blackout.
func TestServerOnTheRevertedMachineDoesNotVouchForItsSlowClock(t *testing.T) {
	s := newScenario(t)
	followers := s.followers()
	down, reverted := followers[0], followers[1]
	others := slices.Clone(s.Servers)
	neighbour := s.addMachine(string(reverted.Address)+":2", startServer)
	s.Servers = append(s.Servers, neighbour)
	snapshot, taken := reverted.Backup(), s.now
	down.PowerOff()
	s.Run(time.Minute)
	s.served()

	each(slices.Concat(s.Members, s.Servers), (*Machine).PowerOff)
	s.Run(time.Second)
	reverted.SwapDisk(snapshot)
	reverted.SetWall(taken - s.now)
	neighbour.SetWall(taken - s.now)
	each([]*Machine{down, reverted, neighbour}, (*Machine).Start)
	s.Run(8 * time.Second)
	each(others, (*Machine).Start)
	s.served()
}
