package restarts

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// loseBetweenSteps advances tenant 2 by a day. One member saves the announcement, and hears nothing after it.
func loseBetweenSteps(s scene.Scenario, lost *sim.Machine) (heal func()) {
	s.Begin(s.Advance(2, sim.Day))
	s.Until("it has saved the announcement", func() bool { return lost.Drive.Catalog().HasAnnouncements() })
	heal = s.Disturb(s.Others(lost), []*sim.Machine{lost}, sim.Noise{Loss: 1})
	s.Run(30 * sim.Milli)
	lost.PowerOff()
	return heal
}

func TestMemberLostBetweenAnAdvancesStepsDoesNotSendTimestampsBack(t *testing.T) {
	for _, members := range []int{4, 6} {
		t.Run(fmt.Sprint(members, " members"), func(t *testing.T) {
			s := scene.NewOrderScenario(t, scene.WithMembers(members))
			leader, followers := s.Leader(), s.Followers()
			lost, swapped := followers[0], followers[1:s.Majority()]
			var backups [][]byte
			scene.Each(swapped, func(m *sim.Machine) { backups = append(backups, m.Backup()) })
			loseBetweenSteps(s, lost)()
			s.RestartWith(append(slices.Clone(followers[1:]), leader)...)
			s.Run(3 * time.Second) // Clients ask throughout. Whatever they get now, the next restart must exceed.

			for i, m := range swapped {
				m.SwapDisk(backups[i])
			}
			s.RestartWith(followers[:s.Majority()]...)
			s.Served() // The only disk that is not old has the announcement, and cannot tell that it was used.
			scene.Each(s.Members, (*sim.Machine).Start)
			s.Served()
		})
	}
}

func TestAdvanceBesideADeadMemberDoesNotHoldUpALaterRestart(t *testing.T) {
	s := scene.NewOrderScenario(t)
	leader, followers := s.Leader(), s.Followers()
	followers[0].PowerOff()
	s.Begin(s.Advance(2, sim.Day))
	s.Until("the advance is announced", func() bool { return s.Catalog().HasAnnouncements() })
	s.Run(time.Second)
	s.RestartWith(leader, followers[1], followers[2])
	s.Served()
}

func TestAdvanceThatEveryMemberSavedDoesNotHoldUpALaterRestart(t *testing.T) {
	s := scene.NewOrderScenario(t)
	leader, followers := s.Leader(), s.Followers()
	loseBetweenSteps(s, followers[0])()
	s.Run(time.Second)
	s.RestartWith(leader, followers[1], followers[2])
	s.Served()
}

// A jump of over a day needs --force, which must not cost safety while every member is up.
func TestForcedAdvanceWaitsForAMemberThatIsUp(t *testing.T) {
	s := scene.NewOrderScenario(t)
	leader, followers := s.Leader(), s.Followers()
	slow, swapped := followers[0], scene.Together{followers[1], followers[2]}
	backup := swapped[0].Backup()
	slow.SlowDisk(100 * sim.Milli)
	op := s.Advance(2, 100*365*sim.Day)
	op.Force = true
	s.Perform(op)
	s.Served()
	swapped[0].SwapDisk(backup)
	s.RestartWith(swapped.And(slow)...)
	leader.Start()
	s.Served()
}

func TestAdvanceOfATenantThatIsBeingDeletedDoesNotSendTimestampsBack(t *testing.T) {
	s := scene.NewOrderScenario(t)
	leader, followers := s.Leader(), s.Followers()
	laggard, swapped := followers[0], scene.Together{followers[1], followers[2]}
	backup := swapped.Backup()
	s.Cut([]*sim.Machine{s.Primary(2)}, s.Members) // So tenant 2 is not deleted yet, and its advance waits for that.
	s.Begin(catalog.Operation{Kind: catalog.Delete, Tenants: []ids.TenantID{2}})
	s.Begin(s.Advance(2, sim.Day))
	s.Run(100 * sim.Milli)
	laggard.PowerOff()
	s.Until("the tenant is deleted", func() bool { return len(s.Catalog().Transfers) == 0 })
	s.HealNetwork()
	s.Judge.Absences[2] = &sim.Absence{} // Its deletion is about to be lost, as it may be.
	restartInTurn(s, laggard, leader, swapped, backup)
}

func TestRestartFromAStaleLogDoesNotOvershootOneFromALaterLog(t *testing.T) {
	s := scene.NewOrderScenario(t, func(s *sim.Setup) { s.Restored = time.Hour })
	leader, followers := s.Leader(), s.Followers()
	laggard, swapped := followers[0], scene.Together{followers[1], followers[2]}
	backup := swapped.Backup()
	laggard.PowerOff()
	s.Run(time.Minute) // A restored cluster is an hour ahead and all but stands still, which the laggard cannot know.
	restartInTurn(s, laggard, leader, swapped, backup)
}

// restartInTurn restarts the store from one member and then from another, each time with the same old disks.
func restartInTurn(s scene.Scenario, first, second *sim.Machine, swapped scene.Together, old [][]byte) {
	for _, m := range []*sim.Machine{first, second} {
		swapped.SwapDisk(old)
		s.RestartWith(swapped.And(m)...)
		s.Get(s.Clients[0], 1)
	}
}

// Seed 9006005638 at c1d6ef6. The fourth member can join nobody until the era opens, so its own wait runs on meanwhile.
func TestMemberThatCameLateToARestartDoesNotBeginItsWaitOnlyWhenThatFails(t *testing.T) {
	s := scene.NewScenario(t)
	early, late, era := s.Members[:3], s.Members[3], s.Catalog().Era
	scene.Each(s.Members, (*sim.Machine).PowerOff)
	heal := s.CutOff(late)
	letOpen := s.Disturb(early, early, sim.Noise{Loss: 1, Only: func(m *msg.Message) bool { return m != nil && m.Reserve != nil }})
	scene.Each(s.Members, (*sim.Machine).Start)
	s.Until("the restart has a leader", func() bool {
		return slices.ContainsFunc(early, func(m *sim.Machine) bool { return m.Member().Leading() })
	})
	heal()
	s.Run(900 * sim.Milli)
	s.Expect(s.Catalog().Era == era, "the era has opened, so the scenario has missed its point")
	sim.Where(early, func(m *sim.Machine) bool { return !m.Member().Leading() })[0].PowerOff()
	letOpen()
	s.Expect(s.Await(2*time.Second, late.Member().Serving), "the late member has waited afresh")
}

// The first leader saves an entry of the new era, and is cut off. The second lacks entries that the first holds as committed.
// The first once acknowledged those as if they were the second's, which could then commit with no other disk.
func TestFirstLeaderOfARestartTakesTheLogOfASecondThatLostEntries(t *testing.T) {
	for _, lost := range []int{4, 100} {
		for seed := range uint64(6) {
			t.Run(fmt.Sprint(lost, " entries, seed ", seed), func(t *testing.T) {
				s := scene.NewScenario(t, func(setup *sim.Setup) { setup.Seed += seed })
				first, forgetful, lagging := s.Leader(), scene.Together{s.Followers()[0], s.Followers()[2]}, s.Followers()[1]
				backup := forgetful.Backup()
				lagging.PowerOff()
				for range lost {
					s.Perform(catalog.Operation{Kind: catalog.Pause})
				}
				s.Run(time.Second)
				scene.Each(append(forgetful.And(first), s.Servers...), (*sim.Machine).PowerOff)
				forgetful.SwapDisk(backup)
				scene.Each(s.Members, (*sim.Machine).Start)
				s.Until("the latest log leads", func() bool { return first.Member().Leading() })
				heal := s.CutOff(first)
				scene.Each(s.Servers, (*sim.Machine).Start)
				s.Run(8 * time.Second)
				s.Served()
				heal()
				s.Expect(s.Await(1500*sim.Milli, func() bool { return first.Member().Serving() }), "the first leader has not caught up")
			})
		}
	}
}
