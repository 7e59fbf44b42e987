package recovery

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// The members go back to before a restart and a failover, and their clocks with them. So the next era is numbered below
// the lost one, and the client's route looks later than any true one. See journal/bugs/route-from-a-second-store.md.
func TestClientGivesUpARouteThatTheStoreHasLost(t *testing.T) {
	inFourAndSix(t, func(s scene.Story) {
		client := s.Clients[0]
		restore := snapshotAll(s, s.Members)
		s.Run(time.Minute)
		s.RestartStore()
		s.Get(client, 2)
		first := s.Primary(2)
		first.Pause()
		s.FailOver(2, first)
		first.Resume()
		before := s.Get(client, 2)
		successor, lost := s.Primary(2), s.Catalog().Changed
		s.Run(2 * time.Second)

		restore()
		setWalls(s.Members, -time.Minute)
		s.Unjudged(sim.RecoveryLimit, nil) // The judge would take the lost era for the real one.
		present := s.A.Member().Catalog()
		s.Expect(present.Changed.Before(lost), "the new era is above the lost one")
		if present.GroupOf(2).Primary == successor.Address {
			successor.Pause()
			s.Unjudged(3*time.Second, nil)
			successor.Resume()
			s.Unjudged(time.Second, nil)
		}

		var calls []*sim.Call
		for range 200 {
			calls = append(calls, client.Call(2, stamp.MaxCount, sim.RecoveryLimit))
			s.Unjudged(100*sim.Milli, nil)
		}
		s.Unjudged(sim.RecoveryLimit, nil)
		for _, call := range calls {
			s.Expect(call.Outcome == history.Issued, "a call was not served within 10 s: %v", call.Call)
			s.ExpectAbove(before, call)
		}
		for _, call := range calls[100:] {
			s.Expect(call.Wait() < 100*sim.Milli, "after 10 s of calls, one still waited %v", call.Wait())
		}
	})
}
