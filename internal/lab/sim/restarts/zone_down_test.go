package restarts

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// withThreeDisksOfSix breaks a disk, has every server register anew, and then takes two other members away.
func withThreeDisksOfSix(t *testing.T) scene.Story {
	s := scene.NewStory(t, scene.WithMembers(6))
	followers := s.Followers()
	followers[0].HangDisk()
	startInTurn(s.Scenario, s.Servers[1:]...)
	s.Servers[0].Kill()
	s.Servers[0].Start()
	s.Run(2 * time.Second)
	s.Perform(scene.Handover(s.Group(2).ID, s.Servers[0]))
	s.Until("the latest server is primary", func() bool { return s.Primary(2) == s.Servers[0] })
	s.Served()
	scene.Each(followers[1:3], (*sim.Machine).PowerOff)
	s.Run(20 * time.Second)
	return s
}

func TestPrimariesServeThoughAZoneIsDownAndADiskSavesNothing(t *testing.T) {
	withThreeDisksOfSix(t).Served()
}

func TestFailoverIsInTimeThoughAZoneIsDownAndADiskSavesNothing(t *testing.T) {
	s := withThreeDisksOfSix(t)
	s.Primary(2).Kill()
	s.ExpectServed(s.Clients[0], 2)
}

// The three members that keep running hold every entry, and no answer rests on a lease. So there is nothing to wait for.
func TestRestartOfAMemberWhileAZoneIsDownStopsServiceBriefly(t *testing.T) {
	for _, length := range []time.Duration{0, lease.Max} {
		t.Run(fmt.Sprint("--lease ", length), func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithMembers(6), scene.WithLease(length))
			followers := s.Followers()
			scene.Each(followers[:2], (*sim.Machine).PowerOff)
			s.Run(2 * lease.TroublePeriod)
			s.Served()

			began := s.Now()
			followers[2].Kill()
			followers[2].Start()
			s.Get(s.Clients[0], 2)
			s.Expect(s.Now()-began < 1500*sim.Milli, "service stopped for %v", s.Now()-began)
		})
	}
}
