package rests

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/server"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

const servers = 12

// fleet is a cluster in which every server leads two groups, and nobody has asked for long.
type fleet struct {
	scene.Scenario
	renewals map[*sim.Machine]int // To the first member.
	reports  map[*sim.Machine]int
}

func newFleet(t *testing.T, changes ...func(*sim.Setup)) fleet {
	f := startFleet(t, changes...)
	f.form()
	f.Served()
	f.Run(f.Between(12*time.Second, 13*time.Second))
	return f
}

func startFleet(t *testing.T, changes ...func(*sim.Setup)) fleet {
	t.Parallel()
	setup := sim.Setup{
		Size: sim.Size{Servers: servers, Groups: 2 * servers, Tenants: 2 * servers, Clients: 1},
		Seed: *scene.ScenarioSeed, Members: 6, Zones: 3, Lease: scene.Adaptive, Latency: sim.Milli / 4, Sync: sim.Milli, HangUps: true,
	}
	for _, change := range changes {
		change(&setup)
	}
	if *scene.Tracing {
		setup.Trace = os.Stdout
	}
	f := fleet{scene.Scenario{World: sim.NewWorld(setup), T: t}, map[*sim.Machine]int{}, map[*sim.Machine]int{}}
	t.Cleanup(func() {
		if err := f.Verdict(); err != nil {
			t.Error(err)
		}
	})
	return f
}

// form makes the tenants, and begins to count the servers' messages.
func (f fleet) form() {
	f.Form()
	f.Perform(catalog.Operation{Kind: catalog.Pause})
	for _, m := range f.Servers {
		f.Disturb([]*sim.Machine{m}, f.Members[:1], sim.Noise{Only: func(message *msg.Message) bool {
			switch {
			case message == nil:
			case message.Renew != nil:
				f.renewals[m]++
			case message.Load != nil:
				f.reports[m]++
			}
			return false
		}})
	}
}

// resting lets two seconds pass, and returns the running servers that renewed seldom in them, and the others.
func (f fleet) resting() (resting, awake []*sim.Machine) {
	clear(f.renewals)
	clear(f.reports)
	f.Run(2 * time.Second)
	for _, m := range sim.Where(f.Servers, (*sim.Machine).Running) {
		if f.renewals[m] <= 7 {
			resting = append(resting, m)
		} else {
			awake = append(awake, m)
		}
	}
	f.Expect(len(resting) > 0, "no server rests")
	return resting, awake
}

func (f fleet) tenantOf(m *sim.Machine) ids.TenantID {
	for tenant := ids.TenantID(1); int(tenant) <= f.Setup.Tenants; tenant++ {
		if f.Primary(tenant) == m {
			return tenant
		}
	}
	f.T.Fatalf("%v leads no tenant", m)
	return 0
}

// call returns how long a call waits, and its value.
func (f fleet) call(client *sim.Machine, tenant ids.TenantID) (time.Duration, stamp.Timestamp) {
	began := f.Now()
	value := f.Get(client, tenant)
	return f.Now() - began, value
}

// keeps returns a check that no server but some has been dismissed meanwhile.
func (f fleet) keeps(but ...*sim.Machine) (check func()) {
	before := map[ids.Address]ids.Incarnation{}
	for _, m := range f.Servers {
		if !slices.Contains(but, m) {
			before[m.Address] = f.Catalog().Servers[m.Address].Incarnation
		}
	}
	return func() {
		f.T.Helper()
		for address, incarnation := range before {
			s := f.Catalog().Incarnation(address, incarnation)
			f.Expect(s != nil && s.State == view.Live, "%s was dismissed", address)
		}
	}
}

var failures = map[string]func(f fleet, m *sim.Machine){
	"killed":      func(_ fleet, m *sim.Machine) { m.Kill() },
	"powered off": func(_ fleet, m *sim.Machine) { m.PowerOff() },
	"paused":      func(_ fleet, m *sim.Machine) { m.Pause() },
	"frozen":      func(_ fleet, m *sim.Machine) { m.Freeze() },
	"cut off":     func(f fleet, m *sim.Machine) { f.CutOff(m) },
}

func TestIdleServersRenewSeldomReportNothingAndShareTheirRaises(t *testing.T) {
	f := newFleet(t)
	defer f.keeps()()
	before := f.Catalog().Applied.Revision
	resting, awake := f.resting()
	f.Expect(len(awake) == server.Sentinels, "%v do not rest", awake)
	for _, m := range resting {
		f.Expect(f.reports[m] == 0, "%v sent %d reports", m, f.reports[m])
		f.Expect(m.Process.(*sim.TimestampServer).Ready(m.Clock()) == nil, "%v is not ready", m)
	}
	entries := int(f.Catalog().Applied.Revision - before)
	f.Expect(entries <= 2*(server.Sentinels+2)+1, "%d entries in 2 s", entries)
	f.Expect(len(f.Leader().Member().DegradedServers()) == 0, "some servers count as degraded")
	low, _ := f.Catalog().Bounds()
	f.Expect(f.Leader().Wall().Past(low) < 3*stamp.Second, "the lower bound has fallen behind, to %v", low.Time())
}

func TestFirstCallToARestingServerIsServedAtOnceAndInRealTime(t *testing.T) {
	for name, change := range map[string]func(*sim.Setup){"direct": func(*sim.Setup) {}, "gathered": scene.WithGathering} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, change)
			defer f.keeps()()
			resting, _ := f.resting()
			for _, m := range resting {
				f.Run(f.Between(0, time.Second))
				wait, value := f.call(f.Clients[0], f.tenantOf(m))
				f.Expect(wait < 5*sim.Milli, "a first caller waited %v", wait)
				lag := sim.Origin.Add(f.Now()).Sub(value.Time())
				f.Expect(lag.Abs() < 500*sim.Milli, "its timestamp is %v behind", lag)
			}
		})
	}
}

func TestFailedIdleServerIsReplacedSoonAfterTheFirstCallThatNeedsIt(t *testing.T) {
	for name, fail := range failures {
		for _, kind := range []string{"resting", "sentinel"} {
			t.Run(kind+" "+name, func(t *testing.T) {
				f := newFleet(t)
				resting, awake := f.resting()
				victim := map[string]*sim.Machine{"resting": resting[0], "sentinel": awake[0]}[kind]
				defer f.keeps(victim)()
				tenant := f.tenantOf(victim)
				fail(f, victim)
				wait, _ := f.call(f.Clients[0], tenant)
				f.Expect(wait < 100*sim.Milli, "the caller waited %v", wait)
				f.HealNetwork()
				victim.Resume()
				f.Served()
			})
		}
	}
}

func TestFailedRestingServerIsReplacedThoughNobodyCalls(t *testing.T) {
	for name, fail := range failures {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t)
			resting, _ := f.resting()
			defer f.keeps(resting[0])()
			fail(f, resting[0])
			if name == "killed" {
				f.Run(50 * sim.Milli)
			} else {
				f.Run(lease.Rest + lease.AdaptiveCap + 50*sim.Milli)
			}
			f.Expect(f.Catalog().Leads(resting[0].Address) == 0, "%v still leads", resting[0])
		})
	}
}

func TestCallerIsServedSoonThoughEverySentinelFailsWithItsPrimary(t *testing.T) {
	f := newFleet(t)
	resting, awake := f.resting()
	tenant := f.tenantOf(awake[0])
	defer f.keeps(awake...)()
	scene.Each(awake, (*sim.Machine).PowerOff)
	wait, _ := f.call(f.Clients[0], tenant)
	f.Expect(wait < 2*time.Second, "the caller waited %v", wait)
	f.Run(25 * time.Second)
	stillResting, awake := f.resting()
	f.Expect(len(awake) == server.Sentinels, "of %v, %v rest", resting, stillResting)
}

func TestRestingServerThatOnlyItsCallerAndStandbysCannotReachIsNotDismissed(t *testing.T) {
	f := newFleet(t)
	resting, _ := f.resting()
	defer f.keeps()()
	f.Cut(resting[:1], f.Others(append(slices.Clone(f.Members), resting[0])...))
	f.Get(f.Clients[0], f.tenantOf(resting[0]))
}

func TestCutBetweenTheStoreAndAllServersDismissesNone(t *testing.T) {
	f := newFleet(t)
	defer f.keeps()()
	for _, length := range []time.Duration{100, 250, 300, 400, 550, 700, 2000} {
		f.resting()
		heal := f.Cut(f.Members, f.Servers)
		f.Run(length * sim.Milli)
		heal()
		f.Run(f.Between(time.Second, 2*time.Second))
	}
}

func TestLossOnEveryLinkDismissesNoRestingServer(t *testing.T) {
	f := newFleet(t)
	defer f.keeps()()
	for _, loss := range []float64{0.02, 0.05} {
		heal := f.DisturbBoth(f.Members, f.Servers, sim.Noise{Loss: loss})
		f.Run(10 * time.Second)
		heal()
	}
}

func TestRestingServersOutlastARollingRestartOfTheStore(t *testing.T) {
	f := newFleet(t)
	defer f.keeps()()
	for _, m := range f.Members {
		m.Kill()
		f.Run(f.Between(0, time.Second))
		m.Start()
		f.Until("the member is ready", func() bool { return m.Member() != nil && m.Member().Ready() == nil })
	}
	f.resting()
	f.Served()
}

func TestServersRestWhileAZoneOfTheStoreIsDown(t *testing.T) {
	f := newFleet(t)
	defer f.keeps()()
	scene.Each(f.Members[4:], (*sim.Machine).PowerOff)
	f.Run(3 * time.Second)
	_, awake := f.resting()
	f.Expect(len(awake) == server.Sentinels, "%v do not rest", awake)
}

func TestRestingServerConfirmsASealAtOnce(t *testing.T) {
	f := newFleet(t)
	resting, _ := f.resting()
	for i, m := range resting[1:] {
		f.Run(f.Between(0, time.Second))
		began := f.Now()
		f.Perform(scene.Move(f.Group(f.tenantOf(resting[i])).ID, f.tenantOf(m)))
		f.Expect(f.Now()-began < 150*sim.Milli, "a move took %v", f.Now()-began)
	}
	f.Served()
}

func TestRestingServersOpposeAJumpOfEveryMembersClock(t *testing.T) {
	f := newFleet(t)
	resting, _ := f.resting()
	scene.Together(f.Members).SetWall(3 * time.Second)
	for _, m := range resting {
		f.Run(300 * sim.Milli)
		_, value := f.call(f.Clients[0], f.tenantOf(m))
		lead := value.Time().Sub(sim.Origin.Add(f.Now()))
		f.Expect(lead < time.Second, "a timestamp is %v ahead", lead)
	}
}

func TestRestingServerIsNotDismissedThoughTheFirstMessagesThatRouseItAreLost(t *testing.T) {
	f := newFleet(t)
	resting, _ := f.resting()
	defer f.keeps()()
	for _, m := range resting[:3] {
		f.Cut([]*sim.Machine{m}, f.Others(append(slices.Clone(f.Members), m)...))
		lost := 0
		f.Disturb(f.Members, []*sim.Machine{m}, sim.Noise{Loss: 1, Only: func(message *msg.Message) bool {
			if message == nil || !message.Rouse {
				return false
			}
			lost++
			return lost <= len(f.Members)
		}})
		f.Get(f.Clients[0], f.tenantOf(m))
		f.HealNetwork()
		f.Run(11 * time.Second)
	}
}

func TestSeededRunsInWhichServersRestKeepEveryPromise(t *testing.T) {
	if testing.Short() {
		t.Skip("20 seeded runs")
	}
	t.Parallel()
	for seed := range uint64(20) {
		scene.MustPass(t, sim.Run(1000+seed, sim.Size{Rests: true}, nil))
	}
}

// A proxy or a firewall resets the connections of a server that then takes a moment to wake.
func TestIdleServerWhoseConnectionsCloseIsNotDismissed(t *testing.T) {
	f := newFleet(t)
	defer f.keeps()()
	for _, m := range f.Servers {
		m.Pause()
		for _, member := range f.Members {
			member.Perform(func(now clock.Instant) { member.Member().NoteHangUp(now, m.Address) })
		}
		f.Run(sim.Pick(f.Rand, 0, 20*sim.Milli))
		m.Resume()
		f.Run(2 * sim.Milli)
		m.Pause()
		f.Run(18 * sim.Milli)
		m.Resume()
		f.Run(100 * sim.Milli)
	}
}

func TestServersThatOneDeltaHasWokenDoNotStayInStep(t *testing.T) {
	f := newFleet(t)
	resting, _ := f.resting()
	f.Perform(scene.Handover(f.Group(f.tenantOf(resting[0])).ID, resting[1]))
	f.Run(2 * time.Second)
	clear(f.renewals)
	most, total := 0, 0
	for range 20 {
		f.Run(20 * sim.Milli)
		before := total
		total = 0
		for _, m := range resting {
			total += f.renewals[m]
		}
		most = max(most, total-before)
	}
	f.Expect(3*most <= 2*len(resting), "%d of %d servers renewed within 20 ms", most, len(resting))
}
