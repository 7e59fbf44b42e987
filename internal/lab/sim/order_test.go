package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/history"
)

// These scenarios try for a duplicate or backward timestamp. Every scenario is judged for those as it ends.

func TestBlackoutNeverSendsATenantToALowerGroup(t *testing.T) {
	s := newOrderScenario(t)
	for _, order := range [][][]*Machine{{s.Servers, s.Members}, {s.Members, s.Servers}} {
		each(s.Members, (*Machine).PowerOff)
		each(s.Servers, (*Machine).PowerOff)
		for _, machines := range order {
			s.Run(time.Second)
			each(machines, (*Machine).Start)
		}
		s.served()
	}
}

func TestServerWithAFrozenViewNeverGuessesAnOwner(t *testing.T) {
	s := newOrderScenario(t)
	stale, client := s.Primary(3), s.NewClient()
	s.get(client, 3) // From now on the client asks this server the way.
	s.disturb(stale, Noise{Loss: 1, Only: deltas})
	s.do(move(2, 1))
	s.do(catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{99}, Target: 2})
	s.get(client, 99)
	s.get(client, 1)
}

func TestChangesOfOwnerArriveInAnyOrder(t *testing.T) {
	s := newOrderScenario(t)
	s.Disturb(s.Members, s.Servers, Noise{Repeat: 0.5, Late: 0.5, Delay: 200 * ms, Only: deltas})
	for i := range 30 {
		s.do(move(ids.GroupID(1+i%3), 1, 2))
	}
	s.served()
}

func TestEveryServerExpiresAndOneComesBack(t *testing.T) {
	s := newOrderScenario(t)
	each(s.Servers, (*Machine).Pause)
	s.Run(5 * time.Second)
	s.NewClient()
	s.Servers[3].Resume()
	s.served()
	each(s.Servers, (*Machine).Resume)
	s.served()
}

func TestTenantsListedInAnyOrderEndUpWhereAFreshLoadHasThem(t *testing.T) {
	s := newOrderScenario(t)
	s.do(move(3, 5, 1, 4, 1, 2))
	s.served()
	for _, m := range []*Machine{s.follower(), s.Primary(1)} {
		m.Kill()
		m.Start()
		s.served()
	}
	s.expect(len(s.Catalog().Tenants(3)) == 6, "group 3 has %v", s.Catalog().Tenants(3))
}

func TestNewClientsVeryFirstCallIsRight(t *testing.T) {
	s := newOrderScenario(t)
	for i := range 10 {
		s.begin(move(ids.GroupID(1+i%3), 1))
		s.get(s.NewClient(), 1)
	}
}

func TestTwoProcessesUnderOneAddressNeverBothIssue(t *testing.T) {
	s := newOrderScenario(t)
	first := s.Primary(1)
	twins := []*Machine{first, s.addMachine(string(first.Address), startServer)}
	twins[1].Start()
	for i := range 200 {
		s.at[first.Address] = twins[i%2] // What is sent to the address reaches now one, now the other.
		s.Run(s.between(ms, 600*ms))
	}
	first.Kill()
	s.served()
}

func TestAdvanceIsNotConfirmedBehindThePrimarysBack(t *testing.T) {
	s := newOrderScenario(t)
	s.disturb(s.Primary(2), Noise{Loss: 1, Only: deltas})
	op := s.advance(2, 2*time.Hour)
	s.do(op)
	s.expect(s.get(s.Clients[0], 2) > op.To, "the advance had no effect")
}

func TestOldPrimarysWritesAndFarewellArriveAfterItsSuccessorsSuccessor(t *testing.T) {
	s := newOrderScenario(t)
	old := s.Primary(1)
	heal := s.Disturb([]*Machine{old}, s.Members, Noise{Stall: true, Only: proposals})
	s.Run(1500 * ms) // It asks for a raise,
	old.Terminate()  // and says that it leaves.
	s.failOver(1, old)
	old.Kill()
	s.After(ms, heal)
	old.Start()
	s.do(handover(1, old))
	s.undisturbed(2*time.Second, time.Second)
}

func TestPrimaryPausedPastItsLeaseWakesToQueuedRequests(t *testing.T) {
	for name, stop := range map[string]func(*Machine){"its clock runs": (*Machine).Pause, "its clock freezes": (*Machine).Freeze} {
		t.Run(name, func(t *testing.T) {
			s := newOrderScenario(t, withLease(3*time.Second))
			old, loyal := s.Primary(1), s.NewClient()
			s.get(loyal, 1)
			stop(old)
			s.Cut([]*Machine{old, loyal}, s.Others(old, loyal))
			s.Run(4 * time.Second)
			s.get(s.Clients[0], 1)
			call := loyal.Call(1, 1, 5*time.Second)
			s.Run(10 * ms)
			old.Resume()
			s.Run(6 * time.Second)
			s.expect(call.Outcome == history.GaveUp, "the old primary answered: %v", call.Call)
		})
	}
}

func TestHandoverThereAndBackWithLateMessagesAndSlowDisks(t *testing.T) {
	s := newOrderScenario(t)
	a, b := s.Primary(1), s.standby(1)
	each(s.Members, func(m *Machine) { m.SlowDisk(40 * ms) })
	s.disturb(a, Noise{Repeat: 0.5, Late: 0.2, Delay: 2 * time.Second})
	for range 10 {
		s.do(handover(1, b))
		s.do(handover(1, a))
	}
	s.served()
}

func TestServerLeavesAtEveryStepOfATransfer(t *testing.T) {
	s := newOrderScenario(t)
	for step := range 24 {
		leaver := s.Primary(1)
		s.begin(move(s.group(1).ID%3+1, 1))
		s.Run(time.Duration(step) * ms / 4)
		leaver.Terminate()
		s.until("it has gone", func() bool { return !leaver.running() })
		leaver.Start()
		s.served()
	}
}

func TestSuccessorFailsAtEveryStepOfItsPromotionAndLeadsLater(t *testing.T) {
	s := newOrderScenario(t)
	for step := range 24 {
		successor := s.standby(1)
		s.begin(handover(1, successor))
		s.Run(time.Duration(step) * ms / 4)
		successor.Pause()
		s.Run(time.Second)
		successor.Resume()
		s.Run(200 * ms)
		s.do(handover(1, successor))
		s.served()
	}
}

func TestLeaseAloneDoesNotMakeAPrimary(t *testing.T) {
	s := newOrderScenario(t)
	successor, client := s.standby(1), s.NewClient()
	heal := s.disturb(successor, Noise{Stall: true, Only: deltas})
	s.do(handover(1, successor))
	call := client.Call(1, 1, recoveryLimit)
	s.Run(time.Second)
	s.expect(!call.Ended, "it answered before it had heard of its floor: %v", call.Call)
	heal()
	s.served()
}

func TestAdvanceDuringFailoversAndElections(t *testing.T) {
	s := newOrderScenario(t)
	for i := range 8 {
		victim, op := pick(s.rand, s.Leader(), s.Primary(2)), s.advance(2, time.Duration(i+2)*time.Hour)
		s.begin(op)
		s.Run(time.Duration(i) * ms)
		victim.Kill()
		s.After(400*ms, victim.Start)
		s.do(op)
		s.expect(s.get(s.Clients[0], 2) > op.To, "the advance had no effect")
		s.Run(time.Second)
	}
}

func TestEveryWallClockStepsEitherWayAndByLessThanAMillisecond(t *testing.T) {
	s := newOrderScenario(t)
	for _, ahead := range []time.Duration{ms / 3, -ms / 3, -time.Hour, time.Minute, 0, -day} {
		each(s.Members, func(m *Machine) { m.SetWall(ahead) })
		s.Run(2 * time.Second)
		primary := s.Primary(2)
		primary.Kill()
		primary.Start()
		s.served()
	}
}

func TestMixedCountsThroughAForwarderShareNoValue(t *testing.T) {
	s := newOrderScenario(t)
	s.Cut([]*Machine{s.Primary(1)}, s.Clients)
	s.undisturbed(5*time.Second, time.Second)
}

func TestOneWrongClockDragsNoTimestampAlong(t *testing.T) {
	for name, ahead := range map[string]time.Duration{"a day ahead": day, "a day behind": -day} {
		t.Run(name, func(t *testing.T) {
			s := newOrderScenario(t)
			s.Members[0].SetWall(ahead)
			s.Run(3 * time.Second)
			s.Members[2].PowerOff() // Now the wrong clock is one of a bare majority.
			s.Run(10 * time.Second)
			each(s.Members, (*Machine).PowerOff)
			each(s.Members, (*Machine).Start)
			s.Run(5 * time.Second)
			s.served()
		})
	}
}

func TestDisksFromBeforeTheClusterFormedDoNotFormAnother(t *testing.T) {
	s := newOrderScenario(t)
	young := NewWorld(s.setup) // The same world again, up to its first entry.
	young.Await(recoveryLimit, func() bool {
		return len(where(young.Members, func(m *Machine) bool { return m.drive.last.Revision == 2 })) == len(young.Members)
	})
	each(s.Members, (*Machine).PowerOff)
	for i, m := range s.Members[:3] {
		m.SwapDisk(young.Members[i].Backup())
		m.Start()
	}
	s.Run(5 * time.Second)
	s.Members[3].Start()
	s.Run(3 * time.Second)
	s.served()
}

// The store may lose entries here, as nobody who is up has seen them. It must still not go back.
func TestOldDiskCompletesAMajorityAndEveryoneWhoSawTheEntriesIsGone(t *testing.T) {
	s := newOrderScenario(t)
	laggard, swapped := s.Members[0], together{s.Members[1], s.Members[3]}
	laggard.PowerOff()
	backup := swapped.Backup()
	s.do(move(1, 2)) // Tenant 2 is now close to the ceiling of group 1, and only lost entries will know.
	s.served()
	each(s.Members, (*Machine).PowerOff)
	each(s.Servers, (*Machine).PowerOff)
	s.Run(time.Second)
	swapped.SwapDisk(backup)
	each(append(swapped.and(laggard), s.Servers...), (*Machine).Start)
	s.Run(4 * time.Second)
	s.served()
	s.expect(s.group(2).ID == 2, "the move was not lost, so the scenario has missed its point")
}

func TestDeposedLeaderCannotConfirmThatItsCatalogIsCurrent(t *testing.T) {
	s := newScenario(t)
	deposed := s.Leader()
	s.Cut([]*Machine{deposed}, s.followers())
	var answers []error
	deposed.do(func(now clock.Instant) {
		deposed.member().ConfirmLead(now, func(err error) { answers = append(answers, err) })
	})
	s.Run(2 * time.Second)
	s.expect(len(answers) == 1 && answers[0] != nil, "it answered %v", answers)
}
