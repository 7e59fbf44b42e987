package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/server"
	"github.com/ledgerline/tso/internal/core/wire"
)

// restorable is a server whose machine can be restored from a snapshot. A core is deterministic, so the
// snapshot is a second core that gets the same events, unheard by the world, until the snapshot is taken.
type restorable struct {
	*timestampServer
	snapshot *server.Server
	kernel   *rand.PCG     // The snapshot's generator.
	taken    clock.Instant // Zero until then.
}

func startRestorable(m *Machine) process {
	seed := m.world.rand.Uint64()
	newCore := func(kernel *rand.PCG) *server.Server {
		return assert.Must(server.New(server.Config{Self: m.Address, Store: m.storeFlag, Rand: rand.New(kernel), Log: m.logger()}))
	}
	kernel := rand.NewPCG(seed, 0)
	return &restorable{timestampServer: &timestampServer{machine: m, Server: newCore(rand.NewPCG(seed, 0))}, snapshot: newCore(kernel), kernel: kernel}
}

func (p *restorable) both(event func(*server.Server)) {
	event(p.Server)
	if p.taken == 0 {
		event(p.snapshot)
		p.snapshot.Outbox.Reset()
	}
}

func (p *restorable) tick(now clock.Instant) {
	p.both(func(s *server.Server) { s.Tick(now, p.machine.wall()) })
}

func (p *restorable) Step(now clock.Instant, from ids.Address, message *msg.Message) {
	p.both(func(s *server.Server) { s.Step(now, from, message) })
}

func (p *restorable) Ask(now clock.Instant, request wire.Request, asker msg.Asker) {
	p.both(func(s *server.Server) { s.Ask(now, request, asker) })
}

// restore brings back the snapshot's memory, and its clock too unless the hypervisor keeps that running.
func (p *restorable) restore(clockToo bool) {
	m := p.machine
	p.Server = p.snapshot
	p.kernel.Seed(m.world.rand.Uint64(), 0)
	if clockToo {
		m.base, m.since = p.taken, m.world.now
	}
	m.armed = clock.Never
	m.arm(m.clock())
}

// No server is ready to take another's place, so the store dismisses none, and would renew their old leases.
func TestFleetRestoredFromSnapshotsRepeatsNothingThatItIssuedSince(t *testing.T) {
	for _, age := range []time.Duration{300 * ms, 2 * time.Second, time.Minute} {
		for _, clockToo := range []bool{true, false} {
			t.Run(fmt.Sprintf("%v old, clock too: %t", age, clockToo), func(t *testing.T) {
				s := newScenario(t)
				before := s.Catalog().Applied.Revision
				for _, m := range s.Servers {
					m.Kill()
					m.launch = startRestorable
					m.Start()
				}
				s.served()
				s.allRegister(before)

				each(s.Servers, func(m *Machine) { m.process.(*restorable).taken = m.clock() })
				s.Run(age)
				each(s.Servers, func(m *Machine) { m.process.(*restorable).restore(clockToo) })
				s.served()
			})
		}
	}
}

// The snapshot holds a request in its socket, and a lease that its restored clock still believes in.
func TestServerRestoredLongAfterItsLeaseRepeatsNothingToAnUnreadRequest(t *testing.T) {
	s := newScenario(t, withLease(adaptive))
	each(s.Clients, (*Machine).Kill)
	old := s.Primary(2)
	old.Kill()
	old.launch = startRestorable
	old.Start()
	s.Run(5 * time.Second)
	s.do(handover(s.group(2).ID, old))
	s.Run(3 * time.Second)
	first, second := s.NewClient(), s.NewClient()
	s.get(first, 2)
	s.get(second, 2)
	s.Run(5 * time.Second) // The group is back at real time.
	s.expect(old.process.(*restorable).Lease() == lease.Min, "the lease is long")

	// The second client's request is still unread when the snapshot is taken. The original answers the first client, and dies.
	side, taken := []*Machine{old}, s.now
	deliver := s.Disturb([]*Machine{second}, side, Noise{Stall: true})
	defer s.Cut([]*Machine{second}, s.Others(second, old))()
	unread := second.Call(2, 1, recoveryLimit)
	old.process.(*restorable).taken = old.clock()
	call := first.Call(2, 4096, recoveryLimit)
	s.until("the original answers", func() bool { return call.Ended })
	defer s.Cut(side, s.Others(second, old))()
	old.Pause()
	s.Run(taken + time.Second - s.now)
	s.expect(s.Catalog().Servers[old.Address].State == catalog.Dismissed, "it has not been dismissed")

	old.backlog = nil
	old.Resume()
	old.process.(*restorable).restore(true)
	deliver()
	s.Run(time.Second)
	s.expect(!unread.Ended, "the client took a value from the restored server") // Whether that value is a repeat depends on the millisecond.
}

// The call begins after the restore, while the restored server's lease still holds.
func TestServerRestoredWithinItsLeaseRepeatsNothingToALaterCall(t *testing.T) {
	s := newScenario(t, withLease(lease.Max))
	each(s.Clients, (*Machine).Kill)
	old := s.Primary(1)
	old.Kill()
	old.launch = startRestorable
	old.Start()
	s.Run(15 * time.Second)
	s.handOverAhead(1, old)
	client := s.NewClient()
	s.get(client, 1)

	old.process.(*restorable).taken = old.clock()
	s.Run(500 * ms)
	s.get(client, 1)
	old.process.(*restorable).restore(true)
	s.get(client, 1)
}
