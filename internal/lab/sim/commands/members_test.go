package commands

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// swap is a command that removes a member, adds one, or does both.
type swap struct {
	old, newcomer ids.Address
	result        string // Empty until the command has ended.
}

// give takes the command's steps, as `tso member` does.
func (c *swap) give(s scene.Scenario, patience time.Duration) {
	var steps []catalog.Operation
	began := new(s.Catalog().Applied)
	destroyed := []ids.Address{c.old}
	if c.old == "" || c.newcomer == "" {
		destroyed = nil
	}
	if c.old != "" {
		steps = append(steps, catalog.Operation{Kind: catalog.RemoveMember, Server: c.old, Replacement: c.newcomer, Members: destroyed, Began: began})
	}
	if c.newcomer != "" {
		steps = append(steps, catalog.Operation{Kind: catalog.AddMember, Server: c.newcomer, Members: destroyed, Began: began})
	}
	var next func(*catalog.Outcome)
	next = func(outcome *catalog.Outcome) {
		switch {
		case outcome == nil:
			c.result = "abandoned"
		case outcome.Err != nil:
			c.result = outcome.Err.Error()
		case len(steps) == 0:
			c.result = "done"
		default:
			step := steps[0]
			steps = steps[1:]
			s.NoteSubmitted(0, step)
			insist(s, step, patience, next)
		}
	}
	next(new(catalog.Outcome))
}

// effects returns the members that the command can have left, had it run alone. A replacement is whole unless an operator has
// also added or removed one of its addresses.
func (c *swap) effects(before []ids.Address, all []*swap) (after [][]ids.Address) {
	with := func(add, remove ids.Address) []ids.Address {
		members := slices.DeleteFunc(append(slices.Clone(before), add), func(a ids.Address) bool { return a == "" || a == remove })
		return slices.Compact(slices.Sorted(slices.Values(members)))
	}
	replaces := c.old != "" && c.newcomer != ""
	halfDone := replaces && slices.Contains(before, c.old) == slices.Contains(before, c.newcomer)
	meddles := func(other *swap) bool {
		return (other.old == "" || other.newcomer == "") && slices.Contains([]ids.Address{c.old, c.newcomer}, other.old+other.newcomer)
	}
	meddled := replaces && slices.ContainsFunc(all, meddles)
	if (c.result == "done" || c.result == "abandoned" || meddled) && (!halfDone || len(before)%2 == 1) {
		after = append(after, with(c.newcomer, c.old))
	}
	if c.result != "done" {
		after = append(after, before)
	}
	if c.result != "done" && meddled {
		after = append(after, with(c.newcomer, ""), with("", c.old))
	}
	return after
}

// explains reports whether some commands, one after another in some order, lead from one list of members to another.
func explains(left, all []*swap, before, want []ids.Address) bool {
	for i, c := range left {
		for _, after := range c.effects(before, all) {
			if explains(slices.Concat(left[:i], left[i+1:]), all, after, want) {
				return true
			}
		}
	}
	return len(left) == 0 && slices.Equal(before, want)
}

func (c *swap) String() string { return fmt.Sprintf("\n-%s +%s: %s", c.old, c.newcomer, c.result) }

func untilAllEnd(s scene.Scenario, commands ...*swap) {
	s.Await(time.Minute, func() bool { return !slices.ContainsFunc(commands, func(c *swap) bool { return c.result == "" }) })
	s.Run(4 * time.Second)
}

func TestConcurrentChangesOfMembersFollowASequentialModel(t *testing.T) {
	forModelSeeds(t, func(s scene.Scenario) {
		before := s.Catalog().Membership.Members
		olds, newcomers := before[:2], []ids.Address{s.NewMember().Address, s.NewMember().Address}
		s.Run(time.Second)
		var commands []*swap
		for range 2 + s.Rand.IntN(2) {
			old, newcomer := sim.Pick(s.Rand, olds...), sim.Pick(s.Rand, newcomers...)
			c := new(sim.Pick(s.Rand, swap{old: old, newcomer: newcomer}, swap{old: old, newcomer: newcomer}, swap{old: old, newcomer: newcomer},
				swap{newcomer: newcomer}, swap{old: newcomer}, swap{old: old}))
			commands = append(commands, c)
			s.After(s.Between(sim.Milli, time.Second), func() { c.give(s, sim.Pick(s.Rand, s.Between(sim.Milli, time.Second), 15*time.Second)) })
		}
		s.Run(s.Between(sim.Milli, 2*time.Second))
		harm(s)
		untilAllEnd(s, commands...)
		after := s.Catalog().Membership.Members
		s.Expect(explains(commands, commands, before, after), "the members went from %v to %v by %v", before, after, commands)
	})
}

func atVersions(t *testing.T, run func(scene.Scenario), changes ...func(*sim.Setup)) {
	for v := version.Floor; v <= version.Newest; v++ {
		t.Run(fmt.Sprint("version ", v), func(t *testing.T) {
			run(scene.NewScenario(t, append(slices.Clip(changes), func(s *sim.Setup) { s.Version = v })...))
		})
	}
}

func TestOnlyOneOfTwoReplacementsThatShareAnAddressSucceeds(t *testing.T) {
	for _, shared := range []string{"old", "newcomer"} {
		t.Run(shared, func(t *testing.T) {
			atVersions(t, func(s scene.Scenario) {
				followers, e, f := s.Followers(), s.NewMember().Address, s.NewMember().Address
				first, second := &swap{old: followers[0].Address, newcomer: e}, &swap{old: followers[1].Address, newcomer: e}
				if shared == "old" {
					second = &swap{old: first.old, newcomer: f}
				}
				first.give(s, 20*time.Second)
				second.give(s, 20*time.Second)
				untilAllEnd(s, first, second)
				s.Expect(len(s.Members) == 4 && (first.result == "done") != (second.result == "done"), "the store has %v after %v%v", s.Members, first, second)
			})
		})
	}
}

func TestRemovalCallsOffAnAdditionThatStillWaits(t *testing.T) {
	atVersions(t, func(s scene.Scenario) {
		newcomer := s.NewMember()
		newcomer.HangDisk()
		add, remove := &swap{newcomer: newcomer.Address}, &swap{old: newcomer.Address}
		add.give(s, 20*time.Second)
		s.Until("it is joining", func() bool { return s.Catalog().Membership.Joining == newcomer.Address })
		remove.give(s, 20*time.Second)
		untilAllEnd(s, remove)
		newcomer.RepairDisk()
		untilAllEnd(s, add)
		s.Expect(remove.result == "done" && !s.Catalog().Membership.Follows(newcomer.Address), "the store has %v after %v%v", s.Members, add, remove)
	})
}

func TestLateReplacementUndoesNoRemovalOfItsNewcomer(t *testing.T) {
	atVersions(t, func(s scene.Scenario) {
		old, newcomer := s.Follower(), s.NewMember()
		replace := scene.RemoveDead(old)
		replace.Replacement = newcomer.Address
		deliver := s.Abandon(replace)
		s.Perform(scene.RemoveMember(newcomer))
		for range 20 { // A member repeats a command that waits.
			deliver()
			s.Run(sim.RepeatInterval)
		}
		membership := s.Catalog().Membership
		s.Expect(membership.Has(old.Address) && !membership.Follows(newcomer.Address), "the store has %v", membership.Followers())
	})
}

func TestStoreFinishesAReplacementThatIsHalfDone(t *testing.T) {
	for _, members := range []int{4, 5, 6} {
		t.Run(fmt.Sprint(members, " members"), func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithMembers(members))
			old, newcomer := s.Follower(), s.NewMember()
			replace := scene.RemoveDead(old)
			replace.Replacement = newcomer.Address
			for end := s.Now() + sim.RecoveryLimit; len(s.Catalog().Membership.Members) == members && s.Now() < end; {
				s.Try(1, replace)
			}
			s.Expect(len(s.Catalog().Membership.Members) != members, "the replacement is not half done, so this test proves nothing")
			s.RestartStore()
			s.Run(5 * time.Second)
			membership := s.Catalog().Membership
			s.Expect(len(membership.Members) == members && !membership.Follows(old.Address), "the store has %v", membership.Followers())
			s.Perform(replace)
		})
	}
}

func TestRemovalsOfRunningServersAtOnceAreAllRefused(t *testing.T) {
	s := scene.NewScenario(t)
	refused := 0
	for _, server := range s.Servers[:2] {
		insist(s, catalog.Operation{Kind: catalog.RemoveServer, Server: server.Address}, 5*time.Second, func(outcome *catalog.Outcome) {
			if outcome != nil && outcome.Err != nil {
				refused++
			}
		})
	}
	s.Run(6 * time.Second)
	s.Expect(refused == 2, "%d were refused", refused)
}

func TestAbandonedCreateAboveIsFinishedAfterARestart(t *testing.T) {
	atVersions(t, func(s scene.Scenario) {
		create := s.Advance(99, time.Hour)
		create.Kind = catalog.Create
		s.Abandon(create)()
		s.Until("its offset is announced", func() bool { return s.Catalog().HasAnnouncements() })
		s.RestartStore()
		s.Run(time.Second)
		s.Expect(s.Group(99) != nil, "the tenant was not made")
	})
}

func TestOnlyOneOfTwoReplacementsFillsAVacantSeat(t *testing.T) {
	atVersions(t, func(s scene.Scenario) {
		old := s.Follower()
		s.Perform(scene.RemoveMember(old))
		first, second := &swap{old: old.Address, newcomer: s.NewMember().Address}, &swap{old: old.Address, newcomer: s.NewMember().Address}
		first.give(s, 20*time.Second)
		second.give(s, 20*time.Second)
		untilAllEnd(s, first, second)
		s.Expect(len(s.Members) == 4 && (first.result == "done") != (second.result == "done"), "the store has %v after %v%v", s.Members, first, second)
	})
}

func TestAdditionOfAMemberThatIsHalfReplacedIsRefused(t *testing.T) {
	atVersions(t, func(s scene.Scenario) {
		replace := &swap{old: s.Follower().Address, newcomer: s.NewMember().Address}
		replace.give(s, 20*time.Second)
		s.Until("both count", func() bool { return len(s.Catalog().Membership.Members) == 5 })
		add := &swap{newcomer: replace.old}
		add.give(s, 20*time.Second)
		untilAllEnd(s, replace, add)
		s.Expect(replace.result == "done" && add.result != "done" && len(s.Members) == 4, "the store has %v after %v%v", s.Members, replace, add)
	})
}

func TestStoreFinishesAReplacementBesideADestroyedMember(t *testing.T) {
	s := scene.NewScenario(t, scene.WithMembers(6))
	lost, newcomer := s.Followers()[:2], s.NewMember()
	scene.Each(lost, (*sim.Machine).PowerOff)
	replace := scene.RemoveDead(lost[0])
	replace.Replacement, replace.Members = newcomer.Address, []ids.Address{lost[0].Address, lost[1].Address}
	for end := s.Now() + sim.RecoveryLimit; len(s.Catalog().Membership.Members) == 6 && s.Now() < end; {
		s.Try(1, replace)
	}
	s.Run(5 * time.Second)
	s.Expect(s.Catalog().Membership.Has(newcomer.Address), "the store has %+v", s.Catalog().Membership)
}

func TestLeaderRefusesAMistypedReplacement(t *testing.T) {
	atVersions(t, func(s scene.Scenario) {
		followers := s.Followers()
		stranger, member := &swap{old: "mistyped", newcomer: s.NewMember().Address}, &swap{old: followers[0].Address, newcomer: followers[1].Address}
		stranger.give(s, 20*time.Second)
		member.give(s, 20*time.Second)
		untilAllEnd(s, stranger, member)
		refused := strings.Contains(stranger.result, "nothing was replaced: mistyped is not among") && strings.Contains(member.result, "is a member already")
		s.Expect(refused && s.Catalog().Membership.Changes == 0, "the store has %v after %v%v", s.Members, stranger, member)
	})
}
