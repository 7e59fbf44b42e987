package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/msg"
)

// A member restarts twice, and the network goes on repeating the grants of its earlier start. The primary meanwhile loses
// another member, so it must register anew. It waits a second before it does, which those grants must not prolong.
func TestLateGrantsOfAMembersEarlierStartKeepNoPrimaryWaiting(t *testing.T) {
	withAndWithout(t, func(t *testing.T, fault bool) {
		s := newScenario(t)
		primary, restarted, lost := s.Primary(2), s.followers()[0], s.followers()[1]
		restart := func() {
			restarted.Kill()
			restarted.Start()
			s.until("the member has joined", restarted.member().Serving)
		}
		restart()
		var earlier *msg.Message
		heal := s.Disturb([]*Machine{restarted}, []*Machine{primary}, Noise{Only: func(m *msg.Message) bool {
			if m != nil && m.Grant != nil && m.Grant.Start != 0 {
				earlier = m
			}
			return false
		}})
		s.until("it has granted a renewal", func() bool { return earlier != nil })
		heal()
		s.Run(time.Second)
		s.Cut([]*Machine{lost}, []*Machine{primary})
		restart()
		for delay := time.Duration(0); fault && delay < 2*recoveryLimit; delay += 500 * ms {
			s.After(delay, func() { restarted.send(primary, earlier) })
		}
		s.get(s.Clients[0], 2)
	})
}
