package commands

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// These scenarios try for a duplicate or backward timestamp. Every scenario is judged for those as it ends.

func TestBlackoutNeverSendsATenantToALowerGroup(t *testing.T) {
	s := scene.NewOrderScenario(t)
	for _, order := range [][][]*sim.Machine{{s.Servers, s.Members}, {s.Members, s.Servers}} {
		scene.Each(s.Members, (*sim.Machine).PowerOff)
		scene.Each(s.Servers, (*sim.Machine).PowerOff)
		for _, machines := range order {
			s.Run(time.Second)
			scene.Each(machines, (*sim.Machine).Start)
		}
		s.Served()
	}
}

func TestServerWithAFrozenViewNeverGuessesAnOwner(t *testing.T) {
	s := scene.NewOrderScenario(t)
	stale, client := s.Primary(3), s.NewClient()
	s.Get(client, 3) // From now on the client asks this server the way.
	s.AddNoise(stale, sim.Noise{Loss: 1, Only: scene.Deltas})
	s.Perform(scene.Move(2, 1))
	s.Perform(catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{99}, Target: 2})
	s.Get(client, 99)
	s.Get(client, 1)
}

func TestChangesOfOwnerArriveInAnyOrder(t *testing.T) {
	s := scene.NewOrderScenario(t)
	s.Disturb(s.Members, s.Servers, sim.Noise{Repeat: 0.5, Late: 0.5, Delay: 200 * sim.Milli, Only: scene.Deltas})
	for i := range 30 {
		s.Perform(scene.Move(ids.GroupID(1+i%3), 1, 2))
	}
	s.Served()
}

func TestEveryServerExpiresAndOneComesBack(t *testing.T) {
	s := scene.NewOrderScenario(t)
	scene.Each(s.Servers, (*sim.Machine).Pause)
	s.Run(5 * time.Second)
	s.NewClient()
	s.Servers[3].Resume()
	s.Served()
	scene.Each(s.Servers, (*sim.Machine).Resume)
	s.Served()
}

func TestTenantsListedInAnyOrderEndUpWhereAFreshLoadHasThem(t *testing.T) {
	s := scene.NewOrderScenario(t)
	s.Perform(scene.Move(3, 5, 1, 4, 1, 2))
	s.Served()
	for _, m := range []*sim.Machine{s.Follower(), s.Primary(1)} {
		m.Kill()
		m.Start()
		s.Served()
	}
	s.Expect(len(s.Catalog().Tenants(3)) == 6, "group 3 has %v", s.Catalog().Tenants(3))
}

func TestNewClientsVeryFirstCallIsRight(t *testing.T) {
	s := scene.NewOrderScenario(t)
	for i := range 10 {
		s.Begin(scene.Move(ids.GroupID(1+i%3), 1))
		s.Get(s.NewClient(), 1)
	}
}

func TestTwoProcessesUnderOneAddressNeverBothIssue(t *testing.T) {
	s := scene.NewOrderScenario(t)
	first := s.Primary(1)
	twins := []*sim.Machine{first, s.AddMachine(string(first.Address), sim.StartServer)}
	twins[1].Start()
	for i := range 200 {
		s.At[first.Address] = twins[i%2] // What is sent to the address reaches now one, now the other.
		s.Run(s.Between(sim.Milli, 600*sim.Milli))
	}
	first.Kill()
	s.Served()
}

func TestAdvanceIsNotConfirmedBehindThePrimarysBack(t *testing.T) {
	s := scene.NewOrderScenario(t)
	s.AddNoise(s.Primary(2), sim.Noise{Loss: 1, Only: scene.Deltas})
	op := s.Advance(2, 2*time.Hour)
	s.Perform(op)
	s.Expect(s.Get(s.Clients[0], 2) > op.To, "the advance had no effect")
}

func TestOldPrimarysWritesAndFarewellArriveAfterItsSuccessorsSuccessor(t *testing.T) {
	s := scene.NewOrderScenario(t)
	old := s.Primary(1)
	heal := s.Disturb([]*sim.Machine{old}, s.Members, sim.Noise{Stall: true, Only: scene.Proposals})
	s.Run(1500 * sim.Milli) // It asks for a raise,
	old.Terminate()         // and says that it leaves.
	s.FailOver(1, old)
	old.Kill()
	s.After(sim.Milli, heal)
	old.Start()
	s.Perform(scene.Handover(1, old))
	s.Undisturbed(2*time.Second, time.Second)
}

func TestPrimaryPausedPastItsLeaseWakesToQueuedRequests(t *testing.T) {
	for name, stop := range map[string]func(*sim.Machine){"its clock runs": (*sim.Machine).Pause, "its clock freezes": (*sim.Machine).Freeze} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewOrderScenario(t, scene.WithLease(3*time.Second))
			old, loyal := s.Primary(1), s.NewClient()
			s.Get(loyal, 1)
			stop(old)
			s.Cut([]*sim.Machine{old, loyal}, s.Others(old, loyal))
			s.Run(4 * time.Second)
			s.Get(s.Clients[0], 1)
			call := loyal.Call(1, 1, 5*time.Second)
			s.Run(10 * sim.Milli)
			old.Resume()
			s.Run(6 * time.Second)
			s.Expect(call.Outcome == history.GaveUp, "the old primary answered: %v", call.Call)
		})
	}
}

func TestHandoverThereAndBackWithLateMessagesAndSlowDisks(t *testing.T) {
	s := scene.NewOrderScenario(t)
	a, b := s.Primary(1), s.Standby(1)
	scene.Each(s.Members, func(m *sim.Machine) { m.SlowDisk(40 * sim.Milli) })
	s.AddNoise(a, sim.Noise{Repeat: 0.5, Late: 0.2, Delay: 2 * time.Second})
	for range 10 {
		s.Perform(scene.Handover(1, b))
		s.Perform(scene.Handover(1, a))
	}
	s.Served()
}

func TestServerLeavesAtEveryStepOfATransfer(t *testing.T) {
	s := scene.NewOrderScenario(t)
	for step := range 24 {
		leaver := s.Primary(1)
		s.Begin(scene.Move(s.Group(1).ID%3+1, 1))
		s.Run(time.Duration(step) * sim.Milli / 4)
		leaver.Terminate()
		s.Until("it has gone", func() bool { return !leaver.Running() })
		leaver.Start()
		s.Served()
	}
}

func TestSuccessorFailsAtEveryStepOfItsPromotionAndLeadsLater(t *testing.T) {
	s := scene.NewOrderScenario(t)
	for step := range 24 {
		successor := s.Standby(1)
		s.Begin(scene.Handover(1, successor))
		s.Run(time.Duration(step) * sim.Milli / 4)
		successor.Pause()
		s.Run(time.Second)
		successor.Resume()
		s.Run(200 * sim.Milli)
		s.Perform(scene.Handover(1, successor))
		s.Served()
	}
}

// The lease is long, since a successor is dismissed once it has not heard of its group for a lease.
func TestLeaseAloneDoesNotMakeAPrimary(t *testing.T) {
	s := scene.NewOrderScenario(t, scene.WithLease(3*time.Second))
	successor, client := s.Standby(1), s.NewClient()
	heal := s.AddNoise(successor, sim.Noise{Stall: true, Only: scene.Deltas})
	s.Perform(scene.Handover(1, successor))
	call := client.Call(1, 1, sim.RecoveryLimit)
	s.Run(time.Second)
	s.Expect(!call.Ended, "it answered before it had heard of its floor: %v", call.Call)
	heal()
	s.Served()
}

func TestAdvanceDuringFailoversAndElections(t *testing.T) {
	s := scene.NewOrderScenario(t)
	for i := range 8 {
		victim, op := sim.Pick(s.Rand, s.Leader(), s.Primary(2)), s.Advance(2, time.Duration(i+2)*time.Hour)
		s.Begin(op)
		s.Run(time.Duration(i) * sim.Milli)
		victim.Kill()
		s.After(400*sim.Milli, victim.Start)
		s.Perform(op)
		s.Expect(s.Get(s.Clients[0], 2) > op.To, "the advance had no effect")
		s.Run(time.Second)
	}
}

func TestEveryWallClockStepsEitherWayAndByLessThanAMillisecond(t *testing.T) {
	s := scene.NewOrderScenario(t)
	for _, ahead := range []time.Duration{sim.Milli / 3, -sim.Milli / 3, -time.Hour, time.Minute, 0, -sim.Day} {
		scene.Each(s.Members, func(m *sim.Machine) { m.SetWall(ahead) })
		s.Run(2 * time.Second)
		primary := s.Primary(2)
		primary.Kill()
		primary.Start()
		s.Served()
	}
}

func TestMixedCountsThroughAForwarderShareNoValue(t *testing.T) {
	s := scene.NewOrderScenario(t)
	s.Cut([]*sim.Machine{s.Primary(1)}, s.Clients)
	s.Undisturbed(5*time.Second, time.Second)
}

func TestOneWrongClockDragsNoTimestampAlong(t *testing.T) {
	for name, ahead := range map[string]time.Duration{"a day ahead": sim.Day, "a day behind": -sim.Day} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewOrderScenario(t)
			s.Members[0].SetWall(ahead)
			s.Run(3 * time.Second)
			s.Members[2].PowerOff() // Now the wrong clock is one of a bare majority.
			s.Run(10 * time.Second)
			scene.Each(s.Members, (*sim.Machine).PowerOff)
			scene.Each(s.Members, (*sim.Machine).Start)
			s.Run(5 * time.Second)
			s.Served()
		})
	}
}

func TestDisksFromBeforeTheClusterFormedDoNotFormAnother(t *testing.T) {
	s := scene.NewOrderScenario(t)
	young := sim.NewWorld(s.Setup) // The same world again, up to its first entry.
	young.Await(sim.RecoveryLimit, func() bool {
		return len(sim.Where(young.Members, func(m *sim.Machine) bool { return m.Drive.Last.Revision == 2 })) == len(young.Members)
	})
	scene.Each(s.Members, (*sim.Machine).PowerOff)
	for i, m := range s.Members[:3] {
		m.SwapDisk(young.Members[i].Backup())
		m.Start()
	}
	s.Run(5 * time.Second)
	s.Members[3].Start()
	s.Run(3 * time.Second)
	s.Served()
}

// The store may lose entries here, as nobody who is up has seen them. It must still not go back.
func TestOldDiskCompletesAMajorityAndEveryoneWhoSawTheEntriesIsGone(t *testing.T) {
	s := scene.NewOrderScenario(t)
	laggard, swapped := s.Members[0], scene.Together{s.Members[1], s.Members[3]}
	laggard.PowerOff()
	backup := swapped.Backup()
	s.Perform(scene.Move(1, 2)) // Tenant 2 is now close to the ceiling of group 1, and only lost entries will know.
	s.Served()
	scene.Each(s.Members, (*sim.Machine).PowerOff)
	scene.Each(s.Servers, (*sim.Machine).PowerOff)
	s.Run(time.Second)
	swapped.SwapDisk(backup)
	scene.Each(append(swapped.And(laggard), s.Servers...), (*sim.Machine).Start)
	s.Run(4 * time.Second)
	s.Served()
	s.Expect(s.Group(2).ID == 2, "the move was not lost, so the scenario has missed its point")
}

func TestDeposedLeaderCannotConfirmThatItsCatalogIsCurrent(t *testing.T) {
	s := scene.NewScenario(t)
	deposed := s.Leader()
	s.Cut([]*sim.Machine{deposed}, s.Followers())
	var answers []error
	deposed.Perform(func(now clock.Instant) {
		deposed.Member().ConfirmLead(now, func(err error) { answers = append(answers, err) })
	})
	s.Run(2 * time.Second)
	s.Expect(len(answers) == 1 && answers[0] != nil, "it answered %v", answers)
}
