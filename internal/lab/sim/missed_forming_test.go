package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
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
