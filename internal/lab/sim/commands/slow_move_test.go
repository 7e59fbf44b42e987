package commands

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// sealingChanges each seal tenant 1, which is in the first group.
var sealingChanges = map[string]func(s scene.Scenario) catalog.Operation{
	"move": func(scene.Scenario) catalog.Operation { return scene.Move(2, 1) },
	"merge": func(scene.Scenario) catalog.Operation {
		return catalog.Operation{Kind: catalog.Merge, Groups: []ids.GroupID{1}, Target: 2}
	},
	"split": func(scene.Scenario) catalog.Operation {
		return catalog.Operation{Kind: catalog.Split, Groups: []ids.GroupID{1}, Tenants: []ids.TenantID{1}}
	},
	"handover": func(s scene.Scenario) catalog.Operation { return scene.Handover(1, s.Standby(1)) },
	"drain": func(s scene.Scenario) catalog.Operation {
		return catalog.Operation{Kind: catalog.Drain, Server: s.Primary(1).Address}
	},
	"advance": func(s scene.Scenario) catalog.Operation { return s.Advance(1, time.Second) },
	"delete":  func(scene.Scenario) catalog.Operation { return scene.Remove(1) },
}

func proposals(m *msg.Message) bool { return m != nil && m.Proposal != nil }

func allButLeases(m *msg.Message) bool { return m != nil && !m.AboutLease() }

// longestWaitThrough keeps each client asking for tenant 1 during a change. A slowness begins when the tenant's primary stops serving it.
func longestWaitThrough(s scene.Scenario, change catalog.Operation, slowDown func(primary *sim.Machine)) (longest time.Duration) {
	asking, open := true, 0
	var ask func(*sim.Machine)
	ask = func(client *sim.Machine) {
		began := s.Now()
		open++
		client.Call(1, 1, sim.RecoveryLimit).Then = func(*sim.Call) {
			open, longest = open-1, max(longest, s.Now()-began)
			if asking {
				s.After(s.About(2*sim.Milli), func() { ask(client) })
			}
		}
	}
	for _, client := range s.Clients {
		s.Get(client, 1)
		ask(client)
	}
	s.Run(100 * sim.Milli)
	primary := s.Primary(1)
	s.Begin(change)
	s.Until("the primary sees the seal", func() bool {
		return primary.Process.(*sim.TimestampServer).View().Groups[1].Seal.Revision != 0
	})
	slowDown(primary)
	s.Run(time.Second)
	asking = false
	s.Until("the calls end", func() bool { return open == 0 })
	return longest
}

// slowMembers each leave a follower's grants on time, so that it still looks well to the servers.
var slowMembers = map[string]func(s scene.Scenario, slow []*sim.Machine){
	"takes proposals late": func(s scene.Scenario, slow []*sim.Machine) {
		s.Disturb(s.Servers, slow, sim.Noise{Lag: 2 * time.Second, Only: proposals})
	},
	"sends deltas late": func(s scene.Scenario, slow []*sim.Machine) {
		s.Disturb(slow, s.Servers, sim.Noise{Lag: 2 * time.Second, Only: scene.Deltas})
	},
	"is late with all else": func(s scene.Scenario, slow []*sim.Machine) {
		s.DisturbBoth(slow, s.Others(slow...), sim.Noise{Lag: 150 * sim.Milli, Only: allButLeases})
	},
}

// A lease is far more than the round and the entry that a change takes here.
func TestChangeWaitsForNoSingleSlowMember(t *testing.T) {
	for cause, slowDown := range slowMembers {
		for name, change := range sealingChanges {
			for follower := range 3 {
				t.Run(cause+"/"+name, func(t *testing.T) {
					s := newPunctualScenario(t)
					longest := longestWaitThrough(s, change(s), func(*sim.Machine) { slowDown(s, s.Followers()[follower:follower+1]) })
					t.Logf("longest wait: %v", longest)
					s.Expect(longest <= lease.Min, "a caller waited %v", longest)
				})
			}
		}
	}
}

func TestGroupLeavesAPrimaryWhoseConnectionsAreSlow(t *testing.T) {
	s := newPunctualScenario(t)
	primary, began := s.Primary(1), s.Now()
	s.DisturbBoth(s.Members, []*sim.Machine{primary}, sim.Noise{Lag: 5 * slowness, Only: sim.Connections})
	s.Begin(scene.Handover(1, s.Standby(1)))
	s.Until("the group has left", func() bool { return s.Primary(1) != primary })
	s.Expect(s.Now()-began <= lease.Min, "the handover took %v", s.Now()-began)
}

// No upstream's deltas get through, and nor does the leader's first copy.
func TestLostCopyOfASealsEndIsRepeated(t *testing.T) {
	s := newPunctualScenario(t)
	longest := longestWaitThrough(s, sealingChanges["split"](s), func(primary *sim.Machine) {
		s.Disturb(s.Members, []*sim.Machine{primary}, sim.Noise{Lag: 5 * slowness, Only: sim.Connections})
		s.After(20*sim.Milli, s.Disturb(s.Members, []*sim.Machine{primary}, sim.Noise{Loss: 1, Only: scene.Deltas}))
	})
	s.Expect(longest <= s.Setup.Lease/2, "a caller waited %v", longest)
}

func TestConfirmationEntersTheLogOnce(t *testing.T) {
	s := newPunctualScenario(t)
	s.Disturb(s.Servers, s.Followers()[:1], sim.Noise{Lag: 20 * sim.Milli, Only: proposals}) // Its copy comes after the entry.
	const handovers = 20
	before := s.Catalog().Applied.Revision
	began := s.Now()
	for range handovers {
		s.Perform(scene.Handover(1, s.Standby(1)))
	}
	s.Run(50 * sim.Milli)
	raises := len(s.Servers) * int(1+(s.Now()-began)/time.Second)
	entries := int(s.Catalog().Applied.Revision - before)
	s.Expect(entries <= 2*handovers+raises, "%d handovers took %d entries", handovers, entries)
}

// slowness is less than the scenario's lease, so a slow primary keeps that.
const slowness = 150 * sim.Milli

var slowPrimaries = map[string]func(s scene.Scenario, primary *sim.Machine){
	"has a queue": func(s scene.Scenario, primary *sim.Machine) {
		s.Disturb(s.Others(primary), []*sim.Machine{primary}, sim.Noise{Lag: slowness})
	},
	"has a queue but for grants": func(s scene.Scenario, primary *sim.Machine) {
		s.Disturb(s.Others(primary), []*sim.Machine{primary}, sim.Noise{Lag: slowness, Only: func(m *msg.Message) bool { return m == nil || !m.AboutLease() }})
	},
	"has slow connections": func(s scene.Scenario, primary *sim.Machine) {
		s.DisturbBoth(s.Members, []*sim.Machine{primary}, sim.Noise{Lag: 5 * slowness, Only: sim.Connections})
	},
	"gets deltas late": func(s scene.Scenario, primary *sim.Machine) {
		s.Disturb(s.Members, []*sim.Machine{primary}, sim.Noise{Lag: 5 * slowness, Only: scene.Deltas})
	},
	"keeps stalling": func(s scene.Scenario, primary *sim.Machine) { s.Stutter(slowness, sim.Milli, primary) },
}

// The old primary's round takes less than a lease. So does the way of the seal's end to the new one, and in a split or an advance
// those two are the same slow server.
func TestChangeWaitsNoLongerThanASlowPrimarysLease(t *testing.T) {
	for cause, slowDown := range slowPrimaries {
		for name, change := range sealingChanges {
			t.Run(cause+"/"+name, func(t *testing.T) {
				s := newPunctualScenario(t)
				longest := longestWaitThrough(s, change(s), func(primary *sim.Machine) { slowDown(s, primary) })
				t.Logf("longest wait: %v", longest)
				limit := s.Setup.Lease
				if name == "split" || name == "advance" {
					limit *= 2
				}
				s.Expect(longest <= limit, "a caller waited %v", longest)
			})
		}
	}
}

// A client may ask standbys for only so many tenants, so the rest stay parked at the old primary until that hears of the change.
func TestManyTenantsLeaveASlowPrimaryWithinTwoLeases(t *testing.T) {
	const tenants = 600
	for cause, slowDown := range slowPrimaries {
		t.Run(cause, func(t *testing.T) {
			s := newPunctualScenario(t, func(setup *sim.Setup) { setup.Tenants = tenants })
			client, moving := s.Clients[0], s.Catalog().Tenants(1)
			for _, tenant := range moving {
				s.Get(client, tenant)
			}
			var askElsewhere func()
			askElsewhere = func() { // Any server's reply tells of a dismissal.
				client.Call(2, 1, sim.RecoveryLimit).Then = func(*sim.Call) { s.After(10*sim.Milli, askElsewhere) }
			}
			askElsewhere()
			var calls []*sim.Call
			longestWaitThrough(s, sealingChanges["handover"](s), func(primary *sim.Machine) {
				slowDown(s, primary)
				for _, tenant := range moving {
					calls = append(calls, client.Call(tenant, 1, sim.RecoveryLimit))
				}
			})
			var longest time.Duration
			for _, call := range calls {
				s.Until("the call ends", func() bool { return call.Ended })
				longest = max(longest, call.Received-call.Sent)
			}
			t.Logf("longest wait: %v", longest)
			s.Expect(longest <= 2*s.Setup.Lease, "a caller waited %v", longest)
		})
	}
}

func TestMoveToAServerThatGetsNoDeltasCostsAFailover(t *testing.T) {
	s := newPunctualScenario(t)
	deaf := s.Standby(1)
	longest := longestWaitThrough(s, scene.Handover(1, deaf), func(*sim.Machine) {
		s.Disturb(s.Members, []*sim.Machine{deaf}, sim.Noise{Loss: 1, Only: scene.Deltas})
	})
	s.Expect(longest <= 2*s.Setup.Lease, "a caller waited %v", longest)
}

func TestUndoneSealWaitsNoLongerThanAFailover(t *testing.T) {
	s := newPunctualScenario(t)
	destination := s.Standby(1)
	longest := longestWaitThrough(s, scene.Handover(1, destination), func(primary *sim.Machine) {
		s.Disturb(s.Members, []*sim.Machine{primary}, sim.Noise{Loss: 1, Only: scene.Deltas})
		s.After(slowness, s.Disturb([]*sim.Machine{primary}, s.Members, sim.Noise{Loss: 1, Only: proposals}))
		destination.Terminate()
	})
	s.Expect(longest <= 2*s.Setup.Lease, "a caller waited %v", longest)
}

// The leader's copy is still on its way when the destination's next renewal shows how far behind its upstream has left it.
func TestMoveDismissesNoServerForItsSlowUpstream(t *testing.T) {
	s := newPunctualScenario(t)
	s.Disturb(s.Members, s.Servers, sim.Noise{Lag: 5 * slowness, Only: func(m *msg.Message) bool { return scene.Deltas(m) && sim.Connections(m) }})
	s.Disturb(s.Members, s.Servers, sim.Noise{Lag: slowness / 2, Only: scene.Deltas})
	s.Begin(scene.Create(100))
	s.Run(2 * slowness)
	s.Perform(scene.Handover(1, s.Standby(1)))
	s.Run(time.Second)
	for _, server := range s.Catalog().ServersWhere(nil) {
		s.Expect(server.Flaps == 0, "%s was dismissed", server.Address)
	}
}

func TestChangeThatReachesEveryServerLateDismissesNone(t *testing.T) {
	s := newPunctualScenario(t)
	longestWaitThrough(s, sealingChanges["merge"](s), func(*sim.Machine) {
		s.Disturb(s.Members, s.Servers, sim.Noise{Lag: 5 * slowness, Only: scene.Deltas})
	})
	s.Expect(s.Catalog().History.Failovers == 0, "%d failovers", s.Catalog().History.Failovers)
}
