package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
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

func TestMemberLostBetweenAnAdvancesStepsDoesNotSendTimestampsBack(t *testing.T) {
	for _, members := range []int{4, 6} {
		t.Run(fmt.Sprint(members, " members"), func(t *testing.T) {
			s := newOrderScenario(t, withMembers(members))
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
			s.served() // The only disk that is not old has the announcement, and cannot tell that it was used.
			each(s.Members, (*Machine).Start)
			s.served()
		})
	}
}

func TestAdvanceBesideADeadMemberDoesNotHoldUpALaterRestart(t *testing.T) {
	s := newOrderScenario(t)
	leader, followers := s.Leader(), s.followers()
	followers[0].PowerOff()
	s.begin(s.advance(2, day))
	s.until("the advance is announced", func() bool { return s.Catalog().HasAnnouncements() })
	s.Run(time.Second)
	s.restartWith(leader, followers[1], followers[2])
	s.served()
}

func TestAdvanceThatEveryMemberSavedDoesNotHoldUpALaterRestart(t *testing.T) {
	s := newOrderScenario(t)
	leader, followers := s.Leader(), s.followers()
	s.loseBetweenSteps(followers[0])()
	s.Run(time.Second)
	s.restartWith(leader, followers[1], followers[2])
	s.served()
}

// A jump of over a day needs --force, which must not cost safety while every member is up.
func TestForcedAdvanceWaitsForAMemberThatIsUp(t *testing.T) {
	s := newOrderScenario(t)
	leader, followers := s.Leader(), s.followers()
	slow, swapped := followers[0], together{followers[1], followers[2]}
	backup := swapped[0].Backup()
	slow.SlowDisk(100 * ms)
	op := s.advance(2, 100*365*day)
	op.Force = true
	s.do(op)
	s.served()
	swapped[0].SwapDisk(backup)
	s.restartWith(swapped.and(slow)...)
	leader.Start()
	s.served()
}

func TestAdvanceOfATenantThatIsBeingDeletedDoesNotSendTimestampsBack(t *testing.T) {
	s := newOrderScenario(t)
	leader, followers := s.Leader(), s.followers()
	laggard, swapped := followers[0], together{followers[1], followers[2]}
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
	s := newOrderScenario(t, func(s *Setup) { s.Restored = time.Hour })
	leader, followers := s.Leader(), s.followers()
	laggard, swapped := followers[0], together{followers[1], followers[2]}
	backup := swapped.Backup()
	laggard.PowerOff()
	s.Run(time.Minute) // A restored cluster is an hour ahead and all but stands still, which the laggard cannot know.
	s.restartInTurn(laggard, leader, swapped, backup)
}

// restartInTurn restarts the store from one member and then from another, each time with the same old disks.
func (s scenario) restartInTurn(first, second *Machine, swapped together, old [][]byte) {
	for _, m := range []*Machine{first, second} {
		swapped.SwapDisk(old)
		s.restartWith(swapped.and(m)...)
		s.get(s.Clients[0], 1)
	}
}

// Seed 9006005638 at c1d6ef6. The fourth member can join nobody until the era opens, so its own wait runs on meanwhile.
func TestMemberThatCameLateToARestartDoesNotBeginItsWaitOnlyWhenThatFails(t *testing.T) {
	s := newScenario(t)
	early, late, era := s.Members[:3], s.Members[3], s.Catalog().Era
	each(s.Members, (*Machine).PowerOff)
	heal := s.cutOff(late)
	each(s.Members, (*Machine).Start)
	s.until("the restart has a leader", func() bool { return slices.ContainsFunc(early, func(m *Machine) bool { return m.member().Leading() }) })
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
				s := newScenario(t, func(setup *Setup) { setup.Seed += seed })
				first, forgetful, lagging := s.Leader(), together{s.followers()[0], s.followers()[2]}, s.followers()[1]
				backup := forgetful.Backup()
				lagging.PowerOff()
				for range lost {
					s.do(catalog.Operation{Kind: catalog.Pause})
				}
				s.Run(time.Second)
				each(append(forgetful.and(first), s.Servers...), (*Machine).PowerOff)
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
