package recovery

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// No server shows its mark of its own accord, so the moment before the halt lasts.
func TestRestoredStoreCallsNoLostTenantUnknownBeforeItHalts(t *testing.T) {
	inFourAndSix(t, func(s scene.Story) {
		restore := snapshotAll(s, s.Members)
		s.Confirmed(scene.Create(99))
		s.Run(time.Second)
		s.Disturb(s.Servers, s.Members, sim.Noise{Loss: 1, Only: func(m *msg.Message) bool { return m != nil && m.Mark != nil }})
		restore()
		for range 20 {
			call := s.NewClient().Call(99, 1, 100*sim.Milli)
			s.Run(150 * sim.Milli)
			s.Expect(call.Outcome != history.Unknown, "the creation of tenant 99 was confirmed, and a client is now told that it is unknown")
		}
	})
}

func TestStoreSaysThatATenantIsUnknownThoughItsServersAreDown(t *testing.T) {
	for _, running := range []int{0, 1} {
		t.Run(map[int]string{0: "all", 1: "all but one"}[running], func(t *testing.T) {
			s := scene.NewStory(t)
			scene.Each(s.Servers[running:], (*sim.Machine).PowerOff)
			call := s.Ask(s.NewClient(), 99)
			s.Expect(call.Outcome == history.Unknown, "the client got %v", call.Call)
		})
	}
}
