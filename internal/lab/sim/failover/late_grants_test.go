package failover

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// A member restarts twice, and the network goes on repeating the grants of its earlier start. The primary meanwhile loses
// another member, so it must register anew. It waits a second before it does, which those grants must not prolong.
func TestLateGrantsOfAMembersEarlierStartKeepNoPrimaryWaiting(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, fault bool) {
		s := scene.NewScenario(t)
		primary, restarted, lost := s.Primary(2), s.Followers()[0], s.Followers()[1]
		restart := func() {
			restarted.Kill()
			restarted.Start()
			s.Until("the member has joined", restarted.Member().Serving)
		}
		restart()
		var earlier *msg.Message
		heal := s.Disturb([]*sim.Machine{restarted}, []*sim.Machine{primary}, sim.Noise{Only: func(m *msg.Message) bool {
			if m != nil && m.Grant != nil && m.Grant.Start != 0 {
				earlier = m
			}
			return false
		}})
		s.Until("it has granted a renewal", func() bool { return earlier != nil })
		heal()
		s.Run(time.Second)
		s.Cut([]*sim.Machine{lost}, []*sim.Machine{primary})
		restart()
		for delay := time.Duration(0); fault && delay < 2*sim.RecoveryLimit; delay += 500 * sim.Milli {
			s.After(delay, func() { restarted.Send(primary, earlier) })
		}
		s.Get(s.Clients[0], 2)
	})
}
