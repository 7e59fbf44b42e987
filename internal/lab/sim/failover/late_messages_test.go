package failover

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestLateMessagesDoNotKeepADeadLeaderOrServerAlive(t *testing.T) {
	s := scene.NewScenario(t)
	leader, primary := s.Leader(), s.Primary(1)
	s.ReplayLate(leader)
	s.ReplayLate(primary)
	leader.PowerOff()
	primary.PowerOff()
	s.Run(2 * time.Second)
	s.Expect(s.Catalog().Servers[primary.Address].State == view.Dismissed, "it has not been dismissed")
	s.Served()
}

func TestLateMessagesOfItsEarlierIncarnationDoNotKeepAMemberOut(t *testing.T) {
	s := scene.NewScenario(t)
	leader, follower := s.Leader(), s.Follower()
	s.ReplayLate(leader)
	follower.PowerOff()
	leader.Kill()
	leader.Start()
	s.Run(time.Second)
	s.Served()
}

func TestLateForwardedRepliesDoNotPutOffAClaim(t *testing.T) {
	s := scene.NewScenario(t, func(s *sim.Setup) { s.Servers = 2 })
	primary := s.Primary(1)
	s.Cut([]*sim.Machine{primary}, s.Clients)
	s.ReplayLate(primary)
	s.Cut([]*sim.Machine{primary}, s.Servers)
	s.Run(1500 * sim.Milli)
	s.Expect(s.Primary(1) != primary, "nobody has claimed its group")
	s.Served()
}

func TestLateForwardedRefusalsDoNotPutOffAClaim(t *testing.T) {
	s := scene.NewScenario(t, func(s *sim.Setup) { s.Servers = 2 })
	primary := s.Primary(1)
	s.Cut([]*sim.Machine{primary}, s.Clients)
	s.Begin(scene.Move(2, 1))
	s.Until("tenant 1 is sealed", func() bool { return s.Group(1).Seal.Covers(1) })
	scene.Each(s.Members, (*sim.Machine).HangDisk) // It stays sealed, so what is forwarded for it is refused.
	s.ReplayLate(primary)
	scene.Each(s.Members, (*sim.Machine).RepairDisk)
	s.Served()
	s.Expect(s.Primary(4) == primary, "it has lost its group already, so the scenario has missed its point")
	s.Cut([]*sim.Machine{primary}, s.Servers)
	s.Run(1500 * sim.Milli)
	s.Expect(s.Primary(4) != primary, "nobody has claimed its group")
	s.Served()
}
