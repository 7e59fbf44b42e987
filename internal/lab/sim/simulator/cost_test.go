package simulator

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// BenchmarkCost takes a cluster through its life, and tells for each episode how long it took in
// simulated time, and the longest step of any member and any server in real processor time.
// Leases wait for a step. The largest size needs about 20 GB, so name the one you want:
//
//	go test ./internal/lab/sim/simulator -run - -bench Cost/600x -benchtime 1x
func BenchmarkCost(b *testing.B) {
	for _, size := range []sim.Size{
		{Servers: 60, Groups: 2000, Tenants: 40_000},
		{Servers: 200, Groups: 6667, Tenants: 133_333},
		{Servers: 600, Groups: 20_000, Tenants: 400_000},
		{Servers: 1000, Groups: 50_000, Tenants: 1_000_000},
	} {
		b.Run(fmt.Sprintf("%dx%dx%d", size.Servers, size.Groups, size.Tenants), func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			defer debug.SetGCPercent(debug.SetGCPercent(-1)) // One heap holds every process, so its collection is nobody's cost.
			for b.Loop() {
				newCosts(b, size).live()
			}
		})
	}
}

const members = 6

type costs struct {
	*sim.World
	b *testing.B

	began                        time.Duration // Of processor time.
	members                      [members]time.Duration
	longestMember, longestServer time.Duration
}

func newCosts(b *testing.B, size sim.Size) *costs {
	c := &costs{b: b, World: sim.NewWorld(sim.Setup{Size: size, Seed: 1, Members: members, Zones: 3, Lease: lease.AdaptiveCap, Latency: sim.Milli / 4, Sync: sim.Milli})}
	c.OnWork = c.time
	for _, m := range c.Servers[1:] {
		m.Launch = func(m *sim.Machine) sim.Process { return tenantless{sim.StartServer(m).(*sim.TimestampServer)} }
		m.Kill()
		m.Start()
	}
	return c
}

// tenantless is a server that is not told the tenants, since no machine could hold them a thousand times.
type tenantless struct{ *sim.TimestampServer }

func (s tenantless) Step(now clock.Instant, from ids.Address, message *msg.Message) {
	if message.Deltas != nil {
		message = &msg.Message{Cluster: message.Cluster, Deltas: slices.Clone(message.Deltas)}
		for i := range message.Deltas {
			message.Deltas[i].Owners, message.Deltas[i].Table = nil, nil
		}
	}
	s.Server.Step(now, from, message)
}

func (c *costs) time(m *sim.Machine, begins bool) {
	if m.Drive == nil && m != c.Servers[0] {
		return
	}
	var reading unix.Timespec
	assert.NoError(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &reading))
	switch took := time.Duration(reading.Nano()) - c.began; {
	case begins:
		c.began += took
	case m.Drive == nil:
		c.longestServer = max(c.longestServer, took)
	default:
		c.longestMember = max(c.longestMember, took)
		c.members[m.Index] += took
	}
}

func (c *costs) live() {
	c.episode("start", func() {}, c.allLive)
	c.episode("init", func() { c.Submit(c.InitOperation(), func(catalog.Outcome) {}) }, func() bool { return len(c.Catalog().Groups) > 0 })
	rested := c.Now() + 8*time.Second
	c.episode("rest", func() {}, func() bool { return c.Now() >= rested })
	c.episode("status", func() { c.Members[0].Member().Status(c.Members[0].Perform) }, c.allLive)

	churned := c.Now() + 3*time.Second
	c.episode("churn", func() { c.churn(churned+time.Second, 0) }, func() bool { return c.Now() >= churned })

	victim, zone := c.Servers[1:2], sim.Where(c.Servers, func(m *sim.Machine) bool { return m.Index%c.Setup.Zones == c.Servers[2].Index%c.Setup.Zones })
	c.episode("server dies", toAll(victim, (*sim.Machine).Kill), c.dismissed(victim))
	c.episode("zone dies", toAll(zone, (*sim.Machine).Kill), c.dismissed(zone))
	c.episode("all return", toAll(c.Servers, (*sim.Machine).Start), c.allLive)

	leader, era := c.Leader(), c.Catalog().Era
	c.episode("leader restarts", func() { leader.Kill(); leader.Start() }, func() bool { return leader.Member().Ready() == nil })
	c.episode("store restarts", toAll(c.Members, func(m *sim.Machine) { m.Kill(); m.Start() }),
		func() bool { return c.Catalog().Era != era && c.allLive() })
}

// churn creates a tenant and deletes an old one each millisecond.
func (c *costs) churn(until time.Duration, done ids.TenantID) {
	if c.Now() >= until {
		return
	}
	c.Submit(scene.Create(1<<40+done), func(catalog.Outcome) {})
	c.Submit(scene.Remove(1+done*7919%ids.TenantID(c.Setup.Tenants)), func(catalog.Outcome) {})
	c.After(sim.Milli, func() { c.churn(until, done+1) })
}

// episode lets a second pass after it is done, so that what follows from it counts too.
func (c *costs) episode(name string, begin func(), done func() bool) {
	runtime.GC()
	c.members, c.longestMember, c.longestServer = [members]time.Duration{}, 0, 0
	pprof.SetGoroutineLabels(pprof.WithLabels(c.b.Context(), pprof.Labels("episode", name))) // For -tagfocus.
	began, first := c.Now(), c.Catalog().Applied.Revision
	for begin(); !done(); c.Run(sim.Milli) {
		if c.Failure != nil || c.Now()-began > sim.RecoveryLimit {
			c.b.Fatalf("%s has not ended: %v", name, c.Failure)
		}
	}
	took := c.Now() - began
	c.Run(time.Second)
	c.b.Logf("%-16s took %5d ms; longest step %5.1f ms in a member, %5.1f ms in a server; %.3f cores in the busiest member; %d entries", name, took.Milliseconds(),
		c.longestMember.Seconds()*1000, c.longestServer.Seconds()*1000, float64(slices.Max(c.members[:]))/float64(c.Now()-began), c.Catalog().Applied.Revision-first)
}

func toAll(machines []*sim.Machine, act func(*sim.Machine)) func() {
	return func() {
		for _, m := range machines {
			act(m)
		}
	}
}

func (c *costs) allLive() bool { return c.all(c.Servers, view.Live) }

func (c *costs) dismissed(servers []*sim.Machine) func() bool {
	return func() bool { return c.all(servers, view.Dismissed) }
}

func (c *costs) all(servers []*sim.Machine, state view.ServerState) bool {
	return !slices.ContainsFunc(servers, func(m *sim.Machine) bool {
		s := c.Catalog().Servers[m.Address]
		return s == nil || s.State != state
	})
}
