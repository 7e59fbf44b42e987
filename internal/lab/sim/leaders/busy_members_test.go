package leaders

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// keepDoing does something about once in each interval, until the scenario ends.
func keepDoing(s scene.Scenario, interval time.Duration, do func()) {
	s.After(s.About(interval), func() {
		do()
		keepDoing(s, interval, do)
	})
}

// The members have enough capacity for reads and moves on quick links. Slow links must not make them send each other
// so much more that they fall behind, which would make the links slower still.
func TestFailoverIsInTimeThoughBusyMembersPathsHaveJitter(t *testing.T) {
	failOverThroughJitter(t, 2500)
}

func TestFailoverIsInTimeThoughMembersWithNoCapacityToSpareHaveJitter(t *testing.T) {
	failOverThroughJitter(t, 2000)
}

// The members' own heartbeats are more than a leader can handle. They must not grow in number as they fall behind.
func TestFailoverIsInTimeThoughMembersCannotKeepUpWithTheirHeartbeats(t *testing.T) {
	failOverWithCapacity(t, 850)
}

func TestFailoverIsInTimeThoughMembersHaveHalfTheCapacityThatTheirHeartbeatsNeed(t *testing.T) {
	if knownbug.Expect(t, `not served`) {
		return
	}
	failOverWithCapacity(t, 450)
}

func failOverWithCapacity(t *testing.T, messages int) {
	s := scene.NewScenario(t, scene.WithMembers(6), scene.WithLease(scene.Adaptive))
	for _, m := range s.Members {
		m.Limit(sim.Capacity{Messages: messages, Queue: 3 * time.Second, LeasesApart: true})
	}
	s.Await(15*time.Second, func() bool { return false })
	s.Primary(2).PowerOff()
	s.Get(s.Clients[0], 2)
}

// failOverThroughJitter demands a failover of members that can each handle so many messages a second.
func failOverThroughJitter(t *testing.T, messages int) {
	const groups, tenants = 12, 24
	s := scene.NewScenario(t, scene.WithMembers(6), scene.WithLease(scene.Adaptive), func(s *sim.Setup) {
		s.Size, s.CompactBytes = sim.Size{Servers: 6, Groups: groups, Tenants: tenants, Clients: 3}, 0
	})
	keepDoing(s, 10*sim.Milli, func() { sim.Pick(s.Rand, s.Clients...).CallForBounds(time.Second) })
	keepDoing(s, time.Second, func() {
		var moved []ids.TenantID
		for range 4 {
			moved = append(moved, ids.TenantID(3+s.Rand.IntN(tenants-2)))
		}
		s.Submit(scene.Move(ids.GroupID(1+s.Rand.IntN(groups)), moved...), func(catalog.Outcome) {})
	})
	for _, m := range s.Members {
		m.Limit(sim.Capacity{Messages: messages, Queue: 3 * time.Second, LeasesApart: true})
	}
	s.Run(3 * time.Second)
	s.Disturb(s.Members, s.Members, sim.Noise{Late: 1, Delay: 500 * sim.Milli})
	s.Run(13 * time.Second)
	s.Primary(2).PowerOff()
	s.Get(s.Clients[0], 2)
}
