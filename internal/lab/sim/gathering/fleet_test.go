package gathering

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// Each server is asked 2,000 times a second, at random moments. Times are the simulator's, so they hold the pace and the
// network, and no work. A member can read 80,000 datagrams a second on each lane, and must keep a quarter of that spare.
func TestBusyFleetIsConfirmedWithinAMillisecondOfARoundTrip(t *testing.T) {
	const (
		inZone, askEvery, length = 100 * sim.Us, 500 * sim.Us, 100 * sim.Milli
		capacity                 = lease.MaxLanes * 80_000
	)
	t.Parallel()
	for _, c := range []struct {
		servers   int
		roundTrip time.Duration // Between zones, and so to a majority.
	}{{60, inZone}, {60, sim.Milli}, {600, inZone}, {600, sim.Milli}} {
		t.Run(fmt.Sprint(c.servers, " servers, zones ", c.roundTrip, " apart"), func(t *testing.T) {
			if c.servers > 60 && testing.Short() {
				t.Skip("a long test")
			}
			t.Parallel()
			size := sim.Size{Servers: c.servers, Groups: c.servers, Tenants: c.servers, Clients: 20}
			s := scene.Scenario{T: t, World: sim.NewWorld(sim.Setup{
				Size: size, Seed: *scene.ScenarioSeed, Members: 6, Zones: 3, Lanes: lease.MaxLanes, Latency: inZone / 2, Sync: sim.Milli,
			})}
			separateZones(s, (c.roundTrip-inZone)/2)
			s.Form()
			s.Run(time.Second)
			askAll(s, 50*sim.Milli, 500*sim.Milli)
			askAll(s, askEvery, 70*sim.Milli)

			changed, datagrams := s.Catalog().Changed, make([]int, len(s.Members))
			for i, member := range s.Members {
				member.Limit(sim.Capacity{Messages: capacity, Queue: 10 * sim.Milli, Arrivals: true})
				s.Disturb(s.Machines, []*sim.Machine{member}, sim.Noise{Only: func(*msg.Message) bool {
					datagrams[i] += int(time.Second / length)
					return false
				}})
			}
			held := askAll(s, askEvery, length)
			slices.Sort(held)
			median := held[len(held)/2]
			t.Logf("%d requests were held for %v at the median, and %v at p99; members got %v datagrams a second", len(held), median, held[len(held)*99/100], datagrams)
			s.Expect(median >= c.roundTrip && median < c.roundTrip+sim.Milli, "the median request was held for %v", median)
			s.Expect(slices.Max(datagrams) < capacity*3/4, "members got %v datagrams a second", datagrams)
			s.Expect(s.Catalog().Changed == changed, "a server or a group has changed")
			s.Expect(s.Verdict() == nil, "%v", s.Verdict())
		})
	}
}

// separateZones deals the members and servers into three zones, and delays what passes between those.
func separateZones(s scene.Scenario, lag time.Duration) {
	all := slices.Concat(s.Members, s.Servers)
	for zone := range 3 {
		inside := sim.Where(all, func(m *sim.Machine) bool { return m.Index%3 == zone })
		outside := sim.Where(all, func(m *sim.Machine) bool { return m.Index%3 != zone })
		s.Disturb(inside, outside, sim.Noise{Lag: lag})
	}
}

// askAll asks for each tenant at some mean interval, and returns how long servers held the requests that they have answered.
func askAll(s scene.Scenario, every, length time.Duration) (held []time.Duration) {
	tenants := s.Setup.Tenants
	for end := s.Now() + length; s.Now() < end; s.Run(every / time.Duration(tenants)) {
		call := sim.Pick(s.Rand, s.Clients...).Call(ids.TenantID(1+s.Rand.IntN(tenants)), 1, sim.RecoveryLimit)
		call.Then = func(call *sim.Call) {
			s.Expect(call.Outcome == history.Issued, "not served: %v", call)
			if call.Held != 0 {
				held = append(held, call.Held)
			}
		}
	}
	return held
}
