package leaders

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// These scenarios try for an outage.

func TestLeadersDiskHangsWhileItsNetworkWorks(t *testing.T) {
	s := scene.NewScenario(t)
	s.Leader().HangDisk()
	s.Undisturbed(5*time.Second, 100*sim.Milli)
	s.Primary(1).PowerOff()
	s.Served()
}

func TestPrimaryThatRenewsButCannotSaveLosesItsGroups(t *testing.T) {
	s := scene.NewScenario(t)
	primary := s.Primary(1)
	s.AddNoise(primary, sim.Noise{Loss: 1, Only: scene.Proposals})
	s.DisturbBoth([]*sim.Machine{s.Follower()}, s.Members, sim.Noise{Loss: 0.8}) // One member with no leader is no excuse.
	s.FailOver(1, primary)
	s.Served()
}

func TestEveryMemberIsReplacedWithoutAWord(t *testing.T) {
	s := scene.NewScenario(t)
	for _, m := range s.Members {
		m.PowerOff()
		m.SwapDisk(nil)
		s.Undisturbed(time.Second, 100*sim.Milli)
		m.Start()
		s.Until("it has rejoined", func() bool { return m.Member().Ready() == nil })
	}
	s.Primary(1).PowerOff()
	s.Served()
}

func TestSlowAndSilentFailuresEndWithinThePromise(t *testing.T) {
	for name, noise := range map[string]sim.Noise{
		"lost": {Loss: 1}, "mostly lost": {Loss: 0.8}, "stalled": {Stall: true}, "slow": {Late: 1, Delay: 15 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t)
			s.NewClient()
			s.AddNoise(s.Leader(), noise)
			s.AddNoise(s.Primary(1), noise)
			s.Served()
		})
	}
}

func TestRecoveryIsNoSlowerAfterALongOutage(t *testing.T) {
	s := scene.NewScenario(t)
	scene.Each(s.Members, (*sim.Machine).PowerOff)
	scene.Each(s.Clients, (*sim.Machine).Pause)
	s.Run(10 * time.Minute)
	scene.Each(s.Members, (*sim.Machine).Start)
	scene.Each(s.Clients, (*sim.Machine).Resume)
	s.Served()
}

func TestClientsFindServersThatWereAllReplacedAtTheirAddresses(t *testing.T) {
	s := scene.NewScenario(t)
	before := s.Catalog().Applied.Revision
	scene.Each(s.Servers, (*sim.Machine).PowerOff)
	scene.Each(s.Servers, (*sim.Machine).Start)
	s.Served()
	s.AllRegister(before)
	s.Undisturbed(5*time.Second, 2*time.Second) // No later change is needed to set anyone right.
}

func TestEveryDiskStallsAndThenTheStoreGoesOn(t *testing.T) {
	s := scene.NewScenario(t)
	scene.Each(s.Members, (*sim.Machine).HangDisk)
	s.Undisturbed(time.Second, 100*sim.Milli)
	s.Run(4 * time.Second)
	scene.Each(s.Members, (*sim.Machine).RepairDisk)
	s.Perform(scene.Move(2, 1))
	s.Served()
}

func TestConstantTransfersWearNothingOut(t *testing.T) {
	s := scene.NewScenario(t)
	for i := range 300 {
		s.Perform(scene.Handover(s.Group(1).ID, s.Servers[i%4]))
		s.Perform(scene.Move(ids.GroupID(1+i%3), 1))
	}
	s.Undisturbed(5*time.Second, 100*sim.Milli)
}

const slowestGrant = 2500 * sim.Milli

func delayGrants(s scene.Scenario) {
	grants := func(m *msg.Message) bool { return m != nil && m.Grant != nil }
	s.Disturb(s.Members, s.Servers, sim.Noise{Late: 1, Delay: slowestGrant, Only: grants})
}

func TestRenewalThatIsSlowButInTimeCounts(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(3*time.Second))
	delayGrants(s)
	changed := s.Catalog().Changed
	s.Run(20 * time.Second)
	for tenant := range s.Setup.Tenants {
		s.Get(s.Clients[0], ids.TenantID(tenant+1))
	}
	s.Expect(s.Catalog().Changed == changed, "a server or a group has changed")
	longest := history.LongestWaits(s.Judge.Calls).Longest() // A call may wait for an earlier one's round, and then for its own.
	s.Expect(longest.Wait() <= 2*slowestGrant, "a caller waited %v: %v", longest.Wait(), longest)
}

// Each client has one call at a time for a tenant. A second could wait for the first one's round, and then for its own.
func TestCallerWaitsForOneSlowRoundAtMost(t *testing.T) {
	s := scene.NewStory(t, scene.WithLease(3*time.Second))
	delayGrants(s.Scenario)
	calls := make([]*sim.Call, len(s.Clients)*s.Setup.Tenants)
	for end := s.Now() + 20*time.Second; s.Now() < end; s.Run(10 * sim.Milli) {
		for i, call := range calls {
			if call == nil || call.Ended {
				calls[i] = s.Clients[i/s.Setup.Tenants].Call(ids.TenantID(1+i%s.Setup.Tenants), 1, sim.RecoveryLimit)
			}
		}
	}
	s.Until("every call has ended", func() bool { return !slices.ContainsFunc(calls, func(c *sim.Call) bool { return !c.Ended }) })
	longest := history.LongestWaits(s.Judge.Calls).Longest()
	s.Expect(longest.Wait() <= slowestGrant, "a caller waited %v: %v", longest.Wait(), longest)
}

func TestFlappingServerLosesItsTurn(t *testing.T) {
	s := scene.NewScenario(t)
	s.Perform(catalog.Operation{Kind: catalog.Resume})
	flapper := s.Primary(1)
	for range 10 {
		flapper.Pause()
		s.Run(time.Second)
		flapper.Resume()
		s.Run(3 * time.Second)
		s.Expect(s.Catalog().Leads(flapper.Address) == 0, "it was given a group again")
	}
}

func TestShortStallsAndSlowDisksCauseNoFailover(t *testing.T) {
	s := scene.NewScenario(t)
	scene.Each(s.Members, func(m *sim.Machine) { m.SlowDisk(200 * sim.Milli) })
	for i := range 100 {
		m := sim.Pick(s.Rand, slices.Concat(s.Members, s.Servers)...)
		s.After(time.Duration(i)*200*sim.Milli, m.Pause)
		s.After(time.Duration(i)*200*sim.Milli+100*sim.Milli, m.Resume)
	}
	s.Undisturbed(20*time.Second, 250*sim.Milli)
}

func TestIdleStoreWritesByServersNotByGroups(t *testing.T) {
	s := scene.NewScenario(t, func(s *sim.Setup) { s.Groups = 500 })
	before := s.Catalog().Applied.Revision
	s.Undisturbed(10*time.Second, 100*sim.Milli)
	entries := int(s.Catalog().Applied.Revision - before)
	s.Expect(entries <= 20*len(s.Servers), "%d entries in 10 s", entries)
}

func TestSplitAndMergeWithTheFirstMemberDown(t *testing.T) {
	s := scene.NewScenario(t)
	s.Members[0].PowerOff()
	split := s.Perform(catalog.Operation{Kind: catalog.Split, Groups: []ids.GroupID{1}, Tenants: []ids.TenantID{1}})
	s.Perform(catalog.Operation{Kind: catalog.Merge, Groups: []ids.GroupID{split.Group}, Target: 2})
	s.NewClient()
	s.Served()
}

func TestHandoverToItselfToTheDeadAndDuringAFailover(t *testing.T) {
	s := scene.NewScenario(t)
	s.Begin(scene.Handover(1, s.Primary(1)))
	s.Undisturbed(time.Second, 100*sim.Milli)
	for _, dies := range []func(ids.TenantID) *sim.Machine{s.Standby, s.Primary} {
		dead, successor := dies(1), s.Standby(1)
		dead.PowerOff()
		s.Begin(scene.Handover(1, successor))
		s.Run(10 * sim.Milli)
		s.Served()
		dead.Start()
		s.Run(time.Second)
	}
}

func TestCallEndsAtItsDeadlineWhateverIsDown(t *testing.T) {
	s := scene.NewScenario(t)
	s.Disturb(s.Clients, s.Machines, sim.Noise{Stall: true})
	call := s.Clients[0].Call(1, 1, time.Second)
	s.Run(time.Second + sim.Milli)
	s.Expect(call.Ended && call.Outcome == history.GaveUp, "the call goes on")
	s.HealNetwork()
	s.Served()
}

func TestCrowdOfServersThatLoseTheirLeasesIsNotDeposedOneAfterAnother(t *testing.T) {
	s := scene.NewScenario(t, func(setup *sim.Setup) { setup.Servers, setup.Lease = 8, 250*sim.Milli })
	before := s.Catalog().Changed
	s.Until("every view is up to date", func() bool { // A server whose view is stuck is rightly replaced.
		return !slices.ContainsFunc(s.Servers, func(m *sim.Machine) bool { return m.Process.(*sim.TimestampServer).View().Changed != before })
	})
	heal := s.Disturb(s.Members, s.Servers[:4], sim.Noise{Loss: 1})
	s.Run(1500 * sim.Milli)
	heal()
	s.Served()
	s.Expect(s.Catalog().Changed == before, "servers were deposed for a trouble that they shared, and that passed")
}

// Seeded runs demand service at 25 ms a message and 100 ms a sync. The guarantees claim more for these two failures.
func TestServiceReturnsOnSlowLinksAndDisks(t *testing.T) {
	slowdowns := map[string]func(s scene.Scenario){
		"round trips of 150 ms": func(s scene.Scenario) { s.Disturb(s.Machines, s.Machines, sim.Noise{Lag: 75 * sim.Milli}) },
		"syncs of 400 ms":       func(s scene.Scenario) { scene.Each(s.Members, func(m *sim.Machine) { m.SlowDisk(400 * sim.Milli) }) },
	}
	failures := map[string]func(s scene.Scenario){
		"the leader dies": func(s scene.Scenario) { s.Leader().Kill() },
		"a bare majority returns from a blackout": func(s scene.Scenario) {
			scene.Each(s.Members, (*sim.Machine).Kill)
			scene.Each(s.Members[:s.Majority()], (*sim.Machine).Start)
		},
	}
	for slowdown, slowDown := range slowdowns {
		for failure, fail := range failures {
			t.Run(slowdown+", the primary dies and "+failure, func(t *testing.T) {
				s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
				asker := s.NewClient()
				slowDown(s)
				s.Run(5 * time.Second)
				s.Until("the cluster has settled", func() bool { return s.Leader() != nil && s.Primary(2) != nil })
				s.Primary(2).Kill()
				fail(s)
				s.Get(asker, 2)
			})
		}
	}
}
