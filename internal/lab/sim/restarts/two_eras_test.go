package restarts

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// In these scenarios a server that has not seen itself registered lives through a restart of the store that loses entries.

func fences(m *msg.Message) bool {
	return m != nil && m.Forward != nil && m.Forward.Proposal != nil && m.Forward.Proposal.Fenced != 0
}

// In eras the laggard is down, and the disks of the leader and one more have been copied since.
type eras struct {
	scene.Scenario
	leader, holder, laggard *sim.Machine
	reverted                scene.Together
	backup                  [][]byte
}

func newEras(t *testing.T) eras {
	s := scene.NewOrderScenario(t)
	s.WithholdMarks() // Or the store would halt for the lost entries.
	e := eras{Scenario: s, leader: s.Leader(), holder: s.Followers()[0], laggard: s.Followers()[1]}
	e.reverted = scene.Together{e.leader, s.Followers()[2]}
	e.laggard.PowerOff()
	s.Run(2 * time.Second)
	e.backup = e.reverted.Backup()
	s.Run(30 * time.Second)
	return e
}

// restart restarts the store from the old disks and the laggard's, while one running server is cut off.
func (e eras) restart(survivor *sim.Machine, others ...*sim.Machine) {
	era := e.Catalog().Era
	heal := e.Cut([]*sim.Machine{survivor}, e.Others(survivor))
	scene.Each(sim.Where(slices.Concat(e.Members, e.Servers), func(m *sim.Machine) bool { return m != survivor && !m.Paused }), (*sim.Machine).PowerOff)
	e.reverted.SwapDisk(e.backup)
	e.Run(10 * sim.Milli)
	scene.Each(e.reverted.And(append(others, e.laggard)...), (*sim.Machine).Start)
	e.Until("the store has restarted", func() bool { return e.Catalog().Era > era })
	heal()
	e.Until("the server has registered", func() bool { return e.Catalog().Servers[survivor.Address].State == view.Live })
}

func TestFenceFromBeforeARestartConfirmsNoLaterSeal(t *testing.T) {
	for _, story := range []string{"control: the fence is lost", "the fence is late", "the member that passes it on is paused"} {
		t.Run(story, func(t *testing.T) {
			const tenant = 2
			e := newEras(t)
			server, source, target := e.Primary(tenant), e.Group(tenant).ID, e.Group(3).ID
			deliver := e.holder.Resume
			switch story {
			case "control: the fence is lost":
				deliver = e.Disturb([]*sim.Machine{e.holder}, []*sim.Machine{e.leader}, sim.Noise{Loss: 1, Only: fences})
			case "the fence is late":
				deliver = e.Disturb([]*sim.Machine{e.holder}, []*sim.Machine{e.leader}, sim.Noise{Stall: true, Only: fences})
			}

			// The primary's process restarts during a move, and reaches only one member. So it follows the catalog, and does not register.
			server.Kill()
			heal := e.Cut([]*sim.Machine{server}, e.reverted)
			e.Begin(scene.Move(target, tenant))
			server.Start()
			e.Until("it sees the seal", func() bool {
				g := server.Process.(*sim.TimestampServer).View().Groups[source]
				return g != nil && g.Seal.Revision != 0
			})
			if story == "the member that passes it on is paused" {
				e.holder.Pause()
			}
			e.Run(150 * sim.Milli)
			heal()
			e.restart(server, sim.Where(e.Servers, func(m *sim.Machine) bool { return m != server })...)
			e.Expect(e.Leader() == e.leader && e.Group(tenant).ID == source, "the story has gone another way")
			e.Perform(scene.Handover(source, server))
			e.Served()

			// The move was lost, and is asked for again. The primary's deltas take half a second.
			resume := e.Disturb(e.Members, []*sim.Machine{server}, sim.Noise{Stall: true, Only: scene.Deltas})
			e.Begin(scene.Move(target, tenant))
			e.Until("the tenant is sealed", func() bool { return e.Group(tenant).Seal.Revision != 0 })
			deliver()
			e.Run(20 * sim.Milli)
			first := e.Get(e.NewClient(), tenant)
			second := e.Get(e.Clients[0], tenant)
			if second <= first {
				t.Errorf("tenant %d got %d, and then %d, which is %v earlier", tenant, first, second, first.Time().Sub(second.Time()))
			}
			e.Run(400 * sim.Milli)
			resume()
			e.Served()
		})
	}
}

func TestServerThatStoppedBeforeARestartServesAfterIt(t *testing.T) {
	for name, stops := range map[string]bool{"control: it never registered": false, "it was told of its dismissal": true} {
		t.Run(name, func(t *testing.T) {
			e := newEras(t)
			server := e.Primary(2)
			record := func() *view.Server { return e.Catalog().Servers[server.Address] }
			server.Kill()
			e.Until("it is dismissed", func() bool { return record().State == view.Dismissed })
			old := record().Incarnation

			// The new process gets a view, and no later delta.
			send := e.Disturb([]*sim.Machine{server}, e.Members, sim.Noise{Loss: 1, Only: scene.Proposals})
			server.Start()
			e.Run(500 * sim.Milli)
			resume := e.Disturb(e.Members, []*sim.Machine{server}, sim.Noise{Loss: 1, Only: scene.Deltas})
			if stops {
				e.holder.SlowDisk(100 * sim.Milli) // So the server renews between the two steps of its revocation.
				send()
				e.Until("it is dismissed again", func() bool { return record().Incarnation != old && record().State == view.Dismissed })
			}
			send()
			resume()
			e.restart(server) // The other servers stay down.
			call := e.Clients[0].Call(ids.TenantID(2), 1, 5*time.Minute)
			if !e.Await(5*time.Minute, func() bool { return call.Ended }) || call.Wait() > sim.RecoveryLimit {
				t.Errorf("three members and %v are up and linked, and it leads %d groups, but: %v", server, e.Catalog().Leads(server.Address), call.Call)
			}
		})
	}
}
