package bench

import (
	"testing"

	"github.com/ledgerline/tso/test/rig"
)

// The library's clients are not told their zones. Two thirds of their packets cross until the balancer has regrouped the tenants.
func TestPrimariesFollowClientsThatHaveNoSettings(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	figures := benchFigures(t, "--members 6 --zone-rtt 10ms --home-zones --lease 1s --groups 12 --clients 3 --skew 0 --rate 300 --warmup 18s")
	if crossing := figures["cross_zone_client_share"]; crossing > 0.3 || figures["violations"] != 0 {
		t.Errorf("%.2f of the clients' packets still cross between zones; want at most 0.3, and no violation in %v", crossing, figures)
	}
}
