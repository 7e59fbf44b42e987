package overload

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// A server refuses a limited tenant's early repeats. Its client once sat that out, for up to a second after each lost reply.
func TestLostReplyCostsALimitedTenantLittleTime(t *testing.T) {
	for _, c := range []struct {
		values    uint32
		loss      float64
		forwarded bool
		mean      time.Duration
	}{
		{50, 0.02, false, 10 * sim.Milli}, {250, 0.02, false, 10 * sim.Milli}, {500, 0.02, false, 10 * sim.Milli},
		{50, 0.2, false, 80 * sim.Milli}, {250, 0.2, false, 80 * sim.Milli}, {500, 0.2, false, 80 * sim.Milli},
		{250, 0.2, true, 400 * sim.Milli},
	} {
		t.Run(fmt.Sprintf("%d values, loss %v, forwarded %v", c.values, c.loss, c.forwarded), func(t *testing.T) {
			if testing.Short() && c.values != 250 {
				t.Skip("one size of call is enough for a short run")
			}
			s := scene.NewScenario(t)
			createLimited(s, 500)
			s.Run(time.Minute) // What the tenant saves meanwhile pays for the values that are lost.
			if c.forwarded {
				s.Cut(s.Clients[:1], []*sim.Machine{s.Primary(limitedTenant)})
				s.DisturbBoth(s.Servers, s.Servers, sim.Noise{Loss: c.loss / 2})
			}
			s.Get(s.Clients[0], limitedTenant)
			s.DisturbBoth(s.Servers, s.Clients[:1], sim.Noise{Loss: c.loss})
			mean, longest := waitsAt400ValuesASecond(s, c.values)
			t.Logf("calls waited %v on average, and %v at most", mean, longest)
			s.Expect(mean < c.mean, "the mean wait should be under %v", c.mean)
		})
	}
}

// waitsAt400ValuesASecond makes calls of one size for 100 s. Each must be served in the promised time.
func waitsAt400ValuesASecond(s scene.Scenario, values uint32) (mean, longest time.Duration) {
	var calls []*sim.Call
	var total time.Duration
	for end := s.Now() + 100*time.Second; s.Now() < end; s.Run(time.Duration(values) * time.Second / 400) {
		began, call := s.Now(), s.Clients[0].Call(limitedTenant, values, sim.RecoveryLimit)
		call.Then = func(*sim.Call) {
			s.Expect(call.Outcome == history.Issued, "a call has failed")
			total, longest = total+s.Now()-began, max(longest, s.Now()-began)
		}
		calls = append(calls, call)
	}
	s.Until("all calls end", func() bool { return !slices.ContainsFunc(calls, func(c *sim.Call) bool { return !c.Ended }) })
	return total / time.Duration(len(calls)), longest
}
