package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/catalog"
)

// These scenarios retell what seeds have found; see journal/decisions/simulator.md.

// replayLate lets some seconds pass, and copies of what a machine sends in them keep turning up for a minute.
func (s scenario) replayLate(m *Machine) {
	var heals []func()
	for range 30 {
		heals = append(heals, s.Disturb([]*Machine{m}, s.Others(m), Noise{Repeat: 1, Delay: time.Minute}))
	}
	s.Run(5 * time.Second)
	for _, heal := range heals {
		heal()
	}
}

func TestLateMessagesDoNotKeepADeadLeaderOrServerAlive(t *testing.T) {
	s := newScenario(t)
	leader, primary := s.Leader(), s.Primary(1)
	s.replayLate(leader)
	s.replayLate(primary)
	leader.PowerOff()
	primary.PowerOff()
	s.Run(2 * time.Second)
	s.expect(s.Catalog().Servers[primary.Address].State == catalog.Dismissed, "it has not been dismissed")
	s.served()
}

func TestLateMessagesOfItsEarlierIncarnationDoNotKeepAMemberOut(t *testing.T) {
	s := newScenario(t)
	leader, follower := s.Leader(), s.follower()
	s.replayLate(leader)
	follower.PowerOff()
	leader.Kill()
	leader.Start()
	s.Run(time.Second)
	s.served()
}

func TestLateForwardedRepliesDoNotPutOffAClaim(t *testing.T) {
	s := newScenario(t, func(s *Setup) { s.Servers = 2 })
	primary := s.Primary(1)
	s.Cut([]*Machine{primary}, s.Clients)
	s.replayLate(primary)
	s.Cut([]*Machine{primary}, s.Servers)
	s.Run(1500 * ms)
	s.expect(s.Primary(1) != primary, "nobody has claimed its group")
	s.served()
}

func TestLateForwardedRefusalsDoNotPutOffAClaim(t *testing.T) {
	s := newScenario(t, func(s *Setup) { s.Servers = 2 })
	primary := s.Primary(1)
	s.Cut([]*Machine{primary}, s.Clients)
	s.begin(move(2, 1))
	s.until("tenant 1 is sealed", func() bool { return s.group(1).Seal.Covers(1) })
	each(s.Members, (*Machine).HangDisk) // It stays sealed, so what is forwarded for it is refused.
	s.replayLate(primary)
	each(s.Members, (*Machine).RepairDisk)
	s.served()
	s.expect(s.Primary(4) == primary, "it has lost its group already, so the scenario has missed its point")
	s.Cut([]*Machine{primary}, s.Servers)
	s.Run(1500 * ms)
	s.expect(s.Primary(4) != primary, "nobody has claimed its group")
	s.served()
}
