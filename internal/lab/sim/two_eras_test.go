package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
)

// In these scenarios a server that has not seen itself registered lives through a restart of the store that loses entries.

func fences(m *msg.Message) bool {
	return m != nil && m.Forward != nil && m.Forward.Proposal != nil && m.Forward.Proposal.Fenced != 0
}

// In eras the laggard is down, and the disks of the leader and one more have been copied since.
type eras struct {
	scenario
	leader, holder, laggard *Machine
	reverted                together
	backup                  [][]byte
}

func newEras(t *testing.T) eras {
	s := newOrderScenario(t)
	s.withholdMarks() // Or the store would halt for the lost entries.
	e := eras{scenario: s, leader: s.Leader(), holder: s.followers()[0], laggard: s.followers()[1]}
	e.reverted = together{e.leader, s.followers()[2]}
	e.laggard.PowerOff()
	s.Run(2 * time.Second)
	e.backup = e.reverted.Backup()
	s.Run(30 * time.Second)
	return e
}

// restart restarts the store from the old disks and the laggard's, while one running server is cut off.
func (e eras) restart(survivor *Machine, others ...*Machine) {
	era := e.Catalog().Era
	heal := e.Cut([]*Machine{survivor}, e.Others(survivor))
	each(where(slices.Concat(e.Members, e.Servers), func(m *Machine) bool { return m != survivor && !m.paused }), (*Machine).PowerOff)
	e.reverted.SwapDisk(e.backup)
	e.Run(10 * ms)
	each(e.reverted.and(append(others, e.laggard)...), (*Machine).Start)
	e.until("the store has restarted", func() bool { return e.Catalog().Era > era })
	heal()
	e.until("the server has registered", func() bool { return e.Catalog().Servers[survivor.Address].State == catalog.Live })
}

func TestFenceFromBeforeARestartConfirmsNoLaterSeal(t *testing.T) {
	for _, story := range []string{"control: the fence is lost", "the fence is late", "the member that passes it on is paused"} {
		t.Run(story, func(t *testing.T) {
			const tenant = 2
			e := newEras(t)
			server, source, target := e.Primary(tenant), e.group(tenant).ID, e.group(3).ID
			deliver := e.holder.Resume
			switch story {
			case "control: the fence is lost":
				deliver = e.Disturb([]*Machine{e.holder}, []*Machine{e.leader}, Noise{Loss: 1, Only: fences})
			case "the fence is late":
				deliver = e.Disturb([]*Machine{e.holder}, []*Machine{e.leader}, Noise{Stall: true, Only: fences})
			}

			// The primary's process restarts during a move, and reaches only one member. So it follows the catalog, and does not register.
			server.Kill()
			heal := e.Cut([]*Machine{server}, e.reverted)
			e.begin(move(target, tenant))
			server.Start()
			e.until("it sees the seal", func() bool {
				g := server.process.(*timestampServer).View().Groups[source]
				return g != nil && g.Seal.Revision != 0
			})
			if story == "the member that passes it on is paused" {
				e.holder.Pause()
			}
			e.Run(150 * ms)
			heal()
			e.restart(server, where(e.Servers, func(m *Machine) bool { return m != server })...)
			e.expect(e.Leader() == e.leader && e.group(tenant).ID == source, "the story has gone another way")
			e.do(handover(source, server))
			e.served()

			// The move was lost, and is asked for again. The primary's deltas take half a second.
			resume := e.Disturb(e.Members, []*Machine{server}, Noise{Stall: true, Only: deltas})
			e.begin(move(target, tenant))
			e.until("the tenant is sealed", func() bool { return e.group(tenant).Seal.Revision != 0 })
			deliver()
			e.Run(20 * ms)
			first := e.get(e.NewClient(), tenant)
			second := e.get(e.Clients[0], tenant)
			if second <= first {
				t.Errorf("tenant %d got %d, and then %d, which is %v earlier", tenant, first, second, first.Time().Sub(second.Time()))
			}
			e.Run(400 * ms)
			resume()
			e.served()
		})
	}
}

func TestServerThatStoppedBeforeARestartServesAfterIt(t *testing.T) {
	for name, stops := range map[string]bool{"control: it never registered": false, "it was told of its dismissal": true} {
		t.Run(name, func(t *testing.T) {
			e := newEras(t)
			server := e.Primary(2)
			record := func() *catalog.Server { return e.Catalog().Servers[server.Address] }
			server.Kill()
			e.until("it is dismissed", func() bool { return record().State == catalog.Dismissed })
			old := record().Incarnation

			// The new process gets a view, and no later delta.
			send := e.Disturb([]*Machine{server}, e.Members, Noise{Loss: 1, Only: proposals})
			server.Start()
			e.Run(500 * ms)
			resume := e.Disturb(e.Members, []*Machine{server}, Noise{Loss: 1, Only: deltas})
			if stops {
				e.holder.SlowDisk(100 * ms) // So the server renews between the two steps of its revocation.
				send()
				e.until("it is dismissed again", func() bool { return record().Incarnation != old && record().State == catalog.Dismissed })
			}
			send()
			resume()
			e.restart(server) // The other servers stay down.
			call := e.Clients[0].Call(ids.TenantID(2), 1, 5*time.Minute)
			if !e.Await(5*time.Minute, func() bool { return call.Ended }) || call.Wait() > recoveryLimit {
				t.Errorf("three members and %v are up and linked, and it leads %d groups, but: %v", server, e.Catalog().Leads(server.Address), call.Call)
			}
		})
	}
}
