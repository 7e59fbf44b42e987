package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/history"
)

// In these scenarios the store restarts twice, and the second restart knows nothing of the first; see journal/decisions/horizon.md.

// restartWith cuts the power to the store and the servers, so that no process remembers the log, and starts some members again.
func (s scenario) restartWith(members ...*Machine) {
	each(slices.Concat(s.Members, s.Servers), (*Machine).PowerOff)
	s.Run(10 * ms) // Not even a message in flight.
	each(slices.Concat(members, s.Servers), (*Machine).Start)
	s.Run(4 * time.Second)
}

// loseBetweenSteps advances tenant 2 by a day. One member saves the announcement, and hears nothing after it.
func (s scenario) loseBetweenSteps(lost *Machine) (heal func()) {
	s.begin(s.advance(2, day))
	s.until("it has saved the announcement", func() bool { return lost.drive.catalog().HasAnnouncements() })
	heal = s.Disturb(s.Others(lost), []*Machine{lost}, Noise{Loss: 1})
	s.Run(30 * ms)
	lost.PowerOff()
	return heal
}

// servedBut demands service within 10 s for every tenant but one, and that this one gets none.
func (s scenario) servedBut(suspended ids.TenantID) {
	s.t.Helper()
	call, began := s.Clients[0].Call(suspended, 1, time.Second), s.now
	for tenant := range ids.TenantID(s.setup.Tenants) {
		if tenant+1 != suspended {
			s.get(s.Clients[0], tenant+1)
		}
	}
	s.expect(s.now-began <= recoveryLimit, "service took %v", s.now-began)
	s.until("the suspended tenant's call ends", func() bool { return call.Ended })
	s.expect(call.Outcome == history.GaveUp, "tenant %d was not suspended: %v", suspended, call.Call)
}

func TestAdvanceThatOneRestartFoundDoesNotSendTimestampsBackInTheNext(t *testing.T) {
	s := newOrderScenario(t, trusting(3))
	leader, followers := s.Leader(), s.followers()
	swapped := followers[0]
	backup := swapped.Backup()
	heal := s.cutOffButForReservations(followers...)
	s.begin(s.advance(2, day)) // Only the leader saves it.
	s.Run(10 * ms)
	each(followers, (*Machine).PowerOff)
	heal()
	s.restartWith(leader, swapped)
	s.servedBut(2)

	swapped.SwapDisk(backup)
	s.restartWith(followers...)
	s.served()
}

func TestMemberLostBetweenAnAdvancesStepsDoesNotSendTimestampsBack(t *testing.T) {
	for _, members := range []int{3, 5} {
		t.Run(fmt.Sprint(members, " members"), func(t *testing.T) {
			s := newOrderScenario(t, trusting(members))
			leader, followers := s.Leader(), s.followers()
			lost, swapped := followers[0], followers[1:s.majority()]
			var backups [][]byte
			each(swapped, func(m *Machine) { backups = append(backups, m.Backup()) })
			s.loseBetweenSteps(lost)()
			s.restartWith(append(slices.Clone(followers[1:]), leader)...)
			s.Run(3 * time.Second) // Clients ask throughout. Whatever they get now, the next restart must exceed.

			for i, m := range swapped {
				m.SwapDisk(backups[i])
			}
			s.restartWith(followers[:s.majority()]...)
			s.servedBut(2) // The only disk that is not old has the announcement, and cannot tell that it was used.
			each(s.Members, (*Machine).Start)
			s.served()
		})
	}
}

// interruptAdvance restarts the store without a member that has missed the announcement of tenant 2's advance.
func (s scenario) interruptAdvance() (missing *Machine) {
	leader, followers := s.Leader(), s.followers()
	followers[0].PowerOff() // The leader takes half a second to notice.
	s.begin(s.advance(2, day))
	s.Run(100 * ms)
	s.restartWith(leader, followers[1])
	return followers[0]
}

func TestRestartDuringAnAdvanceSuspendsThatTenantAloneUntilTheMemberIsBack(t *testing.T) {
	for name, returns := range map[string]func(*Machine){
		"with its disk":      func(*Machine) {},
		"with an empty disk": func(m *Machine) { m.SwapDisk(nil) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newOrderScenario(t, trusting(3), withLease(3*time.Second))
			missing := s.interruptAdvance()
			s.servedBut(2)
			s.do(move(3, 2))
			s.do(catalog.Operation{Kind: catalog.Delete, Tenants: []ids.TenantID{2}})
			s.do(catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{2}})
			s.Run(time.Minute)
			s.servedBut(2)
			returns(missing)
			missing.Start()
			s.served()
		})
	}
}

func TestAdvanceThatFailedForADeadMemberDoesNotHoldUpALaterRestart(t *testing.T) {
	s := newOrderScenario(t, trusting(3))
	leader, followers := s.Leader(), s.followers()
	followers[0].PowerOff()
	s.begin(s.advance(2, day))
	s.until("the advance is announced", func() bool { return s.Catalog().HasAnnouncements() })
	s.Run(time.Second)
	s.restartWith(leader, followers[1])
	s.served()
}

func TestForcedAdvanceEndsNoSuspensionButRemovingTheMemberDoes(t *testing.T) {
	s := newOrderScenario(t, trusting(3))
	missing := s.interruptAdvance()
	op := s.advance(2, 2*day)
	op.Force = true
	s.begin(op)
	s.Run(time.Second)
	s.servedBut(2)
	s.do(catalog.Operation{Kind: catalog.RemoveMember, Server: missing.Address, Members: []ids.Address{missing.Address}})
	s.served()
}

func TestAdvanceThatEveryMemberSavedDoesNotHoldUpALaterRestart(t *testing.T) {
	s := newOrderScenario(t, trusting(3))
	leader, followers := s.Leader(), s.followers()
	s.loseBetweenSteps(followers[0])()
	s.Run(time.Second)
	s.restartWith(leader, followers[1])
	s.served()
}

// A jump of over a day needs --force, which must not cost safety while every member is up.
func TestForcedAdvanceWaitsForAMemberThatIsUp(t *testing.T) {
	s := newOrderScenario(t, trusting(3))
	leader, followers := s.Leader(), s.followers()
	slow, swapped := followers[0], followers[1]
	backup := swapped.Backup()
	slow.SlowDisk(100 * ms)
	op := s.advance(2, 100*365*day)
	op.Force = true
	s.do(op)
	s.served()
	swapped.SwapDisk(backup)
	s.restartWith(slow, swapped)
	leader.Start()
	s.served()
}

func TestAdvanceOfATenantThatIsBeingDeletedDoesNotSendTimestampsBack(t *testing.T) {
	s := newOrderScenario(t, trusting(3))
	leader, followers := s.Leader(), s.followers()
	laggard, swapped := followers[0], followers[1]
	backup := swapped.Backup()
	s.Cut([]*Machine{s.Primary(2)}, s.Members) // So tenant 2 is not deleted yet, and its advance waits for that.
	s.begin(catalog.Operation{Kind: catalog.Delete, Tenants: []ids.TenantID{2}})
	s.begin(s.advance(2, day))
	s.Run(100 * ms)
	laggard.PowerOff()
	s.until("the tenant is deleted", func() bool { return len(s.Catalog().Transfers) == 0 })
	s.HealNetwork()
	s.judge.absences[2] = &absence{} // Its deletion is about to be lost, as it may be.
	s.restartInTurn(laggard, leader, swapped, backup)
}

func TestRestartFromAStaleLogDoesNotOvershootOneFromALaterLog(t *testing.T) {
	s := newOrderScenario(t, trusting(3), func(s *Setup) { s.Restored = time.Hour })
	leader, followers := s.Leader(), s.followers()
	laggard, swapped := followers[0], followers[1]
	backup := swapped.Backup()
	laggard.PowerOff()
	s.Run(time.Minute) // A restored cluster is an hour ahead and all but stands still, which the laggard cannot know.
	s.restartInTurn(laggard, leader, swapped, backup)
}

// restartInTurn restarts the store from one member and then from another, each time with the same old disk.
func (s scenario) restartInTurn(first, second, swapped *Machine, old []byte) {
	for _, m := range []*Machine{first, second} {
		swapped.SwapDisk(old)
		s.restartWith(m, swapped)
		s.get(s.Clients[0], 1)
	}
}

// A jump of over a day must be forced. Every member is up when this one is given, and it is never confirmed.
// It is TestAdvanceThatOneRestartFoundDoesNotSendTimestampsBackInTheNext with --force.
//
// The blackout comes while both followers are saving the announcement. A crash may keep such a write or lose it,
// and the right outcome depends on which, so the test tries each case.
func TestForcedAdvanceWithEveryMemberUpSurvivesTwoRestarts(t *testing.T) {
	for _, saves := range []struct{ swapped, absent bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		t.Run(fmt.Sprintf("swapped saves %t, absent saves %t", saves.swapped, saves.absent), func(t *testing.T) {
			s := newOrderScenario(t, trusting(3))
			leader, followers := s.Leader(), s.followers()
			swapped, absent := followers[0], followers[1] // The first restart goes ahead without the absent one.
			backup := swapped.Backup()
			op := s.advance(2, 2*day)
			op.Force, op.ID = true, 71
			each(followers, (*Machine).HangDisk)
			s.begin(op)
			s.Run(10 * ms)
			s.killWhileSavingAnnouncement(swapped, saves.swapped)
			s.killWhileSavingAnnouncement(absent, saves.absent)
			leader.Kill()
			s.restartWith(leader, swapped)
			s.begin(op) // The operator's command repeats itself, now with a member down.
			s.Run(time.Second)
			s.servedBut(2)

			swapped.SwapDisk(backup)
			s.restartWith(followers...)
			if saves.absent {
				s.servedBut(2) // This restart finds the announcement, and cannot tell whether the old leader used it.
				leader.Start()
			}
			s.served()
		})
	}
}

// killWhileSavingAnnouncement kills a member whose disk hangs. The disk keeps all of the hung write or none of it, and then works again.
func (s scenario) killWhileSavingAnnouncement(m *Machine, kept bool) {
	s.t.Helper()
	s.expect(m.drive.saving != nil, "%v is saving nothing", m)
	if kept {
		m.drive.write(len(m.drive.saving.record))
	} else {
		m.drive.write(0)
	}
	s.expect(m.drive.catalog().HasAnnouncements() == kept, "the hung write of %v is not the announcement", m)
	m.Kill()
	m.RepairDisk()
}

// Seed 9006005638 at c1d6ef6. The third member can join nobody until the era opens, so its own wait runs on meanwhile.
func TestMemberThatCameLateToARestartDoesNotBeginItsWaitOnlyWhenThatFails(t *testing.T) {
	s := newScenario(t, trusting(3))
	early, late, era := s.Members[:2], s.Members[2], s.Catalog().Era
	each(s.Members, (*Machine).PowerOff)
	heal := s.cutOff(late)
	each(s.Members, (*Machine).Start)
	s.until("the restart has a leader", func() bool { return early[0].member().Leading() || early[1].member().Leading() })
	heal()
	s.Run(900 * ms)
	s.expect(s.Catalog().Era == era, "the era has opened, so the scenario has missed its point")
	where(early, func(m *Machine) bool { return !m.member().Leading() })[0].PowerOff()
	s.expect(s.Await(2*time.Second, late.member().Serving), "the late member has waited afresh")
}

// The first leader saves an entry of the new era, and is cut off. The second lacks entries that the first holds as committed.
// The first once acknowledged those as if they were the second's, which could then commit with no other disk.
func TestFirstLeaderOfARestartTakesTheLogOfASecondThatLostEntries(t *testing.T) {
	for _, lost := range []int{4, 100} {
		for seed := range uint64(6) {
			t.Run(fmt.Sprint(lost, " entries, seed ", seed), func(t *testing.T) {
				s := newScenario(t, trusting(3), func(setup *Setup) { setup.Seed += seed })
				first, forgetful, lagging := s.Leader(), s.followers()[0], s.followers()[1]
				backup := forgetful.Backup()
				lagging.PowerOff()
				for range lost {
					s.do(catalog.Operation{Kind: catalog.Pause})
				}
				s.Run(time.Second)
				each(append([]*Machine{first, forgetful}, s.Servers...), (*Machine).PowerOff)
				forgetful.SwapDisk(backup)
				each(s.Members, (*Machine).Start)
				s.until("the latest log leads", func() bool { return first.member().Leading() })
				heal := s.cutOff(first)
				each(s.Servers, (*Machine).Start)
				s.Run(8 * time.Second)
				s.served()
				heal()
				s.expect(s.Await(1500*ms, func() bool { return first.member().Serving() }), "the first leader has not caught up")
			})
		}
	}
}
