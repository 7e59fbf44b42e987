package rests

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestLowerBoundKeepsUpThoughTheLeaderDoesNotHearARestingPrimary(t *testing.T) {
	f := newFleet(t)
	resting, _ := f.resting()
	defer f.keeps()()
	f.Cut(resting[:1], []*sim.Machine{f.Leader()})
	f.Run(15 * time.Second)
	call := f.Clients[0].CallForBounds(sim.RecoveryLimit)
	f.Until("the bounds are given", func() bool { return call.Ended })
	lag := sim.Origin.Add(f.Now()).Sub(stamp.Timestamp(call.First).Time())
	f.Expect(lag <= sim.MaxLead, "the lower bound is %v behind", lag)
}

func TestServerThatKeepsStallingGetsNoGroupOnceItRests(t *testing.T) {
	for name, c := range map[string]struct {
		servers, stalling int
		stall, from, to   time.Duration
	}{
		"three of twelve":          {servers, 3, 150 * sim.Milli, 300 * sim.Milli, 500 * sim.Milli},
		"more than never rest":     {servers, 5, 150 * sim.Milli, 300 * sim.Milli, 500 * sim.Milli},
		"in a large fleet":         {45, 8, 150 * sim.Milli, 300 * sim.Milli, 500 * sim.Milli},
		"for long, and less often": {servers, 1, 300 * sim.Milli, 750 * sim.Milli, 850 * sim.Milli},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, func(s *sim.Setup) { s.Servers, s.Groups, s.Tenants = c.servers, 2*c.servers, 2*c.servers })
			f.Form()
			if lease.LeastRest(c.servers) > 0 {
				f.Served() // There a server that nobody has asked is not watched.
			}
			stalling := f.Servers[:c.stalling]
			for _, m := range stalling {
				var stall func()
				stall = func() {
					m.Pause()
					f.After(c.stall, m.Resume)
					f.After(f.Between(c.from, c.to), stall)
				}
				stall()
			}
			lead := func() bool {
				return slices.ContainsFunc(stalling, func(m *sim.Machine) bool { return f.Catalog().Leads(m.Address) > 0 })
			}
			f.Until("they have lost their groups", func() bool { return !lead() })
			f.Expect(!f.Await(100*time.Second, lead), "a server still stalls, and has been given a group")
		})
	}
}

func TestStallsThatAllShareMoveNoGroupThoughMostServersRest(t *testing.T) {
	f := newFleet(t)
	f.resting()
	f.Stutter(50*sim.Milli, 200*sim.Milli, slices.Concat(f.Members, f.Servers)...)
	f.Run(25 * time.Second)
	failovers := f.Catalog().History.Failovers
	f.Expect(failovers == 0, "%d failovers for stalls that every server shared", failovers)
}

// An HTTP caller's request reaches a server as one to be forwarded.
func TestPlainCallAtTheLastStandbyRousesARestingPrimary(t *testing.T) {
	f := newFleet(t)
	resting, _ := f.resting()
	primary := resting[0]
	tenant := f.tenantOf(primary)
	asked := f.Standby(tenant)
	f.At[f.Group(tenant).Members[2]].Kill()
	f.Run(1500 * sim.Milli)
	renewals := f.renewals[primary]
	f.Until("it has just renewed its lease", func() bool { return f.renewals[primary] > renewals })
	f.Run(10 * sim.Milli)

	primary.Pause()
	began := f.Now()
	asked.Perform(func(now clock.Instant) {
		asked.Process.(*sim.TimestampServer).Ask(now, wire.Request{ID: 1, Tenant: tenant, Count: 1, Mode: wire.Forward}, &sim.Sender{Machine: f.Clients[0]})
	})
	f.FailOver(tenant, primary)
	f.Expect(f.Now()-began < 100*sim.Milli, "the failover took %v", f.Now()-began)
}

// The resting servers are slow to notice stalls, but in the end their word counts.
func TestServersThatStallAreFoundSickThoughTheyAreMostOfThoseAwake(t *testing.T) {
	f := newFleet(t)
	_, awake := f.resting()
	for _, m := range awake[:2] {
		f.Stutter(70*sim.Milli, 30*sim.Milli, m)
	}
	f.Until("they have lost their groups", func() bool { return f.Catalog().Leads(awake[0].Address)+f.Catalog().Leads(awake[1].Address) == 0 })
}

func TestLowerBoundKeepsUpInAnIdleFleetOnLongPaths(t *testing.T) {
	f := newFleet(t, func(s *sim.Setup) { s.Latency = 50 * sim.Milli })
	for range 24 {
		f.Run(5 * time.Second)
		call := f.Clients[0].CallForBounds(sim.RecoveryLimit)
		f.Until("the bounds are given", func() bool { return call.Ended })
		lag := sim.Origin.Add(f.Now()).Sub(stamp.Timestamp(call.First).Time())
		f.Expect(lag <= sim.MaxLead, "the lower bound is %v behind", lag)
	}
}

func TestStallsOfSomeServersAsALargeFleetStartsCostNoFailover(t *testing.T) {
	f := newFleet(t, func(s *sim.Setup) { s.Servers, s.Groups, s.Tenants = 48, 96, 96 })
	all := slices.Concat(f.Members, f.Servers)
	scene.Each(all, (*sim.Machine).Kill)
	f.Run(time.Second)
	scene.Each(all, (*sim.Machine).Start)
	f.Served()
	before := f.Catalog().History.Failovers
	for _, pause := range append([]time.Duration{18 * sim.Milli}, slices.Repeat([]time.Duration{25 * sim.Milli}, 30)...) {
		scene.Each(f.Servers[:6], (*sim.Machine).Pause)
		f.Run(pause)
		scene.Each(f.Servers[:6], (*sim.Machine).Resume)
		f.Run(25 * sim.Milli)
	}
	f.Run(5 * time.Second)
	f.Expect(f.Catalog().History.Failovers == before, "%d failovers", f.Catalog().History.Failovers-before)
}
