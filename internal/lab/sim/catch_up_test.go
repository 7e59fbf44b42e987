package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/history"
)

// Promise 11. The cuts differ in length, so that they end at any point between two routine raises.
func TestTimestampsAreNearRealTimeAsSoonAsServersRegainTheStore(t *testing.T) {
	for _, cut := range []time.Duration{13000 * ms, 13250 * ms, 13500 * ms, 13750 * ms} {
		t.Run(fmt.Sprint(cut), func(t *testing.T) {
			s := newScenario(t)
			for _, server := range s.Servers {
				server.BiasTime(0)
			}
			s.Run(maxLead)
			heal := s.Cut(s.Servers, s.Members)
			s.Run(cut)
			heal()
			before := len(s.judge.calls)
			s.served()
			s.Run(time.Second)
			for _, call := range s.judge.calls[before:] {
				lag := call.Received - stamp.Timestamp(call.First).Time().Sub(origin)
				s.expect(call.Outcome != history.Issued || lag < time.Second, "a timestamp is %v behind real time: %v", lag, call)
			}
		})
	}
}
