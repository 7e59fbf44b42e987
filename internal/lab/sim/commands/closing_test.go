package commands

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// allowedShift is how far a planned change may move the time of a group that follows the clock.
const allowedShift = 50 * sim.Milli

// newPunctualScenario has three groups that follow the clock, with tenants 1, 4 and 7 in the first, and so on. Nobody asks until
// the test does.
func newPunctualScenario(t *testing.T, changes ...func(*sim.Setup)) scene.Scenario {
	t.Parallel()
	setup := sim.Setup{
		Size: sim.Size{Servers: 4, Groups: 3, Tenants: 9, Clients: 3}, Seed: *scene.ScenarioSeed, Members: 4, Lease: 250 * sim.Milli, Latency: sim.Milli / 4, Sync: sim.Milli,
	}
	for _, change := range changes {
		change(&setup)
	}
	s := scene.Scenario{World: sim.NewWorld(setup), T: t}
	t.Cleanup(func() {
		if err := s.Verdict(); err != nil {
			t.Error(err)
		}
	})
	s.Form()
	s.Run(sim.MaxLead) // A new cluster starts ahead of real time.
	s.Perform(catalog.Operation{Kind: catalog.Pause})
	return s
}

// shiftWatch holds the furthest that any watched timestamp has been from real time.
type shiftWatch struct {
	scene.Scenario
	tenants  []ids.TenantID
	furthest time.Duration
}

func (w *shiftWatch) note(timestamp stamp.Timestamp) {
	w.furthest = max(w.furthest, (timestamp.Time().Sub(sim.Origin) - w.Now()).Abs())
}

// load keeps a call for each tenant under way.
func (w *shiftWatch) load() {
	var ask func(ids.TenantID)
	ask = func(tenant ids.TenantID) {
		sim.Pick(w.Rand, w.Clients...).Call(tenant, 100, sim.RecoveryLimit).Then = func(call *sim.Call) {
			if call.Outcome == history.Issued {
				w.note(stamp.Timestamp(call.First))
			}
			w.After(sim.Milli, func() { ask(tenant) })
		}
	}
	for _, tenant := range w.tenants {
		ask(tenant)
	}
}

func (w *shiftWatch) expectNoShift() {
	w.T.Helper()
	for _, tenant := range w.tenants {
		w.note(w.Get(w.Clients[0], tenant))
	}
	w.T.Logf("timestamps were up to %v from real time", w.furthest)
	w.Expect(w.furthest <= allowedShift, "a timestamp was %v from real time", w.furthest)
}

func stopInOrder(s scene.Scenario, servers ...*sim.Machine) {
	scene.Each(servers, (*sim.Machine).Terminate)
	for _, m := range servers {
		s.Until("the server has left", func() bool { return s.Catalog().Servers[m.Address].State == view.Dismissed })
	}
}

func splitOff(s scene.Scenario, tenant ids.TenantID) {
	s.Perform(catalog.Operation{Kind: catalog.Split, Groups: []ids.GroupID{s.Group(tenant).ID}, Tenants: []ids.TenantID{tenant}})
}

func mergeInto(s scene.Scenario, target, source ids.GroupID) {
	s.Perform(catalog.Operation{Kind: catalog.Merge, Groups: []ids.GroupID{source}, Target: target})
}

// plannedChanges each give tenant 1 a new issuer. None brings in a tenant of the third group.
var plannedChanges = map[string]func(s scene.Scenario){
	"move":     func(s scene.Scenario) { s.Perform(scene.Move(2, 1)) },
	"merge":    func(s scene.Scenario) { mergeInto(s, 2, 1) },
	"split":    func(s scene.Scenario) { splitOff(s, 1) },
	"handover": func(s scene.Scenario) { s.Perform(scene.Handover(1, s.Standby(1))) },
	"drain": func(s scene.Scenario) {
		s.Perform(catalog.Operation{Kind: catalog.Drain, Server: s.Primary(1).Address})
	},
	"SIGTERM": func(s scene.Scenario) { stopInOrder(s, s.Primary(1)) },
	"SIGTERM to all of the group's servers": func(s scene.Scenario) {
		members := s.Group(1).Members
		stopInOrder(s, s.At[members[0]], s.At[members[1]], s.At[members[2]])
	},
	"SIGTERM during a move": func(s scene.Scenario) {
		s.Begin(scene.Move(2, 1))
		s.Until("the tenant is sealed", func() bool { return s.Group(1).Seal.Revision != 0 })
		stopInOrder(s, s.Primary(1))
	},
	"delete and create": func(s scene.Scenario) {
		s.Perform(scene.Remove(1))
		s.Perform(catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{1}, Target: 2})
	},
	"hundreds in a row": func(s scene.Scenario) {
		for range 50 {
			s.Perform(scene.Move(2, 1))
			s.Perform(scene.Handover(2, s.Standby(1)))
			splitOff(s, 1)
			mergeInto(s, 1, s.Group(1).ID)
			s.Perform(scene.Remove(1))
			s.Perform(catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{1}, Target: 1})
		}
	},
	"move whose first reports are lost": func(s scene.Scenario) {
		s.After(300*sim.Milli, s.Disturb(s.Servers, s.Members, sim.Noise{Loss: 1, Only: closingReports}))
		s.Perform(scene.Move(2, 1))
	},
}

func closingReports(m *msg.Message) bool {
	return m != nil && m.Proposal != nil && m.Proposal.Closing != nil
}

func TestPlannedChangeShiftsNoTenantsTime(t *testing.T) {
	for setting, prepare := range map[string]func(*shiftWatch){
		"idle": func(*shiftWatch) {},
		"busy": (*shiftWatch).load,
		"beside a group that is ahead": func(w *shiftWatch) {
			w.load()
			w.Perform(scene.Handover(3, w.Primary(1)))
			w.Perform(w.Advance(3, 2500*sim.Milli))
			w.Expect(w.Get(w.Clients[0], 3).Time().Sub(sim.Origin) > w.Now()+2*time.Second, "the third group is not ahead")
			w.Perform(scene.Remove(6))
		},
	} {
		for name, change := range plannedChanges {
			t.Run(setting+"/"+name, func(t *testing.T) {
				w := &shiftWatch{Scenario: newPunctualScenario(t), tenants: []ids.TenantID{1, 2, 4}}
				prepare(w)
				w.Run(100 * sim.Milli)
				change(w.Scenario)
				w.expectNoShift()
			})
		}
	}
}

// The first primary issues just below its ceilings, and all others just above their floors, so only its report keeps the order.
func TestPlannedChangeCarriesAllThatWasTaken(t *testing.T) {
	for name, change := range plannedChanges {
		t.Run(name, func(t *testing.T) {
			s := newPunctualScenario(t)
			before := runAheadAlone(s, 1)
			change(s)
			s.Expect(s.Get(s.Clients[0], 1) > before, "the tenant went back")
		})
	}
}

// runAheadAlone biases the time of a tenant's primary forward, and of all other servers back. It returns the tenant's next timestamp.
func runAheadAlone(s scene.Scenario, tenant ids.TenantID) stamp.Timestamp {
	scene.Each(s.Servers, func(m *sim.Machine) { m.BiasTime(-time.Hour) })
	s.Primary(tenant).BiasTime(time.Hour)
	s.Run(200 * sim.Milli)
	return s.Get(s.Clients[0], tenant)
}

// One server leads both groups, so it still has the request when the tenant arrives in the second.
func TestValuesThatWaitThroughAMoveAreNotIssuedAgain(t *testing.T) {
	s := newPunctualScenario(t)
	server := s.Primary(1)
	s.Perform(scene.Handover(2, server))
	s.Perform(s.Advance(1, 2500*sim.Milli))
	s.Get(s.Clients[0], 1)
	s.Get(s.Clients[1], 1)
	resume := s.Disturb(s.Members, []*sim.Machine{server}, sim.Noise{Stall: true, Only: func(m *msg.Message) bool { return m != nil && m.Grant != nil }})
	parked := []*sim.Call{s.Clients[0].Call(1, stamp.MaxCount, sim.RecoveryLimit), s.Clients[1].Call(1, stamp.MaxCount, sim.RecoveryLimit)}
	s.Run(sim.Milli)
	s.Begin(scene.Move(2, 1))
	s.Until("the server sees the seal", func() bool { return server.Process.(*sim.TimestampServer).View().Groups[1].Seal.Revision != 0 })
	resume()
	s.Until("the calls end", func() bool { return parked[0].Ended && parked[1].Ended })
	s.Expect(s.Group(1).ID == 2, "the calls did not wait through the move")
	last := stamp.Timestamp(max(parked[0].First, parked[1].First)) + stamp.MaxCount - 1
	s.Expect(s.Get(s.Clients[2], 1) > last, "the tenant went back")
}

// reportFalsely has a group issue values at some lead and rate. The thief of its primary's key then says that the server leaves,
// and has taken nothing.
func reportFalsely(s scene.Scenario, lead time.Duration, count uint32) {
	s.Perform(s.Advance(1, lead))
	for range 100 {
		s.Clients[0].Call(1, count, sim.RecoveryLimit)
		s.Run(2 * sim.Milli)
	}
	before, victim := s.Get(s.Clients[0], 1), s.Primary(1)
	victim.Kill()
	lie := catalog.Proposal{Server: victim.Address, Incarnation: s.Catalog().Servers[victim.Address].Incarnation, Leave: true, Closing: &catalog.Closing{}}
	scene.Say(s.World, victim, s.Leader(), &msg.Message{Proposal: &lie})
	s.FailOver(1, victim)
	s.Expect(s.Group(1).Floor >= before, "the successor may start below what the tenant has had")
}

func TestFalseReportSendsNoQuietOrPunctualGroupBack(t *testing.T) {
	t.Run("a busy group that follows the clock", func(t *testing.T) { reportFalsely(newPunctualScenario(t), 0, stamp.MaxCount) })
	t.Run("a quiet group that is ahead", func(t *testing.T) { reportFalsely(newPunctualScenario(t), 2500*sim.Milli, 100) })
}

// The real server serves on, and has not seen the seal.
func TestThiefCannotConfirmASealOrRaiseTheMinimum(t *testing.T) {
	s := newPunctualScenario(t)
	victim := s.Primary(1)
	resume := s.Disturb(s.Members, []*sim.Machine{victim}, sim.Noise{Stall: true, Only: func(m *msg.Message) bool { return m != nil && m.Deltas != nil }})
	s.Begin(scene.Move(2, 1))
	s.Until("the tenant is sealed", func() bool { return s.Group(1).Seal.Revision != 0 })
	for _, lie := range []catalog.Proposal{
		{Fenced: s.Group(1).Seal.Revision, Closing: &catalog.Closing{}},
		{Raise: []catalog.Raise{{Group: 1, Epoch: s.Group(1).Epoch}}, Passed: stamp.Max},
	} {
		lie.Server, lie.Incarnation = victim.Address, s.Catalog().Servers[victim.Address].Incarnation
		scene.Say(s.World, victim, s.Leader(), &msg.Message{Proposal: &lie})
	}
	s.Run(20 * sim.Milli)
	passed := s.Now() - s.Catalog().Groups[1].Passed.Time().Sub(sim.Origin)
	s.Expect(passed > 500*sim.Milli, "the group counts as having passed the time of %v ago, where its primary tells only of the last second's skip", passed)
	s.Expect(s.Group(1).ID == 1, "the tenant was moved while its primary could still serve it")
	resume()
}

// A renewal tells only its server's furthest group from the rest, so it cannot stand in for a report.
func TestPlannedChangeTakesNoLeadFromBusyGroupsOfTheSameServer(t *testing.T) {
	w := &shiftWatch{Scenario: newPunctualScenario(t), tenants: []ids.TenantID{1}}
	for _, ahead := range []ids.TenantID{2, 3} {
		w.Perform(scene.Handover(w.Group(ahead).ID, w.Primary(1)))
		w.Perform(w.Advance(ahead, 2500*sim.Milli))
		for range 3 {
			w.Clients[0].Call(ahead, stamp.MaxCount, sim.RecoveryLimit)
			w.Get(w.Clients[0], ahead)
		}
	}
	w.Perform(scene.Handover(1, w.Standby(1)))
	w.expectNoShift()
}
