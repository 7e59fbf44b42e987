package placement

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
)

// `tso rebalance` repeats eager rounds until one is empty. Nothing fails here, and the loads never change.
func TestBalancerComesToRest(t *testing.T) {
	s := begin(t, 4, 3, 14, 14)
	for i, rate := range []float64{0, 50, 0, 0, 20, 20, 2000, 0, 20, 800, 100, 800, 200, 600} {
		s.rates[ids.TenantID(i+1)] = rate
	}
	s.start("s9", "z1")
	s.pass(8)
	for rounds := 0; s.round(eager) > 0; rounds++ {
		if rounds%20 == 0 {
			s.report()
		}
		if rounds == 900 { // The command gives up after 45 s.
			t.Error("`tso rebalance` is still handing groups to and fro after 900 rounds")
			break
		}
	}
	s.pass(120)
	s.wantStill(60, "the loads have been steady for two minutes")
}
