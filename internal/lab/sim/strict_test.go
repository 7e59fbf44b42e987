package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
)

// The leader A is slow to save a create, which the pair has saved already. The pair comes back with old disks, and C restarts
// too. All hear each other, and A's heartbeats name only what it has saved. If another is elected while A leads, A's save
// ends, it counts what the pair acknowledged in its last life, and it confirms the create.
func TestRestartLosesNothingThatAReachableLeaderIsStillSaving(t *testing.T) {
	for _, isStrict := range []bool{true, false} {
		t.Run(fmt.Sprint("strict ", isStrict), func(t *testing.T) {
			withAndWithout(t, func(t *testing.T, fault bool) {
				s := newStory(t, func(s *Setup) { s.Strict = isStrict })
				disk, era, created := s.pair.Backup(), s.Catalog().Era, false
				s.c.Kill()
				s.a.HangDisk()
				s.Submit(create(99), func(o catalog.Outcome) { created = o.Err == nil })
				s.Run(5 * ms)
				each(s.pair, (*Machine).Kill)
				if fault {
					s.pair.SwapDisk(disk)
				}
				ofLaterEra := func(m *msg.Message) bool { return ids.EraOf(raftOf(m).GetTerm()) > era } // These are 0.3 s late.
				release := s.Disturb(s.Others(s.a), []*Machine{s.a}, Noise{Stall: true, Only: ofLaterEra})
				each(s.bare, (*Machine).Start)
				s.Await(recoveryLimit, func() bool { return slices.ContainsFunc(s.bare, func(m *Machine) bool { return m.member().Leading() }) })
				s.a.RepairDisk()
				s.Run(5 * ms)
				release()
				s.until("the store has restarted", func() bool { return s.Catalog().Era != era })
				s.Run(5 * time.Second)
				if call := s.ask(s.Clients[0], 99); created {
					s.expectKnown(call)
				}
			})
		})
	}
}

// C missed the last restart, and two other disks go back to before it. All four members hear each other, but for a second
// A's datagrams that name the membership are lost. A must not count as present while its log counts for nothing.
func TestStrictRestartComparesTheLogOfAMemberThatDisagrees(t *testing.T) {
	withAndWithout(t, func(t *testing.T, fault bool) {
		s := newStory(t, strict, withMembers(4))
		disks := map[*Machine][]byte{}
		each(s.Members, func(m *Machine) { disks[m] = m.Backup() })
		s.blackout()
		s.powerOn(s.Members...)
		s.until("the restart has a leader", func() bool { return s.Leader() != nil })
		a, pair, c := s.Leader(), together(s.followers()[:2]), s.followers()[2]
		c.PowerOff()
		s.Run(5 * time.Second)
		created := s.confirmed(create(99))

		s.blackout()
		each(pair, func(m *Machine) { m.SwapDisk(disks[m]) })
		if fault {
			s.After(time.Second, s.Disturb([]*Machine{a}, pair.and(c), Noise{Loss: 1, Only: func(m *msg.Message) bool { return m != nil && m.Membership != nil }}))
		}
		each(s.Members, (*Machine).Start)
		s.Run(5 * time.Second)
		s.powerOn()
		if call := s.ask(s.Clients[0], 99); created {
			s.expectKnown(call)
		}
	})
}

// A store of three adds a fourth member, and B dies before it hears that this is committed. Then A and C both have old disks.
// With B they are a majority of the four, so it is --strict alone that waits for the newcomer.
func TestStrictRestartFromTwoOldDisksWaitsForAMemberThatItsLogAdds(t *testing.T) {
	s := newStory(t, strict)
	disks, newcomer := map[*Machine][]byte{s.a: s.a.Backup(), s.c: s.c.Backup()}, s.NewMember()
	add := s.named(addMember(newcomer))
	saved := func() bool { return len(s.b.drive.membership().Members) == 4 }
	s.b.SlowDisk(ms) // So it does not also save that the addition is committed.
	for end := s.now + recoveryLimit; !saved() && s.now < end; {
		s.begin(add)
		s.Await(100*ms, saved)
	}
	s.b.PowerOff()
	s.Run(time.Minute)
	before := s.get(s.Clients[0], 2)

	s.blackout()
	s.a.SwapDisk(disks[s.a])
	s.c.SwapDisk(disks[s.c])
	each(s.machines, func(m *Machine) { m.SetWall(-time.Minute) })
	s.powerOn(s.a, s.b, s.c)
	s.expectAbove(before, s.ask(s.Clients[0], 2))
	newcomer.Start()
	s.expect(s.get(s.Clients[0], 2) > before, "tenant 2 has gone back")
}
