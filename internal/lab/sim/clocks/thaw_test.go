package clocks

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// The members that ran on have the right time throughout, and the thawed ones learn it one by one.
func TestTimestampsAreNearRealTimeWhenAMajorityAndTheServersThaw(t *testing.T) {
	for _, freeze := range []time.Duration{2 * time.Second, 5 * time.Second, time.Minute} {
		for first := range 3 {
			t.Run(fmt.Sprint(freeze, " from member ", first), func(t *testing.T) {
				s := scene.NewStory(t, scene.WithMembers(6))
				s.Run(sim.MaxLead)
				s.Get(s.Clients[0], 2)
				frozen := slices.Concat(s.Members[first:first+4], s.Servers)
				scene.Each(frozen, (*sim.Machine).Freeze)
				s.Run(freeze)
				scene.Each(frozen, (*sim.Machine).Resume)
				var calls []*sim.Call
				for range 300 {
					calls = append(calls, s.Clients[0].Call(2, 1, sim.RecoveryLimit))
					s.Run(10 * sim.Milli)
				}
				s.Until("the last call has ended", func() bool { return calls[len(calls)-1].Ended })
				for _, call := range calls {
					lag := call.Sent - stamp.Timestamp(call.First).Time().Sub(sim.Origin)
					s.Expect(call.Outcome == history.Issued && lag < time.Second, "a timestamp is %v behind real time: %v", lag, call.Call)
				}
			})
		}
	}
}
