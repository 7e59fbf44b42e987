package clones

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/server"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// restorable is a server whose machine can be restored from a snapshot. A core is deterministic, so the
// snapshot is a second core that gets the same events, unheard by the world, until the snapshot is taken.
type restorable struct {
	*sim.TimestampServer
	snapshot *server.Server
	kernel   *rand.PCG     // The snapshot's generator.
	taken    clock.Instant // Zero until then.
}

func startRestorable(m *sim.Machine) sim.Process {
	seed := m.World.Rand.Uint64()
	newCore := func(kernel *rand.PCG) *server.Server {
		return assert.Must(server.New(server.Config{Self: m.Address, GatherFrom: m.World.Setup.GatherFrom, Store: m.StoreFlag, Rand: rand.New(kernel), Log: m.Logger()}))
	}
	kernel := rand.NewPCG(seed, 0)
	return &restorable{TimestampServer: &sim.TimestampServer{Machine: m, Server: newCore(rand.NewPCG(seed, 0))}, snapshot: newCore(kernel), kernel: kernel}
}

func (p *restorable) both(event func(*server.Server)) {
	event(p.Server)
	if p.taken == 0 {
		event(p.snapshot)
		p.snapshot.Outbox.Reset()
	}
}

func (p *restorable) OnTick(now clock.Instant) {
	p.both(func(s *server.Server) { s.Tick(now, p.Machine.Wall()) })
}

func (p *restorable) Step(now clock.Instant, from ids.Address, message *msg.Message) {
	p.both(func(s *server.Server) { s.Step(now, from, message) })
}

func (p *restorable) Ask(now clock.Instant, request wire.Request, asker msg.Asker) {
	p.both(func(s *server.Server) { s.Ask(now, request, asker) })
}

// restore brings back the snapshot's memory, and its clock too unless the hypervisor keeps that running.
func (p *restorable) restore(clockToo bool) {
	m := p.Machine
	p.Server = p.snapshot
	p.kernel.Seed(m.World.Rand.Uint64(), 0)
	if clockToo {
		m.Base, m.Since = p.taken, m.World.Now()
	}
	m.Armed = clock.Never
	m.Arm(m.Clock())
}

// No server is ready to take another's place, so the store dismisses none, and would renew their old leases.
func TestFleetRestoredFromSnapshotsRepeatsNothingThatItIssuedSince(t *testing.T) {
	for _, age := range []time.Duration{300 * sim.Milli, 2 * time.Second, time.Minute} {
		for _, clockToo := range []bool{true, false} {
			t.Run(fmt.Sprintf("%v old, clock too: %t", age, clockToo), func(t *testing.T) {
				s := scene.NewScenario(t)
				before := s.Catalog().Applied.Revision
				for _, m := range s.Servers {
					m.Kill()
					m.Launch = startRestorable
					m.Start()
				}
				s.Served()
				s.AllRegister(before)

				scene.Each(s.Servers, func(m *sim.Machine) { m.Process.(*restorable).taken = m.Clock() })
				s.Run(age)
				scene.Each(s.Servers, func(m *sim.Machine) { m.Process.(*restorable).restore(clockToo) })
				s.Served()
			})
		}
	}
}

// The snapshot holds a request in its socket, and a lease that its restored clock still believes in.
func TestServerRestoredLongAfterItsLeaseRepeatsNothingToAnUnreadRequest(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
	scene.Each(s.Clients, (*sim.Machine).Kill)
	old := s.Primary(2)
	old.Kill()
	old.Launch = startRestorable
	old.Start()
	s.Run(5 * time.Second)
	s.Perform(scene.Handover(s.Group(2).ID, old))
	s.Run(3 * time.Second)
	first, second := s.NewClient(), s.NewClient()
	s.Get(first, 2)
	s.Get(second, 2)
	s.Run(5 * time.Second) // The group is back at real time.
	s.Expect(old.Process.(*restorable).Lease() == lease.Min, "the lease is long")

	// The second client's request is still unread when the snapshot is taken. The original answers the first client, and dies.
	side, taken := []*sim.Machine{old}, s.Now()
	deliver := s.Disturb([]*sim.Machine{second}, side, sim.Noise{Stall: true})
	defer s.Cut([]*sim.Machine{second}, s.Others(second, old))()
	unread := second.Call(2, 1, sim.RecoveryLimit)
	old.Process.(*restorable).taken = old.Clock()
	call := first.Call(2, 4096, sim.RecoveryLimit)
	s.Until("the original answers", func() bool { return call.Ended })
	defer s.Cut(side, s.Others(second, old))()
	old.Pause()
	s.Run(taken + time.Second - s.Now())
	s.Expect(s.Catalog().Servers[old.Address].State == view.Dismissed, "it has not been dismissed")

	old.Backlog = nil
	old.Resume()
	old.Process.(*restorable).restore(true)
	deliver()
	s.Run(time.Second)
	s.Expect(!unread.Ended, "the client took a value from the restored server") // Whether that value is a repeat depends on the millisecond.
}

// The call begins after the restore, while the restored server's lease still holds.
func TestServerRestoredWithinItsLeaseRepeatsNothingToALaterCall(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(lease.Max))
	scene.Each(s.Clients, (*sim.Machine).Kill)
	old := s.Primary(1)
	old.Kill()
	old.Launch = startRestorable
	old.Start()
	s.Run(15 * time.Second)
	handOverAhead(s, 1, old)
	client := s.NewClient()
	s.Get(client, 1)

	old.Process.(*restorable).taken = old.Clock()
	s.Run(500 * sim.Milli)
	s.Get(client, 1)
	old.Process.(*restorable).restore(true)
	s.Get(client, 1)
}
