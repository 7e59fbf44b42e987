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

// The leader A is slow to save a create, which the pair has saved already. The pair comes back with old disks, and C restarts
// too. All hear each other, and A's heartbeats name only what it has saved. If another is elected while A leads, A's save
// ends, it counts what the pair acknowledged in its last life, and it confirms the create.
func TestRestartLosesNothingThatAReachableLeaderIsStillSaving(t *testing.T) {
	for _, isStrict := range []bool{true, false} {
		t.Run(fmt.Sprint("strict ", isStrict), func(t *testing.T) {
			scene.WithAndWithout(t, func(t *testing.T, fault bool) {
				s := scene.NewStory(t, func(s *sim.Setup) { s.Strict = isStrict })
				disk, era, created := s.Pair.Backup(), s.Catalog().Era, false
				s.C.Kill()
				s.A.HangDisk()
				s.Submit(scene.Create(99), func(o catalog.Outcome) { created = o.Err == nil })
				s.Run(5 * sim.Milli)
				scene.Each(s.Pair, (*sim.Machine).Kill)
				if fault {
					s.Pair.SwapDisk(disk)
				}
				ofLaterEra := func(m *msg.Message) bool { return ids.EraOf(sim.RaftOf(m).GetTerm()) > era } // These are 0.3 s late.
				release := s.Disturb(s.Others(s.A), []*sim.Machine{s.A}, sim.Noise{Stall: true, Only: ofLaterEra})
				scene.Each(s.Bare, (*sim.Machine).Start)
				s.Await(sim.RecoveryLimit, func() bool {
					return slices.ContainsFunc(s.Bare, func(m *sim.Machine) bool { return m.Member().Leading() })
				})
				s.A.RepairDisk()
				s.Run(5 * sim.Milli)
				release()
				s.Until("the store has restarted", func() bool { return s.Catalog().Era != era })
				s.Run(5 * time.Second)
				if call := s.Ask(s.Clients[0], 99); created {
					s.ExpectKnown(call)
				}
			})
		})
	}
}

// C missed the last restart, and two other disks go back to before it. All four members hear each other, but for a second
// A's datagrams that name the membership are lost. A must not count as present while its log counts for nothing.
func TestStrictRestartComparesTheLogOfAMemberThatDisagrees(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, fault bool) {
		s := scene.NewStory(t, scene.Strict, scene.WithMembers(4))
		disks := map[*sim.Machine][]byte{}
		scene.Each(s.Members, func(m *sim.Machine) { disks[m] = m.Backup() })
		s.Blackout()
		s.PowerOn(s.Members...)
		s.Until("the restart has a leader", func() bool { return s.Leader() != nil })
		a, pair, c := s.Leader(), scene.Together(s.Followers()[:2]), s.Followers()[2]
		c.PowerOff()
		s.Run(5 * time.Second)
		created := s.Confirmed(scene.Create(99))

		s.Blackout()
		scene.Each(pair, func(m *sim.Machine) { m.SwapDisk(disks[m]) })
		if fault {
			s.After(time.Second, s.Disturb([]*sim.Machine{a}, pair.And(c), sim.Noise{Loss: 1, Only: func(m *msg.Message) bool { return m != nil && m.Membership != nil }}))
		}
		scene.Each(s.Members, (*sim.Machine).Start)
		s.Run(5 * time.Second)
		s.PowerOn()
		if call := s.Ask(s.Clients[0], 99); created {
			s.ExpectKnown(call)
		}
	})
}

// A store of three adds a fourth member, and B dies before it hears that this is committed. Then A and C both have old disks.
// With B they are a majority of the four, so it is --strict alone that waits for the newcomer.
func TestStrictRestartFromTwoOldDisksWaitsForAMemberThatItsLogAdds(t *testing.T) {
	s := scene.NewStory(t, scene.Strict)
	disks, newcomer := map[*sim.Machine][]byte{s.A: s.A.Backup(), s.C: s.C.Backup()}, s.NewMember()
	add := s.Named(scene.AddMember(newcomer))
	saved := func() bool { return len(s.B.Drive.Membership().Members) == 4 }
	s.B.SlowDisk(sim.Milli) // So it does not also save that the addition is committed.
	for end := s.Now() + sim.RecoveryLimit; !saved() && s.Now() < end; {
		s.Begin(add)
		s.Await(100*sim.Milli, saved)
	}
	s.B.PowerOff()
	s.Run(time.Minute)
	before := s.Get(s.Clients[0], 2)

	s.Blackout()
	s.A.SwapDisk(disks[s.A])
	s.C.SwapDisk(disks[s.C])
	scene.Each(s.Machines, func(m *sim.Machine) { m.SetWall(-time.Minute) })
	s.PowerOn(s.A, s.B, s.C)
	s.ExpectAbove(before, s.Ask(s.Clients[0], 2))
	newcomer.Start()
	s.Expect(s.Get(s.Clients[0], 2) > before, "tenant 2 has gone back")
}
