package leaders

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// slowDisk is a store of six, of which one has a slow disk.
type slowDisk struct {
	scene.Scenario
	slow  *sim.Machine
	lost  []*sim.Machine // The leader and another.
	quick []*sim.Machine
}

func withSlowDiskOfSix(t *testing.T, sync time.Duration) slowDisk {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive), scene.WithMembers(6))
	followers := s.Followers()
	followers[0].SlowDisk(sync)
	s.Run(10 * time.Second)
	return slowDisk{s, followers[0], []*sim.Machine{s.Leader(), followers[1]}, followers[2:]}
}

func (s slowDisk) loseZone() {
	primary := s.Primary(2)
	scene.Each(append(s.lost, primary), (*sim.Machine).PowerOff)
	s.Until("the slow member votes from memory", func() bool { return s.Catalog().Diskless.Member == s.slow.Address })
	s.Run(time.Second)
	primary.Start()
}

func TestLeadersZoneFailsOverInTimeBesideASlowDisk(t *testing.T) {
	for _, sync := range []time.Duration{800 * sim.Milli, 1300 * sim.Milli, 2500 * sim.Milli} {
		t.Run(fmt.Sprint(sync), func(t *testing.T) {
			s := withSlowDiskOfSix(t, sync)
			s.Expect(s.Catalog().Diskless.Member == "", "a disk that nobody needs is on record")
			scene.Each(append(s.lost, s.Primary(2)), (*sim.Machine).PowerOff)
			s.Get(s.Clients[0], 2)
		})
	}
}

func TestSlowMemberSavesAgainOnceItCanOrIsNotNeeded(t *testing.T) {
	for name, mend := range map[string]func(slowDisk){
		"the failover is over": func(slowDisk) {},
		"the zone returns":     func(s slowDisk) { scene.Each(s.lost, (*sim.Machine).Start) },
		"the disk is mended":   func(s slowDisk) { s.slow.RepairDisk() },
	} {
		t.Run(name, func(t *testing.T) {
			s := withSlowDiskOfSix(t, 1300*sim.Milli)
			s.loseZone()
			mend(s)
			s.Run(15 * time.Second)
			s.Expect(s.Catalog().Diskless.Member == "", "the record is %v", s.Catalog().Diskless)
		})
	}
}

func TestSlowMembersRecordHoldsUpNoBareMajority(t *testing.T) {
	for name, fail := range map[string]func(slowDisk){
		"the slow member reboots": func(s slowDisk) { reboot(s.slow) },
		"another reboots":         func(s slowDisk) { reboot(s.quick[0]) },
		"all reboot":              func(s slowDisk) { scene.Each(append(s.quick, s.slow), reboot) },
		"the zone returns, and another fails": func(s slowDisk) {
			scene.Each(s.lost, (*sim.Machine).Start)
			s.Run(time.Second)
			scene.Each(s.quick[:2], (*sim.Machine).PowerOff)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := withSlowDiskOfSix(t, 800*sim.Milli)
			s.loseZone()
			fail(s)
			s.Primary(2).PowerOff()
			s.Get(s.Clients[0], 2)
		})
	}
}

// Only one of the three members that saved what the slow one skipped returns.
func TestSlowDiskHoldsUpNoRestartOnceTheFailoverIsOver(t *testing.T) {
	s := withSlowDiskOfSix(t, 800*sim.Milli)
	s.loseZone()
	s.Run(9 * time.Second)
	scene.Each(s.Members, (*sim.Machine).PowerOff)
	s.slow.RepairDisk()
	scene.Each(append(s.lost, s.slow, s.quick[0]), (*sim.Machine).Start)
	s.Get(s.Clients[0], 2)
}

func TestSecondFailoverIsInTimeAtAnyMomentOfTheSlowMembersReturnToItsDisk(t *testing.T) {
	for wait := time.Duration(0); wait < 12*time.Second; wait += 1500 * sim.Milli {
		t.Run(fmt.Sprint(wait), func(t *testing.T) {
			s := withSlowDiskOfSix(t, 1900*sim.Milli)
			s.loseZone()
			s.Run(wait)
			s.Primary(2).PowerOff()
			s.Get(s.Clients[0], 2)
		})
	}
}

func TestRestartIsInTimeThoughItNeedsOneSlowDisk(t *testing.T) {
	if knownbug.Expect(t, `not served`) {
		return
	}
	s := withSlowDiskOfSix(t, 1900*sim.Milli)
	scene.Each(s.lost, (*sim.Machine).PowerOff)
	scene.Each(append(s.quick, s.slow), reboot)
	s.Get(s.Clients[0], 2)
}
