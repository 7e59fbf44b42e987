package restarts

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// Only one disk forgets. Another is nearly empty, because its member lost power while the cluster formed.
func TestWipedMemberRestartsTheStoreWithOneThatMissedTheForming(t *testing.T) {
	t.Parallel()
	size := sim.Size{Servers: 3, Groups: 1, Tenants: 1, Clients: 1}
	s := scene.Scenario{World: sim.NewWorld(sim.Setup{Size: size, Seed: *scene.ScenarioSeed, Members: 4, Latency: sim.Milli / 4, Sync: sim.Milli}), T: t}
	early, wiped, intact := s.Members[0], s.Members[1], s.Members[2]
	s.Until("it has saved an entry", func() bool { return ids.EraOf(early.Drive.Last.Term) != 0 })
	early.PowerOff()
	s.Form()
	s.Served()
	s.Run(time.Second)
	scene.Each(s.Members, (*sim.Machine).PowerOff)
	wiped.SwapDisk(nil)
	scene.Each([]*sim.Machine{early, wiped, intact}, (*sim.Machine).Start)
	s.Overrule(wiped) // Half of the disks restart only if an operator vouches for them.
	s.Served()
	s.Expect(s.Verdict() == nil, "%v", s.Verdict())
}

// The store restarts, and a wiped member hears of that before it can join. Then the others lose power. Their logs hold the
// entry that ended the restart, but their disks do not say that it was committed. Only the wiped member knows.
func TestWipedMemberTellsTheOthersOfARestartThatTheyHaveForgotten(t *testing.T) {
	s := scene.NewStory(t, scene.Strict, scene.WithMembers(4))
	wiped, others, era := s.Members[0], s.Members[1:], s.Catalog().Era
	scene.Each(s.Servers, (*sim.Machine).Kill) // Their entries would take the news to every disk.
	s.Blackout()
	wiped.SwapDisk(nil)
	heal := s.Disturb([]*sim.Machine{wiped}, others, sim.Noise{Loss: 1, Only: func(m *msg.Message) bool { return m != nil && m.Join != nil }})
	scene.Each(s.Members, (*sim.Machine).Start)
	s.Until("the store has restarted", func() bool { return s.Catalog().Era != era })
	s.Run(150 * sim.Milli)
	scene.Each(others, (*sim.Machine).PowerOff)
	s.Expect(others[0].Drive.Last == s.Catalog().Membership.Updated, "an entry has followed the restart, so this test proves nothing")
	heal()
	scene.Each(slices.Concat(others, s.Servers), (*sim.Machine).Start)
	s.ExpectServed(s.Clients[0], 2)
}
