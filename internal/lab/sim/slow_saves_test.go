package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/history"
)

// These scenarios show the cases that the fixes of other bugs have left open.

// A server must wait for new ceilings, though a save takes most of a second. In the control saves are quick.
func TestTimestampsAreNearRealTimeAfterACutThoughSavesAreSlow(t *testing.T) {
	withAndWithout(t, func(t *testing.T, fault bool) {
		s := newScenario(t)
		each(s.Servers, func(m *Machine) { m.BiasTime(0) })
		s.Run(maxLead)
		heal := s.Cut(s.Servers, s.Members)
		s.Run(13 * time.Second)
		each(s.Members, func(m *Machine) { m.SlowDisk(map[bool]time.Duration{true: 700 * ms, false: 50 * ms}[fault]) })
		heal()
		before := len(s.judge.calls)
		s.served()
		s.Run(time.Second)
		for _, call := range s.judge.calls[before:] {
			lag := call.Received - stamp.Timestamp(call.First).Time().Sub(origin)
			s.expect(call.Outcome != history.Issued || lag < 2*time.Second, "a timestamp is %v behind real time: %v", lag, call)
		}
	})
}
