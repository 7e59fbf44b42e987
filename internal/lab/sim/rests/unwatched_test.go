package rests

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
)

func TestLowerBoundKeepsUpThoughTheLeaderDoesNotHearARestingPrimary(t *testing.T) {
	if knownbug.Expect(t, `the lower bound is \S+ behind`) {
		return
	}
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
	if knownbug.Expect(t, `still stalls, and has been given a group`) {
		return
	}
	f := startFleet(t)
	f.Form()
	stalling := f.Servers[:3]
	for _, m := range stalling {
		var stall func()
		stall = func() {
			m.Pause()
			f.After(150*sim.Milli, m.Resume)
			f.After(f.Between(300*sim.Milli, 500*sim.Milli), stall)
		}
		stall()
	}
	lead := func() bool {
		return slices.ContainsFunc(stalling, func(m *sim.Machine) bool { return f.Catalog().Leads(m.Address) > 0 })
	}
	f.Until("they have lost their groups", func() bool { return !lead() })
	f.Expect(!f.Await(100*time.Second, lead), "a server still stalls, and has been given a group")
}

func TestStallsThatAllShareMoveNoGroupThoughMostServersRest(t *testing.T) {
	if knownbug.Expect(t, `failovers for stalls that every server shared`) {
		return
	}
	f := newFleet(t)
	f.resting()
	f.Stutter(50*sim.Milli, 200*sim.Milli, slices.Concat(f.Members, f.Servers)...)
	f.Run(25 * time.Second)
	failovers := f.Catalog().History.Failovers
	f.Expect(failovers == 0, "%d failovers for stalls that every server shared", failovers)
}

// An HTTP caller's request reaches a server as one to be forwarded.
func TestPlainCallAtTheLastStandbyRousesARestingPrimary(t *testing.T) {
	if knownbug.Expect(t, `the failover took`) {
		return
	}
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
