package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
)

// Only one disk forgets. Another is nearly empty, because its member lost power while the cluster formed.
func TestWipedMemberRestartsTheStoreWithOneThatMissedTheForming(t *testing.T) {
	t.Parallel()
	size := Size{Servers: 3, Groups: 1, Tenants: 1, Clients: 1}
	s := scenario{NewWorld(Setup{Size: size, Seed: *scenarioSeed, Members: 4, Latency: ms / 4, Sync: ms}), t}
	early, wiped, intact := s.Members[0], s.Members[1], s.Members[2]
	s.until("it has saved an entry", func() bool { return ids.EraOf(early.drive.last.Term) != 0 })
	early.PowerOff()
	s.Form()
	s.served()
	s.Run(time.Second)
	each(s.Members, (*Machine).PowerOff)
	wiped.SwapDisk(nil)
	each([]*Machine{early, wiped, intact}, (*Machine).Start)
	s.overrule(wiped) // Half of the disks restart only if an operator vouches for them.
	s.served()
	s.expect(s.Verdict() == nil, "%v", s.Verdict())
}

// The store restarts, and a wiped member hears of that before it can join. Then the others lose power. Their logs hold the
// entry that ended the restart, but their disks do not say that it was committed. Only the wiped member knows.
func TestWipedMemberTellsTheOthersOfARestartThatTheyHaveForgotten(t *testing.T) {
	s := newStory(t, strict, withMembers(4))
	wiped, others, era := s.Members[0], s.Members[1:], s.Catalog().Era
	each(s.Servers, (*Machine).Kill) // Their entries would take the news to every disk.
	s.blackout()
	wiped.SwapDisk(nil)
	heal := s.Disturb([]*Machine{wiped}, others, Noise{Loss: 1, Only: func(m *msg.Message) bool { return m != nil && m.Join != nil }})
	each(s.Members, (*Machine).Start)
	s.until("the store has restarted", func() bool { return s.Catalog().Era != era })
	s.Run(150 * ms)
	each(others, (*Machine).PowerOff)
	s.expect(others[0].drive.last == s.Catalog().Membership.Updated, "an entry has followed the restart, so this test proves nothing")
	heal()
	each(slices.Concat(others, s.Servers), (*Machine).Start)
	s.expectServed(s.Clients[0], 2)
}
