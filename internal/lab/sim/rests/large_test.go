package rests

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/server"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// many servers are enough for all of a rest to be its least part.
const many = 340

// scarce is a member's capacity. It has room for the fleet at rest twice over, and for a third of one that is awake.
var scarce = sim.Capacity{Messages: 8 * many, Queue: 300 * sim.Milli, Arrivals: true}

// newLargeFleet returns a fleet that has yet to form.
func newLargeFleet(t *testing.T) fleet {
	if testing.Short() {
		t.Skip("340 servers")
	}
	return startFleet(t, func(s *sim.Setup) {
		s.Servers, s.Groups, s.Tenants, s.Files = many, 2*many, 2*many, true
	})
}

func (f fleet) allAreLive() bool {
	live := f.Catalog().ServersWhere(func(s *view.Server) bool { return s.State == view.Live })
	return len(live) == len(f.Servers)
}

// awaitAll waits for as long as a tenant may, until every server has registered.
func (f fleet) awaitAll() {
	f.T.Helper()
	for began := f.Now(); !f.allAreLive(); f.Run(100 * sim.Milli) {
		f.Expect(f.Now()-began < lease.TroublePeriod, "%d servers have not all registered", len(f.Servers))
	}
}

func (f fleet) expectRest() {
	f.T.Helper()
	_, awake := f.resting()
	f.Expect(len(awake) == server.Sentinels, "%d servers do not rest", len(awake))
}

func TestLargeFleetThatStartsAtOnceRegistersWithAStoreThatIsShortOfTime(t *testing.T) {
	f := newLargeFleet(t)
	for _, m := range f.Members {
		m.Limit(scarce)
	}
	f.awaitAll()
	f.form()
	f.Run(2 * time.Second)
	f.expectRest()
}

func TestLargeFleetReturnsFromABlackoutToAStoreThatIsShortOfTime(t *testing.T) {
	for _, name := range []string{"of the store", "of everything"} {
		t.Run(name, func(t *testing.T) {
			f := newLargeFleet(t)
			f.form()
			victims := f.Members
			if name == "of everything" {
				victims = append(f.Servers[:many:many], f.Members...)
			}
			scene.Each(victims, (*sim.Machine).PowerOff)
			f.Run(f.Between(time.Second, 3*time.Second))
			for _, m := range f.Members {
				m.Limit(scarce)
			}
			scene.Each(victims, (*sim.Machine).Start)
			began := f.Now()
			f.Get(f.Clients[0], 1)
			f.awaitAll()
			f.Expect(f.Now()-began < lease.TroublePeriod, "the fleet was back after %v", f.Now()-began)
		})
	}
}

func TestLargeFleetSendsLittleMoreToAStoreThatIsSlowOrLosesMessages(t *testing.T) {
	for name, noise := range map[string]sim.Noise{"slow": {Lag: 150 * sim.Milli}, "lossy": {Loss: 0.05}} {
		t.Run(name, func(t *testing.T) {
			f := newLargeFleet(t)
			f.form()
			f.Run(2 * time.Second)
			defer f.keeps()()
			sent := 0
			f.Disturb(f.Servers, f.Members, sim.Noise{Only: func(*msg.Message) bool { sent++; return false }})
			f.Run(3 * time.Second)
			usual := sent
			heal := f.DisturbBoth(f.Members, f.Servers, noise)
			f.Run(3 * time.Second)
			f.Expect(sent-usual < usual*3/2, "%d messages, where %d are usual", sent-usual, usual)
			heal()
			f.Run(time.Second)
			f.expectRest()
		})
	}
}

func TestFailedServerOfALargeFleetIsReplacedSoonAfterTheFirstCallThatNeedsIt(t *testing.T) {
	f := newLargeFleet(t)
	f.form()
	f.Run(2 * time.Second)
	for _, name := range []string{"killed", "powered off", "paused", "cut off"} {
		resting, _ := f.resting()
		primaries := sim.Where(resting, func(m *sim.Machine) bool { return f.Catalog().Leads(m.Address) > 0 }) // Earlier victims are not.
		victim := primaries[f.Rand.IntN(len(primaries))]
		tenant, keeps := f.tenantOf(victim), f.keeps(victim)
		failures[name](f, victim)
		wait, _ := f.call(f.Clients[0], tenant)
		f.Expect(wait < 100*sim.Milli, "the caller of a server that was %s waited %v", name, wait)
		keeps()
		f.HealNetwork()
		victim.Kill()
		victim.Start()
		f.awaitAll()
	}
}

func TestFailedServerOfALargeFleetIsReplacedThoughNobodyCalls(t *testing.T) {
	f := newLargeFleet(t)
	f.form()
	f.Run(2 * time.Second)
	resting, _ := f.resting()
	defer f.keeps(resting[0])()
	resting[0].PowerOff()
	f.Run(3*lease.Rest + lease.AdaptiveCap + 50*sim.Milli)
	f.Expect(f.Catalog().Leads(resting[0].Address) == 0, "%v still leads", resting[0])
}

// The wait for an init to be saved rouses the servers that have missed its delta.
func TestLargeFleetDoesNotRestInStepAfterAnInit(t *testing.T) {
	f := newLargeFleet(t)
	f.form()
	f.Run(2 * time.Second)
	for range 14 { // Two rests.
		clear(f.renewals)
		f.Run(50 * sim.Milli)
		f.Expect(len(f.renewals) < 3*many/7, "%d servers renewed within 50 ms, over three times an even share", len(f.renewals))
	}
}

func TestCallersOfALargeFleetsLostZoneAreServedWithinHalfASecond(t *testing.T) {
	for _, name := range []string{"killed", "powered off"} {
		t.Run(name, func(t *testing.T) {
			f := newLargeFleet(t)
			f.form()
			f.Run(f.Between(2*time.Second, 3*time.Second))
			zone := func(m *sim.Machine) bool { return m.Index%3 == (f.Leader().Index+1)%3 }
			lost := sim.Where(f.Servers, zone)
			defer f.keeps(lost...)()
			var tenants []ids.TenantID
			for _, m := range lost {
				tenants = append(tenants, f.tenantOf(m))
			}
			for _, m := range append(sim.Where(f.Members, zone), lost...) {
				failures[name](f, m)
			}
			var calls []*sim.Call
			for _, tenant := range tenants[:60] {
				calls = append(calls, f.Clients[0].Call(tenant, 1, sim.RecoveryLimit))
				f.Run(f.Between(sim.Milli, 20*sim.Milli))
			}
			for _, call := range calls {
				f.Until("the call has ended", func() bool { return call.Ended })
				f.Expect(call.Outcome == history.Issued, "not served: %v", call.Call)
				f.Expect(call.Wait() < 500*sim.Milli, "a caller waited %v", call.Wait())
			}
		})
	}
}

func TestLargeFleetIsNeitherRousedNorDismissedAfterACutOrAStallOfTheStore(t *testing.T) {
	f := newLargeFleet(t)
	f.form()
	defer f.keeps()()
	for _, length := range []time.Duration{150, 400, 1500} {
		f.Run(f.Between(time.Second, 2*time.Second))
		heal := f.Cut(f.Members, f.Servers)
		f.Run(length * sim.Milli)
		heal()
		f.Run(time.Second)
		scene.Each(f.Members, (*sim.Machine).Pause)
		f.Run(length * sim.Milli)
		scene.Each(f.Members, (*sim.Machine).Resume)
	}
	f.Run(2 * time.Second)
	f.expectRest()
}
